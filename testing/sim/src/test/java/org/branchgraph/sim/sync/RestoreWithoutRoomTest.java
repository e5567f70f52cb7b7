package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.Random;
import java.util.function.Consumer;
import org.branchgraph.core.store.Room;
import org.branchgraph.pump.Moved;
import org.branchgraph.pump.Restore;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

/** A restore that does not fit leaves the cluster able to commit. */
class RestoreWithoutRoomTest {
  private static final long MIB = 1 << 20;
  private static final long RESERVE_MIB = 100;

  @Test
  void oneWhoseChunksAreTooLargeLoadsNothing() {
    Pair.play(
        1,
        SimSpec.of(3),
        pair -> {
          var content = new byte[3 << 20];
          new Random(1).nextBytes(content);
          pair.source
              .branch("main")
              .write(tx -> tx.setContent("root", ByteString.copyFrom(content)));
          Restore backup = RestoredRelativesTest.backUp(pair.source);
          Site site = pair.target;
          setSpare(site, 2);

          assertThatThrownBy(() -> load(backup, site, _ -> {}))
              .hasMessageContainingAll("nothing was loaded", "at least 10 MiB", "have 6 MiB");
          assertThatThrownBy(() -> pair.source.restoreInto(site))
              .hasMessageContaining("nothing was loaded");
          assertThat(site.cluster.node(0).gateway().catalog().view().branches()).hasSize(1);

          setSpare(site, 100);
          pair.source.restoreInto(site);
          assertThat(site.digest("main")).isEqualTo(pair.source.digest("main"));
        });
  }

  @Test
  void oneThatRunsOutOfRoomStopsBeforeCommitsDoAndGoesOnLater() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          pair.source.populate("main", "r", 4000);
          Restore backup = RestoredRelativesTest.backUp(pair.source);
          Site site = pair.target;
          assertThatThrownBy(() -> load(backup, site, Operator.dyingAfter(1)))
              .hasMessage("the command died");
          setSpare(site, 20);

          assertThatThrownBy(() -> load(backup, site, _ -> {})).hasMessageContaining("are full");
          site.populate("main", "beside", 100);

          setSpare(site, 100);
          RestoredRelativesTest.finish(site, load(backup, site, _ -> {}), "old");
          assertThat(site.digest("old")).isEqualTo(pair.source.digest("main"));
        });
  }

  private static Restore.Loaded load(Restore backup, Site site, Consumer<Moved> progress) {
    return backup.asMirror("main", "old", null, site.client.remote(), site.workers, progress);
  }

  private static void setSpare(Site site, long mib) {
    var room = new Room(4 * RESERVE_MIB * MIB, (RESERVE_MIB + mib) * MIB, 0);
    site.cluster.nodes().forEach(node -> node.host().store().setRoom(room));
    site.world.sleep(2000);
  }
}
