package org.branchgraph.core.collector.mark;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.Empty;
import java.util.function.LongSupplier;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.collector.scan.Pace;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.transaction.Gateway;
import org.jspecify.annotations.Nullable;

/** A node's service to marks, on its control lane. It holds a share of one at a time. */
public final class MarkWorker {
  /** A share is freed once nobody has asked about it for this long. */
  static final long ABANDONED_MILLIS = 60_000;

  private final Gateway gateway;
  private final Pace pace;
  private final LongSupplier bytesMax;
  private @Nullable MarkShare share;
  private Deadline abandoned;

  public MarkWorker(Gateway gateway, Pace pace, LongSupplier bytesMax) {
    this.pace = pace;
    this.gateway = gateway;
    this.bytesMax = bytesMax;
    abandoned = gateway.lane().deadline(0);
  }

  public void start() {
    Rpc rpc = gateway.rpc();
    rpc.serve(MarkCalls.BEGIN, (slot, plan) -> begin(plan));
    rpc.serve(MarkCalls.POLL, (slot, mark) -> share(mark.getId()).poll());
    rpc.serve(MarkCalls.REACH, (slot, sightings) -> reach(sightings));
    rpc.serve(
        MarkCalls.SUSPECTS,
        (slot, asked) ->
            share(asked.getMark()).withGraph(true, graph -> graph.suspects(asked.getFrom())));
    rpc.serve(
        MarkCalls.UNMARKED,
        (slot, asked) -> share(asked.getMark()).withGraph(true, graph -> graph.unmarkedOf(asked)));
    rpc.serve(MarkCalls.END, (slot, mark) -> endIf(share != null && share.id() == mark.getId()));
    gateway.lane().every(ABANDONED_MILLIS / 2, () -> endIf(abandoned.passed()));
  }

  private Empty begin(MarkPlan plan) {
    CatalogView catalog = Mark.catalogFor(plan, gateway);
    endIf(true);
    abandoned = gateway.lane().deadline(ABANDONED_MILLIS);
    share = new MarkShare(gateway, pace, plan, catalog, bytesMax.getAsLong());
    return Empty.getDefaultInstance();
  }

  private Empty reach(Sightings sightings) {
    held(sightings.getMark()).reach(sightings);
    return Empty.getDefaultInstance();
  }

  /** For the coordinator's calls, which show that it is still there. */
  private MarkShare share(long mark) {
    MarkShare held = held(mark);
    abandoned = gateway.lane().deadline(ABANDONED_MILLIS);
    return held;
  }

  private MarkShare held(long mark) {
    if (share == null || share.id() != mark) {
      throw UNAVAILABLE.because("node " + gateway.rpc().self() + " has lost its share of the mark");
    }
    return share;
  }

  private Empty endIf(boolean over) {
    if (over && share != null) {
      share.end();
      share = null;
    }
    return Empty.getDefaultInstance();
  }
}
