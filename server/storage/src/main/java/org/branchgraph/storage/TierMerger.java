package org.branchgraph.storage;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.branchgraph.storage.Tier.Piece;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the tiers few and their tables mostly alive. A merge goes through the keys one table at a
 * time, and each step is whole by itself, so it needs little room and may stop anywhere. The
 * methods return false if they stopped early, for want of room or because the store is closing.
 */
final class TierMerger implements AutoCloseable {
  /** A tier is merged with the newer ones once they are this many times its size. */
  private static final int GROWTH = 3;

  /** Smaller tiers count as this large, since they cost a read as much as any. */
  private static final long TIER_BYTES_MIN = 256 << 10;

  /** Smaller pieces are merged all the same, so that the files stay few. */
  private static final int MOVED_PER_TABLE_MAX = 32;

  private static final int PIECES_TRIED_MAX = 64;

  private static final double DEAD_SHARE_MAX = 1 / 3.0;
  private static final int FREE_BYTES_PER_WRITTEN = 4;

  /** With more tiers than this waiting for a merge, merges no longer give way to commits. */
  private static final int DUE_TIERS_TO_HURRY = 16;

  /** With more than this, new tiers wait, and so do the writes behind them. */
  private static final int DUE_TIERS_MAX = 32;

  /** Writes are slowed and never stopped, since one merge may take many minutes. */
  private static final Duration NEW_TIER_DELAY = Duration.ofSeconds(1);

  private final Upkeep upkeep;
  private final TieredRecords records;
  private final long tableBytes;
  private final LongSupplier freeBytes;
  private final Semaphore due = new Semaphore(0);
  private @Nullable Thread thread;
  private volatile boolean closed;
  private volatile boolean isMerging;

  TierMerger(TieredRecords records, long tableBytes, LongSupplier freeBytes, Upkeep upkeep) {
    this.upkeep = upkeep;
    this.records = records;
    this.tableBytes = tableBytes;
    this.freeBytes = freeBytes;
  }

  /**
   * @param first is done each time that the thread is woken
   */
  void startThread(DiskWork first, Consumer<Throwable> failed) {
    thread = Thread.ofPlatform().name("store-merger").daemon().start(() -> work(first, failed));
  }

  /** To be told when the tiers have changed. */
  void wake() {
    due.release();
  }

  /** To be called before a tier is added. Waits a while if the merges have fallen far behind. */
  void admitTier() {
    if (dueAmong(records.tiers()).size() > DUE_TIERS_MAX && isMerging) {
      Uninterruptibles.sleepUninterruptibly(NEW_TIER_DELAY);
    }
  }

  private void work(DiskWork first, Consumer<Throwable> failed) {
    try {
      for (due.acquireUninterruptibly(); !closed; due.acquireUninterruptibly()) {
        due.drainPermits();
        first.run();
        compactDue();
      }
    } catch (IOException | RuntimeException | Error e) {
      failed.accept(e);
    }
  }

  void compactDue() throws IOException {
    synchronized (this) {
      var _ = mergeDue(0) && rewriteDeadTables();
    }
    // Less can wait for the next flush, which spares RocksDB some tiny files.
    if (!closed && records.obsoleteBytes() >= tableBytes / 4) {
      records.flush();
    }
  }

  /** Leaves nothing on the disk of what was deleted among the keys. */
  synchronized boolean reclaim(Interval keys) throws IOException {
    // Tables that are wholly dead need no room to go.
    records.flush();
    List<Tier> tiers = records.tiers();
    boolean done =
        tiers.isEmpty()
            || (merge(tiers.getFirst().number(), tiers.getLast().number(), keys, false)
                && rewriteDeadTables());
    records.flush();
    return done;
  }

  /** How much the merges that are due would read. */
  long debtBytes() {
    return dueAmong(records.tiers()).stream().mapToLong(Tier::bytes).sum();
  }

  /** Among the tiers from this number on. */
  private boolean mergeDue(long oldest) throws IOException {
    while (true) {
      List<Tier> tiers =
          dueAmong(records.tiers().stream().filter(tier -> tier.number() >= oldest).toList());
      if (tiers.isEmpty()) {
        return true;
      } else if (!merge(tiers.getFirst().number(), tiers.getLast().number(), Interval.ALL, true)) {
        return false;
      }
    }
  }

  private static List<Tier> dueAmong(List<Tier> tiers) {
    int count = 0;
    long newer = 0;
    for (int i = 0; i < tiers.size(); i++) {
      long bytes = Math.max(TIER_BYTES_MIN, tiers.get(i).bytes());
      // The slack lets four tiers of nearly the same size go together.
      count = newer >= (GROWTH - 0.5) * bytes ? i + 1 : count;
      newer += bytes;
    }
    return tiers.subList(0, count);
  }

