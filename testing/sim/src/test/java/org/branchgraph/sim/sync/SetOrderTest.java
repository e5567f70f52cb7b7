package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.api.RunStatus.State;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.pump.Partner;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

/** Sets that compete for one mirror, or that come after newer ones. */
class SetOrderTest {
  @Test
  void incompleteSetKeepsItsFilesWhileAnotherFromTheSameBaseIsPublished() {
    Pair.play(
        3,
        pair -> {
          Pair.Export monday = pair.export(0, 0, "main");
          pair.source.populate("main", "t", 4);
          Pair.Export tuesday = pair.export(monday.stamp(), 4, "main");
          pair.source.populate("main", "w", 4);
          List<ByteString> wednesday = pair.export(monday.stamp(), 4, "main").chunks();

          pair.apply(monday.chunks());
          assertThat(pair.apply(wednesday.subList(0, 1))).containsExactly(State.INCOMPLETE);
          assertThat(pair.apply(tuesday.chunks())).isEmpty();
          assertThat(pair.apply(wednesday.subList(1, wednesday.size()))).isEmpty();
          pair.assertMirrored("main");
        });
  }

  @Test
  void waitingSetIsPublishedThoughACumulativeOnePassedItsBase() {
    Pair.play(
        1,
        pair -> {
          Pair.Export full = pair.export(0, 0, "main");
          pair.source.populate("main", "m", 4);
          Pair.Export monday = pair.export(full.stamp(), 0, "main");
          pair.source.populate("main", "t", 4);
          Pair.Export tuesday = pair.export(full.stamp(), 0, "main");
          pair.source.populate("main", "w", 4);
          Pair.Export wednesday = pair.export(monday.stamp(), 0, "main");

          List.of(full, wednesday, tuesday, monday).forEach(set -> pair.apply(set.chunks()));
          pair.assertMirrored("main");
        });
  }

  @Test
  void refusedSetIsPublishedOnceItsBaseArrives() {
    Pair.play(
        1,
        pair -> {
          Pair.Export monday = pair.export(0, 0, "main");
          pair.source.populate("main", "t", 4);
          Pair.Export tuesday = pair.export(0, 0, "main");
          pair.source.remove("main", "t1");
          Pair.Export wednesday = pair.export(monday.stamp(), 2, "main");

          pair.apply(tuesday.chunks());
          assertThat(pair.apply(wednesday.chunks())).containsExactly(State.REFUSED);
          pair.apply(monday.chunks());
          pair.assertMirrored("main");
        });
  }

  @Test
  void smallChangesLeaveNoRowsInThePartnersCatalog() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          pair.source.branch("main").fork("wet");
          Pair.Export monday = pair.export(0, 0, "*");
          pair.apply(monday.chunks());
          Catalog catalog = pair.target.cluster.node(0).gateway().catalog();
          long rows = catalog.view().branches().count();
          pair.source.populate("wet", "t", 4);

          assertThat(pair.apply(pair.export(monday.stamp(), 0, "*").chunks())).isEmpty();
          pair.assertMirrored("main", "wet");
          assertThat(catalog.view().branches()).hasSize((int) rows);
        });
  }

  @Test
  void setOfOneChunkIsKeptWhileACompleteRivalIsPublished() {
    Pair.play(
        20,
        pair -> {
          Pair.Export monday = pair.export(0, 0, "main");
          pair.source.populate("main", "t", 4);
          Pair.Export tuesday = pair.export(monday.stamp(), 4, "main");
          pair.source.populate("main", "w", 4);
          Pair.Export wednesday = pair.export(monday.stamp(), 0, "main");
          pair.apply(monday.chunks());
          pair.partner.apply(tuesday.chunks());

          Promise<Done> rival =
              pair.world.start(
                  () -> {
                    pair.world.sleep(pair.world.random().nextInt(8));
                    pair.partner.settle(List.of());
                  });
          assertThat(pair.apply(wednesday.chunks())).isEmpty();
          rival.await();
          pair.assertMirrored("main");
        });
  }

  @Test
  void forksArriveWhateverTheOrderOfTheSets() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 3);
          home.branch("main").fork("study");
          Pair.Export monday = pair.export(0, 0, "*");
          home.remove("main", "r0");
          home.branch("main").fork("wet");
          home.remove("study", "r1");
          Pair.Export tuesday = pair.export(monday.stamp(), 0, "*");
          home.branch("study").fork("variant");
          home.remove("variant", "r2");
          Pair.Export wednesday = pair.export(tuesday.stamp(), 0, "study", "variant");
          home.client.deleteBranch("study");
          home.populate("main", "later", 1);
          home.branch("main").fork("study");
          Pair.Export thursday = pair.export(monday.stamp(), 0, "main", "study");

          int orders = 0;
          for (List<Pair.Export> order :
              Collections2.permutations(List.of(monday, tuesday, wednesday, thursday))) {
            String origin = "order" + orders++;
            Partner partner = new Partner(pair.target.client.remote(), origin);
            for (Pair.Export set : order) {
              partner.apply(set.chunks());
              partner.settle(List.of());
            }
            for (String name : List.of("main", "wet", "study", "variant")) {
              assertThat(pair.target.graph(origin + "/" + name)).isEqualTo(home.graph(name));
            }
          }
          pair.target.assertSound();
        });
  }

  @Test
  void branchThatAnEarlierExportLackedIsSentWhole() {
    Pair.play(
        2,
        pair -> {
          Site home = pair.source;
          long past = home.populate("main", "r", 3);
          Pair.Export monday = pair.export(0, 0, "main");
          home.branch("main").forkAt("wet", past);
          home.remove("wet", "r0");
          pair.export(0, 0, "wet");

          assertThat(pair.apply(monday.chunks())).isEmpty();
          assertThat(pair.apply(pair.export(monday.stamp(), 0, "*").chunks())).isEmpty();
          pair.assertMirrored("main", "wet");
        });
  }

  @Test
  void branchThatAnEarlierExportLackedIsSentWholeAfterRetentionToo() {
    Pair.play(
        1,
        SimSpec.of(1).withRetention(5000),
        pair -> {
          Site home = pair.source;
          long past = home.populate("main", "r", 3);
          home.tag("main", "survey", past);
          Pair.Export monday = pair.export(0, 0, "*");
          home.branch("main").forkAt("wet", past);
          home.remove("wet", "r0");
          pair.pump.backup(List.of("*"), 0, moved -> {}, (wave, chunk) -> {});
          home.age();

          assertThat(pair.apply(monday.chunks())).isEmpty();
          assertThat(pair.apply(pair.export(monday.stamp(), 0, "*").chunks())).isEmpty();
          pair.assertMirrored("main", "wet");
        });
  }

  @Test
  void syncThatWaitsBehindAnAbandonedOneGoesOnWhereItStoppedAndErasesTheOther() {
    Pair.play(
        2,
        SimSpec.of(3).withRetention(5000),
        pair -> {
          Site home = pair.source;
          pair.sync(0, "main");
          pair.splitMirrorOfMain();
          home.populate("main", "ghost", 20);
          pair.syncAndDie(5, 4, "main");
          IntStream.range(0, 20).forEach(i -> home.remove("main", "ghost" + i));
          home.forgetPartners();
          home.tag("main", "base", pair.partner.holdings().getBranches(0).getPublished(0));
          home.age();
          home.populate("main", "real", 40);
          pair.syncAndDie(5, 12, "main");

          assertThat(pair.sync(5, "main").records()).isLessThan(100);
          pair.assertMirrored("main");
        });
  }
}
