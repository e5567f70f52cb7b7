package org.branchgraph.core.cluster.recovery;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Comparison;
import org.branchgraph.core.catalog.Losses;
import org.branchgraph.core.catalog.Resumption;
import org.branchgraph.core.catalog.Resumptions;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.DecidedMerge;
import org.branchgraph.core.shard.SharedCommitList;
import org.branchgraph.core.shard.SharedCommitService;
import org.branchgraph.core.shard.route.Router;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Quarantines the branches of a shard that lacks its part of a commit. That happens if a cluster is
 * put back from snapshots of different moments, so it is checked once after each full stop. While
 * some shards do not answer, it frees the layers that have none of those.
 */
public final class TornCommits {
  private static final Logger LOG = LoggerFactory.getLogger(TornCommits.class);
  private static final long ASK_MILLIS = 3000;
  private static final long UPDATE_MILLIS = 30_000;
  private static final long PARTIAL_PAUSE_MILLIS = 3000;
  private static final int SHARDS_AT_ONCE = 128;

  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private Promise<Done> checking = Promise.of(Done.DONE);
  private Deadline nextPartial;

  public TornCommits(Catalog catalog, Clock clock, Router router) {
    this.clock = clock;
    this.catalog = catalog;
    this.router = router;
    nextPartial = router.lane().deadline(PARTIAL_PAUSE_MILLIS);
  }

  /**
   * For the node that has the duties. It does not wait. Shards of the first version do not note the
   * commits that they share, so there is nothing to compare yet.
   */
  public void startIfDue() {
    CatalogView view = catalog.view();
    if (checking.isDone()
        && ClusterVersion.isInForce(ClusterVersion.SINCE_0_4_1, view)
        && Resumptions.last(view) instanceof Resumption last
        && last.getEra() != CatalogScalar.ERA_CHECKED.in(view)
        && (last.getAwaitedCount() == 0 || (allowsPartial(view) && nextPartial.passed()))) {
      nextPartial = router.lane().deadline(PARTIAL_PAUSE_MILLIS);
      checking = router.lane().start(() -> check(view, last));
    }
  }

  private static boolean allowsPartial(CatalogView view) {
    return ClusterVersion.isInForce(ClusterVersion.SINCE_0_5_0, view);
  }

  private void check(CatalogView view, Resumption last) {
    long era = last.getEra();
    Comparison earlier = Resumptions.comparison(view, era);
    List<Integer> layers =
        earlier != null
            ? earlier.getAwaitedLayersList()
            : view.branches()
                .map(Branch::getId)
                .filter(id -> view.onlyShardOf(id) == null)
                .toList();
    Set<Integer> silent = new HashSet<>(last.getAwaitedList());
    List<Shard> shards =
        layers.stream()
            .filter(layer -> !hasShardAmong(silent, view, layer))
            .flatMap(layer -> view.shardsOf(layer).stream())
            .distinct()
            .toList();
    Map<Shard, Long> kept = findOlderShards(view, shards, silent);
    Comparison.Builder next =
        earlier == null ? Comparison.newBuilder().setEra(era) : earlier.toBuilder();
    kept.keySet().removeIf(shard -> next.getOlderList().contains(shard.getId()));
    kept.keySet().forEach(shard -> next.addOlder(shard.getId()));
    next.clearAwaitedLayers()
        .addAllAwaitedLayers(
            layers.stream().filter(layer -> hasShardAmong(silent, view, layer)).toList());
    boolean whole = next.getAwaitedLayersCount() == 0 && last.getAwaitedCount() == 0;
    if (whole || (allowsPartial(view) && !Objects.equals(next.build(), earlier))) {
      catalog.change(
          router.lane().deadline(UPDATE_MILLIS),
          update -> {
            if (CatalogScalar.ERA_CHECKED.in(update) != era
                && Objects.equals(earlier, Resumptions.comparison(update, era))) {
              record(update, next.build(), whole, kept);
            }
          });
    }
  }

  private void record(
      Catalog.Update update, Comparison comparison, boolean whole, Map<Shard, Long> kept) {
    if (whole) {
      CatalogScalar.ERA_CHECKED.set(update, comparison.getEra());
    } else {
      Resumptions.record(update, comparison);
    }
    Losses.recordFound(update, kept, clock.now(), router.lane().random());
  }

  private static boolean hasShardAmong(Set<Integer> shards, CatalogView view, int layer) {
    return view.shardsOf(layer).stream().anyMatch(shard -> shards.contains(shard.getId()));
  }

  /**
   * Each with the stamp up to which it has lost nothing.
   *
   * @param silent gets those that do not answer
   */
  private Map<Shard, Long> findOlderShards(
      CatalogView view, List<Shard> shards, Set<Integer> silent) {
    Map<Integer, SharedCommitList.Builder> expected = new HashMap<>();
    IntFunction<SharedCommitList.Builder> expectedOf =
        id -> expected.computeIfAbsent(id, unused -> SharedCommitList.newBuilder());
    Set<DecidedMerge> merges = new LinkedHashSet<>();
    for (SharedCommitList list :
        askAll(shards, SharedCommitService.LIST, id -> Empty.getDefaultInstance(), silent)
            .values()) {
      list.getCommitsList().forEach(each -> expectedOf.apply(each.getOther()).addCommits(each));
      merges.addAll(list.getMergesList());
    }
    for (DecidedMerge merge : merges) {
      if (view.branch(merge.getLayer()) instanceof Branch target
          && BranchStatus.of(target).isLive()) {
        view.shardsOf(merge.getLayer())
            .forEach(shard -> expectedOf.apply(shard.getId()).addMerges(merge));
      }
    }
    List<Shard> asked =
        shards.stream().filter(shard -> expected.containsKey(shard.getId())).toList();
    Map<Shard, Long> kept = new LinkedHashMap<>();
    askAll(asked, SharedCommitService.JUDGE, id -> expectedOf.apply(id).build(), silent)
        .forEach(
            (shard, verdict) -> {
              if (verdict.hasWholeUntil()) {
                LOG.warn(
                    "Shard {} lacks a commit that another has, so its disks are older",
                    shard.getId());
                kept.put(shard, verdict.getWholeUntil());
              }
            });
    return kept;
  }

  private <Q extends MessageLite, R extends MessageLite> Map<Shard, R> askAll(
      List<Shard> shards, Method<Q, R> method, IntFunction<Q> request, Set<Integer> silent) {
    Map<Shard, R> answers = new LinkedHashMap<>();
    Parallel.map(
        router.lane(),
        shards,
        SHARDS_AT_ONCE,
        shard -> {
          int id = shard.getId();
          try {
            answers.put(
                shard,
                router.leaderCall(
                    id, method, request.apply(id), router.lane().deadline(ASK_MILLIS)));
          } catch (Failure unanswered) {
            silent.add(id);
          }
          return Done.DONE;
        });
    return answers;
  }
}
