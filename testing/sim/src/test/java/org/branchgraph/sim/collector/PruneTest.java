package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.collector.Scene.cut;
import static org.branchgraph.sim.collector.Scene.draw;
import static org.branchgraph.sim.collector.Scene.entities;
import static org.branchgraph.sim.collector.Scene.present;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.PageRequest;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.SnapshotsRequest;
import org.branchgraph.api.Tag;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.store.Column;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** Pruning frees every version that nobody can read, and no other. */
class PruneTest {
  private static final Predicate<byte[]> OF_SHARDS =
      key -> Ints.fromByteArray(key) > 0 && Ints.fromByteArray(key) < Stamps.ISSUERS;

  @Test
  void remainsStayOnlyForAForkThatSawTheirComponent() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>shared");
          cut(scene.main, "root", "shared");
          scene.main.fork("wet");
          draw(scene.main, "shared>below", "root>unseen");
          scene.main.write(
              tx ->
                  List.of("below", "unseen")
                      .forEach(id -> tx.setContent(id, ByteString.copyFromUtf8(id))));
          cut(scene.main, "root", "unseen");

          scene.age();
          scene.awaitVersions("unseen", 0);
          assertThat(Scene.entitiesAt(scene.main, Scene.now(scene.main)))
              .doesNotContain("shared", "below");
          assertThat(scene.stored(Column.CONTENT, key -> true)).isEqualTo(3);

