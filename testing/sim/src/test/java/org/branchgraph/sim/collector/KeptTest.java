package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.collector.Scene.cut;
import static org.branchgraph.sim.collector.Scene.draw;
import static org.branchgraph.sim.collector.Scene.entities;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Entity;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** Entities that are roots of their own. */
class KeptTest {
  @Test
  void keptEntityStaysWithWhatItReachesUntilOneRetentionAfterItsRelease() {
    Scene.play(
        scene -> {
          draw(scene.main, "spring>a>b>a");
          scene.main.write(tx -> tx.keep("a"));
          scene.age();
          assertThat(scene.collect().getCollected()).isOne();
          scene.age();
          assertThat(scene.collect().getBranches()).as("branches with suspects").isZero();
          Entity read = scene.main.read(tx -> Scene.present(tx, "a"));
          assertThat(read.getKept()).isTrue();
          assertThat(read.getPropsList()).isEmpty();

          scene.main.write(tx -> tx.release("a"));
          assertThat(scene.collect().getCollected()).isZero();
          assertThat(scene.sweep(scene.main, List.of("a", "b")).getCollected()).isZero();
          scene.age();
          assertThat(scene.collect().getCollected()).isEqualTo(2);
        });
  }

  @Test
  void deletingAnEntityEndsItsBeingKept() {
    Scene.play(
        scene -> {
          draw(scene.main, "a");
          scene.main.write(tx -> tx.keep("a"));
          scene.main.write(tx -> tx.delete("a"));
          draw(scene.main, "a");
          scene.age();
          assertThat(scene.collect().getCollected()).isOne();
        });
  }

  @Test
  void forkKeepsWhatItsParentHasSinceReleased() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>a>b");
          scene.main.write(tx -> tx.keep("a"));
          SimBranch fork = scene.main.fork("fork");
          SimBranch nested = fork.fork("nested");
          for (SimBranch branch : List.of(scene.main, fork, nested)) {
            cut(branch, "root", "a");
          }
          scene.main.write(tx -> tx.release("a"));
          fork.write(tx -> tx.release("a"));
          scene.age();
          assertThat(scene.collect().getBranches()).as("branches with suspects").isZero();
          nested.write(tx -> tx.release("a"));
          scene.age();
          assertThat(scene.collect().getCollected()).isEqualTo(6);
        });
  }

  @Test
  void forkKeepsWhatItInheritsFromADeletedParentOrHasKeptItself() {
    Scene.play(
        scene -> {
          SimBranch parent = scene.main.fork("parent");
          draw(parent, "root>a>b", "root>c>d", "root>e");
          parent.write(tx -> tx.keep("a"));
          SimBranch child = parent.fork("child");
          scene.client.deleteBranch("parent");
          child.write(tx -> tx.keep("c"));
          List.of("a", "c", "e").forEach(id -> cut(child, "root", id));
          scene.age();
          assertThat(scene.collect().getCollected()).isOne();
          assertThat(scene.collect().getBranches()).as("branches with suspects").isZero();
          assertThat(entities(child)).containsExactly("a", "b", "c", "d");
        });
  }

  @Test
  void sweepOnAWrongMarkSparesWhatIsKept() {
    Scene.play(
        scene -> {
          draw(scene.main, "spring>a>b");
          scene.main.write(tx -> tx.keep("a"));
          SimBranch fork = scene.main.fork("fork");
          scene.age();
          for (SimBranch branch : List.of(scene.main, fork)) {
            scene.sweep(branch, List.of("spring", "a", "b"));
            assertThat(entities(branch)).containsExactly("a", "b");
          }
        });
  }

  @Test
  void keepAfterTheSweepIsRefused() {
    Scene.play(
        scene -> {
          draw(scene.main, "a");
          scene.age();
          scene.collect();
          assertThatThrownBy(() -> scene.main.write(tx -> tx.keep("a")))
              .isInstanceOfSatisfying(
                  ClientError.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.NOT_FOUND));
        });
  }

  @Test
  void keepThatRacesTheDeletionWinsOrIsRefused() {
    Scene.play(
        24,
        Scene.SPEC,
        scene -> {
          draw(scene.main, "a>b>c");
          scene.age();
          List<Promise<Done>> keeps = new ArrayList<>();
          boolean[] acknowledged = {false};
          Runnable keep =
              () -> {
                scene.world.sleep(scene.world.random().nextLong(20));
                try {
                  scene.main.write(tx -> tx.keep("b"));
                  acknowledged[0] = true;
                } catch (ClientError e) {
                  assertThat(e.code()).isEqualTo(ErrorCode.NOT_FOUND);
                }
              };
          scene.sweep(
              scene.cluster.node(0),
              scene.main,
              List.of("a", "b", "c"),
              () -> keeps.add(scene.world.start(keep)));
          keeps.getFirst().await();
          assertThat(entities(scene.main))
              .isEqualTo(acknowledged[0] ? List.of("b", "c") : List.of());
        });
  }
}
