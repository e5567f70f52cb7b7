package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Prop;
import org.branchgraph.api.SetProps;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.model.Graph.Thing;
import org.junit.jupiter.api.Test;

/** A put on a collected id merges as the update that it would have been before the pass. */
class MergeRebirthTest {
  private static final ByteString SURVEY = ByteString.copyFromUtf8("survey");

  @Test
  void putWipesNothingThatTheTargetHas() {
    play(
        site -> {
          put(site, Map.of("height", 41));
          assertThat(site.graph("study").entities())
              .containsEntry("dam", new Thing("", Map.of("height", 41L), ByteString.EMPTY, false));
          assertThat(new Merges(site).merge("study", "main").getConflictsList()).isEmpty();
          assertDam(site, Map.of("height", 41L, "owner", "county", "gates", 2L));
        });
  }

  @Test
  void norDoesItAfterAnotherCollectionOrThroughAThirdBranch() {
    play(
        site -> {
          put(site, Map.of("height", 41));
          dropAndCollect(site);
          put(site, Map.of("gates", 3));
          site.branch("study")
              .write(
                  tx ->
                      tx.edit(
                          Edit.newBuilder()
                              .setSet(
                                  SetProps.newBuilder()
                                      .setId("dam")
                                      .addProps(Prop.newBuilder().setName("owner")))
                              .build()));
          new Merges(site).merge("study", "review");
          assertThat(new Merges(site).merge("review", "main").getConflictsList()).isEmpty();
          assertDam(site, Map.of("height", 41L, "gates", 3L));
        });
  }

  @Test
  void propsThatPutsRemoveGoFromTheTarget() {
    play(
        site -> {
          for (String name : List.of("owner", "gates")) {
            Entity.Builder dam =
                Entity.newBuilder().setId("dam").addProps(Prop.newBuilder().setName(name));
            site.branch("study").write(tx -> tx.edit(Edit.newBuilder().setPut(dam).build()));
          }
          new Merges(site).merge("study", "main");
          assertDam(site, Map.of("height", 40L));
        });
  }

  @Test
  void contentThatAPutClearsGoesFromTheTarget() {
    play(
        site -> {
          Edit.Builder put = Edit.newBuilder().setPut(Entity.newBuilder().setId("dam"));
          site.branch("study").write(tx -> tx.edit(put.setSetsContent(true).build()));
          new Merges(site).merge("study", "main");
          assertThat(site.graph("main").entities().get("dam"))
              .extracting(Thing::content)
              .isEqualTo(ByteString.EMPTY);
        });
  }

  @Test
  void putWithLargePropsWipesNothingEither() {
    play(
        site -> {
          String series = "x".repeat(1 << 20);
          put(site, Map.of("series", series));
          site.branch("study").write(tx -> tx.set("dam", Map.of("owner", Props.NONE)));
          put(site, Map.of("series", series + "y"));
          new Merges(site).merge("study", "main");
          assertDam(site, Map.of("height", 40L, "gates", 2L, "series", series + "y"));
        });
  }

  @Test
  void norAfterARestore() {
    play(
        site -> {
          put(site, Map.of("height", 41));
          List<ByteString> chunks = new ArrayList<>();
          Manifest manifest =
              new Pump(site.client.remote(), site.workers)
                  .backup(List.of("*"), 0, moved -> {}, (wave, chunk) -> chunks.add(chunk.bytes()))
                  .manifest();
          Site restored = new Site(site.world, SimSpec.of(1).named("restored"));
          restored.restore(chunks, List.of(manifest));
          new Merges(restored).merge("study", "main");
          assertDam(restored, Map.of("height", 41L, "owner", "county", "gates", 2L));
        });
  }

  @Test
  void deletingItAndCreatingItAgainReplacesIt() {
    play(
        site -> {
          put(site, Map.of("height", 41));
          new Merges(site).cut("study", "root", "dam");
          site.branch("study").write(tx -> tx.delete("dam"));
          put(site, Map.of("height", 42));
          new Merges(site).merge("study", "main");
          assertThat(site.graph("main").entities())
              .containsEntry("dam", new Thing("", Map.of("height", 42L), ByteString.EMPTY, false));
        });
  }

  /** Main adopts the study's dam, which is then collected in the study. */
  private static void play(Consumer<Site> script) {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withRetention(3000));
          site.branch("main").fork("review");
          SimBranch study = site.branch("main").fork("study");
          study.write(
              tx -> {
                tx.put("dam", "Dam", Map.of("height", 40, "owner", "county"), SURVEY);
                tx.link("root", "to", "dam");
              });
          study.write(tx -> tx.set("dam", Map.of("gates", 2)));
          new Merges(site).merge("study", "main");
          site.branch("main").write(tx -> tx.link("root", "adopts", "dam"));
          dropAndCollect(site);
          script.accept(site);
          site.assertSound();
        });
  }

  private static void dropAndCollect(Site site) {
    new Merges(site).cut("study", "root", "dam");
    site.age();
    assertThat(site.graph("study").entities()).doesNotContainKey("dam");
  }

  private static void put(Site site, Map<String, ?> props) {
    site.branch("study")
        .write(
            tx -> {
              tx.put("dam", "", props, ByteString.EMPTY);
              tx.link("root", "to", "dam");
            });
  }

  private static void assertDam(Site site, Map<String, Object> props) {
    assertThat(site.graph("main").entities())
        .containsEntry("dam", new Thing("Dam", props, SURVEY, false));
  }
}
