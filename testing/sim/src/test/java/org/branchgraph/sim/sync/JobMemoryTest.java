package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.ApplyRequest;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.api.PageRequest;
import org.branchgraph.api.SettleRequest;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.SyncTargetGrpc;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.sync.ChunkReceipt;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

/** Long jobs draw on the same memory as clients do. */
class JobMemoryTest {
  private static final SimSpec SPEC = SimSpec.of(1).withRetention(5000);

  @Test
  void cuttingChunksWaitsForMemory() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.source.populate("main", "r", 500);
          waitsForMemory(pair.source, () -> pair.sync(0, "main"));
          assertThat(pair.target.digest("origin/main")).isEqualTo(pair.source.digest("main"));
        });
  }

  @Test
  void applyingChunksWaitsForMemory() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.source.populate("main", "r", 500);
          waitsForMemory(pair.target, () -> pair.sync(0, "main"));
          assertThat(pair.target.digest("origin/main")).isEqualTo(pair.source.digest("main"));
        });
  }

  @Test
  void publishingWaitsForMemory() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          String text = "x".repeat(1 << 20);
          pair.source.branch("main").write(tx -> tx.create("a", "T", Map.of()));
          // Props that come with a creation are one record, which no chunk's bound cuts.
          pair.source
              .branch("main")
              .write(tx -> tx.set("a", Map.of("u", text, "v", text, "w", text)));
          var chunks = ApplyRequest.newBuilder().addAllChunks(pair.export(0, 2, "main").chunks());
          Site site = pair.target;
          site.client.call(SyncTargetGrpc.getApplyChunksMethod(), chunks.build());
          SettleRequest settle = SettleRequest.getDefaultInstance();
          waitsForMemory(site, () -> site.client.call(SyncTargetGrpc.getSettleMethod(), settle));
          pair.assertMirrored("main");
        });
  }

  @Test
  void collectionWaitsForMemory() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.source.populate("main", "r", 500);
          waitsForMemory(pair.source, () -> pair.source.client.collect(false));
        });
  }

  @Test
  void aMergeWaitsForMemory() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          Site site = pair.source;
          site.branch("main").fork("wet");
          site.populate("wet", "r", 500);
          var request = MergeRequest.newBuilder().setSource("wet").setTarget("main");
          waitsForMemory(
              site, () -> site.client.call(MergesGrpc.getMergeMethod(), request.build()));
          assertThat(site.digest("main")).isEqualTo(site.digest("wet"));
        });
  }

  @Test
  void comparingReplicasWaitsForMemory() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          Site site = pair.source;
          site.branch("main").write(tx -> tx.create("a", "T", Map.of("v", "x".repeat(3 << 20))));
          Snapshot now = site.inspector.snapshots(List.of("main"), 0).getFirst().getSnapshot();
          PageRequest request = PageRequest.newBuilder().setTo(now).build();
          waitsForMemory(
              site, () -> site.client.call(CompareGrpc.getCheckReplicasMethod(), request));
          site.assertSound();
        });
  }

  @Test
  void aRunOfManyChunksTakesFewRowsOfTheCatalog() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.source.populate("main", "r", 500);
          List<ByteString> chunks = pair.export(0, 2, "main").chunks();
          pair.apply(chunks.subList(1, chunks.size()));
          assertThat(receipts(pair.target)).isLessThan(chunks.size() / 2);
          assertThat(pair.apply(chunks.subList(0, 20))).isEmpty();
          pair.assertMirrored("main");

          assertThat(pair.apply(chunks)).isEmpty();
          pair.assertMirrored("main");
        });
  }

  @Test
  void setThatWaitsInASpoolTakesFewRowsOfTheCatalog() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          Pair.Export first = pair.export(0, 0, "main");
          pair.apply(first.chunks());
          pair.source.populate("main", "r", 300);
          List<ByteString> chunks = pair.export(first.stamp(), 2, "main").chunks();
          pair.apply(chunks.subList(1, chunks.size()));
          assertThat(receipts(pair.target)).isLessThan(chunks.size() / 2);
        });
  }

  @Test
  void runWhoseReceiptsWereJoinedIsFinishedInChunksOfAnotherSize() {
    Pair.play(
        3,
        SPEC,
        pair -> {
          pair.source.populate("main", "r", 100);
          pair.source.branch("main").fork("wet");
          for (String prefix : List.of("s", "t")) {
            pair.source.populate("main", prefix, 300);
            pair.source.remove("main", prefix + "0");
            pair.syncAndDie(2, 400, "main", "wet");
            pair.sync(3, "main", "wet");
            pair.assertMirrored("main", "wet");
          }
        });
  }

  @Test
  void restoreOfManyFilesInAnyOrderTakesFewRowsOfTheCatalog() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.source.populate("main", "r", 1500);
          List<ByteString> chunks = new ArrayList<>(pair.export(0, 2, "main").chunks());
          Collections.shuffle(chunks, pair.world.random());
          List<ByteString> most = chunks.subList(1, chunks.size());

          assertThatThrownBy(() -> pair.target.restore(most, List.of()))
              .hasMessageContaining("%s are in", most.size());
          assertThat(receipts(pair.target)).isLessThan(chunks.size() / 2);

          pair.target.restore(chunks, List.of());
          assertThat(pair.target.digest("main")).isEqualTo(pair.source.digest("main"));
          pair.target.assertSound();
        });
  }

  private static int receipts(Site site) {
    var receipts = new CatalogTable<>("chunk", ChunkReceipt.parser());
    return site.cluster.node(0).gateway().catalog().view().rows(receipts, "").size();
  }

  /** The job must neither end while the node's memory is taken, nor keep any afterwards. */
  private static void waitsForMemory(Site site, Runnable job) {
    HeapBudget heap = site.cluster.node(0).gateway().heap();
    Account others = heap.open();
    others.add(heap.heapBytes());
    Promise<Done> running = site.world.start(job);
    site.world.sleep(2000);
    assertThat(running.isDone()).as("the job has ended without memory").isFalse();
    others.close();
    running.await();
    site.world.sleep(1000);
    assertThat(heap.heldBytes()).isZero();
  }
}
