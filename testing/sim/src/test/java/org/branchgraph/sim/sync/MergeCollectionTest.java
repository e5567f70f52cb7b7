package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Tag;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.model.Graph.Arc;
import org.junit.jupiter.api.Test;

/** Merges beside the collector, whose removals are nobody's changes. */
class MergeCollectionTest {
  private static final SimSpec SPEC = SimSpec.of(3).withRetention(3000);

  @Test
  void whatTheSourceCollectedStaysWhereTheTargetReachesIt() {
    play(
        merges -> {
          Site site = merges.site();
          site.branch("main").fork("wet");
          merges.draw("wet", "root>dam>turbine>blade");
          merges.merge("wet", "main");
          merges.draw("main", "root>valley>dam");
          merges.cut("wet", "root", "dam");
          site.age();
          assertThat(site.graph("wet").entities()).containsOnlyKeys("root");

          assertThat(merges.mergeAnyWay("wet", "main").getConflictsList()).isEmpty();
          assertThat(site.graph("main").live()).contains("dam", "turbine", "blade");
          merges.merge("main", "wet");
          assertThat(site.graph("wet")).isEqualTo(site.graph("main"));
        });
  }

  @Test
  void entityCreatedAgainHasNothingOfItsCollectedBody() {
    play(
        merges -> {
          Site site = merges.site();
          site.branch("main").fork("wet");
          merges.draw("wet", "root>dam>turbine");
          site.branch("wet")
              .write(tx -> tx.put("dam", "", Map.of("old", 1), ByteString.copyFromUtf8("old")));
          merges.merge("wet", "main");
          merges.draw("main", "root>valley>dam");
          for (int life = 0; life < 2; life++) {
            merges.cut("wet", "root", "dam");
            site.age();
            assertThat(site.graph("wet").entities()).containsOnlyKeys("root");
            if (life == 0) {
              site.branch("wet")
                  .write(
                      tx -> {
                        tx.create("dam", "", Map.of());
                        tx.link("root", "to", "dam");
                      });
            }
          }

          assertThat(merges.mergeAnyWay("wet", "main").getConflictsList()).isEmpty();
          Graph merged = site.graph("main");
          assertThat(merged.live()).contains("dam", "turbine");
          assertThat(merged.entities().get("dam"))
              .isEqualTo(new Graph.Thing("", Map.of(), ByteString.EMPTY, false));
        });
  }

