package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Futures;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.Test;

/** One command finishes a sync, while each of the partner's nodes is killed every 12 s. */
class SyncThroughCrashesTest {
  private static final int ENTITIES = Integer.getInteger("sync.chunks", 600);
  private static final int CRASHES_PER_NODE = Integer.getInteger("sync.crashes", 9) / 3;
  private static final Duration GAP = Duration.ofSeconds(12);

  @Test
  void createsOverwritesAndDeletesRecords() {
    try (LocalCluster source = SyncCommandsTest.oneNode();
        LocalCluster partner =
            LocalCluster.temporary(ClusterSpec.defaults().withNodes(3).withPort(Ports.freeFor(3)));
        Database db = source.connect();
        ExecutorService killers = Executors.newVirtualThreadPerTaskExecutor()) {
      edit(db, (tx, i) -> put(tx, "old" + i, 0));
      sync(source, partner, 10_000);
      edit(
          db,
          (tx, i) -> {
            if (i % 3 == 0) {
              tx.delete("old" + i);
            } else {
              put(tx, (i % 3 == 1 ? "old" : "new") + i, 1);
            }
          });
      CountDownLatch synced = new CountDownLatch(1);
      List<Future<Integer>> crashes =
          partner.nodes().stream()
              .map(node -> killers.submit(() -> crashUntil(synced, node)))
              .toList();

      try {
        assertThat(sync(source, partner, 1).get("chunks").asInt()).isGreaterThanOrEqualTo(ENTITIES);
      } finally {
        synced.countDown();
      }

      assertThat(crashes).map(Futures::getUnchecked).allMatch(count -> count > 0);
      partner.awaitHealthy(Duration.ofMinutes(3));
      assertThat(digest(partner, "origin/main")).isEqualTo(digest(source, "main"));
    }
  }

  /** A second after the node before, so that each round takes the majority away. */
  private static int crashUntil(CountDownLatch synced, LocalNode node) throws InterruptedException {
    long first = System.nanoTime() + Duration.ofSeconds(node.index()).toNanos();
    int count = 0;
    while (count < CRASHES_PER_NODE
        && (!synced.await(first + count * GAP.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS)
            || count == 0)) {
      node.kill();
      node.start();
      count++;
    }
    return count;
  }

  private static void edit(Database db, ObjIntConsumer<Transaction> each) {
    db.branch("main")
        .run(
            Isolation.WEAK,
            tx -> {
              IntStream.range(0, ENTITIES).forEach(i -> each.accept(tx, i));
              return null;
            });
  }

  private static void put(Transaction tx, String id, int flow) {
    tx.put(id, "Reach", Map.of("flow", flow), ByteString.EMPTY);
    tx.keep(id);
  }

  private static JsonNode sync(LocalCluster source, LocalCluster partner, int chunkSize) {
    return Cli.json(
        "sync",
        "--config",
        source.clientConfig(),
        "--to",
        partner.clientConfig(),
        "--branch",
        "main",
        "--chunk-size",
        chunkSize);
  }

  private static JsonNode digest(LocalCluster cluster, String branch) {
    return Cli.json("digest", "--config", cluster.clientConfig(), "--branch", branch).get("digest");
  }
}
