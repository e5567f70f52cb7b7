package org.branchgraph.sim.campaign;

import static org.branchgraph.api.ErrorCode.NOT_FOUND;

import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.model.Mirrors;

/** Syncs branches to a partner, where readers must see whole snapshots of the source only. */
record Mirroring(Mirrors mirrors) implements Workload {
  @Override
  public void step(User user) {
    if (user.world().chance(0.4)) {
      mirrors.syncAndDie(user.branch());
    } else {
      finish(user);
    }
  }

  @Override
  public void finish(User user) {
    long began = user.world().millis();
    mirrors.sync(user.branch());
    reflect(user, mirrors.of(user.branch()).strong(), began);
  }

  /** Reads a mirror at any moment, such as in the middle of a sync. */
  void peek(User user) {
    try {
      reflect(user, mirrors.of(user.branch()).weak(), 0);
    } catch (ClientError error) {
      if (error.code() != NOT_FOUND) {
        throw error;
      }
    }
  }

  private static void reflect(User user, SimTransaction tx, long syncBeganMillis) {
    Graph graph = History.EVERYTHING.ask().apply(tx);
    user.history()
        .reflections
        .add(new History.Reflection(user.branch().id(), tx.snapshot(), graph, syncBeganMillis));
    tx.rollback();
  }
}
