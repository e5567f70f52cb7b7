package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.client.Isolation.WEAK;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.Traversal;
import org.branchgraph.client.UnavailableException;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Every kind of read and job on data of extreme shapes, several at once, on a real node with a
 * small heap. Each must answer or be refused for memory or time, the node must live, and the heap
 * must not fill unseen by the budget.
 */
class ExtremeJobsTest {
  private static final List<String> FORKS = List.of("s/0", "s/1", "s/2");
  private static final String REFUSALS =
      "(?s).*(has for one request|fill this node's memory|heap was nearly full|timed out).*";

  private static final Pattern ALARM = Pattern.compile("of which requests account for (\\d+)");

  /** Each writes the entity {@code e0}, among others, in so many commits. */
  enum Shape {
    TINY_VALUES(3, (tx, i) -> tx.create("e" + i, "T", flags(45_000))),
    HALF_REGIONS(30, (tx, i) -> tx.create("e" + i, "T", Map.of("outline", zeros(530_000 + i)))),
    LARGEST_PROPS(2, (tx, i) -> tx.create("e" + i, "T", Map.of("grid", zeros((12 << 20) + i)))),
    LARGEST_CONTENTS(2, (tx, i) -> tx.create("e" + i, "T", Map.of(), zeros((15 << 20) + i))),
    HUB(2, (tx, i) -> spokes(tx, i, spoke -> "e0")),
    LONG_PATH(1, (tx, i) -> spokes(tx, i, spoke -> "e" + (spoke - 1))),
    PARALLEL_LINKS(20, ExtremeJobsTest::parallelLinks);

    final int commits;

    @SuppressWarnings("ImmutableEnumChecker") // They keep no state.
    final ObjIntConsumer<Transaction> write;

    Shape(int commits, ObjIntConsumer<Transaction> write) {
      this.commits = commits;
      this.write = write;
    }
  }

  @TempDir Path dir;

  @AutoClose private LocalCluster cluster;
  @AutoClose private Database db;

  @ParameterizedTest
  @EnumSource
  void eachAnswersOrIsRefusedAndTheNodeLives(Shape shape) throws IOException {
    start(shape);
    Branch main = db.branch("main");
    long empty = main.forkMany(FORKS).getFirst().forkedAt();
    main.forkMany(FORKS.stream().map(name -> "into/" + name).toList());
    main.forkMany(FORKS.stream().map(name -> "picks/" + name).toList());
    Map<String, Long> first = new HashMap<>();
    Map<String, Long> last = new HashMap<>();
    for (String fork : FORKS) {
      for (int i = 0; i < shape.commits; i++) {
        last.put(fork, write(shape, db.branch(fork), i));
        first.putIfAbsent(fork, last.get(fork));
      }
    }

    read(tx -> tx.getLinked(List.of("e0", "e1"), true));
    read(tx -> tx.scan(null).count());
    read(tx -> tx.linksFrom("e0").count());
    read(tx -> tx.traverse(Traversal.out("e0")).count());
    read(
        tx ->
            tx.query("MATCH (n) OPTIONAL MATCH (n)-[r]->() RETURN r, n.x", Map.of())
                .rows()
                .count());
    call(fork -> db.branch(fork).history("e0").count());
    call(fork -> db.branch(fork).watch(empty).limit(shape.commits).count());
    call(fork -> db.table(FORKS, List.of("e0", "e1"), List.of("outline", "grid")));
    run(fork -> "diff main " + fork);
    run(fork -> "digest --branch " + fork);
    run(fork -> "check --branch " + fork);
    run(fork -> "export --branch %s --out %s".formatted(fork, dir.resolve("export/" + fork)));
    run(fork -> "sync --branch %s --export %s".formatted(fork, dir.resolve("sync/" + fork)));
    run(fork -> "gc run --dry-run");
    command("backup --repo " + dir.resolve("backups"));
    run(fork -> "merge %s --into into/%s".formatted(fork, fork));
    run(fork -> "cherry-pick %s@%s --into picks/%s".formatted(fork, first.get(fork), fork));
    run(fork -> "revert %s..%s --branch %s".formatted(empty, last.get(fork), fork));
    run(fork -> "reset --branch %s --to %s".formatted(fork, last.get(fork)));
    main.query("CREATE (:Gauge)", Map.of());
    run(fork -> "rebase " + fork);
    call(fork -> db.branch(fork).query("MATCH (n {`~id`: 'e0'}) DETACH DELETE n", Map.of()));
    run(fork -> "reset --branch into/%s --to %s".formatted(fork, empty));

    assertThat(cluster.node(0).isRunning()).isTrue();
    assertThat(ALARM.matcher(Files.readString(cluster.node(0).log())).results().limit(1))
        .as("an alarm about memory of which the budget knew nothing")
        .allMatch(alarm -> Integer.parseInt(alarm.group(1)) >= 16);
  }

