package org.branchgraph.sim.sync;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.api.Edit;
import org.branchgraph.api.MergeProgress;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.pump.Merger;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.model.Graph.Arc;
import org.junit.jupiter.api.Test;

/** A merge does not silently cut off what both sides reach. */
class MergeReachTest {
  @Test
  void twoDiversionsThatWereEachHarmlessConflictAndThePreferredSideKeepsItsLink() {
    play(
        8,
        merges -> {
          Site site = merges.site();
          merges.draw("main", "root>east>join>mouth", "root>west>join");
          if (site.world.seed() > 4) {
            site.branch("main").write(tx -> tx.edit(keep("join")));
          }
          site.branch("main").fork("wet");
          merges.cut("main", "east", "join");
          merges.cut("wet", "west", "join");
          Graph before = site.graph("main");

          assertThat(conflicts(merges.run(merges.request("wet", "main").setDryRun(true))))
              .containsExactly("unreachable join");
          assertThat(conflicts(merges.merge("wet", "main"))).containsExactly("unreachable join");
          assertThat(site.graph("main")).isEqualTo(before);

          boolean sourceWins = site.world.seed() % 4 < 2;
          MergeResult result = merges.merge("wet", "main", sourceWins ? Side.SOURCE : Side.TARGET);
          assertThat(site.graph("main")).isEqualTo(sourceWins ? site.graph("wet") : before);
          assertThat(result.getLinks()).isEqualTo(sourceWins ? 2 : 0);
        });
  }

  @Test
  void keptEntitiesAreRootsAndBeingKeptIsMergedAsAPropIs() {
    play(
        4,
        merges -> {
          Site site = merges.site();
          merges.draw("main", "root>a", "root>b", "root>c>d", "root>d");
          site.branch("main").write(tx -> List.of("a", "c").forEach(id -> tx.edit(keep(id))));
          site.branch("main")
              .fork("wet")
              .write(tx -> List.of(release("a"), keep("b")).forEach(tx::edit));
          List.of("c", "d").forEach(id -> merges.cut("main", "root", id));
          MergeResult result = merges.merge("wet", "main");
          assertThat(result.getConflictsList()).isEmpty();
          assertThat(result.getEntities()).isEqualTo(2);
          assertThat(kept(site.graph("main"))).containsExactly("b", "c");

          site.branch("wet").write(tx -> tx.edit(release("c")));
          assertThat(conflicts(merges.merge("wet", "main"))).containsExactly("unreachable c");
          merges.merge("wet", "main", site.world.seed() > 2 ? Side.SOURCE : Side.TARGET);
          assertThat(site.graph("main").live()).contains("c", "d");
        });
  }

  @Test
  void cutsFarDownALongRiverAreFound() {
    play(
        2,
        merges -> {
          merges.draw("main", "root>" + river(400) + ">east>join", "r399>west>join");
          merges.site().branch("main").fork("wet");
          merges.cut("wet", "west", "join");
          merges.cut("main", "east", "join");
          assertThat(conflicts(merges.merge("wet", "main"))).containsExactly("unreachable join");
        });
  }

  @Test
  void damsThatBothSidesPutIntoALongRiverNeedNoWalkToTheRoot() {
    play(
        1,
        merges -> {
          Site site = merges.site();
          merges.draw("main", "root>" + river(5000));
          site.branch("main").fork("wet");
          merges.draw("main", "r4000>weir>r4001");
          merges.cut("main", "r4000", "r4001");
          merges.draw("wet", "r4500>dam>r4501");
          merges.cut("wet", "r4500", "r4501");
          MergeRequest request = merges.request("wet", "main").build();
          List<MergeProgress> ofLargeMerge = new ArrayList<>();
          assertThat(Merger.merge(site.client.remote(), request, ofLargeMerge::add).getLinks())
              .isEqualTo(3);
          assertThat(ofLargeMerge).isEmpty();
        });
  }

  @Test
  void costFollowsTheRemovalsAndNotTheRiverAboveOrBelowThem() {
    play(
        1,
        merges -> {
          long shortRiver = millisToMerge(merges, "short", 1000);
          assertThat(millisToMerge(merges, "long", 10_000)).isLessThan(2 * shortRiver);
        });
  }

