package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.branchgraph.api.Found;
import org.branchgraph.api.Get;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** Reads beyond a shard's ceiling. A lone one is weak, of one entity, and ends its transaction. */
class QuietShardReadsTest {
  private static final int STEPS = 16;

  /** The left entity's level, which every commit raises, and its links, which every second adds. */
  private record Seen(long stamp, long level, int links) {}

  @Test
  void aLoneReadCostsNoEntryAndStillShowsOtherClientsCommits() {
    Stage.play(
        stage -> {
          SimBranch writer = stage.via(1);
          SimBranch reader = stage.via(stage.world.random().nextInt(3));
          long whileReading = 0;
          for (int level = 1; level <= STEPS; level++) {
            raise(stage, writer, level);
            stage.world.sleep(300);
            long before = stage.cluster.replication().lastIndexOf(stage.leftShard);
            Seen seen = read(stage, reader);
            whileReading += stage.cluster.replication().lastIndexOf(stage.leftShard) - before;

            assertThat(seen).isEqualTo(new Seen(seen.stamp(), level, level / 2));
          }
          // One may meet the idle entry of each second.
          assertThat(whileReading).isLessThan(STEPS / 4);
        });
  }

  @Test
  void aLoneReadsStampHoldsExactlyTheCommitsUpToItThroughChangesOfLeaderForksAndSplits() {
    Stage.play(
        stage -> {
          NavigableMap<Long, Integer> levels = new TreeMap<>(Map.of(0L, 0));
          List<Seen> reads = new ArrayList<>();
          for (int level = 1; level <= STEPS; level++) {
            SimBranch writer = stage.via(stage.world.random().nextInt(3));
            levels.put(raise(stage, writer, level), level);
            stage.world.sleep(
                stage.world.random().nextLong(1L << stage.world.random().nextInt(13)));
            reads.add(read(stage, stage.via(stage.world.random().nextInt(3))));
            assertThat(read(stage, writer).level()).isEqualTo(level);
            disturb(stage, level);
          }

          for (Seen seen : reads) {
            int level = levels.floorEntry(seen.stamp()).getValue();
            assertThat(seen).isEqualTo(new Seen(seen.stamp(), level, level / 2));
          }
        });
  }

  @Test
  void aStrongReadWaitsForItsProofAndItsEntryTogether() {
    Stage.playOnce(
        stage -> {
          SimBranch main =
              stage.cluster.client(stage.node(0)).withStampsOnDemand(true).branch(stage.main);
          stage.world.network().setRoundTripMillis(60);
          // While all voters promise a ceiling, most reads need no entry at all.
          stage.node(2).crash();
          int early = 0;
          for (int level = 1; level <= 9; level++) {
            raise(stage, main, level);
            stage.world.sleep(400);
            long before = stage.cluster.replication().lastIndexOf(stage.leftShard);
            Promise<Long> read =
                stage.attempt(() -> main.read(tx -> tx.number(stage.left, "level")));
            stage.world.sleep(15);
            early += stage.cluster.replication().lastIndexOf(stage.leftShard) > before ? 1 : 0;
            assertThat(read.await()).isEqualTo(level);
          }
          // The others were covered by an idle entry.
          assertThat(early).isGreaterThanOrEqualTo(4);
        });
  }

  private static void disturb(Stage stage, int step) {
    String any = stage.node(stage.world.random().nextInt(3)).address();
    if (step == STEPS / 2) {
      stage.splitOff(stage.left);
    } else if (step % 3 == 0) {
      stage.main.fork("fork" + step);
    } else {
      stage.cluster.replication().usurp(stage.cluster.shardOf(stage.main, stage.left).getId(), any);
    }
  }

  private static long raise(Stage stage, SimBranch writer, int level) {
    return writer.write(
        tx -> {
          tx.set(stage.left, Map.of("level", level));
          if (level % 2 == 0) {
            tx.link(stage.left, "feeds" + level, stage.right);
          }
        });
  }

  private static Seen read(Stage stage, SimBranch branch) {
    Get.Builder get = Get.newBuilder().addIds(stage.left).setLinks(true);
    Reply reply = branch.weak().send(Request.newBuilder().setGet(get).setLast(true));
    assertThat(reply.getSnapshotAgeMillis()).isLessThan(2000);
    Found found = reply.getEntities().getFound(0);
    long level = (Long) Props.toMap(found.getEntity().getPropsList()).get("level");
    return new Seen(reply.getSnapshot(), level, found.getLinks().getLinksCount());
  }
}
