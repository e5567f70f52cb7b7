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
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** All nodes are as slow as cold ones, and take commits on several shards of {@code main}. */
class SlowNodesTest {
  private static final int MESSAGE_MICROS = 1500;
  private static final int FLOOD_SECONDS = 12;
  private static final int TIMEOUT_MILLIS = 5000;
  private static final SimSpec SPEC =
      SimSpec.of(6).withLanes(1).withShards(4, 1).withRules(rules -> rules.setBalance(false));
  private static final List<String> GAUGES =
      IntStream.range(0, 200).mapToObj(i -> "gauge/" + i).toList();

  @Test
  void thriceTheirCapacityAtOnceEndsInRefusalsAndTheLeadersStay() {
    Seeds.run(2, world -> new Flood(SimCluster.start(world, SPEC)).play());
  }

  @Test
  @KnownIssue(
      cause = "a leader that gets no processor for a second or two looks like a frozen one",
      failsWith = "the leader after its pause")
  void leadersStayWhenTheOverloadAlsoKeepsOneFromItsCore() {
    Seeds.run(1, world -> new Flood(SimCluster.start(world, SPEC)).starveALeader());
  }

  @Test
  @KnownIssue(
      cause = "the others have no time to spare for its work, nor for what piles up meanwhile",
      failsWith = "after the kill.*UNAVAILABLE")
  void nothingIsRefusedWhenALeaderIsKilledAtTheirCapacity() {
    Seeds.run(1, world -> new Flood(SimCluster.start(world, SPEC)).killALeader());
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
      int duringFlood = offer(3 * capacity);

      assertThat(duringFlood).isGreaterThan(FLOOD_SECONDS * capacity * 8 / 10);
      assertThat(errors.elementSet()).containsExactly(ErrorCode.UNAVAILABLE);
      long ended = world.millis();
      commit();
      assertThat(world.millis() - ended).isLessThan(500);
      assertThat(leaders()).isEqualTo(leaders);
      assertThat(cluster.problems()).isEmpty();
    }

    void starveALeader() {
      int capacity = capacity();
      SimNode leader = cluster.leaderOf(1);
      Promise<Done> flood = world.start(() -> offer(3 * capacity));
      world.sleep(2000);
      leader.pause();
      world.sleep(2000);
      leader.resume();

      assertThat(cluster.leaderOf(1)).as("the leader after its pause").isSameAs(leader);
      flood.await();
    }

    /** Its successor is slower still until it has warmed up to the work. */
    void killALeader() {
      SimNode leader = cluster.leaderOf(1);
      clients.remove(cluster.nodes().indexOf(leader));
      int rate = capacity();
      Promise<Done> load = world.start(() -> offer(rate));
      world.sleep(3000);
      assertThat(errors.entrySet()).as("before the kill").isEmpty();

      leader.crash();
      SimNode successor = cluster.leaderOf(1);
      successor.host().setMessageMicros(3 * MESSAGE_MICROS);
      world.sleep(4000);
      successor.host().setMessageMicros(MESSAGE_MICROS);
      load.await();
      assertThat(errors.elementSet())
          .as("other errors")
          .isSubsetOf(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN);
      assertThat(errors.entrySet()).as("after the kill").isEmpty();
    }

    /** Waits for all its commits, and returns how many were made while the load lasted. */
    private int offer(int perSecond) {
      committed = 0;
      List<Promise<Done>> commits = new ArrayList<>();
      long began = world.millis();
      for (long millis = 0; millis < FLOOD_SECONDS * 1000; millis = world.millis() - began) {
        while (commits.size() < millis * perSecond / 1000) {
          commits.add(world.start(this::commit));
        }
        world.sleep(1);
      }
      int duringFlood = committed;
      Promise.awaitAll(commits);
      return duringFlood;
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

    /** Without the catalog's, which the controller hands to a less busy node on purpose. */
    private List<String> leaders() {
      return cluster.status().getShardsList().stream()
          .filter(shard -> shard.getId() != 0)
          .map(ShardStatus::getLeader)
          .toList();
    }
  }
}
