package org.branchgraph.core.sync.backup;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.Run;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.SourceBranch;
import org.branchgraph.api.SyncPlan;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.sync.BackupContents;
import org.branchgraph.core.sync.BackupContents.Chain;
import org.branchgraph.core.sync.lineage.Runs;
import org.branchgraph.core.sync.lineage.TimelineAnnotator;
import org.branchgraph.core.sync.send.Depths;
import org.branchgraph.core.view.Layer;
import org.jspecify.annotations.Nullable;

/**
 * Plans a backup's runs, so that each branch has one chain of runs with all its snapshots that a
 * restore needs. What the earlier backups are not recorded to hold is sent. A layer is written in
 * the order of its stamps, so a missing snapshot takes the chain back to a run that ends below it.
 */
public final class BackupPlanner {
  private final CatalogView catalog;
  private final Retained retained;
  private final Depths depths;
  private final TimelineAnnotator annotator;
  private final Map<SourceBranch, Chain> chains = new LinkedHashMap<>();
  private final SortedMap<Integer, SyncPlan.Wave.Builder> waves = new TreeMap<>();

  /**
   * Plans what the earlier backups lack.
   *
   * @param kept the snapshots of tags and merge bases
   */
  public BackupPlanner(
      CatalogView catalog,
      Retained retained,
      BackupContents earlier,
      List<NamedSnapshot> goals,
      TimelineAnnotator annotator,
      Collection<Snapshot> kept) {
    this.annotator = annotator;
    this.catalog = catalog;
    this.retained = retained;
    depths = new Depths(catalog);
    earlier.getChainsList().forEach(chain -> chains.put(chain.getBranch(), chain));
    Map<Integer, Long> goalStamps = new HashMap<>();
    Map<Integer, NavigableSet<Long>> needed = new TreeMap<>();
    for (NamedSnapshot goal : goals) {
      goalStamps.put(goal.getSnapshot().getBranch(), goal.getSnapshot().getStamp());
      need(goal.getSnapshot(), needed);
    }
    kept.forEach(snapshot -> need(snapshot, needed));
    needed.forEach(
        (id, stamps) ->
            plan(Snapshots.branch(catalog, id), goalStamps.getOrDefault(id, 0L), stamps));
  }

  public List<SyncPlan.Wave> waves() {
    return waves.values().stream().map(SyncPlan.Wave.Builder::build).toList();
  }

  /** Of this backup with the earlier ones, less what no later backup can ask for. */
  public BackupContents contents() {
    Retained readable = new Retained(catalog);
    // A deleted fork may come back.
    Set<Long> forkPoints = catalog.branches().map(Branch::getForkedAt).collect(Collectors.toSet());
    long cluster = Runs.cluster(catalog);
    BackupContents.Builder contents = BackupContents.newBuilder();
    for (Chain chain : chains.values()) {
      Branch branch = catalog.branch(chain.getBranch().getId());
      if (branch != null && Runs.identity(cluster, branch).equals(chain.getBranch())) {
        contents.addChains(
            only(chain, stamp -> forkPoints.contains(stamp) || readable.holds(branch, stamp)));
      }
    }
    return contents.build();
  }

  private void need(Snapshot snapshot, Map<Integer, NavigableSet<Long>> needed) {
    Layer layer = Snapshots.top(catalog, snapshot);
    // What lies below a stamp that is needed already is needed already.
    while (layer != null
        && needed.computeIfAbsent(layer.id(), id -> new TreeSet<>()).add(layer.stamp())) {
      layer = Snapshots.origin(catalog, Snapshots.branch(catalog, layer.id()));
    }
  }

  /** The goal is 0 for a branch that travels only as a parent or a base. */
  private void plan(Branch branch, long goal, NavigableSet<Long> needed) {
    Run described = Runs.describe(catalog, branch).setOfBackup(true).build();
    Chain earlier =
        chains.getOrDefault(
            described.getBranch(), Chain.newBuilder().setBranch(described.getBranch()).build());
    NavigableSet<Long> missing = new TreeSet<>(needed);
    earlier.getStopsList().forEach(missing::remove);
    if (goal != 0 && goal != earlier.getGoal()) {
      missing.add(goal);
    }
    if (missing.isEmpty()) {
      return;
    }
    long start =
        earlier.getEndsList().reversed().stream()
            .filter(end -> end < missing.first() && retained.holds(branch, end))
            .findFirst()
            .orElse(0L);
    Chain.Builder chain = only(earlier, stamp -> stamp <= start);
    NavigableSet<Long> stops = new TreeSet<>(needed.tailSet(start, false));
    Layer origin = Snapshots.origin(catalog, branch);
    int wave = 2 * depths.of(branch);
    // A branch that is not asked for now is restored as of its last goal, where a run must end.
    if (goal == 0 && earlier.getGoal() > start && retained.holds(branch, earlier.getGoal())) {
      earlier.getStopsList().stream()
          .filter(stop -> stop > start && retained.holds(branch, stop))
          .forEach(stops::add);
      add(wave, described.toBuilder(), origin, chain, stops.headSet(earlier.getGoal(), true));
      stops.headSet(earlier.getGoal(), true).clear();
    }
    Run.Builder run = described.toBuilder().setName(goal == 0 ? "" : branch.getName());
    if (!stops.isEmpty()) {
      add(wave + 1, run, origin, chain, stops);
    }
    chains.put(described.getBranch(), (goal == 0 ? chain : chain.setGoal(goal)).build());
  }

  private void add(
      int wave,
      Run.Builder run,
      @Nullable Layer origin,
      Chain.Builder chain,
      NavigableSet<Long> stops) {
    if (chain.getEndsCount() > 0) {
      run.setBase(run.getBranch()).setBaseStamp(chain.getEndsList().getLast());
    } else if (origin != null) {
      Branch parent = Snapshots.branch(catalog, origin.id());
      run.setBase(Runs.identity(run.getBranch().getCluster(), parent));
      run.setBaseStamp(origin.stamp());
    }
    chain.addAllStops(stops).addEnds(stops.last());
    waves
        .computeIfAbsent(wave, unused -> SyncPlan.Wave.newBuilder())
        .addRuns(Runs.whole(annotator.addHistories(annotator.stopAt(run, stops))));
  }

  private static Chain.Builder only(Chain chain, Predicate<Long> stays) {
    return chain.toBuilder()
        .clearStops()
        .addAllStops(chain.getStopsList().stream().filter(stays).toList())
        .clearEnds()
        .addAllEnds(chain.getEndsList().stream().filter(stays).toList());
  }
}
