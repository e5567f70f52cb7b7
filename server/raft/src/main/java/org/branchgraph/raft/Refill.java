package org.branchgraph.raft;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.log.Member;
import org.branchgraph.raft.consensus.Raft;
import org.branchgraph.raft.consensus.RaftLeader;

/**
 * Gets its state back for a member that gave it up as damaged. Its log is whole, so it votes and
 * acknowledges meanwhile. It may even have to lead, if no other log is as long. The state can come
 * from any member, so it asks them in turn.
 */
final class Refill {
  private static final int TICKS_PER_TRY = LaneDriver.TICKS_PER_SECOND / 2;

  private final Member self;
  private final Raft raft;
  private final SnapshotDownload download;
  private int ticks;

  Refill(Member self, Raft raft, SnapshotDownload download) {
    this.self = self;
    this.raft = raft;
    this.download = download;
  }

  void tick() {
    Member source = download.source();
    RaftLeader leader = raft.leading();
    if (source != null && leader != null) {
      leader.handOver(source);
    }
    List<Member> others = new ArrayList<>(raft.voters().all());
    others.remove(self);
    if (!download.isRunning() && !others.isEmpty() && ticks++ % TICKS_PER_TRY == 0) {
      download.start(others.get(ticks / TICKS_PER_TRY % others.size()));
    }
  }
}
