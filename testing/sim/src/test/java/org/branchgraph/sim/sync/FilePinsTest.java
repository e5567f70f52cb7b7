package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CutRequest;
import org.branchgraph.api.SyncPlan;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.api.Tag;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

/** Exports and backups share their pins' partner, and may overlap or fail. */
class FilePinsTest {
  private static final List<String> MAIN = List.of("main");
  private static final int MORE_THAN_ARE_KEPT = 5;
  private static final long DAY = 24 * 3600 * Stamps.SECOND;
  private static final Pump.Sink DISCARD = (wave, chunk) -> {};
  private static final Pump.Sink FULL_DISK =
      (wave, chunk) -> {
        throw new IllegalStateException("no room");
      };

  @Test
  void backupKeepsItsSnapshotsWhileExportsEnd() {
    play(
        pair -> {
          Site source = pair.source;
          source.branch("main").forkAt("wet", source.populate("main", "r", 3));
          source.tag("wet", "old", source.populate("wet", "w", 3));
          source.populate("wet", "x", 3);
          source.age();
          List<ByteString> chunks = new ArrayList<>();
          Runnable meanwhile =
              () -> {
                source.client.call(
                    BranchesGrpc.getDeleteTagMethod(),
                    Tag.newBuilder().setBranch("wet").setName("old").build());
                pair.export(0, 0, "main");
                for (int i = 0; i < MORE_THAN_ARE_KEPT; i++) {
                  pair.pump.backup(List.of("wet"), 0, moved -> {}, DISCARD);
                }
                source.age();
              };
          AtomicBoolean begun = new AtomicBoolean();
          Pump.Backup backup =
              pair.pump.backup(
                  List.of("*"),
                  0,
                  moved -> {},
                  (wave, chunk) -> {
                    chunks.add(chunk.bytes());
                    if (!begun.getAndSet(true)) {
                      meanwhile.run();
                    }
                  });

          assertThat(pair.target.restore(chunks, List.of(backup.manifest())).getLostTagsList())
              .isEmpty();
          assertThat(pair.target.graph("wet")).isEqualTo(source.graph("wet"));
        });
  }

  @Test
  void failedExportsLeaveTheLastGoodOneAsABase() {
    play(
        pair -> {
          pair.source.populate("main", "r", 3);
          Pair.Export monday = pair.export(0, 0, "main");
          pair.apply(monday.chunks());
          failOften(pair, () -> pair.pump.export(MAIN, monday.stamp(), 0, moved -> {}, FULL_DISK));

          assertThat(pair.apply(pair.export(monday.stamp(), 0, "main").chunks())).isEmpty();
          pair.assertMirrored("main");
        });
  }

  @Test
  void failedBackupsLeaveTheLastGoodOneAsABase() {
    play(
        pair -> {
          pair.source.populate("main", "r", 3);
          long monday = pair.pump.backup(MAIN, 0, moved -> {}, DISCARD).manifest().getStamp();
          failOften(pair, () -> pair.pump.backup(MAIN, monday, moved -> {}, FULL_DISK));

          List<Long> bases = new ArrayList<>();
          pair.pump.backup(MAIN, monday, m -> {}, (w, cut) -> bases.add(cut.run().getBaseStamp()));
          assertThat(bases).containsOnly(monday);
        });
  }

  @Test
  void pinsOfFailedExportsGoInTheEnd() {
    play(
        pair -> {
          failOften(pair, () -> pair.pump.export(MAIN, 0, 0, moved -> {}, FULL_DISK));
          List<Long> finished = new ArrayList<>();
          for (int i = 0; i < MORE_THAN_ARE_KEPT; i++) {
            finished.add(pair.export(0, 0, "main").stamp());
          }

          var catalog = pair.source.cluster.node(0).gateway().catalog().view();
          assertThat(
                  catalog.rows(CatalogTable.PINS, pair.source.branch("main").id() + "/").values())
              .extracting(Pin::getStamp)
              .containsExactlyElementsOf(finished.subList(1, finished.size()));
        });
  }

  @Test
  void backupKeepsItsSnapshotsForAsLongAsItReads() {
    play(
        pair -> {
          pair.source.branch("main").forkAt("wet", pair.source.populate("main", "r", 3));
          pair.source.populate("wet", "w", 3);
          SyncPlan plan = pair.pump.planBackup(List.of("*"), 0);
          pair.source.changeCatalog(FilePinsTest::backdatePlans);
          cut(pair, plan.getWavesList().getFirst());

          pair.source.client.deleteBranch("wet");
          for (int i = 0; i < MORE_THAN_ARE_KEPT; i++) {
            pair.pump.backup(MAIN, 0, moved -> {}, DISCARD);
          }
          pair.source.age();
          pair.world.sleep(200_000);
          assertThat(plan.getWavesList())
              .allSatisfy(wave -> assertThat(cut(pair, wave)).isPositive());
        });
  }

  /** Returns how many records the wave's first chunk has. */
  private static int cut(Pair pair, SyncPlan.Wave wave) {
    CutRequest.Builder request = CutRequest.newBuilder();
    request.addPiecesBuilder().setRun(wave.getRuns(0).getRun());
    return pair.source
        .client
        .call(SyncSourceGrpc.getCutChunksMethod(), request.build())
        .getChunks(0)
        .getRecords();
  }

  /** A day later, an export of another branch ends. */
  private static void failOften(Pair pair, Runnable command) {
    for (int i = 0; i < MORE_THAN_ARE_KEPT; i++) {
      pair.source.populate("main", "n" + i, 1);
      assertThatThrownBy(command::run).hasMessage("no room");
    }
    pair.source.changeCatalog(FilePinsTest::backdatePlans);
    pair.source.branch("main").forkAt("other", 0);
    pair.export(0, 0, "other");
    pair.source.age();
  }

  /** A day takes too long to simulate. */
  private static void backdatePlans(Catalog.Update update) {
    for (String key : update.rows(CatalogTable.PINS, "").keySet()) {
      int time = key.indexOf('_') + 1;
      if (time > 0) {
        long earlier = HexFormat.fromHexDigitsToLong(key.substring(time)) - DAY;
        update.movePin(key, key.substring(0, time) + HexFormat.of().toHexDigits(earlier));
      }
    }
  }

  private static void play(Consumer<Pair> script) {
    Pair.play(1, SimSpec.of(1).withRetention(3000), script);
  }
}
