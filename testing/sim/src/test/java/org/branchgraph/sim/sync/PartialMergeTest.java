package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.Selection;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;

/** A limited merge takes no half of a change of the topology without saying so. */
class PartialMergeTest {
  @Test
  void damInTheRiverStopsTheMergeUntilTheOldLinkGoesToo() {
    play(
        merges -> {
          Graph before = merges.site().graph("main");
          insertDam(merges);

          assertThat(merge(merges, Side.NEITHER, "Dam"))
              .extracting(MergeConflict::getKind, MergeConflict::getId, MergeConflict::getName)
              .containsExactly(tuple("partial", "up", "to -> down (k)"));
          assertThat(merges.site().graph("main")).isEqualTo(before);

          assertThat(merge(merges, Side.SOURCE, "Dam")).hasSize(1);
          assertThat(merges.site().graph("main")).isEqualTo(merges.site().graph("wet"));
          assertThat(merge(merges, Side.NEITHER, "Dam")).isEmpty();
        });
  }

  @Test
  void preferringTheTargetKeepsItsLink() {
    play(
        merges -> {
          insertDam(merges);

          assertThat(merge(merges, Side.TARGET, "Dam")).hasSize(1);
          assertThat(outflows(merges, "up")).containsExactlyInAnyOrder("dam", "down");
        });
  }

  @Test
  void selectionOfTheWholeChangeIsNoConflict() {
    play(
        merges -> {
          insertDam(merges);

          assertThat(merge(merges, Side.NEITHER, "Dam", "to")).isEmpty();
          assertThat(outflows(merges, "up")).containsExactly("dam");
        });
  }

  @Test
  void removalOfADamDoesNotCutTheRiver() {
    play(
        merges -> {
          insertDam(merges);
          merges.merge("wet", "main");
          merges.cut("wet", "up", "dam");
          merges.site().branch("wet").write(tx -> tx.delete("dam"));
          merges.draw("wet", "up>down");

          assertThat(merge(merges, Side.NEITHER, "Dam")).hasSize(1);
          merge(merges, Side.SOURCE, "Dam");
          assertThat(outflows(merges, "up")).containsExactly("down");
        });
  }

  @Test
  void norDoesASelectionOfLinksWithoutTheirNewEnd() {
    play(
        merges -> {
          insertDam(merges);

          assertThat(merge(merges, Side.NEITHER, "to"))
              .extracting(MergeConflict::getId)
              .containsExactlyInAnyOrder("up", "dam");
          assertThat(outflows(merges, "up")).containsExactly("down");
        });
  }

  @Test
  void sourceCannotBePreferredWithoutAnEntityThatTheRestNeeds() {
    play(
        merges -> {
          insertDam(merges);
          merges.cut("wet", "dam", "down");
          merges.draw("wet", "dam>tailrace>down");

          assertThatThrownBy(() -> merge(merges, Side.SOURCE, "Dam"))
              .hasMessageContaining("'tailrace'");
          assertThat(outflows(merges, "up")).containsExactly("down");
        });
  }

  @Test
  void restOfTheChangeReplacesTheTargetsOtherRoute() {
    play(
        merges -> {
          insertDam(merges);
          merges.merge("wet", "main");
          reroute(merges, "wet", "dam", "down");
          reroute(merges, "main", "dam", "canal");

          assertThat(merge(merges, Side.SOURCE, "Dam"))
              .extracting(MergeConflict::getKind)
              .containsExactly("partial", "route");
          assertThat(outflows(merges, "up")).containsExactly("down");
        });
  }

