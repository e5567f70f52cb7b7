package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.ClientError;
import org.junit.jupiter.api.Test;

/**
 * Users cut and revive small rings at random, on several branches and under faults, while real
 * passes and sweeps on lossy marks run side by side. Every snapshot must have whole rings, whatever
 * a transaction has read must stay linkable, and what is linked must never go.
 */
class ChaosTest {
  private static final int USERS = 4;
  private static final int RINGS_PER_USER = 5;
  private static final long MILLIS = 25_000;

  @Test
  void nothingLiveOrHeldIsLostAndTheGarbageGoes() {
    Scene.play(
        4,
        Scene.SPEC.withRetention(1000),
        scene -> {
          Set<Nemesis.Fault> faults = Nemesis.someFaults(scene.world);
          Nemesis nemesis = Nemesis.start(scene.cluster, faults, 4000);
          long end = scene.world.millis() + MILLIS;
          List<RingUser> users =
              IntStream.range(0, USERS)
                  .mapToObj(i -> new RingUser(scene, i, RINGS_PER_USER))
                  .toList();
          List<Promise<Done>> running = new ArrayList<>();
          users.forEach(user -> running.add(repeat(scene, end, user::act)));
          running.add(repeat(scene, end, () -> scene.pass(false)));
          running.add(repeat(scene, end, () -> sweepAtRandom(scene, scene.world.pick(users))));
          Promise.awaitAll(running);
          nemesis.stop();
          // Until the transactions that lost their clients have ended.
          scene.world.sleep(70_000);
          scene.collect();
          users.forEach(user -> user.verify(false));
          List<RingUser> onMain =
              users.stream().filter(user -> user.branch().id() == scene.main.id()).toList();
          scene.client.branches().stream()
              .filter(branch -> branch.getId() != scene.main.id())
              .forEach(fork -> scene.client.deleteBranch(fork.getName()));
          scene.collect();
          onMain.forEach(user -> user.verify(true));
          assertThat(users.stream().mapToInt(RingUser::commits).sum()).isGreaterThan(10);
        });
  }

  private static Promise<Done> repeat(Scene scene, long end, Runnable action) {
    return scene.world.start(
        () -> {
          while (scene.world.millis() < end) {
            ClientError.codeOf(action);
            scene.world.sleep(scene.world.random().nextLong(1, 400));
          }
        });
  }

  private static void sweepAtRandom(Scene scene, RingUser user) {
    SimNode node = scene.world.pick(scene.cluster.nodes());
    List<String> unmarked = user.ids().stream().filter(id -> scene.world.chance(0.9)).toList();
    long pause = scene.world.random().nextLong(300);
    if (node.isReady()) {
      scene.world.start(
          () -> scene.sweep(node, user.branch(), unmarked, () -> scene.world.sleep(pause)));
    }
  }
}
