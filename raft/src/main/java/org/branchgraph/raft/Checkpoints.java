package org.branchgraph.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOError;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.branchgraph.raft.wal.Wal;

/**
 * Keeps the shared log short. A round marks a snapshot in every group, flushes the store once for
 * all of them, and releases the segments that no group needs. The library keeps the entries since a
 * group's previous mark, so the log holds between one and two rounds.
 */
final class Checkpoints {
  /**
   * A round is due after so many segments, so many records, or so long.
   *
   * @param roundsForLaggard how long a group keeps its entries for a member that is down or behind,
   *     to spare it a snapshot
   * @param roundsForUpload how long it keeps those that a snapshot's receiver is going to need
   */
  record Policy(
      int segments, int records, Duration period, int roundsForLaggard, int roundsForUpload) {
    static final Policy DEFAULT = new Policy(8, 200_000, Duration.ofMinutes(5), 12, 96);

    private static final int SCALE_MAX = 4;
    private static final long HEAP_BYTES_PER_SCALE = 2L << 30;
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
          DEFAULT.segments * scale,
          DEFAULT.records,
          DEFAULT.period,
          DEFAULT.roundsForLaggard / Math.ceilDiv(scale, 2),
          DEFAULT.roundsForUpload / scale);
    }
  }

  /** A mark frees only what lies before the previous one, and may miss a round. */
  private static final int GRACE_ROUNDS = 3;

  private final Host host;
  private final Wal wal;
  private final Policy policy;
  private final Collection<EntryLog> logs;
  private final Map<Integer, GroupMember> members;
  private final CountDownLatch stopping = new CountDownLatch(1);
  private final Thread thread;

  /** The head segment at the start of the latest rounds, newest first. */
  private final Deque<Integer> heads = new ArrayDeque<>();

  private long recordsAtRound;
  private long nanosAtRound = System.nanoTime();

  Checkpoints(
      Host host, Policy policy, Collection<EntryLog> logs, Map<Integer, GroupMember> members) {
    this.host = host;
    this.policy = policy;
    this.logs = logs;
    this.members = members;
    wal = host.wal();
    heads.add(wal.tailSegment());
    thread =
        Thread.ofPlatform().name("raft-checkpoints").daemon().start(host.alarm().guard(this::run));
  }

  void stop() {
    stopping.countDown();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void run() {
    try {
      boolean marked = false;
      while (!Uninterruptibles.awaitUninterruptibly(stopping, Library.BEAT_MILLIS, MILLISECONDS)) {
        // The library drops entries a moment after the mark.
        if (marked) {
          release();
        }
        marked = isDue();
        if (marked) {
          mark();
        }
      }
    } catch (IOException e) {
      throw new IOError(e);
    }
  }

  private boolean isDue() {
    return wal.headSegment() - heads.getFirst() >= policy.segments()
        || wal.appendedRecords() - recordsAtRound >= policy.records()
        || System.nanoTime() - nanosAtRound >= policy.period().toNanos();
  }

  private void mark() {
    heads.addFirst(wal.headSegment());
    if (heads.size() > policy.roundsForUpload() + GRACE_ROUNDS + 1) {
      heads.removeLast();
    }
    recordsAtRound = wal.appendedRecords();
    nanosAtRound = System.nanoTime();
    List<CompletableFuture<Runnable>> asked =
        members.values().stream()
            .filter(member -> member.isRunning() && !isSpared(member))
            .map(member -> member.snapshots().mark())
            .toList();
    List<Runnable> marks = asked.stream().map(CompletableFuture::join).toList();
    host.store().flush();
    marks.forEach(Runnable::run);
  }

  private boolean isSpared(GroupMember member) {
    int rounds =
        member.snapshots().isUploading()
            ? policy.roundsForUpload()
            : member.isAnyMemberBehind() ? policy.roundsForLaggard() : 0;
    return rounds > 0 && member.entries().oldestSegment(wal.headSegment()) >= headBefore(rounds);
  }

  /**
   * A group that cannot drop its entries, for want of a quorum, say, has them moved up instead.
   * Everything that is no entry is written again.
   */
  private void release() throws IOException {
    int keepFrom = wal.headSegment();
    long restated = 0;
    for (EntryLog log : logs) {
      if (isStuck(log)) {
        log.moveOutOfSegmentsBefore(heads.getFirst());
      }
      keepFrom = log.oldestSegment(keepFrom);
      restated = log.ledger().restate();
    }
    wal.sync(restated);
    wal.releaseBefore(keepFrom);
  }

  private boolean isStuck(EntryLog log) {
    GroupMember member = members.get(log.ledger().group());
    boolean leads = member != null && member.node().isLeader(false);
    // A leader has a quorum, so its marks will free its entries by themselves.
    int rounds = leads ? policy.roundsForUpload() : policy.roundsForLaggard();
    return log.oldestSegment(wal.headSegment()) < headBefore(rounds + GRACE_ROUNDS);
  }

  private int headBefore(int rounds) {
    return heads.stream().skip(rounds).findFirst().orElse(0);
  }
}
