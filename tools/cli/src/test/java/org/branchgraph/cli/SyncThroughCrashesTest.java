package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.branchgraph.cli.sync.SyncCommand;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Ports;
import org.branchgraph.pump.Moved;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** One sync of 5,000 chunks ends well, though each of the partner's nodes is killed every 12 s. */
class SyncThroughCrashesTest {
  private static final int ENTITIES = 5000;
  private static final int CRASHES_PER_NODE = 12;

  /** A faster sync is held back, so that it meets all crashes on any machine. */
  private static final int CHUNKS_PER_CRASH = ENTITIES / (3 * CRASHES_PER_NODE);

  private static final Duration GAP = Duration.ofSeconds(12);

  @Test
  void createsOverwritesAndDeletesRecords() {
    try (LocalCluster source = SyncCommandsTest.oneNode();
        LocalCluster partner =
            LocalCluster.temporary(ClusterSpec.defaults().withNodes(3).withPort(Ports.freeFor(3)));
        Database db = source.connect();
        ExecutorService killers = Executors.newVirtualThreadPerTaskExecutor()) {
      edit(db, (tx, i) -> put(tx, "old" + i, 0));
      Cli.json(
          "sync",
          "--config",
          source.clientConfig(),
          "--to",
          partner.clientConfig(),
          "--branch",
          "main");
      edit(
          db,
          (tx, i) -> {
            if (i % 3 == 0) {
              tx.delete("old" + i);
            } else {
              put(tx, (i % 3 == 1 ? "old" : "new") + i, 1);
            }
          });
      CountDownLatch begun = new CountDownLatch(1);
      Semaphore chunks = new Semaphore(0);
      List<Future<Long>> crashes =
          partner.nodes().stream()
              .map(node -> killers.submit(() -> crashOften(node, begun, chunks)))
              .toList();

      var sent = new AtomicLong();
      Consumer<Moved> pace =
          moved -> {
            begun.countDown();
            sent.accumulateAndGet(moved.chunks(), Math::max);
            if (moved.chunks() <= 3 * CRASHES_PER_NODE * CHUNKS_PER_CRASH) {
              assertThat(Uninterruptibles.tryAcquireUninterruptibly(chunks, Duration.ofMinutes(10)))
                  .isTrue();
            }
          };
      int exitCode =
          new CommandLine(new SyncCommand(pace))
              .execute(
                  "--config=" + source.clientConfig(),
                  "--to=" + partner.clientConfig(),
                  "--branch=main",
                  "--chunk-size=1");
      long ended = System.nanoTime();

      assertThat(exitCode).isZero();
      assertThat(sent.get()).isGreaterThanOrEqualTo(ENTITIES);
      assertThat(crashes).map(Futures::getUnchecked).allMatch(last -> last < ended);
      partner.awaitHealthy(Duration.ofMinutes(3));
      assertThat(digest(partner, "origin/main")).isEqualTo(digest(source, "main"));
    }
  }

  /**
   * A second after the node before, so that each round takes the majority away. Returns when it
   * last killed.
   */
  private static long crashOften(LocalNode node, CountDownLatch begun, Semaphore chunks)
      throws InterruptedException {
    assertThat(begun.await(10, TimeUnit.MINUTES)).isTrue();
    long first = System.nanoTime() + Duration.ofSeconds(node.index()).toNanos();
    long last = first;
    for (int count = 0; count < CRASHES_PER_NODE; count++) {
      TimeUnit.NANOSECONDS.sleep(first + count * GAP.toNanos() - System.nanoTime());
      last = System.nanoTime();
      chunks.release(CHUNKS_PER_CRASH);
      node.kill();
      node.start();
    }
    return last;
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

  private static JsonNode digest(LocalCluster cluster, String branch) {
    return Cli.json("digest", "--config", cluster.clientConfig(), "--branch", branch).get("digest");
  }
}
