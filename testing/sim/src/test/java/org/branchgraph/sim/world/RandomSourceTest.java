package org.branchgraph.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.Nemesis.Fault.LOSS;
import static org.branchgraph.sim.Nemesis.Fault.PARTITION;
import static org.branchgraph.sim.Nemesis.Fault.SLOW_DISK;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** What a seed keeps when the nodes behave differently. */
class RandomSourceTest {
  @Test
  void slowerCallsChangeNeitherTheUsersChoicesNorTheFaults() {
    Seeds.forEach(2, seed -> assertThat(choices(seed, 3)).isEqualTo(choices(seed, 0)));
  }

  @Test
  void framesOnOneLinkChangeNoDelayOrLossOnAnother() {
    Seeds.forEach(2, seed -> assertThat(arrivals(seed, 5)).isEqualTo(arrivals(seed, 0)));
  }

  @Test
  void noTwoSourcesGiveTheSameNumbers() {
    List<Long> firstNumbers = new ArrayList<>();
    for (long seed = 0; seed < 100; seed++) {
      RandomSource root = new RandomSource(seed);
      for (String name : List.of("a", "a", "b")) {
        RandomSource child = root.child(name);
        firstNumbers.addAll(List.of(child.nextLong(), child.child(name).nextLong()));
      }
    }
    assertThat(firstNumbers).doesNotHaveDuplicates();
  }

  private static List<Object> choices(long seed, long heldMillis) {
    List<Object> choices = new ArrayList<>();
    World.run(
        seed,
        world -> {
          world.network().tap((from, to, frame) -> heldMillis);
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimBranch main = cluster.client().branch("main");
          Nemesis nemesis = Nemesis.start(cluster, Set.of(LOSS, PARTITION, SLOW_DISK), 2000);
          var users = Stream.generate(() -> world.lane().spawn(() -> work(world, main)));
          List<Promise<List<Long>>> working = users.limit(3).toList();
          world.sleep(15_000);
          nemesis.stop();
          working.forEach(user -> choices.add(user.await()));
          choices.add(nemesis.episodes().stream().map(Nemesis.Episode::fault).sorted().toList());
          choices.add(world.random().nextLong());
        });
    return choices;
  }

  private static List<Long> work(World world, SimBranch main) {
    List<Long> levels = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      levels.add(world.random().nextLong());
      main.write(tx -> tx.set("root", Map.of("level", levels.getLast())));
    }
    return levels;
  }

  private static List<Long> arrivals(long seed, int framesToAnother) {
    List<Long> nanos = new ArrayList<>();
    World.run(
        seed,
        world -> {
          world.network().setLoss(0.3);
          Network sender = world.newHost("sender").boot().network(Traffic.CALLS);
          world
              .newHost("receiver")
              .boot()
              .network(Traffic.CALLS)
              .listen(new Arrivals(world, nanos));
          for (int i = 0; i < 50; i++) {
            for (int j = 0; j < framesToAnother; j++) {
              sender.send("another", new byte[1]);
            }
            sender.send("receiver", new byte[1]);
          }
          world.sleep(10);
        });
    assertThat(nanos).hasSizeBetween(1, 49);
    return nanos;
  }

  private record Arrivals(World world, List<Long> nanos) implements Network.Listener {
    @Override
    public void received(String node, byte[] frame) {
      nanos.add(world.nanos());
    }

    @Override
    public void lost(String node) {}
  }
}