  @Test
  void componentThatWentInAStagedCommitComesBackWithItsEdits() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withRetention(3000));
          Merges merges = new Merges(site);
          merges.draw("main", "root>dam");
          site.branch("main").fork("wet");
          site.branch("main")
              .write(
                  tx -> {
                    for (int i = 0; i < 12; i++) {
                      tx.create(
                          "log" + i,
                          "",
                          Map.of("text", "x".repeat(1 << 20)),
                          ByteString.copyFromUtf8("content " + i));
                      tx.link("dam", "to", "log" + i);
                    }
                  });
          Graph whole = site.graph("main");
          merges.cut("main", "root", "dam");
          merges.cut("wet", "root", "dam");
          site.branch("wet").write(tx -> tx.set("dam", Map.of("seen", 1)));
          site.client.call(
              BranchesGrpc.getCreateTagMethod(),
              Tag.newBuilder().setBranch("wet").setName("v1").build());
          long tagged =
              site.client
                  .call(
                      BranchesGrpc.getListTagsMethod(),
                      BranchName.newBuilder().setName("wet").build())
                  .getTags(0)
                  .getStamp();
          site.age();
          site.age();
          assertThat(site.graph("main").entities()).containsOnlyKeys("root");
          site.branch("wet").forkAt("rescue", tagged);
          merges.draw("rescue", "root>valley>dam");

          assertThat(merges.mergeAnyWay("rescue", "main").getConflictsList()).isEmpty();
          Predicate<String> logs = id -> id.startsWith("log");
          assertThat(site.graph("main").only(logs).equals(whole.only(logs))).isTrue();
        });
  }

  @Test
  void whatTheSourceCollectedStaysWhileATransactionHoldsIt() {
    play(
        merges -> {
          Site site = merges.site();
          site.branch("main").fork("wet");
          merges.draw("wet", "root>x>y");
          merges.merge("wet", "main");
          merges.cut("wet", "root", "x");
          site.age();
          SimTransaction holder = site.branch("main").weak();
          assertThat(holder.get("x")).isNotNull();

          merges.mergeAnyWay("wet", "main");
          holder.link("root", "again", "x");
          holder.commit();
          assertThat(site.graph("main").live()).containsExactly("root", "x", "y");
        });
  }

  @Test
  void whatTheTargetCollectedComesBackWholeIfTheSourceLinksOrChangesIt() {
    play(
        merges -> {
          Site site = merges.site();
          site.branch("main").fork("wet");
          merges.draw("wet", "root>x>y>z>y", "root>p>q", "root>idle>y");
          merges.merge("wet", "main");
          List.of("x", "p", "idle").forEach(id -> merges.cut("main", "root", id));
          site.age();
          site.age();
          assertThat(site.graph("main").entities()).containsOnlyKeys("root");
          merges.draw("wet", "root>valley>x");
          site.branch("wet").write(tx -> tx.set("p", Map.of("flow", 1)));

          MergeResult result = merges.mergeAnyWay("wet", "main");
          assertThat(result.getConflictsList()).isEmpty();
          assertThat(List.of(result.getEntities(), result.getLinks())).containsExactly(6L, 6L);
          Graph merged = site.graph("main");
          assertThat(merged.live()).containsExactly("root", "valley", "x", "y", "z");
          assertThat(merged.reach("p", false, "to", 1)).contains("q");
          assertThat(merged.entities()).doesNotContainKey("idle");
        });
  }

  @Test
  void garbageDoesNotComeBackByARoundTripUnlessItIsLinked() {
    play(
        merges -> {
          Site site = merges.site();
          merges.draw("main", "root>x>y", "y>root");
          merges.cut("main", "root", "x");
          site.branch("main").fork("wet");
          site.age();
          assertThat(site.graph("main").entities()).containsOnlyKeys("root");
          merges.draw("main", "root>new");
          merges.merge("main", "wet");
          assertThat(site.graph("wet").entities()).containsKeys("x", "y");

          MergeResult back = merges.mergeAnyWay("wet", "main");
          assertThat(back.getEntities() + back.getLinks()).isZero();
          merges.draw("wet", "root>x");
          merges.merge("wet", "main");
          assertThat(site.graph("main")).isEqualTo(site.graph("wet"));
        });
  }

  @Test
  void branchThatNeverHadTheGarbageDoesNotPassForHavingDeletedIt() {
    play(
        merges -> {
          Site site = merges.site();
          site.branch("main").forkMany(List.of("a", "b"), 0);
          merges.draw("a", "root>x>y");
          merges.merge("a", "b");
          merges.draw("b", "root>valley>x");
          merges.cut("a", "root", "x");
          site.age();
          merges.merge("a", "main");
          site.age();

          assertThat(merges.mergeAnyWay("main", "b").getConflictsList()).isEmpty();
          assertThat(site.graph("b").live()).containsExactly("root", "valley", "x", "y");
        });
  }

  @Test
  void deletionsStillTravelAndTakeTheLinksOfCollectedEntitiesAlong() {
    play(
        merges -> {
          Site site = merges.site();
          site.branch("main").fork("wet");
          merges.draw("wet", "root>x>z", "root>z");
          merges.merge("wet", "main");
          merges.draw("main", "root>valley>x");
          merges.cut("wet", "root", "x");
          site.age();
          merges.cut("wet", "root", "z");
          site.branch("wet").write(tx -> tx.delete("z"));
          site.age();

          assertThat(merges.mergeAnyWay("wet", "main").getConflictsList()).isEmpty();
          assertThat(site.graph("main").entities()).containsOnlyKeys("root", "valley", "x");
        });
  }

  @Test
  void whatAPartnerCollectedInItsStudyStaysAtHomeAndWhatItDeletedGoes() {
    Pair.play(
        6,
        SPEC,
        pair -> {
          Merges home = new Merges(pair.source);
          Merges partner = new Merges(pair.target);
          home.draw("main", "root>pond");
          pair.sync(3, "main");
          pair.target.branch("origin/main").fork("study");
          partner.draw("study", "root>dam>turbine>blade");
          Pump back = new Pump(pair.target.client.remote(), pair.target.workers);
          Runnable syncBack =
              () ->
                  back.sync(
                      pair.source.client.remote(), "partner", List.of("study"), 3, moved -> {});
          syncBack.run();
          home.merge("partner/study", "main");
          home.draw("main", "root>valley>dam");
          List.of("dam", "pond").forEach(id -> partner.cut("study", "root", id));
          pair.target.branch("study").write(tx -> tx.delete("pond"));
          pair.target.age();
          assertThat(pair.target.graph("study").entities()).containsOnlyKeys("root");
          syncBack.run();
          pair.source.age();

          assertThat(home.mergeAnyWay("partner/study", "main").getConflictsList()).isEmpty();
          Graph merged = pair.source.graph("main");
          assertThat(merged.live()).containsExactly("blade", "dam", "root", "turbine", "valley");
          assertThat(merged.entities()).doesNotContainKey("pond");
          pair.source.assertSound();
        });
  }

  @Test
  void sweepWhoseRemainsWerePrunedBehindAPartnersBackIsAConflict() {
    Pair.play(
        2,
        SPEC,
        pair -> {
          Merges home = new Merges(pair.source);
          home.draw("main", "root>dam>turbine");
          assertThat(pair.apply(pair.export(0, 0, "main").chunks())).isEmpty();
          pair.target.branch("origin/main").fork("study");
          new Merges(pair.target).draw("study", "root>valley>dam");
          home.cut("main", "root", "dam");
          pair.source.age();
          for (int exports = 0; exports < 5; exports++) {
            pair.export(0, 0, "main");
            pair.source.age();
          }
          new Pump(pair.target.client.remote(), pair.target.workers)
              .sync(pair.source.client.remote(), "partner", List.of("study"), 0, moved -> {});
          pair.source.branch("partner/study").fork("review");

          MergeResult result = home.merge("main", "review", Side.TARGET);
          assertThat(result.getConflictsList())
              .extracting(MergeConflict::getSource)
              .containsExactly("deleted or collected", "deleted or collected");
          assertThat(pair.source.graph("review").live()).contains("dam", "turbine");
        });
  }

  @Test
  void restoredBranchesStillKnowWhatWasCollected() {
    Pair.play(
        6,
        SPEC,
        pair -> {
          Merges original = new Merges(pair.source);
          pair.source.branch("main").fork("wet");
          original.draw("wet", "root>a>b", "root>x>y");
          original.merge("wet", "main");
          original.draw("main", "root>valley>a");
          original.cut("wet", "root", "a");
          original.cut("main", "root", "x");
          pair.source.age();
          original.draw("wet", "root>hill>x");
          List<ByteString> chunks = new ArrayList<>();
          var backup =
              pair.pump.backup(
                  List.of("*"), 0, moved -> {}, (wave, chunk) -> chunks.add(chunk.bytes()));
          pair.target.restore(chunks, List.of(backup.manifest()));
          pair.target.age();

          assertThat(new Merges(pair.target).mergeAnyWay("wet", "main").getConflictsList())
              .isEmpty();
          assertThat(pair.target.graph("main").live())
              .containsExactly("a", "b", "hill", "root", "valley", "x", "y");
          pair.target.assertSound();
        });
  }

  @Test
  void inRandomHistoriesWithoutDeletionsMergesRemoveOnlyLinksThatUsersRemoved() {
    Seeds.run(
        16,
        world -> {
          Site site = new Site(world, SPEC);
          Merges merges = new Merges(site);
          List<String> branches = List.of("main", "a", "b");
          site.branch("main").forkMany(branches.subList(1, 3), 0);
          Set<Arc> unlinked = new HashSet<>();
          for (int step = 0; step < 60; step++) {
            String branch = world.pick(branches);
            Graph graph = site.graph(branch);
            List<String> ids = new ArrayList<>(graph.entities().keySet());
            List<Arc> arcs = graph.arcsAt("root", false, "to");
            int choice = world.random().nextInt(10);
            if (choice < 2) {
              merges.draw(branch, "root>p%d>q%d>%s".formatted(step, step, world.pick(ids)));
            } else if (choice < 3) {
              merges.draw(branch, "root>" + world.pick(ids));
            } else if (choice < 5 && !arcs.isEmpty()) {
              Arc arc = world.pick(arcs);
              unlinked.add(arc);
              merges.cut(branch, arc.source(), arc.target());
            } else if (choice < 6) {
              site.age();
            } else {
              String source = world.pick(branches.stream().filter(b -> !b.equals(branch)).toList());
              mergeAndJudge(merges, source, branch, unlinked);
            }
          }
          site.assertSound();
        });
  }

  private static void mergeAndJudge(Merges merges, String from, String into, Set<Arc> unlinked) {
    Site site = merges.site();
    // Keeps a pass that runs by itself from coming between these readings.
    List<SimTransaction> open = List.of(site.branch(from).strong(), site.branch(into).strong());
    Graph source = Site.graph(open.getFirst());
    Graph target = Site.graph(open.getLast());
    MergeResult result =
        merges.merge(from, into, site.world.pick(List.of(Side.SOURCE, Side.TARGET)));
    Graph merged = site.graph(into);
    open.forEach(SimTransaction::rollback);

    assertThat(result.getConflictsList())
        .extracting(MergeConflict::getKind)
        .doesNotContain("entity");
    assertThat(merged.entities().keySet()).containsAll(target.entities().keySet());
    assertThat(Sets.difference(target.links().keySet(), merged.links().keySet()))
        .isSubsetOf(unlinked);
    assertThat(merged.live()).containsAll(Sets.intersection(source.live(), target.live()));
    for (String id : Sets.difference(merged.entities().keySet(), target.entities().keySet())) {
      assertThat(merged.arcsAt(id, false, "to")).isEqualTo(source.arcsAt(id, false, "to"));
    }
  }

  @Test
  void changeToACollectedLinkConflictsWithTheDeletionOfItsFarEnd() {
    play(
        merges -> {
          Site site = merges.site();
          changeACollectedLink(merges);
          merges.cut("main", "root", "gauge");
          site.branch("main").write(tx -> tx.delete("gauge"));

          assertThat(merges.mergeAnyWay("wet", "main").getConflictsList())
              .anyMatch(each -> each.getKind().equals("link") && each.getId().equals("dam"));
        });
  }

  @Test
  void soItDoesIfTheFarEndWasMadeAgain() {
    play(
        merges -> {
          changeACollectedLink(merges);
          merges.cut("main", "root", "gauge");
          merges.site().branch("main").write(tx -> tx.delete("gauge"));
          merges.draw("main", "root>gauge");

          assertThat(merges.mergeAnyWay("wet", "main").getConflictsList())
              .anyMatch(each -> each.getKind().equals("link") && each.getId().equals("dam"));
        });
  }

  @Test
  void butNotIfTheFarEndOnlyHasAnotherType() {
    play(
        merges -> {
          changeACollectedLink(merges);
          merges
              .site()
              .branch("main")
              .write(tx -> tx.put("gauge", "Weir", Map.of(), ByteString.EMPTY));

          assertThat(merges.mergeAnyWay("wet", "main").getConflictsList()).isEmpty();
          assertThat(merges.site().graph("main").links())
              .isEqualTo(merges.site().graph("wet").links());
        });
  }

  private static void changeACollectedLink(Merges merges) {
    Site site = merges.site();
    merges.draw("main", "root>gauge", "dam>gauge");
    site.branch("main").fork("wet");
    site.age();
    assertThat(site.graph("main").entities()).doesNotContainKey("dam");
    merges.draw("wet", "root>dam");
    site.branch("wet").write(tx -> tx.link("dam", "to", "gauge", "k", Map.of("share", 2)));
  }

  private static void play(Consumer<Merges> script) {
    Seeds.run(
        6,
        world -> {
          Site site = new Site(world, SPEC);
          script.accept(new Merges(site));
          site.assertSound();
        });
  }
}
