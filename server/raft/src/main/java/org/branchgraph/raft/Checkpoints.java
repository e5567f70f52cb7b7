package org.branchgraph.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.raft.wal.Wal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the shared log short. A round picks a place in every group's log, flushes the store once
 * for all of them, and releases the segments that no group needs. A group keeps the entries since
 * the previous round's place, for members that are a moment behind, so the log holds one or two
 * rounds.
 */
public final class Checkpoints {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);

  /**
   * A round is due after so many segments, so many records, or so long.
   *
   * @param roundsForLaggard how long a group keeps its entries for a member that is down or behind,
   *     to spare it a snapshot
   * @param roundsForUpload how long it keeps those that a snapshot's receiver is going to need;
   *     only full rounds count
   */
  public record Policy(
      int segments, int records, Duration period, int roundsForLaggard, int roundsForUpload) {
    static final Policy DEFAULT = new Policy(8, 200_000, Duration.ofMinutes(5), 12, 96);

    private static final int SCALE_MAX = 4;
    private static final long HEAP_BYTES_PER_SCALE = 2L << 30;
    private static final long DISK_BYTES_PER_SEGMENT = 64L * Wal.SEGMENT_BYTES;
    private static final long DISK_BYTES_PER_SCALE = 16L << 30;

    /**
     * A larger node has larger write buffers, which short rounds would flush while they are still
     * small. It keeps no more bytes for an upload, and up to twice as many for a laggard.
     */
    static Policy forNode(long heapBytes, long diskBytes) {
      long afforded =
          Math.min(Math.ceilDiv(heapBytes, HEAP_BYTES_PER_SCALE), diskBytes / DISK_BYTES_PER_SCALE);
      int scale = Math.clamp(afforded, 1, SCALE_MAX);
      return new Policy(
          Math.clamp(diskBytes / DISK_BYTES_PER_SEGMENT, 1, DEFAULT.segments * scale),
          DEFAULT.records,
          DEFAULT.period,
          DEFAULT.roundsForLaggard / Math.ceilDiv(scale, 2),
          DEFAULT.roundsForUpload / scale);
    }
  }

  /** A round frees only what lies before the previous one, and a group may miss one. */
  private static final int GRACE_ROUNDS = 3;

  /** One segment is scrubbed in this time. */
  private static final long SCRUB_NANOS = 10_000_000_000L;

  private final MemberHost host;
  private final Wal wal;
  private final Policy policy;
  private final GroupLedger own;
  private final Collection<EntryLog> logs;
  private final Collection<LaneDriver> drivers;
  private final Lane lane;

  /** The head segment at the start of the latest rounds, newest first. */
  private final Deque<Integer> heads = new ArrayDeque<>();

  private final Set<Integer> uploading = ConcurrentHashMap.newKeySet();
  private long recordsAtRound;
  private long nanosAtRound;
  private long nanosAtScrub;
  private int scrubbed;

  /** The segments before this one go as soon as they can, since one of them is damaged. */
  private int firstSound;

  private boolean sparse;

  Checkpoints(
      MemberHost host,
      Policy policy,
      GroupLedger own,
      Collection<EntryLog> logs,
      Collection<LaneDriver> drivers,
      Lane lane) {
    this.host = host;
    this.policy = policy;
    this.own = own;
    this.logs = logs;
    this.drivers = drivers;
    this.lane = lane;
    wal = host.wal();
    sparse = wal.wasSparse();
    heads.add(wal.tailSegment());
    nanosAtRound = lane.nanos();
    nanosAtScrub = nanosAtRound;
  }

  /** Waits. */
  void runIfDue() {
    if (sparse) {
      sparse = false;
      // Each start begins a segment, so a node that keeps restarting would fill its disk.
      host.workers().start(lane, () -> leaveSegmentsBefore(wal.headSegment())).await();
      heads.clear();
      heads.add(wal.tailSegment());
    }
    if (wal.headSegment() - heads.getFirst() >= policy.segments()
        || wal.appendedRecords() - recordsAtRound >= policy.records()
        || lane.nanos() - nanosAtRound >= policy.period().toNanos()) {
      run();
    }
    if (lane.nanos() - nanosAtScrub >= SCRUB_NANOS) {
      nanosAtScrub = lane.nanos();
      scrubNext();
    }
  }

  /** Damage costs nothing while the node runs, but its next start would have to give up the log. */
  private void scrubNext() {
    int first = Math.max(wal.tailSegment(), firstSound);
    int segment = scrubbed < first || scrubbed >= wal.headSegment() ? first : scrubbed + 1;
    scrubbed = segment;
    if (!host.workers().submit(lane, () -> wal.scrub(segment)).await()) {
      LOG.warn("Segment {} of the log is damaged; flushing the store to do without it", segment);
      firstSound = segment + 1;
      host.workers().start(lane, () -> wal.sync(own.restate())).await();
      // A round frees only what lies before the previous one.
      run();
      run();
      host.workers().start(lane, () -> leaveSegmentsBefore(firstSound)).await();
    }
  }

  private void leaveSegmentsBefore(int segment) throws IOException {
    logs.forEach(log -> log.moveOutOfSegmentsBefore(segment));
    release();
  }

  private void run() {
    heads.addFirst(wal.headSegment());
    if (heads.size() > policy.roundsForLaggard() + GRACE_ROUNDS + 1) {
      heads.removeLast();
    }
    recordsAtRound = wal.appendedRecords();
    nanosAtRound = lane.nanos();
    uploading.clear();
    Map<LaneDriver, List<Runnable>> chosen = new LinkedHashMap<>();
    for (LaneDriver driver : drivers) {
      chosen.put(driver, lane.on(driver.lane(), () -> choose(driver)).await());
    }
    host.workers().start(lane, host.store()::flush).await();
    chosen.forEach((driver, steps) -> lane.on(driver.lane(), () -> finish(steps)).await());
    host.workers().start(lane, this::release).await();
  }

  private List<Runnable> choose(LaneDriver driver) {
    return driver.members().stream().map(member -> member.checkpoint(isSpared(member))).toList();
  }

  private Done finish(List<Runnable> steps) {
    steps.forEach(step -> host.alarm().guard(step).run());
    return Done.DONE;
  }

  private boolean isSpared(GroupMember member) {
    if (member.oldestSegment() < firstSound) {
      return false;
    } else if (member.isUploading()) {
      uploading.add(member.group());
      return member.oldestSegment() >= headBeforeFull(policy.roundsForUpload());
    }
    return policy.roundsForLaggard() > 0
        && member.isAnyMemberBehind()
        && !host.store().room().isLow()
        && member.oldestSegment() >= headBefore(policy.roundsForLaggard());
  }

  /**
   * A group that cannot drop its entries, for want of a quorum, say, has them moved up instead.
   * Everything that is no entry is written again.
   */
  private void release() throws IOException {
    int keepFrom = wal.headSegment();

    for (EntryLog log : logs) {
      int oldestAllowed =
          uploading.contains(log.ledger().group())
              ? headBeforeFull(policy.roundsForUpload() + GRACE_ROUNDS)
              : headBefore(policy.roundsForLaggard() + GRACE_ROUNDS);
      if (log.oldestSegment(wal.headSegment()) < oldestAllowed) {
        log.moveOutOfSegmentsBefore(heads.getFirst());
      }
      keepFrom = log.oldestSegment(keepFrom);
      log.ledger().restate();
    }
    int first = keepFrom;
    wal.sync(own.update(state -> state.setFirstSegment(first)).position());
    wal.releaseBefore(keepFrom);
  }

  private int headBeforeFull(int rounds) {
    return heads.getFirst() - rounds * policy.segments();
  }

  private int headBefore(int rounds) {
    return heads.stream().skip(rounds).findFirst().orElse(0);
  }
}
