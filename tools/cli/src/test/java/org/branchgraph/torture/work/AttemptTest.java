package org.branchgraph.torture.work;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.branchgraph.torture.check.Event.Level;
import org.branchgraph.torture.check.Event.Outcome;
import org.branchgraph.torture.check.Event.Read;
import org.branchgraph.torture.check.Event.Txn;
import org.junit.jupiter.api.Test;

class AttemptTest {
  @Test
  void aReadKeepsItsStampIfAskingForTheSnapshotConflicts() {
    // On over 16 shards, asking for a strong snapshot moves it.
    var spec =
        ClusterSpec.defaults().withNodes(1).withNodeOptions(List.of("--rule=main_shards=20"));
    try (var cluster = LocalCluster.temporary(spec.withPort(Ports.freeFor(1)));
        var db = cluster.connect()) {
      Branch main = db.branch("main");
      long written = setLevel(main, 1);
      var recorder = new Recorder();
      var reader =
          new Attempt(recorder, "c", "main", Level.STRONG, 0, main.transaction(Isolation.STRONG));

      reader.run(
          attempt ->
              attempt.read(
                  tx -> {
                    assertThat(tx.get("gauge").orElseThrow().props()).containsEntry("level", 1L);
                    setLevel(main, 2);
                    return List.of(new Read("gauge.level", 1));
                  }));

      Txn recorded = recorder.history().all(Txn.class).findFirst().orElseThrow();
      assertThat(recorded.outcome()).isEqualTo(Outcome.CONFLICT);
      assertThat(recorded.reads()).hasSize(1);
      assertThat(recorded.snapshot()).isGreaterThanOrEqualTo(written);
      try (Transaction then = main.transactionAt(recorded.snapshot())) {
        assertThat(then.get("gauge").orElseThrow().props()).containsEntry("level", 1L);
      }
    }
  }

  private static long setLevel(Branch branch, long level) {
    try (Transaction tx = branch.transaction(Isolation.WEAK)) {
      tx.put("gauge", "Gauge", Map.of("level", level), ByteString.EMPTY);
      return tx.commit();
    }
  }
}
