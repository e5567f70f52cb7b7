package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;

/** Random edits of two indexed props, and random searches that must find what a scan finds. */
public record Searches(World world) {
  private static final String LONG = "x".repeat(140);

  /** Among them are values that share a key, and values that have none. */
  private static final List<String> VALUES =
      List.of(
          "0",
          "-0.0",
          "1",
          "1.0",
          "2",
          "-3.5",
          "9007199254740992",
          "9007199254740993",
          "1.0/0",
          "-1.0/0",
          "0.0/0",
          "''",
          "'a'",
          "'ab'",
          "'a\\u0000b'",
          "'\\uFFFD'",
          "'\\uD83C\\uDF0A'",
          "'" + LONG + "1'",
          "'" + LONG + "2'",
          "true",
          "false",
          "[1]",
          "[1, 2]",
          "null");

  private static final List<String> CONDITIONS =
      List.of(
          "P = V",
          "P = V",
          "V = P",
          "P < V",
          "P <= V",
          "V < P",
          "P >= V",
          "V >= P",
          "V < P <= V",
          "P IN [V, V, V]",
          "P STARTS WITH V");

  private static final int ENTITIES = 160;

  /** Makes the entities, and then the index. */
  public void setUp(SimBranch main) {
    main.write(
        tx ->
            IntStream.range(0, ENTITIES)
                .forEach(
                    i ->
                        tx.query(withValues("CREATE (:Reach {`~id`: 'n" + i + "', x: V, y: V})"))));
    define(main);
  }

  public static void define(SimBranch branch) {
    branch.read(tx -> tx.query("CREATE INDEX IF NOT EXISTS FOR (r:Reach) ON (r.x, r.y)"));
  }

  public void edit(SimTransaction tx) {
    if (world.chance(0.2)) {
      String id = "n" + world.random().nextInt(ENTITIES);
      tx.put(id, "Reach", Map.of("x", world.random().nextInt(3), "y", "a"), ByteString.EMPTY);
      tx.keep(id);
    } else {
      tx.query(write());
    }
  }

  private String write() {
    String node = "(n {`~id`: 'n" + world.random().nextInt(ENTITIES) + "'}) ";
    return withValues(
        switch (world.random().nextInt(6)) {
          case 0 -> "MATCH " + node + "DETACH DELETE n";
          case 1 -> "MATCH " + node + "REMOVE n:Reach:Lake SET n:Lake";
          case 2 -> "MATCH " + node + "REMOVE n:Reach:Lake SET n:Reach";
          case 3 -> "MERGE " + node + "ON CREATE SET n:Reach SET n.x = V, n.y = V";
          default -> "MATCH " + node + "SET n." + world.pick(List.of("x", "y")) + " = V";
        });
  }

  /** Searches with the index and without it. */
  public void compare(SimTransaction tx) {
    compare(tx, "");
  }

  /** The same in a query that has written. */
  void compareAfterWrites(SimTransaction tx) {
    compare(
        tx,
        Stream.generate(() -> "CALL () { " + write() + " } ")
            .limit(8)
            .collect(Collectors.joining()));
  }

  private void compare(SimTransaction tx, String before) {
    String condition =
        Stream.generate(
                () -> world.pick(CONDITIONS).replace("P ", world.pick(List.of("n.x ", "n.y "))))
            .map(each -> each.replaceAll("P$", "n.x"))
            .limit(1 + world.random().nextInt(2))
            .collect(Collectors.collectingAndThen(Collectors.joining(" AND "), this::withValues));
    String found = "COLLECT { MATCH (n%s) WHERE %s RETURN id(n) ORDER BY id(n) }";
    String label = world.chance(0.8) ? ":Reach" : "";
    String query =
        before
            + "RETURN "
            + found.formatted(label, condition)
            + " AS indexed, "
            + found.formatted(label, "coalesce(" + condition + ")")
            + " AS scanned";
    List<Object> row = tx.query(query).getFirst();
    assertThat(row.getFirst()).as(query).isEqualTo(row.getLast());
  }

  private String withValues(String text) {
    return Pattern.compile("\\bV\\b")
        .matcher(text)
        .replaceAll(_ -> Matcher.quoteReplacement(world.pick(VALUES)));
  }
}
