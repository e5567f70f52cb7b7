package org.branchgraph.sim.client;

import java.util.function.Consumer;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Requests;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.sim.world.SimProcess;
import org.jspecify.annotations.Nullable;

/** A node, as far as a client needs one. */
public interface Server {
  /** One of its lanes, or null if it does not accept connections now. */
  @Nullable Door door();

  /** One lane's public side. */
  record Door(SimProcess process, Lane lane, Api api, Sessions sessions) {}

  /** Opens sessions, on the door's lane. */
  @FunctionalInterface
  interface Sessions {
    Stream open(Caller caller, Consumer<Replies> replies);
  }

  /** The node's end of a session. */
  record Stream(Consumer<Requests> receive, Runnable close) {}
}
