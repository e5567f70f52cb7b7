package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.sync.LoadByFilesTest.begin;
import static org.branchgraph.sim.sync.LoadByFilesTest.play;
import static org.branchgraph.sim.sync.LoadByFilesTest.rows;
import static org.branchgraph.sim.sync.LoadByFilesTest.send;
import static org.branchgraph.sim.sync.LoadByFilesTest.spool;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.Edit;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.pump.BulkLoad;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** Other work meets a branch that a load holds. */
class BesideLoadTest {
  private static final int CREATIONS = 5000;
  private static final int WRITERS = 6;

  @Test
  void largeCommitNeverFindsTheRowsOfALoadThatIsUndone() {
    Seeds.run(
        5,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withShards(1, 1));
          List<Edit> rows = new ArrayList<>();
          for (int i = 0; i < WRITERS; i++) {
            ((Edits) rows::add).create("e" + i, "Reach", Map.of());
          }
          BulkLoad load = begin(site);
          send(site, load, spool(rows, 1).getFirst());
          // The caches then no longer say that the layer is empty.
          site.cluster.nodes().forEach(SimNode::crash);
          site.cluster.nodes().forEach(SimNode::start);
          site.cluster.awaitHealthy();

          // The undoing is to come while a commit's entities are being looked up.
          site.cluster.node(0).host().setSlowness(100);
          List<Promise<Done>> writers = new ArrayList<>();
          for (int i = 0; i < WRITERS; i++) {
            String id = "e" + i;
            writers.add(world.start(() -> setUntilRefused(site.branch("main"), id)));
          }
          world.sleep(world.random().nextInt(300));
          load.undo();

          Promise.awaitAll(writers);
          site.assertSound();
        });
  }

  @Test
  void checkDigestAndDiffWorkBesideALoad() {
    play(
        1,
        site -> {
          String empty = site.digest("main");
          site.branch("main").fork("wet");
          site.populate("wet", "dam", 5);
          send(site, begin(site), spool(rows(site.world), 1).getFirst());

          assertThat(site.inspector.check(List.of("*")).ok()).isTrue();
          assertThat(site.inspector.digests(List.of("*"), 0).get("main").digest()).isEqualTo(empty);
          List<NamedSnapshot> both = site.inspector.snapshots(List.of("main", "wet"), 0);
          List<DiffPage> pages = new ArrayList<>();
          site.inspector.diff(
              both.getFirst().getSnapshot(), both.getLast().getSnapshot(), pages::add);
          assertThat(pages.toString()).contains("dam4").doesNotContain("code");
        });
  }

  private static void setUntilRefused(SimBranch branch, String id) {
    ErrorCode code;
    do {
      code =
          ClientError.codeOf(
              () ->
                  branch.write(
                      tx -> {
                        tx.set(id, Map.of("gauged", true));
                        for (int i = 0; i < CREATIONS; i++) {
                          tx.create(id + "/gauge" + i, "Gauge", Map.of());
                        }
                      }));
    } while (code == ErrorCode.UNAVAILABLE);
    assertThat(code).isEqualTo(ErrorCode.NOT_FOUND);
  }
}
