package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

/** Neither deleting nor repeating gets anything past the catalog's limit. */
class CatalogRefusalsTest {
  private static final long HEAP_BYTES = 16 << 20;
  private static final SimSpec SPEC = SimSpec.of(1);
  private static final String FULL = "the catalog is full";
  private static final int BATCH = 100;

  @Test
  void forksThatAreDeletedAtOnceCannotFillTheHeap() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SPEC);
          site.restartWithHeap(HEAP_BYTES);
          AtomicInteger batches = new AtomicInteger();

          assertThatThrownBy(
                  () -> {
                    while (batches.get() < 100) {
                      String prefix = "s".repeat(400) + batches.get() + "-";
                      FullCatalogTest.fork(site, prefix, BATCH, Map.of());
                      IntStream.range(0, BATCH).forEach(i -> site.client.deleteBranch(prefix + i));
                      // Lets the shards hear of the deletions, which costs memory of its own.
                      world.sleep(2000);
                      batches.incrementAndGet();
                    }
                  })
              .hasMessageContaining(FULL);

          assertThat(batches).as("the batches that fitted").hasValueGreaterThan(1);
          assertThat(site.branchNames()).containsExactly("main");
        });
  }

  @Test
  void aSyncWhoseLabelsWereRefusedIsRefusedAgain() {
    Map<String, String> labels =
        IntStream.range(0, 500).boxed().collect(Collectors.toMap(i -> "p" + i, i -> "" + i % 100));
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.target.restartWithHeap(HEAP_BYTES);
          assertThatThrownBy(
                  () ->
                      IntStream.range(0, 10_000)
                          .forEach(i -> FullCatalogTest.Filling.RULES.add.accept(pair.target, i)))
              .hasMessageContaining(FULL);
          FullCatalogTest.fork(pair.source, "s", 50, labels);

          assertThatThrownBy(() -> pair.sync(0, "*")).hasMessageContaining(FULL);
          pair.sync(0, "main");

          assertThatThrownBy(() -> pair.sync(0, "*")).hasMessageContaining(FULL);
        });
  }
}
