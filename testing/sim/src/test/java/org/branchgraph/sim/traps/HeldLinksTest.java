package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.branchgraph.api.Get;
import org.branchgraph.api.Inheritance;
import org.branchgraph.api.LinksVersion;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.ReadFrame;
import org.branchgraph.api.Request;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.pump.Merger;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.control.Admin;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Changes to a list of links that a client holds must give exactly the snapshot's list. */
class HeldLinksTest {
  private static final int LINKS = 150;
  private static final LinksVersion NONE = LinksVersion.getDefaultInstance();

  @Test
  void onlyChangesAreSentForwardAndBackAlsoForInheritedLinks() {
    Stage.play(
        stage -> {
          fill(stage.main, stage.left, stage.right);
          SimBranch branch = stage.world.chance(0.5) ? stage.main : stage.main.fork("fork");
          SimTransaction early = branch.weak();
          Holder first = Holder.nothing(stage.left).read(early);
          branch.write(
              tx -> {
                tx.unlink(stage.left, "has", stage.right, "1");
                tx.link(stage.left, "has", stage.right, "2", Map.of("km", 2));
                tx.link(stage.left, "has", stage.right, "new", Map.of());
              });
          stage.world.sleep(100);
          Holder second = first.read(branch.weak());

          assertThat(second.changes()).isEqualTo(3);
          assertThat(second.read(branch.weak()).changes()).isZero();
          assertThat(second.read(early).changes()).isEqualTo(3);
        });
  }

  @Test
  void whatIsNoPlainWeakReadOfTheSameBranchGetsTheWholeList() {
    Stage.playOnce(
        stage -> {
          fill(stage.main, stage.left, stage.right);
          SimBranch fork = stage.main.fork("fork");
          Holder held = Holder.nothing(stage.left).read(fork.weak());
          SimTransaction edited = fork.weak();
          edited.unlink(stage.left, "has", stage.right, "1");
          for (SimTransaction tx : List.of(edited, fork.strong(), fork.at(fork.latestStamp()))) {
            assertThat(held.read(tx))
                .extracting(Holder::changes, Holder::version)
                .containsExactly(null, NONE);
          }

          stage.cluster.client().deleteBranch("fork");
          SimBranch namesake = stage.main.forkAt("fork", fork.info().getForkedAt());
          assertThat(held.read(namesake.weak()).changes()).isNull();

          SimBranch elsewhere =
              SimCluster.start(stage.world, SimSpec.of(1).named("other")).client().branch("main");
          fill(elsewhere, stage.left, "root");
          Holder foreign = Holder.nothing(stage.left).read(elsewhere.weak());
          assertThat(foreign.version()).isNotEqualTo(NONE);
          assertThat(foreign.read(stage.main.weak()).changes()).isNull();
        });
  }

  @Test
  void aNodeDoesNotTrustAListFromBeforeItsStart() {
    Stage.playOnce(
        stage -> {
          fill(stage.main, stage.left, stage.right);
          Holder held = Holder.nothing(stage.left).read(stage.main.weak());
          stage.cluster.nodes().forEach(SimNode::crash);
          stage.cluster.nodes().forEach(SimNode::start);
          stage.cluster.awaitHealthy();

          assertThat(held.read(stage.via(0).weak()).changes()).isNull();
        });
  }

  @Test
  void nothingThatAClientKeptFromBeforeARevivalIsUsed() {
    Stage.playOnce(
        stage -> {
          fill(stage.main, stage.left, stage.right);
          stage.world.sleep(1000);
          stage.cluster.replication().hold(stage.rightShard, stage.node(0).address());
          SimBranch most = stage.via(1);
          most.write(tx -> tx.link(stage.right, "lost", stage.right));
          Holder held = Holder.nothing(stage.right).read(most.weak());
          long revivals = inheritanceOf(most.fork("before")).getRevivals();

          List<SimNode> lost = List.of(stage.node(1), stage.node(2));
          lost.forEach(SimNode::crash);
          stage.world.sleep(20_000);
          Admin.at(stage.cluster, stage.node(0)).reviveAndAccept(lost);
          stage.world.sleep(15_000);

          assertThat(held.read(stage.via(0).weak()).links()).isEmpty();
          assertThat(inheritanceOf(stage.via(0).fork("after")).getRevivals())
              .isNotEqualTo(revivals);
        });
  }

  private static Inheritance inheritanceOf(SimBranch fork) {
    var changes = ReadFrame.newBuilder().setPart(ReadFrame.Part.CHANGES);
    return fork.weak().send(Request.newBuilder().setFrame(changes)).getFrame().getInheritance();
  }

  @Test
  void aSnapshotDoesNotDropBackBelowWhatTheClientHeld() {
    Stage.play(
        stage -> {
          fill(stage.main, stage.left, stage.right);
          SimBranch branch = stage.via(2);
          stage.world.sleep(2000);
          stage.cluster.replication().hold(stage.rightShard, stage.node(2).address());
          long linked = branch.write(tx -> tx.link(stage.left, "has", stage.left));
          Holder held = Holder.nothing(stage.left).read(branch.weak());
          SimTransaction reader = branch.weak();
          Get.Builder get = Get.newBuilder().setLinks(true).addIds(stage.left);
          assertThat(reader.get(get.addHeld(held.version()).build()).getFirst().hasChanges())
              .isTrue();
          stage.cluster.isolate(List.of(stage.node(2)));

          codeOf(() -> reader.get(stage.right));

          assertThat(reader.snapshot()).isGreaterThanOrEqualTo(linked);
        });
  }

