package org.branchgraph.cli.sync;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.EvictingQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.stream.Stream;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.Pruned;
import org.branchgraph.cli.print.Output;
import org.branchgraph.cli.print.Words;
import org.branchgraph.pump.Moved;
import org.branchgraph.pump.NodeCalls;
import org.branchgraph.pump.Workers;
import org.jspecify.annotations.Nullable;

/** One run of sync, backup or restore: its workers, its progress and its report. */
public final class Transfer {
  private static final int THREADS = 16;
  private static final int REPORTS_AVERAGED = 20;
  private static final long PROGRESS_PERIOD_NANOS = 1_000_000_000;

  /**
   * The stamp is the newest that the chunks lead to; `waiting` says what is not published, and why.
   */
  private record Document(
      long records,
      long chunks,
      long bytes,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable NodeCalls calls,
      double seconds,
      long stamp,
      List<String> branches,
      List<String> waiting,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> pruned,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> kept) {}

  private record Report(long nanos, long bytes) {}

  private final Output output;
  private final long beganNanos = System.nanoTime();
  private final List<String> notes = new ArrayList<>();
  private long reportedNanos = beganNanos;
  private final Queue<Report> reports = EvictingQueue.create(REPORTS_AVERAGED);
  private @Nullable List<String> pruned;
  private @Nullable List<String> kept;

  Transfer(Output output) {
    this.output = output;
  }

  public static Workers workers() {
    return Workers.threads(THREADS);
  }

  void progress(Moved moved) {
    if (System.nanoTime() - reportedNanos >= PROGRESS_PERIOD_NANOS) {
      reportedNanos = System.nanoTime();
      output.progress(size(moved) + " so far" + estimate(moved));
    }
  }

  /** By the rate of the last reports, since forks travel at another rate than a whole graph. */
  private String estimate(Moved moved) {
    reports.add(new Report(reportedNanos, moved.bytes()));
    Report oldest = reports.element();
    if (moved.bytesLeft() <= 0 || moved.bytes() == oldest.bytes()) {
      return "";
    }
    double secondsPerByte =
        (reportedNanos - oldest.nanos()) / 1e9 / (moved.bytes() - oldest.bytes());
    long seconds = (long) Math.ceil(secondsPerByte * moved.bytesLeft());
    return String.format(
        Locale.ROOT,
        "; about %d%%, and %d:%02d:%02d to go",
        (int) (100.0 * moved.bytes() / (moved.bytes() + moved.bytesLeft())),
        seconds / 3600,
        seconds / 60 % 60,
        seconds % 60);
  }

  void reportObstacle(String reason) {
    output.progress("Chunks pass through this command: " + reason + ".");
  }

  /** Adds a line to the report. */
  void note(String line) {
    notes.add(line);
  }

  /** The source has not vouched for the deletion of the branches of those in doubt. */
  void notePruned(Pruned mirrors, List<String> inDoubt) {
    kept = Stream.concat(mirrors.getKeptList().stream(), inDoubt.stream()).sorted().toList();
    pruned = mirrors.getDeletedList().stream().sorted().toList();
    note("Pruned " + Words.count(mirrors.getDeletedCount(), "mirror") + ".");
    for (String mirror : mirrors.getKeptList()) {
      note("Kept " + mirror + ", which is tagged or protected, or has just been synced.");
    }
    for (String mirror : inDoubt) {
      note("Kept " + mirror + ", which may have what this cluster has lost.");
    }
  }

  void report(String verb, Moved moved, List<NamedSnapshot> branches) {
    report(
        verb,
        moved,
        branches.stream().mapToLong(each -> each.getSnapshot().getStamp()).max().orElse(0),
        branches.stream().map(NamedSnapshot::getName).toList(),
        List.of());
  }

  void report(String verb, Moved moved, long stamp, List<String> branches, List<String> waiting) {
    double seconds = (System.nanoTime() - beganNanos) / 1_000_000 / 1000.0;
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "%s %s up to stamp %s: %s, in %.1f s.",
            verb,
            branches.size() == 1 ? branches.getFirst() : branches.size() + " branches",
            stamp,
            size(moved),
            seconds));
    if (moved.calls().repeated() > 0) {
      lines.add(Words.count(moved.calls().repeated(), "call") + " had to be repeated.");
    }
    waiting.forEach(reason -> lines.add("Kept for later: " + reason + "."));
    lines.addAll(notes);
    output.result(
        new Document(
            moved.records(),
            moved.chunks(),
            moved.bytes(),
            moved.calls().equals(NodeCalls.NONE) ? null : moved.calls(),
            seconds,
            stamp,
            branches,
            waiting,
            pruned,
            kept),
        String.join("\n", lines));
  }

  private static String size(Moved moved) {
    return "%s in %s, %s"
        .formatted(
            Words.count(moved.records(), "record"),
            Words.count(moved.chunks(), "chunk"),
            Words.count(moved.bytes(), "byte"));
  }
}
