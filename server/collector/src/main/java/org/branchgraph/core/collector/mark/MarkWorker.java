package org.branchgraph.core.collector.mark;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.Empty;
import java.util.function.LongSupplier;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.shard.route.Router;
import org.jspecify.annotations.Nullable;

/** A node's service to marks, on its control lane. It holds a share of one at a time. */
public final class MarkWorker {
  /** A share is freed once nobody has asked about it for this long. */
  static final long ABANDONED_MILLIS = 60_000;

  private final Rpc rpc;
  private final Catalog catalog;
  private final Router router;
  private final HeapBudget heap;
  private final LongSupplier bytesMax;
  private @Nullable MarkShare share;
  private Deadline abandoned;

  public MarkWorker(
      Rpc rpc, Catalog catalog, Router router, HeapBudget heap, LongSupplier bytesMax) {
    this.rpc = rpc;
    this.catalog = catalog;
    this.router = router;
    this.heap = heap;
    this.bytesMax = bytesMax;
    abandoned = rpc.lane().deadline(0);
  }

  public void start() {
    rpc.serve(MarkCalls.BEGIN, (slot, plan) -> begin(plan));
    rpc.serve(MarkCalls.POLL, (slot, mark) -> poll(mark));
    rpc.serve(MarkCalls.ANCESTORS, (slot, asked) -> held(asked.getMark()).ancestorsOf(asked));
    rpc.serve(MarkCalls.SHORTCUTS, (slot, links) -> held(links.getMark()).addShortcuts(links));
    rpc.serve(MarkCalls.REACH, (slot, sightings) -> held(sightings.getMark()).reach(sightings));
    rpc.serve(MarkCalls.CATCH_UP, (slot, asked) -> catchUp(asked));
    rpc.serve(
        MarkCalls.SUSPECTS, (slot, asked) -> finished(asked.getMark()).suspects(asked.getFrom()));
    rpc.serve(MarkCalls.UNMARKED, (slot, asked) -> finished(asked.getMark()).unmarkedOf(asked));
    rpc.serve(
        MarkCalls.END,
        (slot, mark) -> endIf(share != null && share.plan().getId() == mark.getId()));
    rpc.lane().every(ABANDONED_MILLIS / 2, () -> endIf(abandoned.passed()));
  }

  private Empty begin(MarkPlan plan) {
    CatalogView catalogView = Mark.catalogFor(plan, rpc.lane(), catalog);
    abandoned = rpc.lane().deadline(ABANDONED_MILLIS);
    if (share == null || share.plan().getId() != plan.getId() || !share.follow(plan)) {
      endIf(true);
      share = new MarkShare(rpc, router, heap, plan, catalogView, bytesMax.getAsLong());
    }
    return Empty.getDefaultInstance();
  }

  private WorkerState poll(ShareId asked) {
    MarkShare held = held(asked);
    if (held.plan().getRevision() != asked.getRevision()) {
      throw lost();
    }
    abandoned = rpc.lane().deadline(ABANDONED_MILLIS);
    return held.poll();
  }

  /** From then on, it must send what it reaches to the node that asks. */
  private SightingsPage catchUp(CatchUpRequest asked) {
    MarkShare held = held(asked.getMark());
    if (held.plan().getRevision() < asked.getMark().getRevision()) {
      throw UNAVAILABLE.because("this worker has not heard of the replacement yet");
    }
    return held.sightingsIn(asked.getWorker(), asked.getFrom());
  }

  /** A share that was loaded after the asker saw the trace end may lack most of its marks. */
  private MarkShare finished(ShareId asked) {
    MarkShare held = held(asked);
    if (held.firstRevision() > asked.getRevision()
        || held.plan().getRevision() < asked.getRevision()) {
      throw lost();
    }
    return held;
  }

  private MarkShare held(ShareId asked) {
    if (share == null
        || share.plan().getId() != asked.getId()
        || !share.plan().getWorkers(asked.getWorker()).equals(rpc.self())) {
      throw lost();
    }
    return share;
  }

  private Failure lost() {
    return UNAVAILABLE.because("node " + rpc.self() + " has lost its share of the mark");
  }

  private Empty endIf(boolean over) {
    if (over && share != null) {
      share.end();
      share = null;
    }
    return Empty.getDefaultInstance();
  }
}
