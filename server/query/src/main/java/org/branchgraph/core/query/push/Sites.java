package org.branchgraph.core.query.push;

import java.util.ArrayList;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import java.util.LinkedHashMap;
import java.util.List;
import org.branchgraph.core.shard.route.Router;
import java.util.SequencedMap;
import org.branchgraph.core.catalog.Shard;
/** What all queries of one lane know of the places where fragments can run. */
public final class Sites {
  private static final int HEAP_SHARE_OF_ROOM = 2048;
  private static final int ROOM_MIN = 16 << 10;
  private static final int ROOM_MAX = 1 << 20;
  private static final int TYPES_KEPT_MAX = 4096;
  private static final long TYPE_KEPT_MILLIS = 60_000;

  /** A place that runs fragments for a range of hashes. */
  record Site(HashRange range, BiFunction<FragmentRequest, Deadline, FragmentReply> call) {
    /** Waits for as long as the site is at work, and the caller wants the answer. */
    FragmentReply ask(FragmentRequest request, Deadline caller) {
      while (true) {
        FragmentReply reply;
        try {
          reply = call.apply(request, caller.lane().deadline(RemoteSnapshot.PATIENCE_MILLIS));
        } catch (Failure failure) {
          return FragmentService.DECLINED;
        }
        if (reply.getOutcome() != FragmentReply.Outcome.WORKING || hasLeft(caller)) {
          return reply;
        }
      }
    }
  }

  private record BranchType(int branch, String type) {}

  final Router router;

  /** See {@code FragmentRequest.room}. */
  final int room;

  private final SequencedMap<BranchType, Deadline> commonUntil = new LinkedHashMap<>();

  public Sites(Router router, long heapBytes) {
    this.router = router;
    room = Math.clamp(heapBytes / HEAP_SHARE_OF_ROOM, ROOM_MIN, ROOM_MAX);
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
    } else if (commonUntil.size() >= TYPES_KEPT_MAX) {
      commonUntil.pollFirstEntry();
    }
    commonUntil.putLast(key, router.lane().deadline(TYPE_KEPT_MILLIS));
    return false;
  }

  /** The replicas of the view's farthest layer, for the part of the range that each has. */
  List<Site> shardsOf(ViewName view, HashRange range) {
    int layer = view.getLayersList().getLast().getId();
    List<Site> sites = new ArrayList<>();
    for (Shard shard : router.map().shardsOf(layer)) {
      HashRange held = ViewNames.rangeOf(shard, layer);
      HashRange both =
          new HashRange(Math.max(held.from(), range.from()), Math.min(held.to(), range.to()));
      if (both.from() < both.to()) {
        sites.add(
            new Site(
                both,
                (request, patience) ->
                    router.replicaCall(
                        shard.getId(),
                        FragmentService.RUN,
                        request,
                        patience,
                        Router.Patience.IMPATIENT)));
      }
    }
    return sites;
  }
}
