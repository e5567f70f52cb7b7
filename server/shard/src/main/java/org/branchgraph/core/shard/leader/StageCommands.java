package org.branchgraph.core.shard.leader;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.Command;
import org.branchgraph.core.shard.Headroom;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Staging;
import org.branchgraph.core.shard.state.Stages;

/** What a leader logs for staged commits: their records, their ends, and their draining. */
final class StageCommands {
  private static final long NO_ROOM_PAUSE_MILLIS = 250;

  /** What applying one piece of a stage takes, on all replicas together. */
  private static final long NANOS_PER_PIECE = 3_000_000;

  private final Replica replica;
  private final Stages stages;
  private final Headroom headroom;
  private final ShardLeader leader;

  /** Stages whose end is logged, and perhaps not applied yet. */
  private final LongSet abandoned = new LongOpenHashSet();

  private boolean draining;

  StageCommands(Replica replica, Headroom headroom, ShardLeader leader) {
    this.replica = replica;
    this.headroom = headroom;
    this.leader = leader;
    stages = replica.state().stages;
  }

  void requireOpen(long stage) {
    if (abandoned.contains(stage)) {
      throw CONFLICT.because("the commit was given up");
    }
    stages.requireOpen(stage, leader.proposer.now());
  }

  void stage(Staging staging) {
    leader.proposer.requireRoom();
    if (staging.getAbandon()) {
      abandoned.add(staging.getId());
    }
    leader.log(AdminCommand.newBuilder().setStaging(staging));
    if (staging.getAbandon()) {
      abandoned.remove(staging.getId());
      return;
    }
    stages.requireOpen(staging.getId(), leader.proposer.now());
  }

  /** Keeps committed stages draining, one piece at a time so that commits get in between. */
  void drain() {
    if (draining || stages.committed(0).isEmpty()) {
      return;
    }
    draining = true;
    if (headroom.admitsDrain(replica.log(), stages::nextPieceBytes)) {
      AdminCommand.Builder piece = AdminCommand.newBuilder().setDrain(true);
      leader
          .proposer
          .append(Command.newBuilder().setAdminCommand(piece).build())
          .onDone(done -> replica.lane().start(() -> restAfterPiece(done.failure() == null)));
    } else {
      replica
          .lane()
          .schedule(NO_ROOM_PAUSE_MILLIS, () -> resumeDrain(leader.equals(replica.leader())));
    }
  }

  private void restAfterPiece(boolean logged) {
    replica.pacer().rest(replica.lane(), NANOS_PER_PIECE);
    resumeDrain(logged && leader.equals(replica.leader()));
  }

  private void resumeDrain(boolean leading) {
    draining = false;
    if (leading) {
      drain();
    }
  }
}