  @Test
  void soItDoesAtAnEntityWhoseSelectedLinksAreInDisputeToo() {
    play(
        merges -> {
          insertDam(merges);
          merges.site().branch("wet").write(tx -> tx.link("up", "spills", "down", "k", Map.of()));
          merges.merge("wet", "main");
          reroute(merges, "wet", "dam", "down");
          reroute(merges, "main", "dam", "canal");
          for (var spill : List.of(Map.entry("wet", "dam"), Map.entry("main", "canal"))) {
            merges
                .site()
                .branch(spill.getKey())
                .write(
                    tx -> {
                      tx.unlink("up", "spills", "down", "k");
                      tx.link("up", "spills", spill.getValue(), "k", Map.of());
                    });
          }

          assertThat(merge(merges, Side.SOURCE, "Dam", "spills"))
              .extracting(MergeConflict::getKind)
              .containsExactlyInAnyOrder("partial", "route", "route");
          assertThat(outflows(merges, "up")).containsExactlyInAnyOrder("down", "dam");
        });
  }

  @Test
  void linkOfAnotherTypeReplacesOneToo() {
    play(
        merges -> {
          merges.cut("wet", "up", "down");
          merges
              .site()
              .branch("wet")
              .write(
                  tx -> {
                    tx.create("dam", "Dam", Map.of());
                    tx.link("up", "feeds", "dam");
                  });

          assertThat(merge(merges, Side.NEITHER, "Dam")).hasSize(1);
        });
  }

  @Test
  void linksOfTheRootReplaceNothing() {
    play(
        merges -> {
          merges.site().branch("wet").write(tx -> tx.create("dam", "Dam", Map.of()));
          merges.draw("wet", "root>dam");
          merges.cut("wet", "root", "down");

          assertThat(merge(merges, Side.NEITHER, "Dam")).isEmpty();
          assertThat(outflows(merges, "root")).containsExactlyInAnyOrder("up", "down", "dam");
        });
  }

  @Test
  void preferringTheSourceLeavesAnotherTributaryAlone() {
    play(
        merges -> {
          merges.draw("main", "root>brook>down", "root>sea");
          merges.merge("main", "wet");
          insertDam(merges);
          merges.cut("wet", "brook", "down");
          merges.draw("wet", "brook>sea");

          assertThatThrownBy(() -> merge(merges, Side.SOURCE, "Dam"))
              .hasMessageContaining("from 'brook' to 'down'");
          assertThat(outflows(merges, "brook")).as("the other tributary").containsExactly("down");
        });
  }

  @Test
  void norDoesItUnlinkTheGaugeOfABasinThatGainsADam() {
    play(
        merges -> {
          merges.draw("main", "root>basin>gauge");
          merges.merge("main", "wet");
          merges.site().branch("wet").write(tx -> tx.create("dam", "Dam", Map.of()));
          merges.draw("wet", "basin>dam");
          merges.cut("wet", "basin", "gauge");

          assertThatThrownBy(() -> merge(merges, Side.SOURCE, "Dam"))
              .hasMessageContaining("from 'basin' to 'gauge'");
          merge(merges, Side.TARGET, "Dam");
          assertThat(outflows(merges, "basin")).containsExactlyInAnyOrder("dam", "gauge");
        });
  }

  private static void play(Consumer<Merges> script) {
    Site.play(
        2,
        site -> {
          Merges merges = new Merges(site);
          merges.draw("main", "root>up>down", "root>down");
          site.branch("main").fork("wet");
          script.accept(merges);
          site.assertSound();
        });
  }

  private static void insertDam(Merges merges) {
    merges.site().branch("wet").write(tx -> tx.create("dam", "Dam", Map.of()));
    merges.cut("wet", "up", "down");
    merges.draw("wet", "up>dam>down");
  }

  private static void reroute(Merges merges, String branch, String from, String to) {
    merges.cut(branch, "up", from);
    merges.draw(branch, "up>" + to);
  }

  private static List<String> outflows(Merges merges, String id) {
    return merges.site().graph("main").arcsAt(id, false, null).stream()
        .map(Graph.Arc::target)
        .toList();
  }

  private static List<MergeConflict> merge(Merges merges, Side prefer, String... types) {
    Selection.Builder only = Selection.newBuilder().addAllTypes(List.of(types));
    return merges
        .run(merges.request("wet", "main").setOnly(only).setPrefer(prefer))
        .getConflictsList();
  }
}
