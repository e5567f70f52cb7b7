package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Every message costs its lane some time. {@code -Dsim.nodes=600} sets the cluster's size. */
class SaturationTest {
  private static final int MESSAGE_MICROS = 300;
  private static final int CLIENTS = 8;
  private static final int TIMEOUT_MILLIS = 2500;
  private static final int FLOOD_SECONDS = 12;

  @Test
  void aLeaderThatIsOfferedThriceItsCapacityServesThatAndDisturbsNobody() {
    SimSpec spec =
        SimSpec.of(Integer.getInteger("sim.nodes", 6))
            .withLanes(2)
            .withRules(rules -> rules.setBalance(false));
    Seeds.run(2, world -> new Flood(SimCluster.start(world, spec)).play());
  }

  private static final class Flood {
    private final SimCluster cluster;
    private final World world;
    private final List<SimBranch> forks = new ArrayList<>();
    private final SimBranch bystander;
    private int committed;
    private long floodEnded;

    Flood(SimCluster cluster) {
      this.cluster = cluster;
      world = cluster.world();
      List<String> names = IntStream.rangeClosed(0, CLIENTS).mapToObj(i -> "s" + i).toList();
      for (SimBranch fork : cluster.client().branch("main").forkMany(names, 0)) {
        SimNode leader = cluster.leaderOf(cluster.shardOf(fork, "root").getId());
        forks.add(cluster.client(leader).withTimeout(TIMEOUT_MILLIS).branch(fork));
      }
      bystander = forks.removeLast();
      forks.forEach(this::commit);
      cluster.nodes().forEach(node -> node.host().setMessageMicros(MESSAGE_MICROS));
    }

    void play() {
      List<String> leaders = leaders();
      int capacity = capacity();
      committed = 0;
      Promise<Done> flood = world.start(() -> offer(3 * capacity));
      for (int second = 0; second < FLOOD_SECONDS; second++) {
        long took = millisToCommit();
        assertThat(took).isLessThan(500);
        world.sleep(1000 - took);
      }
      assertThat(committed).isGreaterThan(FLOOD_SECONDS * capacity * 8 / 10);
      flood.await();
      assertThat(world.millis() - floodEnded).isLessThan(TIMEOUT_MILLIS);
      assertThat(millisToCommit()).isLessThan(50);
      assertThat(leaders()).isEqualTo(leaders);
      assertThat(cluster.problems()).isEmpty();
    }

    /** Commits a second, from clients that wait. */
    private int capacity() {
      committed = 0;
      long end = world.millis() + 2000;
      List<Promise<Done>> loops = new ArrayList<>();
      while (loops.size() < 32 * CLIENTS) {
        SimBranch fork = forks.get(loops.size() % CLIENTS);
        loops.add(
            world.start(
                () -> {
                  while (world.millis() < end) {
                    commit(fork);
                  }
                }));
      }
      world.sleep(2000);
      int perSecond = committed / 2;
      Promise.awaitAll(loops);
      return perSecond;
    }

    private void offer(int perSecond) {
      List<Promise<Done>> commits = new ArrayList<>();
      for (long millis = 0; millis < FLOOD_SECONDS * 1000; millis++) {
        while (commits.size() < millis * perSecond / 1000) {
          SimBranch fork = forks.get(commits.size() % CLIENTS);
          commits.add(world.start(() -> commitUnlessRefused(fork)));
        }
        world.sleep(1);
      }
      floodEnded = world.millis();
      Promise.awaitAll(commits);
    }

    private void commitUnlessRefused(SimBranch fork) {
      try {
        commit(fork);
      } catch (ClientError refusal) {
        assertThat(refusal.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(refusal).hasMessageContaining("overloaded");
      }
    }

    private long millisToCommit() {
      long began = world.millis();
      commit(bystander);
      return world.millis() - began;
    }

    private void commit(SimBranch fork) {
      SimTransaction tx = fork.weak();
      tx.set("root", Map.of("level", 1));
      tx.commit();
      committed++;
    }

    private List<String> leaders() {
      return cluster.status().getShardsList().stream().map(ShardStatus::getLeader).toList();
    }
  }
}
