package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** All nodes are as slow as cold ones, and take commits on several shards of {@code main}. */
class SlowNodesTest {
  private static final int MESSAGE_MICROS = 1500;
  private static final int FLOOD_SECONDS = 12;
  private static final int TIMEOUT_MILLIS = 5000;
  private static final List<String> GAUGES =
      IntStream.range(0, 200).mapToObj(i -> "gauge/" + i).toList();

  @Test
  void thriceTheirCapacityAtOnceEndsInRefusalsAndTheLeadersStay() {
    SimSpec spec =
        SimSpec.of(6).withLanes(1).withShards(4, 1).withRules(rules -> rules.setBalance(false));
    Seeds.run(2, world -> new Flood(SimCluster.start(world, spec)).play());
  }

  private static final class Flood {
    private final SimCluster cluster;
    private final World world;
    private final List<SimBranch> clients = new ArrayList<>();
    private final Multiset<ErrorCode> errors = HashMultiset.create();
    private int begun;
    private int committed;

    Flood(SimCluster cluster) {
      this.cluster = cluster;
      world = cluster.world();
      SimBranch main = cluster.client().branch("main");
      main.write(tx -> GAUGES.forEach(id -> tx.create(id, "Gauge", Map.of())));
      world.sleep(5000);
      cluster
          .nodes()
          .forEach(
              node -> {
                clients.add(cluster.client(node).withTimeout(TIMEOUT_MILLIS).branch(main));
                node.host().setMessageMicros(MESSAGE_MICROS);
              });
    }

    void play() {
      List<String> leaders = leaders();
      int capacity = capacity();
      committed = 0;
      List<Promise<Done>> commits = new ArrayList<>();
      long began = world.millis();
      for (long millis = 0; millis < FLOOD_SECONDS * 1000; millis = world.millis() - began) {
        while (commits.size() < millis * 3 * capacity / 1000) {
          commits.add(world.start(this::commit));
        }
        world.sleep(1);
      }
      int duringFlood = committed;
      Promise.awaitAll(commits);

      assertThat(duringFlood).isGreaterThan(FLOOD_SECONDS * capacity * 8 / 10);
      assertThat(errors.elementSet()).containsExactly(ErrorCode.UNAVAILABLE);
      long ended = world.millis();
      commit();
      assertThat(world.millis() - ended).isLessThan(500);
      assertThat(leaders()).isEqualTo(leaders);
      assertThat(cluster.problems()).isEmpty();
    }

    /** Commits a second, from clients that wait. */
    private int capacity() {
      long end = world.millis() + 2000;
      List<Promise<Done>> loops = new ArrayList<>();
      while (loops.size() < 32) {
        loops.add(
            world.start(
                () -> {
                  while (world.millis() < end) {
                    commit();
                  }
                }));
      }
      Promise.awaitAll(loops);
      assertThat(errors).isEmpty();
      world.sleep(1000);
      return committed / 2;
    }

    private void commit() {
      SimTransaction tx = clients.get(begun++ % clients.size()).weak();
      tx.link(someGauge(), "feeds", someGauge(), "k" + begun, Map.of());
      ErrorCode error = ClientError.codeOf(tx::commit);
      if (error == null) {
        committed++;
      } else {
        errors.add(error);
      }
    }

    private String someGauge() {
      return GAUGES.get(world.random().nextInt(GAUGES.size()));
    }

    /** Without the catalog's, which the steward hands to a less busy node on purpose. */
    private List<String> leaders() {
      return cluster.status().getShardsList().stream()
          .filter(shard -> shard.getId() != 0)
          .map(ShardStatus::getLeader)
          .toList();
    }
  }
}
