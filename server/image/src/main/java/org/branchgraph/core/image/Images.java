package org.branchgraph.core.image;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import org.branchgraph.api.Traverse;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.Delta;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.read.LinkSource;
import org.branchgraph.core.view.InheritedCache;
import org.branchgraph.core.view.Layer;

/** One lane's share in images: it reads them and extracts for them, and may keep and hold some. */
public final class Images {
  /** Shorter walks are served as well by the cache of inherited entities. */
  private static final int DEPTH_MIN = 3;

  private static final int LIMIT_MIN = 16;

  /** Each level asks all layers above the image, where an ordinary read has filters and a cache. */
  private static final int LAYERS_MAX = 4;

  private static final int DIRECTORIES_MAX = 64;

  private final Rpc rpc;
  private final Router router;
  private final HeapBudget heap;
  private final SequencedMap<ImageSubject, Directory> directories = new LinkedHashMap<>();

  private Images(Rpc rpc, Router router, HeapBudget heap) {
    this.rpc = rpc;
    this.router = router;
    this.heap = heap;
  }

  public static void install(Gateway gateway, Replicas replicas, InheritedCache cache) {
    Rpc rpc = gateway.rpc();
    gateway.transactions().walkWith(new Images(rpc, gateway.router(), gateway.heap())::open);
    rpc.serve(ImageCalls.EXTRACT, new Extractor(rpc.lane(), replicas, gateway.heap())::extract);
    if (rpc.otherLaneFor(ImageCalls.SLOT) == 0) {
      new Holder(rpc.lane(), cache.bytesMax(), cache::resize).serve(rpc);
      serveAsKeeper(gateway, cache.bytesMax());
    }
  }

  private static void serveAsKeeper(Gateway gateway, long cacheBytes) {
    Holders holders = new Holders(gateway.rpc());
    Widening.Changes changes =
        (spec, span, deadline) -> {
          try (Account memory = gateway.heap().openForExtras()) {
            return Delta.read(gateway, spec, span, deadline.chargedTo(memory));
          }
        };
    Function<ImageSubject, KeptImage> begin =
        subject -> new KeptImage(gateway.router(), gateway.catalog(), holders, changes, cacheBytes);
    Map<ImageSubject, KeptImage> kept = new HashMap<>();
    gateway
        .rpc()
        .serveSteps(
            ImageCalls.DEMAND,
            (slot, demand) -> {
              kept.values().removeIf(KeptImage::isForgettable);
              return Promise.of(kept.computeIfAbsent(demand.getSubject(), begin).note(demand));
            });
  }

  private LinkSource open(Transaction transaction, Traverse query, LinkSource.Progress progress) {
    Branch branch = transaction.branch();
    boolean isShort =
        (query.hasMaxDepth() && Integer.toUnsignedLong(query.getMaxDepth()) < DEPTH_MIN)
            || (query.getLimit() > 0 && query.getLimit() < LIMIT_MIN);
    boolean beforeFork =
        transaction.snapshot() != 0 && transaction.snapshot() < branch.getForkedAt();
    if (isShort || beforeFork || branch.getMirror()) {
      return LinkSource.of(transaction);
    }
    CatalogView map = router.map();
    List<Layer> below = transaction.layers().reader().below(map, branch);
    Branch base = below.isEmpty() ? branch : map.branch(below.getLast().id());
    // The versions of a mirror or a restored branch arrived long after their stamps.
    if (base == null
        || below.size() > LAYERS_MAX
        || (!below.isEmpty() && below.getLast().settledAt() != 0)) {
      return LinkSource.of(transaction);
    }
    Directory directory = directoryOf(Placement.subjectOf(map, base, query.getIncoming()));
    return new ImageSource(transaction, query, progress, directory, below, heap.openForExtras());
  }

  private Directory directoryOf(ImageSubject subject) {
    if (directories.size() > DIRECTORIES_MAX) {
      directories.pollFirstEntry();
    }
    return directories.computeIfAbsent(subject, unused -> new Directory(rpc, router, subject));
  }
}