  @Test
  void anyListEverReadServesUnderEditsForksMergesCollectionAndFaults() {
    LongAdder forward = new LongAdder();
    LongAdder back = new LongAdder();
    Seeds.run(8, world -> new Churn(world, forward, back).run());
    assertThat(forward.sum()).isPositive();
    assertThat(back.sum()).isPositive();
  }

  private static void fill(SimBranch branch, String id, String target) {
    branch.write(
        tx -> {
          tx.put(id, "Hub", Map.of(), ByteString.EMPTY);
          for (int key = 0; key < LINKS; key++) {
            tx.link(id, "has", target, Integer.toString(key), Map.of());
          }
        });
  }

  /** Writers and readers of a few long entities, one of which is garbage. */
  private static final class Churn {
    private static final long MILLIS = 20_000;
    private static final List<String> HUBS = List.of("root", "hub", "loose");

    private final World world;
    private final SimCluster cluster;
    private final LongAdder forward;
    private final LongAdder back;
    private final List<SimBranch> branches = new ArrayList<>();
    private final List<List<Holder>> everRead = new ArrayList<>();

    Churn(World world, LongAdder forward, LongAdder back) {
      this.world = world;
      this.forward = forward;
      this.back = back;
      long retention = world.pick(List.of(1000L, 4000L, 3_600_000L));
      int shards = world.random().nextInt(1, 4);
      cluster =
          SimCluster.start(
              world,
              SimSpec.of(world.pick(List.of(3, 5))).withRetention(retention).withShards(shards, 1));
    }

    void run() {
      SimBranch main = cluster.client().branch("main");
      HUBS.forEach(id -> fill(main, id, "root"));
      main.write(tx -> tx.link("root", "keeps", "hub"));
      add(main);
      add(main.fork("first"));
      Nemesis nemesis = Nemesis.start(cluster, Nemesis.someFaults(world), 4000);
      long end = world.millis() + MILLIS;
      Promise.awaitAll(
          List.of(
              repeat(end, 100, this::edit),
              repeat(end, 100, this::edit),
              repeat(end, 100, () -> read(0)),
              repeat(end, 100, () -> read(0)),
              repeat(end, 100, () -> read(1000)),
              repeat(end, 3000, this::reshape),
              repeat(end, 5000, () -> cluster.client().collect(false))));
      nemesis.stop();
    }

    private void add(SimBranch branch) {
      branches.add(branch);
      everRead.add(new ArrayList<>(HUBS.stream().map(Holder::nothing).toList()));
    }

    private void edit() {
      SimTransaction tx = world.pick(branches).weak();
      String id = world.chance(0.02) ? "loose" : HUBS.get(world.random().nextInt(2));
      for (int i = world.random().nextInt(1, 5); i > 0; i--) {
        String key = Integer.toString(world.random().nextInt(2 * LINKS));
        switch (world.random().nextInt(3)) {
          case 0 -> tx.unlink(id, "has", "root", key);
          case 1 -> tx.link(id, "has", "root", key, Map.of("at", world.millis()));
          default -> tx.set(id, Map.of("at", world.millis()));
        }
      }
      tx.commit();
    }

    private void reshape() {
      SimBranch branch = world.pick(branches);
      switch (world.random().nextInt(4)) {
        case 0 -> add(branch.fork("fork-" + world.millis()));
        case 1 -> fill(branch, "loose", "root");
        case 2 -> {
          branch.write(
              tx -> {
                tx.unlink("root", "keeps", "hub");
                tx.delete("hub");
                tx.create("hub", "Hub", Map.of());
                tx.link("root", "keeps", "hub");
              });
          fill(branch, "hub", "root");
        }
        default -> {
          var merge = MergeRequest.newBuilder().setSource(branch.name()).setTarget("main");
          merge.setPrefer(MergeRequest.Side.SOURCE).setPieceRecords(world.pick(List.of(0, 20)));
          merge.setRequestId(world.random().nextLong());
          Merger.merge(cluster.client().remote(), merge.build(), progress -> {});
        }
      }
    }

    /** With a pause, others read later lists between the snapshot and the read. */
    private void read(long pauseMillis) {
      int index = world.random().nextInt(branches.size());
      SimTransaction tx =
          cluster.client(world.pick(cluster.nodes())).branch(branches.get(index)).weak();
      if (pauseMillis > 0) {
        tx.snapshot();
        world.sleep(world.random().nextLong(pauseMillis));
      }
      List<Holder> known = everRead.get(index);
      List<Holder> held = new ArrayList<>();
      for (int i = world.random().nextInt(1, 4); i > 0; i--) {
        int recent = world.chance(0.7) ? Math.min(5, known.size()) : known.size();
        held.add(
            world.chance(0.1)
                ? Holder.nothing(world.pick(HUBS))
                : known.get(known.size() - 1 - world.random().nextInt(recent)));
      }
      List<Holder> read = Holder.readAll(tx, held);
      tx.rollback();
      for (int i = 0; i < read.size(); i++) {
        Integer changes = read.get(i).changes();
        boolean earlier = read.get(i).version().getStamp() < held.get(i).version().getStamp();
        (earlier ? back : forward).add(changes == null ? 0 : changes);
      }
      known.addAll(read);
    }

    private Promise<Done> repeat(long end, long gapMillis, Runnable action) {
      return world.start(
          () -> {
            while (world.millis() < end) {
              codeOf(action);
              world.sleep(world.random().nextLong(1, gapMillis));
            }
          });
    }
  }
}
