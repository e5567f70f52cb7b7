package org.branchgraph.core.image;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.branchgraph.api.Traverse;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.PointAnswer;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.read.LinkSource;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.LayerImages;
import org.jspecify.annotations.Nullable;

/** One lane's way to images, for its reads, walks and queries. */
public final class ImageReader implements LayerImages {
  /** Shorter walks are served as well by the cache of inherited entities. */
  private static final int DEPTH_MIN = 3;

  private static final int LIMIT_MIN = 16;

  /** What any layer above the image has written is asked of them all, and is not cached. */
  private static final int LAYERS_MAX = 4;

  private static final int DIRECTORIES_MAX = 64;

  private final Rpc rpc;
  private final Router router;
  private final HeapBudget heap;
  private final Holder holder;
  private final RosterCopy roster;
  private final ImageCounts counts;
  private final SequencedMap<ImageSubject, Directory> directories = new LinkedHashMap<>();

  /** By layer. */
  private final Int2ObjectMap<EntityReads> entityReads = new Int2ObjectOpenHashMap<>();

  ImageReader(
      Rpc rpc,
      Router router,
      HeapBudget heap,
      Holder holder,
      RosterCopy roster,
      ImageCounts counts) {
    this.rpc = rpc;
    this.router = router;
    this.heap = heap;
    this.holder = holder;
    this.roster = roster;
    this.counts = counts;
  }

  /** The whole image of a branch's entities that this lane last heard of, if any. Never waits. */
  public @Nullable ImageLayout entities(Branch base) {
    Directory directory = directoryOf(base.getId(), ImageKind.ENTITIES);
    return directory != null && Directory.isWhole(directory.layout()) ? directory.layout() : null;
  }

  /**
   * The whole image of the entities of a branch that is no fork, whatever its stamp. If there is
   * none, one is built at this stamp. Null if that fails, or takes past the deadline.
   *
   * @param outdated an image that is to be replaced if it still stands, or 0
   */
  public @Nullable ImageLayout awaitEntities(
      Branch base, long stamp, long outdated, Deadline deadline) {
    Directory directory = directoryOf(base.getId(), ImageKind.ENTITIES);
    return directory == null ? null : directory.await(stamp, outdated, deadline);
  }

  /** Asks the keeper for the image's layout and roster now, and not at the first reads. Waits. */
  ImageLayout lookUp(ImageSubject subject) {
    Directory directory = directoryOf(subject.getLayer(), subject.getKind());
    if (directory == null) {
      return ImageLayout.getDefaultInstance();
    }
    directory.refresh();
    if (directory.layout().hasRosterStamps()) {
      roster.startFetch(directory, rpc.lane()).settle();
    }
    return directory.layout();
  }

  /** A part that this node holds. Throws {@code NOT_FOUND} otherwise. Any thread may call. */
  public EntityPart entityPart(PartName name) {
    return holder.readable(name, 0, EntityPart.class);
  }

  @Override
  public Promise<PointAnswer> read(
      Layer layer, Span span, Deadline deadline, Supplier<Promise<PointAnswer>> fromShards) {
    return readsOf(layer.id()) instanceof EntityReads reads
        ? reads.read(layer.stamp(), span, deadline, fromShards)
        : fromShards.get();
  }

  @Override
  public boolean canScan(Layer layer, boolean range) {
    int window =
        readsOf(layer.id()) instanceof EntityReads reads
            ? Directory.windowOf(reads.directory().layout(), layer.stamp())
            : -1;
    // In later windows, nearly every range has an entity that has changed.
    return range ? window == 0 : window >= 0;
  }

  @Override
  public Promise<List<Page>> scan(
      Layer layer, List<Span> spans, int limit, int room, Deadline deadline) {
    if (!(readsOf(layer.id()) instanceof EntityReads reads)
        || reads.directory().layout().getHoldersCount() == 0) {
      return Promise.of(Lists.transform(spans, Pages::unread));
    }
    Directory directory = reads.directory();

    ScanPart.Builder shell =
        ScanPart.newBuilder().setWindow(Directory.windowOf(directory.layout(), layer.stamp()));
    Promise<List<Page>> pages =
        EntityScans.start(directory, shell.setLimit(limit).setRoom(room).build(), spans, deadline);
    directory.keepInUse(spans.size());
    return pages;
  }

  @Override
  public int bodyBytes(Layer layer, String id, long hash) {
    EntityReads reads = readsOf(layer.id());
    RosterCopy.Held held =
        reads == null ? null : roster.at(layer.stamp(), reads.directory(), rpc.lane());
    int bytes = held == null ? UNKNOWN : held.bodyBytes(id, hash);
    if (reads != null && bytes != UNKNOWN) {
      counts.checks.increment();
      reads.directory().keepInUse(1);
    }
    return bytes;
  }

  private @Nullable EntityReads readsOf(int layer) {
    if (entityReads.get(layer) instanceof EntityReads known && known.directory().isCurrent()) {
      return known;
    } else if (directoryOf(layer, ImageKind.ENTITIES) instanceof Directory directory) {
      entityReads.put(layer, new EntityReads(router, directory));
      return entityReads.get(layer);
    }
    return null;
  }

  LinkSource linksFor(Transaction transaction, Traverse query, LinkSource.Progress progress) {
    Branch branch = transaction.branch();
    boolean isShort =
        (query.hasMaxDepth() && Integer.toUnsignedLong(query.getMaxDepth()) < DEPTH_MIN)
            || (query.getLimit() > 0 && query.getLimit() < LIMIT_MIN);
    boolean beforeFork =
        transaction.snapshot() != 0 && transaction.snapshot() < branch.getForkedAt();
    if (isShort || beforeFork || branch.getMirror()) {
      return LinkSource.of(transaction);
    }
    List<Layer> below = transaction.layers().reader().below(router.map(), branch);
    int base = below.isEmpty() ? branch.getId() : below.getLast().id();
    Directory directory =
        directoryOf(base, query.getIncoming() ? ImageKind.INCOMING : ImageKind.OUTGOING);
    // The older versions of a restored branch arrived long after their stamps.
    if (directory == null
        || below.size() > LAYERS_MAX
        || (!below.isEmpty() && below.getLast().settledAt() != 0)) {
      return LinkSource.of(transaction);
    }
    Shard own = router.map().onlyShardOf(branch.getId());
    boolean patchIsFar = below.size() > 1 || own == null || router.replicaHere(own.getId()) == null;
    return new ImageSource(
        transaction, query, progress, directory, below, patchIsFar, heap.openForExtras());
  }

  /** Null if the layer can have no image. */
  @Nullable Directory directoryOf(int layer, ImageKind kind) {
    if (directories.size() > DIRECTORIES_MAX) {
      entityReads.remove(directories.pollFirstEntry().getKey().getLayer());
    }
    return ImagedLayers.of(router.map(), layer, kind) instanceof ImageSubject subject
        ? directories.computeIfAbsent(
            subject, unused -> new Directory(rpc, router, counts, subject))
        : null;
  }
}
