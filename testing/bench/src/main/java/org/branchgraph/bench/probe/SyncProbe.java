package org.branchgraph.bench.probe;

import static com.google.common.base.Preconditions.checkState;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.bench.Findings;
import org.branchgraph.bench.Mirrors;
import org.branchgraph.bench.Tasks;
import org.branchgraph.client.Branch;

/** Syncs of small records between two clusters: a whole graph, changes to it, and many forks. */
final class SyncProbe {
  private static final int ENTITIES = 1_000_000;
  private static final int DEPTH = 1000;
  private static final int FEW_CHANGES = 1000;
  private static final int FORKS = 3000;
  private static final int EDITS_PER_FORK = 500;
  private static final int FORKS_COMPARED = 100;
  private static final int ROUNDS = 3;
  private static final List<String> BRANCHES = List.of("main", River.FORK_PREFIX + "*");

  private final Mirrors mirrors;
  private final Map<String, Double> figures = new LinkedHashMap<>();
  private List<String> branches = BRANCHES.subList(0, 1);

  private SyncProbe(Mirrors mirrors) {
    this.mirrors = mirrors;
  }

  static Map<String, Double> run(Setting setting) {
    int entities = setting.scaled(ENTITIES);
    River river = River.load(setting.database(), entities, 1, setting.scaled(DEPTH));
    List<Branch> main = List.of(river.main());
    var probe = new SyncProbe(new Mirrors(setting.database(), setting.clusters().get(1), "probe"));
    // A header and both ends of a link for each, and the root.
    probe.time("whole", 3L * entities + 1);
    for (int round = 1; round <= ROUNDS; round++) {
      river.edit(main, entities);
      probe.time("changed_" + round, entities);
    }
    int few = setting.scaled(FEW_CHANGES);
    river.edit(main, few);
    probe.time("few", few);
    List<Branch> forks = river.fork(setting.scaled(FORKS));
    probe.branches = BRANCHES;
    for (String name : List.of("new_forks", "changed_forks")) {
      river.edit(forks, EDITS_PER_FORK);
      probe.time(name, (long) forks.size() * EDITS_PER_FORK);
    }
    Findings findings = new Findings();
    Stream<Branch> compared = Stream.concat(main.stream(), forks.stream().limit(FORKS_COMPARED));
    probe.mirrors.compare(compared.map(Branch::name).toList(), findings);
    checkState(findings.list().isEmpty(), "mirrors differ: %s", findings.list());
    return probe.figures;
  }

  private void time(String name, long expected) {
    long start = System.nanoTime();
    long records = mirrors.sync(branches, 0, moved -> {}).moved().records();
    double seconds = Tasks.secondsSince(start);
    checkState(records == expected, "%s records travelled, and not %s", records, expected);
    figures.put("sync_" + name + "_seconds", seconds);
    figures.put("sync_" + name + "_per_second", records / seconds);
  }
}
