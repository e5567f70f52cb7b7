package org.branchgraph.torture.work;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.branchgraph.torture.check.Event;
import org.branchgraph.torture.check.Event.Level;
import org.branchgraph.torture.check.Event.Outcome;
import org.branchgraph.torture.check.Event.Read;
import org.branchgraph.torture.check.Event.Txn;
import org.junit.jupiter.api.Test;

class AttemptTest {
  @Test
  void aReadKeepsItsStampIfAskingForTheSnapshotConflicts() {
    var spec =
        ClusterSpec.defaults().withNodes(1).withNodeOptions(List.of("--rule=main_shards=20"));
    try (var cluster = LocalCluster.temporary(spec.withPort(Ports.freeFor(1)));
        var db = cluster.connect()) {
      Branch main = db.branch("main");
      long written = setLevel(main, 1);
      var recorder = new Recorder();
      Function<Transaction, List<Read>> overtaken =
          tx -> {
            assertThat(tx.get("gauge").orElseThrow().props()).containsEntry("level", 1L);
            setLevel(main, 2);
            return List.of(new Read("gauge.level", 1));
          };

      // In the first try of `run`, asking for a strong snapshot moves it.
      main.run(
          Isolation.STRONG,
          tx ->
              recorder.history().all(Txn.class).findAny().isPresent()
                  ? 0
                  : new Attempt(recorder, "c", "main", Level.STRONG, 0, tx)
                      .run(attempt -> attempt.read(overtaken)));

      Txn recorded = recorder.history().all(Txn.class).findFirst().orElseThrow();
      assertThat(recorded.outcome()).isEqualTo(Outcome.CONFLICT);
      assertThat(recorded.reads()).hasSize(1);
      assertThat(recorded.snapshot()).isGreaterThanOrEqualTo(written);
      try (Transaction then = main.transactionAt(recorded.snapshot())) {
        assertThat(then.get("gauge").orElseThrow().props()).containsEntry("level", 1L);
      }
    }
  }

  @Test
  void aPipelinedWriterHasItsSnapshotAfterItsCommit() {
    var spec =
        ClusterSpec.defaults().withNodes(1).withNodeOptions(List.of("--rule=main_shards=20"));
    try (var cluster = LocalCluster.temporary(spec.withPort(Ports.freeFor(1)));
        var db = cluster.connect()) {
      Branch main = db.branch("main");
      long written = setLevel(main, 1);
      var recorder = new Recorder();
      Attempt.Editor note =
          (tx, value, random) -> {
            tx.set("gauge", Map.of("note", value));
            return Map.of("gauge.note", value);
          };

      // Only every second one is asked.
      for (int i = 0; i < 2; i++) {
        new Attempt(recorder, "c", "main", Level.STRONG, 0, main.transaction(Isolation.STRONG))
            .pipeline(
                attempt -> {
                  attempt.readAsync(
                      tx ->
                          tx.getAsync("gauge", false)
                              .thenApply(gauge -> List.of(new Read("gauge.level", 1))));
                  attempt.edit(note, new SplittableRandom(0));
                })
            .run();
      }

      assertThat(recorder.history().all(Event.Surprise.class)).isEmpty();
      assertThat(recorder.history().all(Txn.class))
          .hasSize(2)
          .allMatch(txn -> txn.outcome() == Outcome.COMMITTED && txn.snapshot() >= written);
    }
  }

  private static long setLevel(Branch branch, long level) {
    try (Transaction tx = branch.transaction(Isolation.WEAK)) {
      tx.put("gauge", "Gauge", Map.of("level", level), ByteString.EMPTY);
      return tx.commit();
    }
  }
}
