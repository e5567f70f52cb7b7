package org.branchgraph.core.image;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.branchgraph.api.Traverse;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.read.LinkSource;
import org.branchgraph.core.view.Layer;
import org.jspecify.annotations.Nullable;

/** One lane's way to images, for its walks and queries. */
public final class ImageReader {
  /** Shorter walks are served as well by the cache of inherited entities. */
  private static final int DEPTH_MIN = 3;

  private static final int LIMIT_MIN = 16;

  /** Each level asks all layers above the image, where an ordinary read has filters and a cache. */
  private static final int LAYERS_MAX = 4;

  private static final int DIRECTORIES_MAX = 64;

  private final Rpc rpc;
  private final Router router;
  private final HeapBudget heap;
  private final Holder holder;
  private final ImageCounts counts;
  private final SequencedMap<ImageSubject, Directory> directories = new LinkedHashMap<>();

  ImageReader(Rpc rpc, Router router, HeapBudget heap, Holder holder, ImageCounts counts) {
    this.rpc = rpc;
    this.router = router;
    this.heap = heap;
    this.holder = holder;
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

  /** A part that this node holds. Throws {@code NOT_FOUND} otherwise. Any thread may call. */
  public EntityPart entityPart(PartName name) {
    return holder.readable(name, 0, EntityPart.class);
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
    return new ImageSource(transaction, query, progress, directory, below, heap.openForExtras());
  }

  /** Null if the layer can have no image. */
  @Nullable Directory directoryOf(int layer, ImageKind kind) {
    if (directories.size() > DIRECTORIES_MAX) {
      directories.pollFirstEntry();
    }
    return Subjects.of(router.map(), layer, kind) instanceof ImageSubject subject
        ? directories.computeIfAbsent(
            subject, unused -> new Directory(rpc, router, counts, subject))
        : null;
  }
}
