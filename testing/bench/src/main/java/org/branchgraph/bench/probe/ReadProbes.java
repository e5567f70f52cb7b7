package org.branchgraph.bench.probe;

import static com.google.common.base.Preconditions.checkState;
import static org.branchgraph.client.Isolation.WEAK;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.branchgraph.bench.Patience;
import org.branchgraph.bench.Tasks;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.Traversal;

/** Reads of data in awkward shapes, by one client that waits for each answer. */
final class ReadProbes {
  private static final int ENTITIES = 100_000;
  private static final int DEPTH = 100;
  private static final int VERSIONS = 100_000;
  private static final int WIDE_PROPS = 1000;
  private static final int CONTENT_BYTES = 16 << 20;
  private static final int EDITS_PER_COMMIT = 1000;

  private ReadProbes() {}

  static Map<String, Double> depth(Database database, Duration period) {
    Branch base = withEntities(database, "probe-depth");
    Branch plain = base.fork("probe-depth-plain");
    Branch deep = base;
    for (int level = 0; level < DEPTH; level++) {
      deep = deep.fork("probe-depth-" + level);
      editEach(deep, 100, (tx, unused) -> tx.set(anyId(), Map.of("flow", 1.5)));
    }
    return ImmutableMap.of(
        "one_fork_deep_ms",
        timeReads(plain, period, ReadProbes::anyId),
        "100_forks_deep_ms",
        timeReads(deep, period, ReadProbes::anyId));
  }

  static Map<String, Double> versions(Database database, Duration period) {
    Branch branch = database.branch("main").fork("probe-versions");
    editEach(branch, 2, (tx, i) -> tx.create(id(i), "Reach", Map.of("flow", 0)));
    Tasks.forEach(
        VERSIONS, 256, i -> Patience.commit(branch, tx -> tx.set(id(1), Map.of("flow", i))));
    return ImmutableMap.of(
        "one_version_ms",
        timeReads(branch, period, () -> id(0)),
        "100000_versions_ms",
        timeReads(branch, period, () -> id(1)));
  }

  static Map<String, Double> shapes(Database database, Duration period) {
    Branch branch = withEntities(database, "probe-shapes");
    Map<String, Integer> props = new HashMap<>();
    while (props.size() < WIDE_PROPS) {
      props.put("p" + props.size(), props.size());
    }
    byte[] content = new byte[CONTENT_BYTES];
    ThreadLocalRandom.current().nextBytes(content);
    Patience.commit(branch, tx -> tx.create("large", "Model", props, ByteString.copyFrom(content)));
    editEach(branch, ENTITIES, (tx, i) -> tx.link(id(i), "reports", "large"));
    editEach(branch, ENTITIES - 1, (tx, i) -> tx.link(id(i + 1), "feeds", id(i / 2)));
    Traversal upstream = Traversal.in(id(0)).type("feeds");
    return ImmutableMap.of(
        "get_1000_props_ms",
        time(branch, period, WIDE_PROPS, tx -> tx.get("large").orElseThrow().props().size()),
        "set_1_of_1000_props_ms",
        Timing.of(period, () -> Patience.commit(branch, tx -> tx.set("large", Map.of("p1", 2))))
            .medianMillis(),
        "get_16_mib_ms",
        time(
            branch,
            period,
            CONTENT_BYTES,
            tx -> tx.get("large", true).orElseThrow().content().size()),
        "page_100000_links_ms",
        time(branch, period, ENTITIES, tx -> tx.linksTo("large").count()),
        "trace_100000_entities_ms",
        time(branch, period, ENTITIES - 1, tx -> tx.traverse(upstream).count()));
  }

  private static double time(
      Branch branch, Duration period, long expected, ToLongFunction<Transaction> read) {
    return Timing.of(
            period,
            () -> checkState(branch.run(WEAK, read::applyAsLong) == expected, "a wrong answer"))
        .medianMillis();
  }

  private static double timeReads(Branch branch, Duration period, Supplier<String> ids) {
    return Timing.of(
            period,
            () -> checkState(branch.read(ids.get(), false).isPresent(), "an entity is lost"))
        .medianMillis();
  }

  private static Branch withEntities(Database database, String name) {
    Branch branch = database.branch("main").fork(name);
    editEach(branch, ENTITIES, (tx, i) -> tx.create(id(i), "Reach", Map.of("flow", i)));
    return branch;
  }

  private static void editEach(Branch branch, int count, ObjIntConsumer<Transaction> edit) {
    Tasks.forEach(
        Math.ceilDiv(count, EDITS_PER_COMMIT),
        4,
        batch ->
            Patience.commit(
                branch,
                tx -> {
                  int end = Math.min(count, (batch + 1) * EDITS_PER_COMMIT);
                  for (int i = batch * EDITS_PER_COMMIT; i < end; i++) {
                    edit.accept(tx, i);
                  }
                }));
  }

  private static String anyId() {
    return id(ThreadLocalRandom.current().nextInt(ENTITIES));
  }

  private static String id(int number) {
    return "reach/" + number;
  }
}
