package org.branchgraph.bench.probe;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.branchgraph.bench.Basin;
import org.branchgraph.bench.Bench;
import org.branchgraph.bench.Patience;
import org.branchgraph.bench.Tasks;
import org.branchgraph.bench.Workload;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;

/** A basin of small entities on {@code main}, and edits to it, for the probes of long jobs. */
record River(Branch main, int entities) {
  static final String FORK_PREFIX = "scenario-";

  private static final int EDITS_PER_COMMIT = 1000;
  private static final int COMMITS_AT_ONCE = 24;

  static River load(Database database, int entities, int linksPerEntity, int depth) {
    Branch main = database.branch("main");
    var graph = new Workload.Graph(entities, linksPerEntity, 1, 0, 0, 0, depth, 0);
    Bench.load(graph, ThreadLocalRandom.current().nextLong(), database, main);
    return new River(main, entities);
  }

  List<Branch> fork(int count) {
    return main.forkMany(IntStream.range(0, count).mapToObj(i -> FORK_PREFIX + i).toList());
  }

  /** In each branch, gives a new value to one prop of so many entities. */
  void edit(List<Branch> branches, int count) {
    int commits = Math.ceilDiv(count, EDITS_PER_COMMIT);
    int[] starts = ThreadLocalRandom.current().ints(branches.size(), 0, entities).toArray();
    Tasks.forEach(
        branches.size() * commits,
        COMMITS_AT_ONCE,
        task -> {
          int done = task % commits * EDITS_PER_COMMIT;
          set(
              branches.get(task / commits),
              starts[task / commits] + done,
              Math.min(EDITS_PER_COMMIT, count - done));
        });
  }

  void editOne(Branch branch) {
    set(branch, ThreadLocalRandom.current().nextInt(entities), 1);
  }

  private void set(Branch branch, int first, int count) {
    Map<String, Object> props = Map.of("flow", ThreadLocalRandom.current().nextLong());
    Patience.commit(
        branch,
        tx ->
            IntStream.range(first, first + count)
                .forEach(entity -> tx.set(Basin.id(entity % entities), props)));
  }
}