  @ParameterizedTest
  @EnumSource
  @Timeout(900)
  void garbageOfEachShapeGoes(Shape shape) {
    start(shape);
    for (Branch fork : db.branch("main").forkMany(FORKS)) {
      for (int i = 0; i < shape.commits; i++) {
        write(shape, fork, i);
      }
    }
    db.setRetention(Duration.ofSeconds(3));

    while (!FORKS.stream().allMatch(fork -> db.branch(fork).digest().entities() == 1)) {
      command("gc run");
    }

    assertThat(cluster.node(0).log()).content().doesNotContainPattern(ALARM);
  }

  private void start(Shape shape) {
    String heap = shape.name().startsWith("LARGEST") ? "-Xmx384m" : "-Xmx192m";
    cluster =
        LocalCluster.temporary(
            ClusterSpec.defaults()
                .withNodes(1)
                .withPort(Ports.freeFor(1))
                .withJvmOptions(List.of(heap, "-XX:+UseG1GC")));
    db = Database.connect(Config.load(cluster.clientConfig()).withTimeout(Duration.ofMinutes(2)));
  }

  private static long write(Shape shape, Branch fork, int commit) {
    Transaction tx = fork.transaction(WEAK);
    shape.write.accept(tx, commit);
    return tx.commit();
  }

  private void read(Function<Transaction, Object> reading) {
    call(fork -> db.branch(fork).run(WEAK, reading));
  }

  private static void call(Function<String, Object> request) {
    onAllForks(
        fork -> {
          try {
            assertThat(request.apply(fork)).isNotNull();
          } catch (InvalidArgumentException | UnavailableException refusal) {
            assertThat(refusal).hasMessageMatching(REFUSALS);
          }
        });
  }

  private void run(UnaryOperator<String> line) {
    onAllForks(fork -> command(line.apply(fork)));
  }

  private void command(String line) {

    Cli run = Cli.run((Object[]) (line + " --config " + cluster.clientConfig()).split(" ", -1));

    if (run.exitCode() != 0) {
      assertThat(run.err()).as(line).matches(REFUSALS);
    }
  }

  private static void onAllForks(Consumer<String> work) {
    try (var threads = Executors.newCachedThreadPool()) {
      FORKS.stream()
          .map(fork -> CompletableFuture.runAsync(() -> work.accept(fork), threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private static void spokes(Transaction tx, int commit, IntFunction<String> source) {
    for (int i = commit * 6500; i < (commit + 1) * 6500; i++) {
      tx.create("e" + i, "T", Map.of());
      if (i > 0) {
        tx.link(source.apply(i), "feeds", "e" + i);
      }
    }
  }

  private static void parallelLinks(Transaction tx, int commit) {
    tx.create("e" + commit, "T", Map.of());
    for (int i = 0; i < 100; i++) {
      tx.link("e0", "feeds", "root", Map.of("series", zeros(10_000)));
    }
  }

  private static Map<String, Boolean> flags(int count) {
    return IntStream.range(0, count).boxed().collect(Collectors.toMap(i -> "p" + i, i -> true));
  }

  private static ByteString zeros(int size) {
    return ByteString.copyFrom(new byte[size]);
  }
}