          scene.client.deleteBranch("wet");
          scene.awaitVersions("below", 0);
          assertThat(scene.stored(Column.CONTENT, key -> true)).isZero();
        });
  }

  @Test
  void replacedVersionsGoWithTheirContent() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>a");
          for (int i = 0; i < 40; i++) {
            ByteString content = ByteString.copyFromUtf8("content " + i);
            scene.main.write(tx -> tx.setContent("a", content));
          }
          scene.awaitVersions("a", 3);
          assertThat(scene.stored(Column.CONTENT, key -> true)).isEqualTo(3);
          assertThat(scene.main.read(tx -> present(tx, "a")).getContent().toStringUtf8())
              .isEqualTo("content 39");
        });
  }

  @Test
  void denseChangesInManyForksArePrunedAndTheirOldTombstonesStay() {
    Scene.play(
        1,
        Scene.SPEC,
        scene -> {
          List<String> ids = IntStream.range(0, 100).mapToObj(i -> "e" + i).toList();
          draw(scene.main, "root>" + String.join(">", ids), "root>e1");
          List<String> names = IntStream.range(0, 90).mapToObj(i -> "s" + i).toList();
          List<SimBranch> forks = scene.main.forkMany(names, 0);
          forks.forEach(fork -> cut(fork, "e0", "e1"));
          scene.age();
          for (long value = 0; value < 3; value++) {
            Map<String, Object> props = Map.of("n", value);
            forks.stream()
                .map(
                    fork ->
                        scene.world.start(
                            () -> fork.write(tx -> ids.forEach(id -> tx.set(id, props)))))
                .toList()
                .forEach(Promise::await);
          }
          scene.awaitStored("props", 90 * 100, key -> Keys.storedPart(key) == Part.PROP);
          for (SimBranch fork : forks) {
            assertThat(fork.<Long>read(tx -> tx.number("e7", "n"))).isEqualTo(2);
            assertThat(fork.<Integer>read(tx -> tx.linksFrom("e0").size())).isZero();
          }
        });
  }

  @Test
  void collectedGarbageLeavesNoTrace() {
    Scene.play(
        scene -> {
          draw(scene.main, "a>b>a", "b>root");
          draw(scene.main.fork("fork"), "x>root");
          scene.client.deleteBranch("fork");
          draw(scene.main.fork("other"), "root>y");
          cut(scene.client.branch("other"), "root", "y");
          scene.client.deleteBranch("other");
          scene.awaitStored("all but root's header", 1, key -> true);
        });
  }

  @Test
  void onlyTheLastCommitLeavesATraceAndOnlyUntilTheNext() {
    Scene.play(
        scene -> {
          SimBranch fork = scene.main.fork("fork");
          for (String id : List.of("a", "b", "c")) {
            draw(fork, id);
            fork.write(tx -> tx.delete(id));
            scene.awaitVersions(id, 0);
            scene.awaitTraces(1);
          }
          draw(fork, "root>stays");
          scene.awaitTraces(0);
        });
  }

  @Test
  void tombstoneStaysWhileItHidesAnInheritedRecord() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>a");
          SimBranch fork = scene.main.fork("fork");
          draw(fork, "root>own");
          fork.write(
              tx -> {
                for (String id : List.of("a", "own")) {
                  tx.unlink("root", "to", id);
                  tx.delete(id);
                }
              });
          scene.awaitVersions("own", 0);
          assertThat(entities(fork)).isEmpty();
          assertThat(entities(scene.main)).containsExactly("a");
        });
  }

  @Test
  void tombstoneStaysWhileItHidesAVersionThatAForkHolds() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>a");
          SimBranch fork = scene.main.fork("fork");
          draw(scene.main, "root>later");
          scene.main.write(
              tx -> {
                for (String id : List.of("a", "later")) {
                  tx.unlink("root", "to", id);
                  tx.delete(id);
                }
              });
          scene.awaitVersions("later", 0);
          scene.age();
          assertThat(entities(scene.main)).isEmpty();
          assertThat(entities(fork)).containsExactly("a");
          scene.client.deleteBranch("fork");
          scene.awaitVersions("a", 0);
        });
  }

  @Test
  void tagHoldsItsVersionsUntilItIsDeleted() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>a");
          set(scene.main, 1);
          Tag.Builder tag = Tag.newBuilder().setBranch("main").setName("t");
          scene.client.call(
              BranchesGrpc.getCreateTagMethod(), tag.setStamp(set(scene.main, 2)).build());
          long replaced = set(scene.main, 3);
          set(scene.main, 4);
          scene.awaitVersions("a", 4);
          SimTransaction tagged = scene.main.at(tag.getStamp());
          assertThat(tagged.number("a", "n")).isEqualTo(2);
          tagged.rollback();
          assertThat(ClientError.codeOf(() -> scene.main.at(replaced).get("a")))
              .isEqualTo(ErrorCode.EXPIRED);
          scene.cluster.nodes().forEach(SimNode::crash);
          scene.cluster.nodes().forEach(SimNode::start);
          scene.cluster.awaitHealthy();
          scene.client.call(BranchesGrpc.getDeleteTagMethod(), tag.build());
          scene.awaitVersions("a", 3);
        });
  }

  @Test
  void openSnapshotOutlastsItsTag() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>a");
          set(scene.main, 1);
          Tag.Builder tag = Tag.newBuilder().setBranch("main").setName("latest");
          scene.client.call(
              BranchesGrpc.getCreateTagMethod(), tag.setStamp(set(scene.main, 2)).build());
          set(scene.main, 3);
          set(scene.main, 4);
          scene.awaitVersions("a", 4);
          SimTransaction open = scene.main.at(tag.getStamp());
          present(open, "root");

          scene.client.call(BranchesGrpc.getDeleteTagMethod(), tag.build());
          scene.world.sleep(10 * Scene.RETENTION_MILLIS);

          assertThat(open.number("a", "n")).isEqualTo(2);
          assertThat(ClientError.codeOf(() -> scene.main.at(tag.getStamp()).get("a")))
              .isEqualTo(ErrorCode.EXPIRED);
          open.rollback();
          scene.awaitVersions("a", 3);
        });
  }

  @Test
  void forkThatIsDeletedDuringACheckStillHoldsItsForkPoint() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>a");
          scene.main.fork("old");
          scene.world.sleep(10 * Scene.RETENTION_MILLIS);
          var all = SnapshotsRequest.newBuilder().addBranches("old").build();
          Snapshot forkPoint =
              scene
                  .client
                  .call(CompareGrpc.getSnapshotsMethod(), all)
                  .getSnapshots(0)
                  .getAncestors(0);

          scene.client.deleteBranch("old");

          var step = PageRequest.newBuilder().setTo(forkPoint).build();
          assertThat(scene.client.call(CompareGrpc.getDigestMethod(), step).getEntities())
              .isEqualTo(2);
          scene.world.sleep(10 * Scene.RETENTION_MILLIS);
          assertThat(
                  ClientError.codeOf(() -> scene.client.call(CompareGrpc.getDigestMethod(), step)))
              .isEqualTo(ErrorCode.EXPIRED);
        });
  }

  @Test
  void openSnapshotHoldsTheHorizon() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>a");
          set(scene.main, 1);
          SimTransaction open = scene.main.weak();
          present(open, "root");
          set(scene.main, 2);
          scene.world.sleep(10 * Scene.RETENTION_MILLIS);
          assertThat(open.number("a", "n")).isOne();
          open.rollback();
          scene.awaitVersions("a", 3);
        });
  }

  @Test
  void deletedBranchStaysWhileAForkDescendsFromIt() {
    Scene.play(
        scene -> {
          SimBranch parent = scene.main.fork("parent");
          draw(parent, "root>a");
          SimBranch child = parent.fork("child");
          scene.client.deleteBranch("parent");
          scene.world.sleep(5 * Scene.RETENTION_MILLIS);
          assertThat(entities(child)).containsExactly("a");
          scene.client.deleteBranch("child");
          scene.awaitVersions("a", 0);
        });
  }

  @Test
  void nightsOfForkingAndDeletingLeaveNothingBehind() {
    Scene.play(
        1,
        Scene.SPEC,
        scene -> {
          draw(scene.main, "root>a");
          int shards = scene.cluster.node(0).gateway().catalog().view().shards().size();
          int forks = Integer.getInteger("sim.forks", 30);
          for (int night = 0; night < Integer.getInteger("sim.nights", 3); night++) {
            List<String> names = IntStream.range(0, forks).mapToObj(i -> "s" + i).toList();
            scene.main.forkMany(names, 0).forEach(fork -> draw(fork, "a>result"));
            set(scene.main, night);
            names.forEach(scene.client::deleteBranch);
            scene.awaitStored("root, a, a link and a prop", 5, key -> true);
          }
          scene.world.sleep(6 * 60_000);
          assertThat(
                  scene.cluster.node(0).gateway().catalog().view().rows(CatalogTable.BRANCHES, ""))
              .hasSize(1);
          assertThat(scene.cluster.node(0).gateway().catalog().view().shards()).hasSize(shards);
        });
  }

  @Test
  void journalIsKeptForTwoHoursAndNoLonger() {
    Scene.play(
        1,
        SimSpec.of(1).withRetention(60_000),
        scene -> {
          draw(scene.main, "root>a");
          long before = scene.stored(Column.META, OF_SHARDS);
          IntStream.range(0, 100).forEach(i -> set(scene.main, i));
          scene.world.sleep(Duration.ofMinutes(115).toMillis());
          assertThat(scene.stored(Column.META, OF_SHARDS)).isGreaterThan(before + 99);
          scene.world.sleep(Duration.ofMinutes(10).toMillis());
          assertThat(scene.stored(Column.META, OF_SHARDS)).isLessThan(before + 10);
        });
  }

  private static long set(SimBranch branch, long value) {
    return branch.write(tx -> tx.set("a", Map.of("n", value)));
  }
}