  /** In virtual time, which counts round trips. */
  private static long millisToMerge(Merges merges, String name, int length) {
    Site site = merges.site();
    site.branch("main").fork(name);
    merges.draw(name, "root>" + river(length), "root>pond", "root>ditch>pond");
    site.branch(name).fork(name + "-cut");
    merges.cut(name, "root", "pond");
    merges.cut(name + "-cut", "r" + length / 2, "r" + (length / 2 + 1));
    long began = site.world.millis();
    assertThat(merges.merge(name + "-cut", name).getLinks()).isOne();
    return site.world.millis() - began;
  }

  @Test
  void removalThatCommitsDuringTheMergeIsSeen() {
    play(
        16,
        merges -> {
          Site site = merges.site();
          merges.draw("main", "root>spring>east>join", "root>west>join");
          site.branch("main").fork("wet");
          merges.cut("wet", "west", "join");
          var merging = site.world.lane().spawn(() -> merges.merge("wet", "main"));
          site.world.sleep(site.world.random().nextInt(site.world.seed() % 2 == 0 ? 300 : 30));
          long cutAt = site.branch("main").write(tx -> tx.unlink("root", "to", "spring"));
          assertThat(merging.await().getStamp()).isLessThan(cutAt);
        });
  }

  @Test
  void randomCutsConflictExactlyWhenSomethingThatBothReachWouldBeLost() {
    play(
        40,
        merges -> {
          Site site = merges.site();
          List<String> ids = new ArrayList<>(List.of("root"));
          List<String> links = new ArrayList<>();
          for (String id : Site.IDS) {
            links.add(site.world.pick(ids) + ">" + id);
            ids.add(id);
          }
          Site.IDS.forEach(id -> links.add(site.world.pick(ids) + ">" + id));
          merges.draw("main", links.toArray(String[]::new));
          List<Arc> arcs = List.copyOf(site.graph("main").links().keySet());
          site.branch("main").fork("wet");
          for (int i = 0; i < 8; i++) {
            Arc arc = site.world.pick(arcs);
            merges.cut(i % 2 == 0 ? "wet" : "main", arc.source(), arc.target());
          }
          Graph source = site.graph("wet");
          Graph target = site.graph("main");
          Graph plain = target.copy();
          plain.links().keySet().retainAll(source.links().keySet());
          Set<String> both = Sets.intersection(source.live(), target.live());

          boolean sourceWins = site.world.random().nextBoolean();
          MergeResult result = merges.merge("wet", "main", sourceWins ? Side.SOURCE : Side.TARGET);
          Graph merged = site.graph("main");
          assertThat(result.getConflictCount() == 0).isEqualTo(plain.live().containsAll(both));
          assertThat(merged.live()).containsAll(both);
          for (Arc added : Sets.difference(merged.links().keySet(), plain.links().keySet())) {
            assertThat((sourceWins ? source : target).links()).containsKey(added);
            assertThat(plain.live()).doesNotContain(added.target());
          }
          assertThat(result.getLinks())
              .isEqualTo(
                  Sets.symmetricDifference(merged.links().keySet(), target.links().keySet())
                      .size());
        });
  }

  private static String river(int length) {
    return IntStream.range(0, length).mapToObj(i -> "r" + i).collect(joining(">"));
  }

  private static Edit keep(String id) {
    return Edit.newBuilder().setKeep(id).build();
  }

  private static Edit release(String id) {
    return Edit.newBuilder().setRelease(id).build();
  }

  private static List<String> kept(Graph graph) {
    return graph.entities().entrySet().stream()
        .filter(each -> each.getValue().kept())
        .map(Map.Entry::getKey)
        .toList();
  }

  private static List<String> conflicts(MergeResult result) {
    return result.getConflictsList().stream()
        .map(each -> each.getKind() + " " + each.getId())
        .toList();
  }

  private static void play(int seeds, Consumer<Merges> script) {
    Site.play(
        seeds,
        site -> {
          script.accept(new Merges(site));
          site.assertSound();
        });
  }
}
