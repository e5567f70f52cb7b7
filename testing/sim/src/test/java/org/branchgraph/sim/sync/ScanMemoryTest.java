package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.api.CellBatch;
import org.branchgraph.api.PropScan;
import org.branchgraph.api.Query;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Request;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan's columns can be far larger than the records that they are made of. */
class ScanMemoryTest {
  private static final int PROPS = 6000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWideEntityDoesNotWidenThousandsOfRows(boolean inHeader) {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1));
          site.populate("main", "r", 3000);
          Map<String, Integer> props =
              IntStream.range(0, PROPS).boxed().collect(Collectors.toMap(i -> "p" + i, i -> i));
          SimBranch fork = site.branch("main").fork("wet");
          fork.write(tx -> tx.create("wide", "Reach", inHeader ? props : Map.of()));
          if (!inHeader) {
            fork.write(tx -> tx.set("wide", props));
          }

          List<CellBatch> batches = scan(fork);

          assertThat(batches.stream().mapToInt(ScanMemoryTest::rows).sum()).isEqualTo(3001);
          assertThat(batches).allMatch(batch -> rows(batch) * batch.getPropsCount() < 100_000);
          assertThat(batches).filteredOn(batch -> batch.getPropsCount() >= PROPS).hasSize(1);
        });
  }

  @Test
  void aListWhoseCellsDoNotFitIsRefused() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1));
          List<Integer> series = Collections.nCopies(600_000, 1);
          site.branch("main").write(tx -> tx.create("gauge", "Reach", Map.of("stage", series)));
          SimBranch fork = site.branch("main").fork("wet");
          assertThat(scan(fork))
              .singleElement()
              .matches(batch -> batch.getColumns(1).getItems().getKinds().size() == series.size());

          site.restartWithHeap(40 << 20);

          assertThatThrownBy(() -> scan(site.branch("wet")))
              .hasMessageContaining("a node with this heap has for one request");
        });
  }

  private static int rows(CellBatch batch) {
    return batch.getColumns(0).getKinds().size();
  }

  private static List<CellBatch> scan(SimBranch branch) {
    Query.Builder query = Query.newBuilder().setScan(PropScan.newBuilder().setType("Reach"));
    SimTransaction tx = branch.strong();
    List<CellBatch> batches = new ArrayList<>();
    do {
      QueryPage page = tx.send(Request.newBuilder().setQuery(query).setLast(true)).getQuery();
      if (page.hasProblem()) {
        throw new IllegalStateException(page.getProblem().getMessage());
      }
      batches.addAll(page.getBatchesList());
      query.setCursor(page.getCursor());
    } while (query.getCursor() != 0);
    return batches;
  }
}
