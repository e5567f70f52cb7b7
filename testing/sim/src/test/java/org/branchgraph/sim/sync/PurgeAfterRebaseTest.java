package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** A purge erases a branch at once, with every copy that rebases have made of it. */
class PurgeAfterRebaseTest {
  @Test
  void theReplacedBranchGoes() {
    purgeAfter(2, names -> names.rebase("wet"));
  }

  @Test
  void soDoesABranchThatWasMerged() {
    purgeAfter(1, names -> new Merges(names.site()).merge("wet", "main"));
  }

  @Test
  void soDoesADraftThatWasDropped() {
    purgeAfter(
        4,
        names -> {
          Site site = names.site();
          SimBranch old = site.branch("wet");
          // Late commits to a content that the parent has changed make it begin two more drafts.
          site.branch("main").write(tx -> tx.setContent("r0", ByteString.copyFromUtf8("survey")));
          RebaseBesideWritersTest.rebaseBeside(
              site,
              request -> request.setPieceRecords(10).setPrefer(MergeRequest.Side.SOURCE),
              () ->
                  old.write(
                      tx ->
                          tx.setContent(
                              "r0", ByteString.copyFromUtf8("at " + site.world.millis()))));
        });
  }

  private static void purgeAfter(int layers, Consumer<Names> script) {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withRetention(Duration.ofDays(7).toMillis()));
          Names names = new Names(site);
          site.populate("main", "r", 1);
          site.branch("main").fork("wet");
          site.populate("wet", "dam", 300);
          script.accept(names);
          site.client.deleteBranch("wet");

          assertThat(names.purge("wet")).isNull();
          world.sleep(10_000);
          CatalogView catalog = site.cluster.nodes().getFirst().gateway().catalog().view();
          List<Branch> copies = catalog.branches().filter(each -> each.getParent() != 0).toList();
          assertThat(copies).hasSize(layers);
          assertThat(copies)
              .map(each -> bytesOf(site, each.getId()))
              .as("the bytes left")
              .containsOnly(0L);
        });
  }

  private static long bytesOf(Site site, int layer) {
    KeyRange range =
        KeyRange.ofPositions(
            Column.GRAPH, Keys.firstPosition(layer), Keys.firstPosition(layer + 1));
    return site.cluster.nodes().stream()
        .mapToLong(node -> node.host().store().approximateBytes(range))
        .sum();
  }
}
