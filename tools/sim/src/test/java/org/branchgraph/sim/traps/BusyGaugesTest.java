package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** As many weak commits as one client keeps under way, all of the same entities on four shards. */
class BusyGaugesTest {
  private static final List<String> GAUGES =
      IntStream.range(0, 8).mapToObj(i -> "gauge/" + i).toList();

  @Test
  void commitsThatSetAllLand() {
    allLand((tx, id) -> {});
  }

  @Test
  @ExpectedToFail("with an add, hundreds of them time out, though no node is down")
  void commitsThatSetAndAddAllLand() {
    allLand((tx, id) -> tx.add(id, Map.of("readings", 1)));
  }

  private static void allLand(BiConsumer<SimTransaction, String> furtherEdit) {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(4, 1));
          SimBranch main = cluster.client().branch("main");
          main.write(tx -> GAUGES.forEach(id -> tx.create(id, "Gauge", Map.of())));
          world.network().setDelay(1, 100);
          Multiset<ErrorCode> errors = HashMultiset.create();
          List<Promise<Done>> commits = new ArrayList<>();
          for (int level = 0; level < 1024; level++) {
            SimTransaction tx = main.weak();
            for (String id : GAUGES) {
              tx.set(id, Map.of("level", level));
              furtherEdit.accept(tx, id);
            }
            world.sleep(level % 2);
            commits.add(world.start(() -> commit(tx, errors)));
          }

          Promise.awaitAll(commits);
          assertThat(errors.entrySet()).isEmpty();
        });
  }

  private static void commit(SimTransaction tx, Multiset<ErrorCode> errors) {
    ErrorCode error = ClientError.codeOf(tx::commit);
    if (error != null) {
      errors.add(error);
    }
  }
}
