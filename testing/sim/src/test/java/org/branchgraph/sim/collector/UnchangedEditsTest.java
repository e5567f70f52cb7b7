package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.collector.Scene.entities;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Entity;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

class UnchangedEditsTest {
  private static final Map<String, Integer> PROPS = Map.of("level", 1);
  private static final List<String> WRITTEN =
      List.of(
          "add",
          "bare put",
          "content",
          "empty add",
          "empty set",
          "put",
          "release",
          "set",
          "unlink");

  @Test
  void anEditThatChangesNothingKeepsItsEntityForOneRetention() {
    Scene.play(
        scene -> {
          scene.main.write(
              tx -> {
                WRITTEN.forEach(id -> tx.create(id, "T", PROPS));
                tx.create("left alone", "T", PROPS);
              });
          List<Entity> before =
              scene.main.read(tx -> WRITTEN.stream().map(id -> Scene.present(tx, id)).toList());
          scene.age();
          writeUnchanged(scene.main);
          scene.collect();
          assertThat(entities(scene.main)).isEqualTo(WRITTEN);
          List<Entity> after =
              scene.main.read(tx -> WRITTEN.stream().map(id -> Scene.present(tx, id)).toList());
          assertThat(after).isEqualTo(before);

          scene.age();
          scene.collect();
          assertThat(entities(scene.main)).isEmpty();
        });
  }

  @Test
  void soDoesAQueryThatChangesNothing() {
    Map<String, String> changes =
        Map.of("a", "n += {}", "b", "n:T", "c", "l.note = null", "d", "l += {}");
    Scene.play(
        scene -> {
          scene.main.write(
              tx -> {
                for (String id : List.of("a", "b", "c", "d", "left alone")) {
                  tx.create(id, "T", PROPS);
                  tx.link(id, "to", id);
                }
              });
          scene.age();
          scene.main.write(
              tx ->
                  List.of("a", "b", "c", "d")
                      .forEach(
                          id ->
                              tx.query(
                                  "MATCH (n {`~id`: '%s'})-[l]->() SET %s"
                                      .formatted(id, changes.get(id)))));
          scene.collect();
          assertThat(entities(scene.main)).containsExactly("a", "b", "c", "d");
        });
  }

  @Test
  @KnownIssue(
      cause = "pruning removes the fork's only record of the entity before a pass sees it",
      failsWith = "Expecting empty but was: .*empty set")
  void inheritedGarbageThatAnEditLeftUnchangedGoesFromTheFork() {
    Scene.play(
        scene -> {
          scene.main.write(tx -> WRITTEN.forEach(id -> tx.create(id, "T", PROPS)));
          SimBranch fork = scene.main.fork("study");
          writeUnchanged(fork);
          // Pruning comes before the next pass.
          scene.world.sleep(15_000);
          scene.collect();
          scene.age();
          scene.collect();

          assertThat(entities(fork)).isEmpty();
        });
  }

  private static void writeUnchanged(SimBranch branch) {
    branch.write(
        tx -> {
          tx.put("put", "T", PROPS, ByteString.EMPTY);
          tx.put("bare put", "", Map.of(), ByteString.EMPTY);
          tx.set("set", PROPS);
          tx.set("empty set", Map.of());
          tx.add("add", Map.of("level", 0));
          tx.add("empty add", Map.of());
          tx.setContent("content", ByteString.EMPTY);
          tx.release("release");
          tx.unlink("unlink", "never", "unlink");
        });
  }
}
