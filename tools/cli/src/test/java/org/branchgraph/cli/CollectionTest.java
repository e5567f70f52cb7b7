package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code gc run} and pruning, on real processes and real disks. */
class CollectionTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int RING = 24;
  private static final int CONTENT_BYTES = 1 << 20;

  private final Random random = new Random();
  @TempDir Path dir;

  @Test
  void garbageAndDeletedBranchesGiveTheirDiskSpaceBack() throws InterruptedException {
    ClusterSpec spec = ClusterSpec.defaults().withPort(Ports.freeFor(3)).withRetention("2s");
    try (LocalCluster cluster = LocalCluster.temporary(dir, spec);
        Database db = cluster.connect()) {
      Branch main = db.branch("main");
      writeRing(main.fork("scenario"));
      writeRing(main);
      // It shares a file with the garbage.
      ByteString kept = randomContent();
      try (Transaction tx = main.transaction(Isolation.STRONG)) {
        tx.setContent("root", kept);
        tx.commit();
      }
      // A clean stop moves what is buffered in memory to the files that are measured.
      cluster.down();
      cluster.up();
      Path config = cluster.clientConfig();
      assertThat(contentFileBytes(dir.toFile())).isGreaterThan(3L * RING * CONTENT_BYTES);

      db.deleteBranch("scenario");
      try (Transaction reader = main.transaction(Isolation.STRONG)) {
        assertThat(reader.get("0")).isPresent();
        try (Transaction cut = main.transaction(Isolation.STRONG)) {
          cut.unlink("root", "has", "0", "k");
          cut.commit();
        }
        await("the ring to be deferred", () -> gc(config).get("deferred").asInt() == RING);
        assertThat(gc(config, "--dry-run").get("garbage")).hasSize(RING);
      }
      await("the ring to go", () -> gc(config).get("deferred").asInt() == 0);
      try (Transaction tx = main.transaction(Isolation.STRONG)) {
        assertThat(tx.get("0")).isEmpty();
      }
      await("the disks to shrink", () -> contentFileBytes(dir.toFile()) < 3L * 2 * CONTENT_BYTES);
      try (Transaction tx = main.transaction(Isolation.STRONG)) {
        assertThat(tx.get("root", true).orElseThrow().content()).isEqualTo(kept);
      }
    }
  }

  private void writeRing(Branch branch) {
    try (Transaction tx = branch.transaction(Isolation.STRONG)) {
      for (int i = 0; i < RING; i++) {
        tx.create(String.valueOf(i), "T", Map.of(), randomContent());
      }
      for (int i = 0; i < RING; i++) {
        tx.link(String.valueOf(i), "next", String.valueOf((i + 1) % RING));
      }
      tx.link("root", "has", "0", "k", Map.of());
      tx.commit();
    }
  }

  private ByteString randomContent() {
    byte[] content = new byte[CONTENT_BYTES];
    random.nextBytes(content);
    return ByteString.copyFrom(content);
  }

  private static JsonNode gc(Path config, String... options) {
    return Cli.json(
        Stream.concat(Stream.of("gc", "run", "--config", config), Stream.of(options)).toArray());
  }

  /** Files come and go during the walk, which {@link File} takes in its stride. */
  private static long contentFileBytes(File file) {
    File[] children = file.listFiles();
    if (children != null) {
      return Stream.of(children).mapToLong(CollectionTest::contentFileBytes).sum();
    }
    return file.getName().endsWith(".pack") ? file.length() : 0;
  }

  private static void await(String what, BooleanSupplier condition) throws InterruptedException {
    for (Instant limit = Instant.now().plus(PATIENCE); !condition.getAsBoolean(); ) {
      assertThat(Instant.now()).as("the wait for " + what).isBefore(limit);
      Thread.sleep(200);
    }
  }
}
