package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** Such a transaction always fails. What is stored decides which of its edits is to blame. */
class EditBeforeCreateTest {
  @Test
  void anEntityThatNeverExistedIsNotFound() {
    Stage.playOnce(stage -> assertRefused(stage, "new", ErrorCode.NOT_FOUND));
  }

  @Test
  void oneThatIsStoredExistsAlready() {
    Stage.playOnce(stage -> assertRefused(stage, stage.left, ErrorCode.ALREADY_EXISTS));
  }

  private static void assertRefused(Stage stage, String id, ErrorCode code) {
    List<Consumer<SimTransaction>> edits =
        List.of(
            tx -> tx.link("root", "contains", id),
            tx -> tx.unlink(id, "feeds", "root"),
            tx -> tx.set(id, Map.of("level", 1)),
            tx -> tx.add(id, Map.of("level", 1)),
            tx -> tx.keep(id));
    for (Consumer<SimTransaction> edit : edits) {
      for (SimTransaction tx : List.of(stage.main.weak(), stage.main.strong())) {
        edit.accept(tx);
        tx.create(id, "Gauge", Map.of());
        assertThat(ClientError.codeOf(tx::commit)).isEqualTo(code);
      }
    }
  }
}
