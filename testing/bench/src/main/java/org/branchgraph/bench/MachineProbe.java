package org.branchgraph.bench;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.branchgraph.bench.Tally.Max;

/** Records the stalls that are the machine's own, with work that never touches the cluster. */
final class MachineProbe {
  private static final Duration NAP = Duration.ofMillis(5);
  private static final Duration BETWEEN_SYNCS = Duration.ofMillis(50);
  private static final int SYNCED_BYTES = 4096;

  /** In a line of /proc/stat. */
  private static final int STEAL_COLUMN = 8;

  private static final long TICK_NANOS = MILLISECONDS.toNanos(10);

  private final Tally tally;
  private final BooleanSupplier isStopped;

  MachineProbe(Tally tally, BooleanSupplier isStopped) {
    this.tally = tally;
    this.isStopped = isStopped;
  }

  static Map<String, Object> figures(Tally tally) {
    return ImmutableMap.of(
        "pause_ms", Math.round(tally.get(Max.PROBE_PAUSE_NANOS) / 1e6),
        "sync_ms", Math.round(tally.get(Max.PROBE_SYNC_NANOS) / 1e6),
        "stolen_ms", Math.round(tally.get(Max.STOLEN_NANOS) / 1e6));
  }

  /** Stolen time is no single stall, and does not count. */
  static long longestStallNanos(Tally tally) {
    return Math.max(tally.get(Max.PROBE_PAUSE_NANOS), tally.get(Max.PROBE_SYNC_NANOS));
  }

  /** Runs until the tally's period ends. The folder is one on the disk to be timed. */
  void run(Path folder) {
    Tasks.together(
        List.of(
            Tasks.onOwnThread("bench-probe", this::timeNaps),
            Tasks.onOwnThread("bench-probe", () -> timeSyncs(folder)),
            this::countStolenTime));
  }

  private boolean goesOn() {
    return System.nanoTime() < tally.to() && !isStopped.getAsBoolean();
  }

  private void timeNaps() {
    while (goesOn()) {
      long due = System.nanoTime() + NAP.toNanos();
      Tasks.sleepUntil(due);
      record(Max.PROBE_PAUSE_NANOS, due);
    }
  }

  private void timeSyncs(Path folder) {
    try (var file =
        FileChannel.open(Files.createTempFile(folder, "probe", null), WRITE, DELETE_ON_CLOSE)) {
      while (goesOn()) {
        long began = System.nanoTime();
        file.write(ByteBuffer.allocate(SYNCED_BYTES), 0);
        file.force(false);
        record(Max.PROBE_SYNC_NANOS, began);
        Tasks.sleep(BETWEEN_SYNCS);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** In every second that the stall touched. */
  private void record(Max stall, long began) {
    long now = System.nanoTime();
    for (long at = began; at < now; at += SECONDS.toNanos(1)) {
      tally.raise(stall, at, now - began);
    }
    tally.raise(stall, now, now - began);
  }

  private void countStolenTime() {
    long[] before = stolenTicksByCore();
    for (Tally second : tally.slices()) {
      if (!goesOn()) {
        return;
      }
      if (System.nanoTime() < second.from()) {
        Tasks.sleepUntil(second.from());
        before = stolenTicksByCore();
      }
      Tasks.sleepUntil(second.to());
      long[] after = stolenTicksByCore();
      for (int core = 0; core < Math.min(before.length, after.length); core++) {
        tally.raise(Max.STOLEN_NANOS, second.from(), (after[core] - before[core]) * TICK_NANOS);
      }
      before = after;
    }
  }

  private static long[] stolenTicksByCore() {
    try {
      return Files.readAllLines(Path.of("/proc/stat")).stream()
          .filter(line -> line.matches("cpu\\d.*"))
          .mapToLong(line -> Long.parseLong(Splitter.on(' ').splitToList(line).get(STEAL_COLUMN)))
          .toArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
