package org.branchgraph.core.shard.route;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ReplicaStatus;
import org.jspecify.annotations.Nullable;

/**
 * The shards that have been split off, and that this node's copy of the catalog lacks. A split is
 * logged before it is listed, so a node that loses the catalog in between must find them itself:
 * among its own replicas, by asking the children that its copy has planned, or on the nodes of the
 * parent.
 */
final class UnlistedShards {
  /** Gives the first shard on the node that begins inside the given row, or else that row. */
  private static final Method<Shard, Shard> CHILD_OF =
      new Method<>("route.child-of", Shard.parser(), Shard.parser());

  private static final long ASK_MILLIS = 700;

  private final Rpc rpc;
  private final Lane lane;
  private final Catalog catalog;
  private final Function<CatalogView, List<Shard>> planned;
  private final IntFunction<Promise<ReplicaStatus>> askReplica;
  private final Batcher<Done, Done> searches;
  private final Set<Integer> suspects = new TreeSet<>();
  private Supplier<List<Shard>> stored = List::of;
  private volatile @Nullable CatalogView found;

  UnlistedShards(
      Rpc rpc,
      Catalog catalog,
      Function<CatalogView, List<Shard>> planned,
      IntFunction<Promise<ReplicaStatus>> askReplica) {
    this.rpc = rpc;
    lane = rpc.lane();
    this.catalog = catalog;
    this.planned = planned;
    this.askReplica = askReplica;
    searches = new Batcher<>(lane, unused -> find());
    rpc.serve(CHILD_OF, (slot, parent) -> childOf(parent));
  }

  /** The supplier runs on a worker. */
  void findAmong(Supplier<List<Shard>> replicas) {
    stored = replicas;
  }

  /** The next search asks that shard's nodes. */
  void suspectSplitOf(int shard) {
    if (!catalog.isInReach()) {
      suspects.add(shard);
    }
  }

  /** For a caller that has met a split. Waits. */
  void search(Deadline deadline) {
    if (!catalog.isInReach()) {
      searches.submit(Done.DONE).endsBy(deadline);
    }
  }

  /** This node's copy, with the shards that were found since it last heard from the catalog. */
  CatalogView map() {
    CatalogView copy = catalog.view();
    CatalogView last = found;
    if (last == null) {
      return copy;
    } else if (last.version() == copy.version() && !catalog.isInReach()) {
      return last;
    }
    found = null;
    return copy;
  }

  /** Also knows a child that is only planned, which a prepare may name as a participant. */
  @Nullable Shard withId(int id) {
    CatalogView map = map();
    return map.shard(id) instanceof Shard row
        ? row
        : planned.apply(map).stream().filter(child -> child.getId() == id).findAny().orElse(null);
  }

  private Done find() {
    List<Shard> shards = new ArrayList<>(lane.offload(stored).await());
    CatalogView known = map();
    // A plan does not say whether the split has happened, nor at which stamp.
    List<Promise<ReplicaStatus>> answers =
        planned.apply(catalog.view()).stream()
            .map(Shard::getId)
            .filter(id -> known.shard(id) == null)
            .filter(id -> shards.stream().noneMatch(here -> here.getId() == id))
            .map(askReplica::apply)
            .toList();
    for (Promise<ReplicaStatus> answer : answers) {
      if (answer.settle() == null) {
        shards.add(answer.await().getShard());
      }
    }
    if (rowsAfterSplits(known, shards).isEmpty()) {
      shards.addAll(askSuspects(known));
    }
    shards.addAll(map().shards());
    CatalogView copy = catalog.view();
    List<Shard> rows = rowsAfterSplits(copy, shards);
    found = rows.isEmpty() ? null : catalog.viewWith(rows);
    return Done.DONE;
  }

  /** For a copy that lacks even the plan. A child is born on its parent's nodes. */
  private List<Shard> askSuspects(CatalogView known) {
    List<Promise<Shard>> answers = new ArrayList<>();
    Deadline deadline = lane.deadline(ASK_MILLIS);
    for (int id : suspects) {
      if (ClusterVersion.isInForce(ClusterVersion.SINCE_0_5_0, known)
          && known.shard(id) instanceof Shard parent) {
        for (Member member : parent.getMembersList()) {
          answers.add(rpc.call(member.getNode(), id, CHILD_OF, parent, deadline));
        }
      }
    }
    suspects.clear();
    return answers.stream().filter(answer -> answer.settle() == null).map(Promise::await).toList();
  }

  private Shard childOf(Shard parent) {
    return lane.offload(stored).await().stream()
        .filter(shard -> parent.getFrom() < shard.getFrom() && shard.getFrom() < parent.getTo())
        .min(Comparator.comparingLong(Shard::getFrom))
        .orElse(parent);
  }

  /** Each unlisted shard takes all positions from its first on, from the one that had them. */
  private static List<Shard> rowsAfterSplits(CatalogView copy, List<Shard> shards) {
    NavigableMap<Long, Shard> byStart = new TreeMap<>();
    copy.shards().forEach(row -> byStart.put(row.getFrom(), row));
    for (Shard child : shards) {
      var before = byStart.floorEntry(child.getFrom());
      if (copy.shard(child.getId()) == null
          && before != null
          && before.getKey() < child.getFrom()
          && child.getFrom() < before.getValue().getTo()) {
        byStart.put(child.getFrom(), child.toBuilder().setTo(before.getValue().getTo()).build());
        byStart.put(before.getKey(), before.getValue().toBuilder().setTo(child.getFrom()).build());
      }
    }
    return byStart.values().stream()
        .filter(row -> !Objects.equals(row, copy.shard(row.getId())))
        .toList();
  }
}
