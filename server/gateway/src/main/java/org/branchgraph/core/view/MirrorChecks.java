package org.branchgraph.core.view;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;
import static org.branchgraph.core.shard.route.Router.Patience.HEDGED;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Published;
import org.branchgraph.core.catalog.SentMarks;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StatusRequest;
import org.branchgraph.core.shard.route.Router;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one lane from reading a mirror on a shard that is older than the catalog. See {@link
 * ShardMarks}.
 *
 * <p>Each answer about a mirror's snapshot comes with its replica's mark, and counts if that is the
 * mark of the sync which brought the snapshot, or a later one. So a node that is cut off can read
 * its own replica. Otherwise the leader decides, and a loss quarantines the mirror and its forks.
 *
 * <p>Work also asks for the marks before it begins, so that a loss is found before anything is
 * built on it. Those marks are remembered, but no answer rests on them: a machine that is resumed
 * with its memory remembers marks that other machines have lost.
 */
public final class MirrorChecks {
  private static final int BRANCHES_REMEMBERED = 1 << 16;
  private static final long REFRESH_MILLIS = 1000;

  private final Rpc rpc;
  private final Router router;
  private final Catalog catalog;
  private final Clock clock;

  /** The mark that each shard has shown last. */
  private final Int2LongMap shown = new Int2LongOpenHashMap();

  /** The branches whose ancestors need no more checks, each with the version that made its row. */
  private final Int2LongMap cleared = new Int2LongOpenHashMap();

  private long era;
  private @Nullable SentMarks marks;
  private long marksVersion;

  public MirrorChecks(Rpc rpc, Router router, Catalog catalog, Clock clock) {
    this.rpc = rpc;
    this.router = router;
    this.catalog = catalog;
    this.clock = clock;
    cleared.defaultReturnValue(-1);
  }

  /** Whether the branch needs a {@link #check}. Never waits. */
  boolean isDue(Branch branch) {
    followEra();
    return branch.getMirror() || !isCleared(branch);
  }

  static Failure wentBack() {
    return UNAVAILABLE.because("a shard has gone back in time; try again");
  }

  /**
   * Checks the mirrors among the branch and its ancestors. False if that has put a loss on record.
   *
   * @param everyShard otherwise those out of reach are left to {@link #checkAnswer}
   */
  boolean check(Branch branch, long stamp, boolean everyShard, Deadline deadline) {
    long began = era;
    CatalogView map = catalog.view();
    Walk walk = new Walk(map, everyShard, deadline);
    if (branch.getMirror()) {
      walk.check(branch, settledAt(branch, stamp));
    }
    List<Branch> line = new ArrayList<>();
    Branch child = branch;
    while (!isCleared(child) && map.branch(child.getParent()) instanceof Branch parent) {
      line.add(child);
      if (parent.getMirror()) {
        walk.check(parent, child.getSettledAt());
      }
      child = parent;
    }
    if (cleared.size() > BRANCHES_REMEMBERED) {
      cleared.clear();
    }
    if (walk.whole && !walk.skipped && began == clock.era()) {
      line.forEach(each -> cleared.put(each.getId(), each.getCreatedIn()));
    }
    return walk.whole;
  }

  /** One check's way through a branch's mirrors. */
  private final class Walk {
    private final CatalogView map;
    private final boolean everyShard;
    private final Deadline deadline;
    private boolean whole = true;
    private boolean skipped;

    Walk(CatalogView map, boolean everyShard, Deadline deadline) {
      this.map = map;
      this.everyShard = everyShard;
      this.deadline = deadline;
    }

    void check(Branch mirror, long settledAt) {
      List<Shard> shards = new ArrayList<>(map.shardsOf(mirror.getId()));
      shards.removeIf(shard -> hasShown(shard, settledAt));
      if (!everyShard) {
        skipped |=
            shards.removeIf(each -> router.members(each.getId()).stream().noneMatch(rpc::reaches));
      }
      whole &= shards.isEmpty() || ask(mirror.getId(), shards, settledAt, deadline);
    }
  }

  /**
   * For each answer that a replica gives about a layer. Throws if it reveals a loss. If the loss
   * was on record already, this node's catalog now has the quarantine, which readers look for last.
   *
   * @param span any that was read
   * @param mark the one that came with the answer
   */
  public void checkAnswer(ScanSpec read, int shard, Span span, long mark, Deadline deadline) {
    int layer = read.getLayer();
    if (read.getSettledAt() <= Layer.ALWAYS
        || !(catalog.view().branch(layer) instanceof Branch branch && branch.getMirror())) {
      return;
    }
    followEra();
    if (mark != shown.get(shard)) {
      hearOfLosses(deadline);
      shown.put(shard, mark);
    }
    if (mark < read.getSettledAt()) {
      Shard listed = catalog.view().shardAt(span.position(layer));
      if (mark < expectedOf(listed) && !askLeaders(layer, List.of(listed), deadline)) {
        throw wentBack();
      }
    }
  }

  private void followEra() {
    if (era != clock.era()) {
      era = clock.era();
      shown.clear();
      cleared.clear();
    }
  }

  private boolean isCleared(Branch branch) {
    return branch.getParent() == 0 || cleared.get(branch.getId()) == branch.getCreatedIn();
  }

  /** That of the first snapshot from the stamp on, or else of the last. */
  private static long settledAt(Branch mirror, long stamp) {
    long settledAt = 0;
    for (Published each : mirror.getPublishedList()) {
      settledAt = each.getSettledAt();
      if (each.getStamp() >= stamp) {
        break;
      }
    }
    return settledAt;
  }

  /** The catalog expects less after a recorded loss, and of what an earlier release received. */
  private boolean hasShown(Shard shard, long settledAt) {
    long mark = shown.get(shard.getId());
    return mark >= settledAt || mark >= expectedOf(shard);
  }

  private long expectedOf(Shard shard) {
    CatalogView map = catalog.view();
    if (marks == null || marksVersion != map.version()) {
      marksVersion = map.version();
      marks = new SentMarks(map);
    }
    return marks.expectedOf(shard);
  }

  private boolean ask(int layer, List<Shard> shards, long settledAt, Deadline deadline) {
    StatusRequest request = StatusRequest.getDefaultInstance();
    var answers =
        Promise.awaitAll(
            shards.stream()
                .map(Shard::getId)
                .map(
                    id -> router.startReplicaCall(id, ShardCalls.STATUS, request, deadline, HEDGED))
                .toList());
    hearOfLosses(deadline);
    for (int i = 0; i < shards.size(); i++) {
      shown.put(shards.get(i).getId(), answers.get(i).getSent());
    }
    List<Shard> behind = shards.stream().filter(each -> !hasShown(each, settledAt)).toList();
    return behind.isEmpty() || askLeaders(layer, behind, deadline);
  }

  /** A mark that this lane has not seen may be from after a loss, of which it must then know. */
  private void hearOfLosses(Deadline deadline) {
    if (catalog.isInReach()) {
      catalog.refreshIfReachable(deadline.halfWithin(REFRESH_MILLIS));
    }
  }

  private boolean askLeaders(int layer, List<Shard> behind, Deadline deadline) {
    return new ShardMarks(router, catalog, clock)
        .mark(map -> map.shardsOf(layer).stream().filter(each -> isIn(behind, each)), 0, deadline);
  }

  /** By position, since they may have been split meanwhile. */
  private static boolean isIn(List<Shard> shards, Shard part) {
    return shards.stream()
        .anyMatch(each -> each.getFrom() < part.getTo() && part.getFrom() < each.getTo());
  }
}
