package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Nemesis.Fault;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * Forks that follow each other closely are closed without a log entry. Each must still inherit
 * exactly the commits up to its stamp, on every node and from its first moment.
 */
class ForkStreamTest {
  private static final List<String> IDS = IntStream.range(0, 12).mapToObj(i -> "e" + i).toList();

  @Test
  void forksAreExactWhileLeadersChange() {
    Set<Fault> faults =
        Set.of(Fault.USURPER, Fault.LAGGARD, Fault.CLOCK_SKEW, Fault.SPLIT, Fault.MOVE);
    Seeds.run(4, world -> new Stream(world).play(faults));
  }

  @Test
  void forksAreExactUnderAnyFaults() {
    Seeds.run(8, world -> new Stream(world).play(Nemesis.someFaults(world)));
  }

  @Test
  void forksOfManyShardsAreExactUnderAnyFaults() {
    Seeds.run(4, world -> new Stream(world, List.of(18)).play(Nemesis.someFaults(world)));
  }

  private record Sight(long stamp, String id, long value) {}

  private static final class Stream {
    private final World world;
    private final SimCluster cluster;
    private final SimBranch main;
    private final List<SimBranch> forks = new ArrayList<>();
    private final List<Sight> sights = new ArrayList<>();
    private final Map<String, NavigableMap<Long, Long>> acknowledged = new HashMap<>();
    private final Set<Long> inDoubt = new HashSet<>();
    private final List<Promise<Done>> users = new ArrayList<>();
    private long lastStamp;
    private long lastNumber;
    private boolean stopped;

    Stream(World world) {
      this(world, List.of(1, 3));
    }

    Stream(World world, List<Integer> shards) {
      this.world = world;
      SimSpec spec = SimSpec.of(world.pick(List.of(3, 5)));
      cluster = SimCluster.start(world, spec.withShards(world.pick(shards), 1));
      main = cluster.client().branch("main");
      lastStamp = main.write(tx -> IDS.forEach(id -> tx.create(id, "Gauge", Map.of())));
      IDS.forEach(id -> acknowledged.put(id, new TreeMap<>(Map.of(lastStamp, 0L))));
      forks.add(main.fork("first"));
    }

    void play(Set<Fault> faults) {
      long writePause = world.pick(List.of(100L, 1000L));
      for (SimNode node : cluster.nodes()) {
        SimClient client = cluster.client(node);
        SimBranch parent = client.branch(main);
        repeat(writePause, () -> write(parent));
        repeat(1200, () -> fork(parent));
        repeat(60, () -> read(client.branch(forks.getLast()), world.pick(IDS)));
      }
      Nemesis nemesis = Nemesis.start(cluster, faults, 1500);
      world.sleep(20_000);
      nemesis.stop();
      stopped = true;
      Promise.awaitAll(users);

      forks.forEach(fork -> read(fork, world.pick(IDS)));
      for (Sight sight : sights) {
        if (!inDoubt.contains(sight.value())) {
          assertThat(sight.value()).as("%s", sight).isEqualTo(expected(sight));
        }
      }
    }

    private long expected(Sight sight) {
      return historyOf(sight.id()).headMap(sight.stamp(), true).sequencedValues().getLast();
    }

    private NavigableMap<Long, Long> historyOf(String id) {
      return acknowledged.computeIfAbsent(id, _ -> new TreeMap<>());
    }

    private void repeat(long pauseMillisMax, Runnable step) {
      users.add(
          world.start(
              () -> {
                while (!stopped) {
                  ClientError.codeOf(step);
                  world.sleep(1 + world.random().nextLong(pauseMillisMax));
                }
              }));
    }

    private void write(SimBranch parent) {
      long value = ++lastNumber;
      List<String> ids = List.of(world.pick(IDS), world.pick(IDS));
      SimTransaction tx = parent.weak();
      ids.forEach(id -> tx.set(id, Map.of("n", value)));
      try {
        long stamp = tx.commit();
        lastStamp = Math.max(lastStamp, stamp);
        ids.forEach(id -> historyOf(id).put(stamp, value));
      } catch (ClientError error) {
        if (error.code() == ErrorCode.OUTCOME_UNKNOWN) {
          inDoubt.add(value);
        }
      }
    }

    private void fork(SimBranch parent) {
      long before = lastStamp;
      SimBranch fork = parent.fork("f" + ++lastNumber);
      assertThat(fork.info().getForkedAt()).isGreaterThanOrEqualTo(before);
      forks.add(fork);
    }

    private void read(SimBranch fork, String id) {
      SimTransaction tx = fork.weak();
      try {
        sights.add(new Sight(fork.info().getForkedAt(), id, tx.number(id, "n")));
      } finally {
        tx.rollback();
      }
    }
  }
}
