package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.branchgraph.api.Entity;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.world.World;

/** Creates entities on a branch, one a commit, until it is stopped. */
final class Writer {
  private final SimBranch branch;
  private final List<String> acknowledged = new ArrayList<>();
  private final List<Promise<Done>> fibers = new ArrayList<>();
  private int next;
  int failures;
  long slowestMillis;
  private boolean stopped;

  Writer(SimCluster cluster, SimBranch branch, int count, long pauseMillis, SimNode... through) {
    this.branch = branch;
    for (int i = 0; i < count; i++) {
      SimBranch own = cluster.client(through).branch(branch);
      fibers.add(cluster.world().start(() -> write(cluster.world(), own, pauseMillis)));
    }
  }

  private void write(World world, SimBranch own, long pauseMillis) {
    while (!stopped) {
      String id = "w" + next++;
      long began = world.millis();
      if (ClientError.codeOf(() -> own.write(tx -> tx.create(id, "T", Map.of()))) == null) {
        acknowledged.add(id);
      } else {
        failures++;
      }
      slowestMillis = Math.max(slowestMillis, world.millis() - began);
      world.sleep(pauseMillis);
    }
  }

  void stopAndCheck() {
    stopped = true;
    Promise.awaitAll(fibers);
    Set<String> found =
        branch.read(tx -> tx.scan()).stream().map(Entity::getId).collect(Collectors.toSet());
    assertThat(acknowledged).isNotEmpty().allMatch(found::contains);
  }
}
