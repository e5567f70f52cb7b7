package org.branchgraph.core.query.push;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.image.HashRange;
import org.branchgraph.core.image.ImageCalls;
import org.branchgraph.core.image.ImageLayout;
import org.branchgraph.core.image.ImageReader;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.route.Router;
import org.jspecify.annotations.Nullable;

/** What all queries of one lane know of the places where fragments can run. */
public final class Sites {
  private static final int HEAP_SHARE_OF_ROOM = 2048;
  private static final int ROOM_MIN = 16 << 10;
  private static final int ROOM_MAX = 1 << 20;
  private static final int NOTES_MAX = 1024;
  private static final long TYPE_KEPT_MILLIS = 60_000;

  /** A part of an image is scanned in pieces of about this size, by up to so many workers. */
  private static final int PIECE_ROWS = 1 << 17;

  private static final int PIECES_MAX = 4;

  private static final long IMAGE_WAIT_MILLIS = 60_000;
  private static final long IMAGE_PAUSE_MILLIS = 5000;

  /** A place that runs fragments for a range of hashes. */
  record Site(
      HashRange range,
      boolean isHolder,
      BiFunction<FragmentRequest, Deadline, FragmentReply> call) {
    /** Waits for as long as the site is at work, and the caller wants the answer. */
    FragmentReply ask(FragmentRequest request, Deadline caller) {
      while (true) {
        FragmentReply reply;
        try {
          reply = call.apply(request, caller.lane().deadline(RemoteSnapshot.PATIENCE_MILLIS));
        } catch (Failure failure) {
          return FragmentService.FAILED;
        }
        if (reply.getOutcome() != FragmentReply.Outcome.WORKING || hasLeft(caller)) {
          return reply;
        }
      }
    }
  }

  /** What some walks have cost, and whether a table has answered the last. */
  static final class Tally {
    long cost;
    boolean answered;
  }

  private record BranchType(int branch, String type) {}

  private record LayerState(int layer, long sameSince) {}

  final Router router;

  /** See {@code FragmentRequest.room}. */
  final int room;

  /** The one request for a walk that may go on after its query has ended. */
  Promise<?> warming = Promise.of(Done.DONE);

  private final Rpc rpc;
  private final Supplier<ImageReader> images;
  private final SequencedMap<BranchType, Deadline> commonUntil = new LinkedHashMap<>();
  private final SequencedMap<LayerState, Tally> walks = new LinkedHashMap<>(16, 0.75f, true);

  /** How many entities the last scan of each farthest layer met. */
  private final SequencedMap<Integer, Long> sizes = new LinkedHashMap<>();

  private final Set<Integer> imagesWanted = new HashSet<>();
  private Deadline holdersAvoided;

  public Sites(Rpc rpc, Router router, Supplier<ImageReader> images, long heapBytes) {
    this.rpc = rpc;
    this.router = router;
    this.images = images;
    room = Math.clamp(heapBytes / HEAP_SHARE_OF_ROOM, ROOM_MIN, ROOM_MAX);
    holdersAvoided = router.lane().deadline(0);
  }

  static boolean hasLeft(Deadline caller) {
    return caller.passed() || caller.abandoned().getAsBoolean();
  }

  /** Shards have lists of the entities of rare types, which beat a table of all entities. */
  boolean isRare(int branch, String type, BooleanSupplier sample) {
    BranchType key = new BranchType(branch, type);
    if (commonUntil.get(key) instanceof Deadline known && !known.passed()) {
      return false;
    } else if (sample.getAsBoolean()) {
      return true;
    }
    withRoom(commonUntil).putLast(key, router.lane().deadline(TYPE_KEPT_MILLIS));
    return false;
  }

  /** Those on all views with the same farthest layer, and those on this view. */
  List<Tally> walksOn(ViewName view) {
    ViewLayer top = view.getLayers(0);
    return Stream.of(
            new LayerState(view.getLayersList().getLast().getId(), 0),
            new LayerState(top.getId(), top.getSameSince()))
        .map(state -> withRoom(walks).computeIfAbsent(state, _ -> new Tally()))
        .toList();
  }

