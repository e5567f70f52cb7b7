package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.client.Isolation.STRONG;
import static org.branchgraph.client.Isolation.WEAK;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.client.Link;
import org.branchgraph.client.LinkedEntity;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.Test;

/** The lists of links that the Java client keeps, against listings by real nodes. */
class KeptLinksTest {
  private static final int ROUNDS = 40;
  private static final int THREADS = 3;

  /** The first takes several pages. */
  private static final Map<String, Integer> HUBS = Map.of("long", 9000, "short", 100);

  private static final List<String> IDS = List.of("long", "missing", "short");
  private static final List<String> TEXTS = List.of("a", "é", "ab", "\uffffa", "\ud83c\udf0a");

  @Test
  void readsEqualListingsUnderEditsForksDeletesAndPruning() {
    ClusterSpec spec = ClusterSpec.defaults().withPort(Ports.freeFor(3)).withRetention("2s");
    try (LocalCluster cluster = LocalCluster.temporary(spec);
        Database db =
            Database.connect(
                Config.load(cluster.clientConfig()).withTimeout(Duration.ofSeconds(30)));
        ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
      Random seeds = new Random(1);
      Branch main = db.branch("main");
      HUBS.keySet().forEach(id -> recreate(main, id, seeds));
      for (int generation = 0; generation < 2; generation++) {
        List<Branch> branches = List.of(main, main.fork("fork"));
        Stream.generate(() -> new Random(seeds.nextLong()))
            .limit(THREADS)
            .map(random -> CompletableFuture.runAsync(() -> work(branches, random), threads))
            .toList()
            .forEach(CompletableFuture::join);
        branches.forEach(KeptLinksTest::requireBurstToAgree);
        db.deleteBranch("fork");
      }
    }
  }

  private static void work(List<Branch> branches, Random random) {
    for (int round = 0; round < ROUNDS; round++) {
      Branch branch = branches.get(random.nextInt(branches.size()));
      if (random.nextInt(20) == 0) {
        recreate(branch, "short", random);
      }
      try (Transaction tx = branch.transaction(WEAK)) {
        if (random.nextBoolean()) {
          tx.snapshot();
        }
        try (Transaction other = branch.transaction(WEAK)) {
          edit(other, random);
          other.commit();
        }
        branch.read("long", false);
        requireSameAsListings(tx);
        edit(tx, random);
        requireSameAsListings(tx);
      }
    }
  }

  private static void requireSameAsListings(Transaction tx) {
    List<Optional<LinkedEntity>> found = tx.getLinked(IDS, false);
    for (int i = 0; i < IDS.size(); i++) {
      assertThat(found.get(i).map(LinkedEntity::entity)).isEqualTo(tx.get(IDS.get(i)));
      assertThat(found.get(i).map(LinkedEntity::links).orElse(List.of()))
          .isEqualTo(tx.linksFrom(IDS.get(i)).toList());
    }
  }

  private static void requireBurstToAgree(Branch branch) {
    List<Link> listed = branch.run(STRONG, tx -> tx.linksFrom("long").toList());
    List<List<Link>> lists = new ArrayList<>();
    Stream.generate(() -> branch.readAsync("long", false))
        .limit(20)
        .toList()
        .forEach(read -> lists.add(read.join().orElseThrow().links()));
    assertThat(lists).allMatch(listed::equals);
    // Otherwise all of this would pass without a cache.
    Set<Link> objects = Collections.newSetFromMap(new IdentityHashMap<>());
    lists.forEach(list -> objects.add(list.getFirst()));
    assertThat(objects.size()).isLessThan(lists.size());
  }

  private static void edit(Transaction tx, Random random) {
    for (int i = 0; i < 10; i++) {
      String id = random.nextBoolean() ? "long" : "short";
      String type = TEXTS.get(random.nextInt(TEXTS.size()));
      String key = Integer.toString(random.nextInt(HUBS.get(id) / 2));
      if (random.nextBoolean()) {
        tx.unlink(id, type, "root", key);
      } else {
        tx.link(id, type, "root", key, Map.of("n", random.nextInt()));
      }
    }
  }

  private static void recreate(Branch branch, String id, Random random) {
    branch.run(
        STRONG,
        tx -> {
          tx.put(id, "Hub", Map.of(), ByteString.EMPTY);
          tx.unlink("root", "keeps", id, "k");
          tx.delete(id);
          tx.create(id, "Hub", Map.of("n", random.nextInt()));
          tx.link("root", "keeps", id, "k", Map.of());
          for (int key = 0; key < HUBS.get(id); key++) {
            String type = TEXTS.get(random.nextInt(TEXTS.size()));
            tx.link(id, type, "root", Integer.toString(key), Map.of());
          }
          return true;
        });
  }
}
