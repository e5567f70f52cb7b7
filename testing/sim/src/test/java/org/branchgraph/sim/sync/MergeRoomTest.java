package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Room;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.world.SimStore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A merge of 6 MB on a disk whose free space falls with all that is stored. */
class MergeRoomTest {
  private static final int GRIDS = 60;
  private static final long RESERVE = 16 << 20;
  private static final long LEFT_TO_COMMITS = RESERVE / 4;

  /** With 3 MB the spool does not fit, and with 15 MB the stage does not. */
  @ParameterizedTest
  @CsvSource({"0, false", "3, false", "9, false", "15, false", "3, true", "15, true"})
  void withoutRoomItIsRefusedSoonAndForGoodAndGivesItsSpaceBack(int megabytes, boolean rebase) {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(1));
          site.branch("main").fork("wide");
          for (int i = 0; i < GRIDS; i++) {
            String id = "grid" + i;
            ByteString content = ByteString.copyFrom(new byte[100_000]);
            site.branch("wide").write(tx -> tx.create(id, "Grid", Map.of(), content));
          }
          SimStore store = site.cluster.node(0).host().store();
          long before = stored(store);
          long[] free = {RESERVE + LEFT_TO_COMMITS + megabytes * 1_000_000L};
          world.start(
              () -> {
                while (true) {
                  store.setRoom(new Room(4 * RESERVE, free[0] + before - stored(store), 0));
                  world.sleep(1);
                }
              });
          world.sleep(2000);
          Merges merges = new Merges(site);
          MergeRequest.Builder request =
              (rebase
                      ? merges.request("wide", "wide").setRebaseAt(0)
                      : merges.request("wide", "main"))
                  .setPieceRecords(7)
                  .setTakesRefusal(true);

          long began = world.millis();
          Promise<MergeResult> merge = world.lane().spawn(() -> merges.run(request));
          while (!merge.isDone()) {
            site.branch("main").write(tx -> tx.set("root", Map.of("at", world.millis())));
            assertThat(store.room().spareBytes()).isGreaterThan(LEFT_TO_COMMITS / 2);
            assertThat(world.millis() - began).as("the time to a refusal").isLessThan(10_000);
            world.sleep(50);
          }
          assertThat(merge.await().getRefusal()).contains("no room for another");
          world.await("the spool's space", 5000, () -> stored(store) == before);

          free[0] += 20_000_000;
          world.sleep(1000);
          assertThat(merges.run(request)).as("a late copy").isEqualTo(merge.await());
          assertThat(merges.run(request.setRequestId(1)).getEntities()).isEqualTo(GRIDS);
        });
  }

  private static long stored(SimStore store) {
    return store.approximateBytes(KeyRange.ofPositions(Column.CONTENT, 0, Long.MAX_VALUE));
  }
}
