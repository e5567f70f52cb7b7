package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Get;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/**
 * Long transactions on one entity. Each would run for an hour if an edit cost as much as its
 * entity, or as the edits before it.
 */
class ManyEditsTest {
  private static final int EDITS = 40_000;

  @Test
  void puts() {
    assertProps(1 + EDITS, (tx, day) -> tx.put("e", "", Map.of("day" + day, 1), ByteString.EMPTY));
  }

  @Test
  void addsToWhatIsAlsoSet() {
    assertProps(
        1 + EDITS,
        (tx, day) -> {
          tx.set("e", Map.of("day" + day, 1));
          tx.add("e", Map.of("day" + day, 1));
        });
  }

  @Test
  void changesOfTheTypeOfAWideEntity() {
    assertProps(
        EDITS,
        (tx, day) -> {
          if (day == 0) {
            Map<String, Integer> wide = new HashMap<>();
            for (int i = 0; i < EDITS; i++) {
              wide.put("day" + i, i);
            }
            tx.delete("e");
            tx.create("e", "Gauge", wide);
          }
          tx.put("e", "Type" + day % 2, Map.of(), ByteString.EMPTY);
        });
  }

  @Test
  void deletesOfWhatIsMadeAgain() {
    assertProps(
        1,
        (tx, day) -> {
          if (day % 2 == 0) {
            tx.delete("e");
            tx.create("e", "Gauge", Map.of());
            tx.set("e", Map.of("day" + day, 1));
          }
        });
  }

  /** Records larger than a read's room, on both shards, asked for together. */
  @Test
  void largeEntitiesAreReadWholeAndTheirMemoryIsGivenBack() {
    Stage.playOnce(
        stage -> {
          ByteString large = ByteString.copyFrom(new byte[5 << 20]);
          List<String> ids = List.of(stage.left, stage.right);
          stage.main.write(tx -> ids.forEach(id -> tx.put(id, "", Map.of("survey", large), large)));
          for (SimTransaction tx :
              List.of(stage.via(2).strong(), stage.via(2, stage.main.fork("f")).weak())) {
            assertThat(tx.get(Get.newBuilder().addAllIds(ids).setContent(true).build()))
                .hasSize(2)
                .allMatch(found -> found.getSerializedSize() > 2 * large.size());
            tx.commit();
          }
          assertNothingHeld(stage);
        });
  }

  private static void assertProps(int count, ObjIntConsumer<SimTransaction> edit) {
    Stage.playOnce(
        stage -> {
          long created = stage.main.write(tx -> tx.create("e", "Gauge", Map.of("level", 0)));
          SimTransaction tx = stage.via(2).weakAfter(created);
          for (int day = 0; day < EDITS; day++) {
            edit.accept(tx, day);
          }
          Entity previewed = tx.get("e");
          tx.commit();
          assertThat(previewed.getPropsCount()).isEqualTo(count);
          assertThat(previewed.equals(stage.main.read(reader -> reader.get("e")))).isTrue();
          assertNothingHeld(stage);
        });
  }

  private static void assertNothingHeld(Stage stage) {
    stage.world.sleep(1000);
    for (SimNode node : stage.cluster.nodes()) {
      assertThat(node.gateway().heap().heldBytes()).isZero();
    }
  }
}
