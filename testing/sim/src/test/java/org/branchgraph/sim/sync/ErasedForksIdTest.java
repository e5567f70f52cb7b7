package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.branchgraph.api.Manifest;
import org.branchgraph.core.branch.Layers;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;

/** A fork of a tag draws the id of an erased fork of that tag. */
class ErasedForksIdTest {
  @Test
  void partialBackupsRestoreBoth() {
    play(
        pair -> {
          Graph wet = pair.source.graph("wet");
          List<ByteString> chunks = new ArrayList<>();
          Manifest first = backUp(pair, "*", 0, chunks);
          replaceWetWithDry(pair.source);
          Manifest second = backUp(pair, "dry", first.getStamp(), chunks);

          pair.target.restore(chunks, List.of(first, second));
          assertThat(pair.target.ownBranchNames()).containsExactly("dry", "main", "wet");
          assertThat(pair.target.graph("wet")).isEqualTo(wet);
          assertThat(pair.target.graph("dry")).isEqualTo(pair.source.graph("dry"));
        });
  }

  @Test
  void partnerMergesTheirMirrors() {
    play(
        pair -> {
          pair.sync(0, "*");
          replaceWetWithDry(pair.source);
          pair.sync(0, "*");
          pair.target.branch("origin/wet").fork("study");

          new Merges(pair.target).merge("origin/dry", "study");
          assertThat(pair.target.graph("study").entities()).containsKeys("w0", "d0");
        });
  }

  private static Manifest backUp(Pair pair, String branch, long since, List<ByteString> chunks) {
    return pair.pump
        .backup(List.of(branch), since, moved -> {}, (wave, chunk) -> chunks.add(chunk.bytes()))
        .manifest();
  }

  private static void replaceWetWithDry(Site site) {
    int id = site.branch("wet").id();
    Gateway gateway = site.cluster.node(0).gateway();
    long tagged = Snapshots.branch(gateway.catalog().view(), id).getForkedAt();
    site.client.deleteBranch("wet");
    while (gateway.catalog().view().branch(id) != null) {
      site.world.sleep(10_000);
    }
    forkMain(site, "dry", tagged);
    site.populate("dry", "d", 3);
  }

  /** Each call draws the same random numbers for the id. */
  private static void forkMain(Site site, String name, long stamp) {
    site.changeCatalog(
        update ->
            update.put(
                Branch.newBuilder()
                    .setId(drawId(update))
                    .setName(name)
                    .setParent(Charter.MAIN_ID)
                    .setForkedAt(stamp)
                    .setSettledAt(stamp)));
    site.world.sleep(5000);
  }

  private static int drawId(Catalog.Update update) {
    Set<Integer> ids = new HashSet<>();
    Layers.deal(update, new Random(1), Charter.MAIN_ID, 1, ids, _ -> false);
    return ids.iterator().next();
  }

  private static void play(Consumer<Pair> script) {
    Pair.play(
        1,
        SimSpec.of(1).withRetention(3000),
        pair -> {
          long tagged = pair.source.populate("main", "r", 3);
          pair.source.tag("main", "t", tagged);
          forkMain(pair.source, "wet", tagged);
          pair.source.populate("wet", "w", 3);
          script.accept(pair);
        });
  }
}