  private static <K, V> SequencedMap<K, V> withRoom(SequencedMap<K, V> notes) {
    if (notes.size() >= NOTES_MAX) {
      notes.pollFirstEntry();
    }
    return notes;
  }

  /** Null if no image could serve the request. */
  private @Nullable Branch imagedBranch(FragmentRequest request) {
    List<ViewLayer> layers = request.getView().getLayersList();
    boolean needsItsFlags = request.getRescues() && layers.size() == 1;
    return needsItsFlags || layers.getLast().getSettledAt() != 0 || !holdersAvoided.passed()
        ? null
        : router.map().branch(layers.getLast().getId());
  }

  /** Has an image built for the next such request, or keeps the one that there is. Never waits. */
  void wantImage(FragmentRequest request, long entities) {
    withRoom(sizes).put(request.getView().getLayersList().getLast().getId(), entities);
    if (imagedBranch(request) instanceof Branch base && imagesWanted.add(base.getId())) {
      Lane lane = router.lane();
      lane.start(() -> awaitImage(request, lane.deadline(IMAGE_WAIT_MILLIS)))
          .onDone(_ -> lane.schedule(IMAGE_PAUSE_MILLIS, () -> imagesWanted.remove(base.getId())));
    }
  }

  private @Nullable ImageLayout awaitImage(FragmentRequest request, Deadline deadline) {
    long stamp = request.getView().getLayersList().getLast().getStamp();
    return imagedBranch(request) instanceof Branch base
        ? images.get().awaitEntities(base, stamp, 0, deadline)
        : null;
  }

  /** The holders of an image if there is one, and else the shards. */
  List<Site> forScan(FragmentRequest request) {
    if (!(imagedBranch(request) instanceof Branch base
        && sizes.get(base.getId()) instanceof Long entities
        && images.get().entities(base) instanceof ImageLayout layout)) {
      return shardsOf(request.getView(), HashRange.ALL);
    }
    int perPart = Math.clamp(entities / layout.getHoldersCount() / PIECE_ROWS, 1, PIECES_MAX);
    int pieces = perPart * layout.getHoldersCount();
    return IntStream.range(0, pieces)
        .mapToObj(i -> holder(layout, i / perPart, HashRange.ofPart(i, pieces), 1 + i % perPart))
        .toList();
  }

  /** It needs all entities. What its own part of the image lacks, it reads from the shards. */
  Site forWalk(FragmentRequest request, Deadline deadline) {
    return awaitImage(request, deadline.within(IMAGE_WAIT_MILLIS)) instanceof ImageLayout layout
        ? holder(layout, 0, HashRange.ALL, 1)
        : shardsOf(request.getView(), HashRange.ALL).getFirst();
  }

  private Site holder(ImageLayout layout, int part, HashRange range, int slot) {
    HashRange held = HashRange.ofPart(part, layout.getHoldersCount());
    ImagePart name =
        ImagePart.newBuilder()
            .setName(ImageCalls.partOf(layout, part))
            .setStamp(layout.getStamp())
            .setTo(held.to())
            .build();
    return new Site(
        range,
        true,
        (request, patience) -> {
          Promise<FragmentReply> reply =
              rpc.call(
                  layout.getHolders(part),
                  slot,
                  FragmentService.RUN,
                  request.toBuilder().setImage(name).build(),
                  patience);
          if (reply.settle() != null) {
            holdersAvoided = router.lane().deadline(IMAGE_PAUSE_MILLIS);
          }
          return reply.await();
        });
  }

  /** The replicas of the view's farthest layer, for the part of the range that each has. */
  List<Site> shardsOf(ViewName view, HashRange range) {
    int layer = view.getLayersList().getLast().getId();
    return router.map().shardsOf(layer).stream()
        .map(shard -> replica(shard.getId(), HashRange.ofShard(shard, layer).intersection(range)))
        .filter(site -> !site.range().isEmpty())
        .toList();
  }

  private Site replica(int shard, HashRange range) {
    return new Site(
        range,
        false,
        (request, patience) ->
            router.replicaCall(
                shard, FragmentService.RUN, request, patience, Router.Patience.IMPATIENT));
  }
}
