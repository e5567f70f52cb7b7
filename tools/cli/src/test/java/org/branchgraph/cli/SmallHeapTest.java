package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.client.Isolation.STRONG;
import static org.branchgraph.client.Isolation.WEAK;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.UnavailableException;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.Test;

/** More data than the nodes' heaps hold. A node whose heap runs out exits. */
class SmallHeapTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final ByteString MEBIBYTE = incompressible(1 << 20);

  @Test
  void manyOfTheLargestCommitsAtOnceEachCommitOrAreRefused() {
    try (LocalCluster cluster = start("1g");
        Database db = connect(cluster)) {
      List<Branch> forks = new ArrayList<>();
      List<CompletableFuture<Long>> commits = new ArrayList<>();
      for (int i = 0; i < 16; i++) {
        forks.add(db.branch("main").fork("fork-" + i));
      }
      forks.forEach(fork -> commits.add(filled(fork, "survey", 60).commitAsync()));

      assertThat(commits).filteredOn(SmallHeapTest::isAcknowledged).isNotEmpty();
      for (int i = 0; i < forks.size(); i++) {
        assertThat(count(forks.get(i))).isEqualTo(isAcknowledged(commits.get(i)) ? 60 : 0);
      }
      assertThat(cluster.nodes()).allMatch(LocalNode::isRunning);
    }
  }

  @Test
  void aWipedNodeRefillsAShardLargerThanItsHeapUnderWrites() {
    try (LocalCluster cluster = start("192m");
        Database db = connect(cluster)) {
      Branch fork = db.branch("main").fork("large");
      for (int i = 0; i < 150; i++) {
        filled(fork, "survey-" + i, 2).commit();
      }
      AtomicBoolean refilled = new AtomicBoolean();
      CompletableFuture<Long> written =
          Background.supply(
              () -> {
                long level = 0;
                while (!refilled.get()) {
                  Transaction tx = fork.transaction(WEAK);
                  tx.set("root", Map.of("level", ++level));
                  tx.commit();
                }
                return level;
              });

      cluster.node(1).wipe();
      cluster.node(1).start();
      cluster.awaitHealthy(PATIENCE);
      refilled.set(true);

      long level = written.join();
      assertThat(cluster.nodes()).allMatch(LocalNode::isRunning);
      assertThat(Cli.json("check", "--config", cluster.clientConfig()).get("ok").asBoolean())
          .isTrue();
      cluster.node(0).kill();
      assertThat(count(fork)).isEqualTo(300);
      assertThat(fork.read("root", false).orElseThrow().entity().props())
          .containsEntry("level", level);
    }
  }

  @Test
  void aLeaderCachesOnlyItsShareOfEntitiesWithLargeProps() {
    try (LocalCluster cluster = start("192m");
        Database db = connect(cluster)) {
      Branch fork = db.branch("main").fork("series");
      Map<String, Object> props = Map.of("series", MEBIBYTE.substring(0, 400 << 10));
      for (int i = 0; i < 600; i += 4) {
        Transaction tx = fork.transaction(WEAK);
        for (int gauge = i; gauge < i + 4; gauge++) {
          tx.create("gauge/" + gauge, "Gauge", props);
        }
        tx.commit();
      }
      for (int i = 0; i < 600; i++) {
        String id = "gauge/" + i;
        assertThat(fork.run(STRONG, tx -> tx.get(id)).orElseThrow().props()).isEqualTo(props);
      }
      assertThat(cluster.nodes()).allMatch(LocalNode::isRunning);
    }
  }

  @Test
  void manyReadsAndEditsOfLargeEntitiesAtOnceEachSucceedOrAreRefused() {
    try (LocalCluster cluster = start("512m");
        Database db = connect(cluster)) {
      Branch main = db.branch("main");
      ByteString large = incompressible(15 << 20);
      Map<String, Object> wide = new HashMap<>();
      for (int i = 0; i < 45_000; i++) {
        wide.put("day" + i, large.substring(0, 300));
      }
      Transaction first = main.transaction(WEAK);
      first.create("large", "Survey", Map.of("series", large), large);
      first.create("wide", "Gauge", Map.of());
      first.commit();
      Transaction second = main.transaction(WEAK);
      second.set("wide", wide);
      second.commit();
      List<Consumer<Transaction>> kinds =
          List.of(
              tx -> assertThat(tx.get("large")).isPresent(),
              tx -> assertThat(tx.get("wide")).isPresent(),
              tx -> tx.set("large", Map.of("level", 1)),
              tx -> tx.add("wide", Map.of("level", 1)),
              tx -> tx.delete("wide"));
      for (Consumer<Transaction> kind : kinds) {
        List<CompletableFuture<Long>> calls = new ArrayList<>();
        List<Branch> forks =
            IntStream.range(0, 40)
                .mapToObj(i -> main.fork("fork-" + kinds.indexOf(kind) + "-" + i))
                .toList();
        forks.forEach(
            fork ->
                calls.add(
                    Background.supply(
                        () ->
                            fork.run(
                                WEAK,
                                tx -> {
                                  kind.accept(tx);
                                  return 1L;
                                }))));
        assertThat(calls).filteredOn(SmallHeapTest::isAcknowledged).isNotEmpty();
        assertThat(cluster.nodes()).allMatch(LocalNode::isRunning);
      }
    }
  }

  @Test
  void deletedForksCannotFillTheHeap() {
    try (LocalCluster cluster = start("192m");
        Database db = connect(cluster)) {
      assertThatThrownBy(
              () -> {
                for (int night = 0; night < 20; night++) {
                  String prefix = night + "-";
                  db.branch("main")
                      .forkMany(
                          IntStream.range(0, 5000).mapToObj(i -> prefix + i).toList(),
                          0,
                          Duration.ofSeconds(1));
                }
              })
          .hasMessageContaining("the catalog is full");
      assertThat(cluster.nodes()).allMatch(LocalNode::isRunning);
    }
  }

  private static LocalCluster start(String heap) {
    return LocalCluster.temporary(
        ClusterSpec.defaults().withPort(Ports.freeFor(3)).withJvmOptions(List.of("-Xmx" + heap)));
  }

  private static Database connect(LocalCluster cluster) {
    return Database.connect(Config.load(cluster.clientConfig()).withTimeout(PATIENCE));
  }

  private static Transaction filled(Branch branch, String name, int mebibytes) {
    Transaction tx = branch.transaction(WEAK);
    for (int i = 0; i < mebibytes; i++) {
      tx.create(name + "/" + i, "Survey", Map.of(), MEBIBYTE);
    }
    return tx;
  }

  private static boolean isAcknowledged(CompletableFuture<Long> commit) {
    try {
      return commit.join() > 0;
    } catch (CompletionException e) {
      assertThat(e.getCause()).isInstanceOf(UnavailableException.class);
      return false;
    }
  }

  private static long count(Branch branch) {
    return branch.run(STRONG, tx -> tx.scan("Survey").count());
  }

  private static ByteString incompressible(int size) {
    byte[] bytes = new byte[size];
    new Random(1).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
