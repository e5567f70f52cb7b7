package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.INVALID_ARGUMENT;
import static org.branchgraph.api.ErrorCode.UNAVAILABLE;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** What a node does while its heap is nearly full. */
class HeapAlarmTest {
  private static final int LARGE_BYTES = 1 << 20;

  @Test
  void aLargeIdleTransactionGivesUpItsMemoryAndASmallOneGoesOn() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(1));
          SimBranch main = cluster.client().branch("main");
          HeapBudget heap = cluster.node(0).gateway().heap();
          SimTransaction small = idleWith(main, "small", 10);
          SimTransaction large = idleWith(main, "large", LARGE_BYTES);
          world.sleep(6000);
          long held = heap.heldBytes();

          heap.raiseAlarm(LARGE_BYTES / 2);
          world.sleep(6000);
          heap.endAlarm();

          assertThat(held - heap.heldBytes()).as("bytes freed").isGreaterThan(LARGE_BYTES / 2);
          assertThat(codeOf(large::commit)).isEqualTo(UNAVAILABLE);
          small.commit();
          assertThat(main.strong().get("small")).isNotNull();
          assertThat(main.strong().get("large")).isNull();
        });
  }

  @Test
  void aQueryWhoseEndFreesNothingMayBeTriedAgain() {
    assertEndings(1, false, UNAVAILABLE);
  }

  @Test
  void soMayEachOfSeveralWhoseEndsFreeTheHeap() {
    assertEndings(2, true, UNAVAILABLE);
  }

  @Test
  void oneThatAloneFilledTheHeapGetsAFinalError() {
    assertEndings(1, true, INVALID_ARGUMENT);
  }

  @Test
  void aCommitIsNotBlamedForWhatOthersFreeMeanwhile() {
    assertEndings(1, true, SimTransaction::commit, UNAVAILABLE);
  }

  private static void assertEndings(int queries, boolean freesHeap, ErrorCode expected) {
    assertEndings(queries, freesHeap, tx -> tx.query("RETURN 1"), expected);
  }

  private static void assertEndings(
      int queries, boolean freesHeap, Consumer<SimTransaction> step, ErrorCode expected) {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(1));
          SimBranch main = cluster.client().branch("main");
          HeapBudget heap = cluster.node(0).gateway().heap();
          List<SimTransaction> open =
              IntStream.range(0, queries)
                  .mapToObj(i -> idleWith(main, "large" + i, LARGE_BYTES))
                  .toList();
          List<ErrorCode> endings = new ArrayList<>();

          heap.raiseAlarm(LARGE_BYTES / 2);
          List<Promise<Done>> running =
              open.stream()
                  .map(tx -> world.start(() -> endings.add(codeOf(() -> step.accept(tx)))))
                  .toList();
          world.sleep(500);
          if (freesHeap) {
            heap.noteHiddenMemoryFreed();
          }
          heap.endAlarm();
          running.forEach(Promise::await);

          assertThat(endings).hasSize(queries).containsOnly(expected);
        });
  }

  private static SimTransaction idleWith(SimBranch branch, String id, int bytes) {
    SimTransaction open = branch.weak();
    open.create(id, "Note", Map.of("text", "x".repeat(bytes)));
    // The read takes the edit to the node.
    open.get("root");
    return open;
  }
}
