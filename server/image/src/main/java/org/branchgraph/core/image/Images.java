package org.branchgraph.core.image;

import com.google.protobuf.BoolValue;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.view.InheritedCache;
import org.branchgraph.core.view.ViewReader;

/** One node's share in images: it reads them and extracts for them, and may keep and hold some. */
public final class Images {
  private final ImageMemory memory;
  private final Holder holder;
  private final RosterCopy roster;
  private final ImageCounts counts = new ImageCounts();
  private final Map<Lane, ImageReader> readers = new HashMap<>();

  /** See {@link ImageMemory} for the limit. */
  public Images(InheritedCache cache, long holderBytes) {
    memory = new ImageMemory(cache.bytesMax(), holderBytes, cache::resize);
    holder = new Holder(memory);
    roster = new RosterCopy(memory);
  }

  /** Call it once for each lane. */
  public void install(
      Rpc rpc,
      Catalog catalog,
      Router router,
      ViewReader reader,
      HeapBudget heap,
      Transactions transactions,
      Replicas replicas) {
    memory.setHeapBytes(heap.heapBytes());
    ImageReader images = new ImageReader(rpc, router, heap, holder, roster, counts);
    transactions.walkWith(images::linksFor);
    reader.useImages(images);
    rpc.serve(ImageCalls.EXTRACT, new Extractor(rpc, replicas, heap)::extract);
    LanePreparation preparation = new LanePreparation(rpc, router, images);
    rpc.serveSteps(
        ImageCalls.PREPARE_LANE,
        (slot, subjects) -> Promise.of(BoolValue.of(preparation.pursue(subjects))));
    holder.serve(rpc, catalog, replicas, heap);
    if (rpc.otherLaneFor(ImageCalls.SLOT) == 0) {
      serveAsKeeper(rpc, catalog, router, reader, heap);
    }
    readers.put(rpc.lane(), images);
  }

  public ImageReader readerOn(Lane lane) {
    return Invariants.present(readers.get(lane), "a lane's reader of images");
  }

  private void serveAsKeeper(
      Rpc rpc, Catalog catalog, Router router, ViewReader reader, HeapBudget heap) {
    Holders holders = new Holders(rpc);
    BaseLayer.Changes changes =
        (spec, span, deadline) -> {
          try (Account account = heap.openForExtras()) {
            return ViewDiff.read(router, reader, spec, span, deadline.chargedTo(account));
          }
        };
    Function<ImageSubject, ImageController> begin =
        subject ->
            new ImageController(new BaseLayer(subject, router, catalog, changes), holders, memory);
    Map<ImageSubject, ImageController> keepers = new HashMap<>();
    rpc.serveSteps(
        ImageCalls.ROSTER,
        (slot, subject) ->
            Promise.of(
                keepers.get(subject) instanceof ImageController controller
                    ? controller.roster()
                    : RosterMessage.getDefaultInstance()));
    rpc.serve(
        ImageCalls.ROSTER_PAGE,
        (slot, request) ->
            keepers.computeIfAbsent(request.getSubject(), begin).rosterPage(request));
    rpc.serveSteps(
        ImageCalls.DEMAND,
        (slot, demand) -> {
          keepers.values().removeIf(ImageController::isForgettable);
          return Promise.of(keepers.computeIfAbsent(demand.getSubject(), begin).note(demand));
        });
  }

  /** The memory that is set aside for the parts that it holds. */
  public long heldBytes() {
    return memory.heldBytes();
  }

  /** The most that those parts and the node's cache of inherited data can take together. */
  public long limitBytes() {
    return memory.limitBytes();
  }

  public ImageCounts counts() {
    return counts;
  }
}