  private boolean rewriteDeadTables() throws IOException {
    for (Tier tier : records.tiers()) {
      Map<SortedTable, List<Piece>> byTable = new LinkedHashMap<>();
      tier.pieces().forEach(p -> byTable.computeIfAbsent(p.table(), _ -> new ArrayList<>()).add(p));
      for (List<Piece> pieces : byTable.values()) {
        long alive = pieces.stream().mapToLong(Piece::bytes).sum();
        Interval keys = new Interval(pieces.getFirst().keys().from(), pieces.getLast().keys().to());
        if (alive < (1 - DEAD_SHARE_MAX) * pieces.getFirst().table().bytes
            && !rewrite(tier.number(), keys)) {
          return false;
        }
      }
    }
    return true;
  }

  /** No other tier may be merged meanwhile, as that could take this one along. */
  private boolean rewrite(long tier, Interval keys) throws IOException {
    for (Interval left = keys; !left.isEmpty(); left = step(tier, tier, left, false)) {
      if (!mayStep(left)) {
        return false;
      }
    }
    return true;
  }

  /** Into the oldest of the tiers. */
  private boolean merge(long newest, long oldest, Interval keys, boolean mayMove)
      throws IOException {
    for (Interval left = keys; !left.isEmpty(); left = step(newest, oldest, left, mayMove)) {
      // The tiers that arrive during a long merge must not pile up.
      if (!mergeDue(newest + 1) || !mayStep(left)) {
        return false;
      }
    }
    return true;
  }

  private boolean mayStep(Interval left) throws IOException {
    long room = FREE_BYTES_PER_WRITTEN * Math.min(tableBytes, records.approximateBytes(left));
    long obsolete = records.obsoleteBytes();
    if (obsolete >= 2 * tableBytes || (obsolete > 0 && freeBytes.getAsLong() < room)) {
      records.flush();
    }
    return !closed && freeBytes.getAsLong() >= room;
  }

  /**
   * The first large piece among the keys that has its range to itself, as the sorted runs of a load
   * have. It need not be written again.
   */
  private @Nullable Piece firstAlone(List<Tier> tiers, Interval keys) {
    return tiers.stream()
        .flatMap(tier -> tier.pieces().stream().map(piece -> Map.entry(tier.number(), piece)))
        .filter(own -> own.getValue().bytes() >= tableBytes / MOVED_PER_TABLE_MAX)
        .filter(own -> keys.encloses(own.getValue().keys()))
        .sorted(Comparator.comparing(own -> own.getValue().keys().from(), Arrays::compareUnsigned))
        .limit(PIECES_TRIED_MAX)
        .filter(
            own ->
                tiers.stream()
                    .filter(other -> other.number() != own.getKey())
                    .allMatch(other -> other.read(own.getValue().keys(), true).key == null))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }

  /** Returns the keys that are left. */
  private Interval step(long newest, long oldest, Interval left, boolean mayMove)
      throws IOException {
    TierLayout layout = records.holdForMerge();
    isMerging = true;
    try {
      List<Tier> merging =
          layout.tiers.stream()
              .filter(tier -> tier.number() >= oldest && tier.number() <= newest)
              .toList();
      Piece alone = mayMove ? firstAlone(merging, left) : null;
      Interval keys = alone == null ? left : left.endingAt(alone.keys().from());
      if (alone != null && merging.stream().allMatch(tier -> tier.read(keys, true).key == null)) {
        // As for a new table, whose writer's hold goes to the tiers.
        alone.table().hold();
        records.replace(newest, oldest, left.endingAt(alone.keys().to()), alone, _ -> {});
        return left.startingAt(alone.keys().to());
      }
      List<SortedSource> sources = new ArrayList<>();
      List<Tier> older = new ArrayList<>();
      for (Tier tier : layout.tiers) {
        if (tier.number() < oldest) {
          older.add(tier);
        } else if (tier.number() <= newest) {
          sources.add(tier.read(keys, true));
        }
      }
      SortedSource merged = new MergedSource(sources, List.of());
      Runnable rests = upkeep.rests(() -> dueAmong(records.tiers()).size() > DUE_TIERS_TO_HURRY);
      Piece piece = records.write(merged, older, tableBytes, rests);
      byte[] reached = merged.key == null ? keys.to() : merged.key;
      records.replace(newest, oldest, keys.endingAt(reached), piece, _ -> {});
      return left.startingAt(reached);
    } finally {
      isMerging = false;
      layout.release();
    }
  }

  @Override
  public void close() {
    closed = true;
    wake();
    if (thread != null) {
      Uninterruptibles.joinUninterruptibly(thread);
    }
  }
}
