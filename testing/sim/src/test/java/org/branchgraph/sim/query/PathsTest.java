package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * Random patterns on random graphs with cycles, self-loops and parallel links. Every way to plan
 * them must agree with a plain listing of all trails.
 */
class PathsTest {
  private static final int NODES = 6;
  private static final int LINKS = 8;
  private static final int UNBOUNDED = 99;

  private record Edge(String source, String type, String target, String key, int weight) {}

  /** It repeats its link {@code links} times over, from {@code min} to {@code max} times. */
  private record Leg(String arrow, String types, int links, int min, int max, String test) {
    String text(int n) {
      String link = "-[r" + n + types + "]-";
      String bounds = min + ".." + (max == UNBOUNDED ? "" : max);
      if (links == 1 && test.isEmpty()) {
        return arrowed(min == 1 && max == 1 ? link : link.replace("]", "*" + bounds + "]"));
      }
      String before = links == 2 ? "()" + arrowed("-[" + types + "]-") : "";
      String where = test.isEmpty() ? "" : " WHERE " + test.replace("#", "" + n);
      return "("
          + before
          + "(u"
          + n
          + ")"
          + arrowed(link)
          + "(v"
          + n
          + ")"
          + where
          + "){"
          + bounds.replace("..", ",")
          + "}";
    }

    private String arrowed(String link) {
      return arrow.equals("<") ? "<" + link : link + arrow;
    }

    boolean allows(String from, Edge edge, String to, int position) {
      boolean forwards = edge.source().equals(from) && edge.target().equals(to);
      boolean backwards = edge.target().equals(from) && edge.source().equals(to);
      boolean passes =
          switch (position % links == links - 1 ? test : "") {
            case "r#.w > 0" -> edge.weight() > 0;
            case "v#.name <> 'n1'" -> !to.equals("n1");
            case "u#.name <= v#.name" -> from.compareTo(to) <= 0;
            default -> true;
          };
      return passes
          && (types.isEmpty() || types.contains(edge.type()))
          && (arrow.equals(">") ? forwards : arrow.equals("<") ? backwards : forwards || backwards);
    }
  }

  private record Trail(String start, String end, List<String> keys) {
    List<Object> ends() {
      return List.of(start, end);
    }

    List<Object> row() {
      return List.of(start, end, keys);
    }
  }

  private static final class Trial {
    private final World world;
    private final SimBranch branch;
    private final List<Edge> edges = new ArrayList<>();

    Trial(World world, SimBranch parent, String name) {
      this.world = world;
      branch = parent.fork(name);
      for (int i = 0; i < LINKS; i++) {
        edges.add(
            new Edge(
                anyNode(),
                world.pick(List.of("a", "b")),
                anyNode(),
                "k" + i,
                world.random().nextInt(4)));
      }
      branch.write(
          tx ->
              edges.forEach(
                  it ->
                      tx.link(
                          it.source(),
                          it.type(),
                          it.target(),
                          it.key(),
                          Map.of("w", it.weight()))));
    }

    private String anyNode() {
      return "n" + world.random().nextInt(NODES);
    }

    private Leg anyLeg() {
      int min = world.pick(List.of(0, 1, 1, 1, 2));
      return new Leg(
          world.pick(List.of(">", "<", "")),
          world.pick(List.of("", ":a", ":b", ":a|b")),
          world.chance(0.15) ? 2 : 1,
          min,
          Math.max(min, world.pick(List.of(1, 2, 3, UNBOUNDED, UNBOUNDED))),
          world.pick(List.of("", "", "", "r#.w > 0", "v#.name <> 'n1'", "u#.name <= v#.name")));
    }

    private void extend(Trail trail, Leg leg, int length, List<Trail> found) {
      if (length % leg.links() == 0 && length >= leg.min() * leg.links()) {
        found.add(trail);
      }
      for (Edge edge : edges) {
        String to = edge.source().equals(trail.end()) ? edge.target() : edge.source();
        if (length < leg.max() * leg.links()
            && !trail.keys().contains(edge.key())
            && leg.allows(trail.end(), edge, to, length)) {
          List<String> keys = Stream.concat(trail.keys().stream(), Stream.of(edge.key())).toList();
          extend(new Trail(trail.start(), to, keys), leg, length + 1, found);
        }
      }
    }

    void tryPattern() {
      List<Leg> legs = world.chance(0.3) ? List.of(anyLeg(), anyLeg()) : List.of(anyLeg());
      List<Trail> trails =
          IntStream.range(0, NODES).mapToObj(i -> new Trail("n" + i, "n" + i, List.of())).toList();
      for (Leg leg : legs) {
        List<Trail> longer = new ArrayList<>();
        trails.forEach(trail -> extend(trail, leg, 0, longer));
        trails = longer;
      }
      String start = world.chance(0.4) ? anyNode() : "";
      String end = world.chance(0.4) ? anyNode() : "";
      List<Trail> all =
          trails.stream()
              .filter(it -> it.start().startsWith(start) && it.end().startsWith(end))
              .toList();
      String pattern =
          node("s", start)
              + legs.getFirst().text(1)
              + (legs.size() == 1 ? "" : "()" + legs.getLast().text(2))
              + node("e", end);

      assertRows("MATCH p = " + pattern + KEYS, all.stream().map(Trail::row));
      assertRows("MATCH " + pattern + " RETURN s.name, e.name", all.stream().map(Trail::ends));
      assertRows(
          "MATCH " + pattern + " RETURN DISTINCT s.name, e.name",
          all.stream().map(Trail::ends).distinct());
      assertShortest("ALL SHORTEST " + pattern, "ANY SHORTEST " + pattern, all);
      if (legs.size() == 1) {
        assertShortestThat(
            pattern,
            "none(x IN relationships(p) WHERE x.`~key` = 'k0')",
            all,
            it -> !it.keys().contains("k0"));
        assertShortestThat(pattern, "length(p) % 2 = 0", all, it -> it.keys().size() % 2 == 0);
      }
    }

    private static final String KEYS = " RETURN s.name, e.name, [x IN relationships(p) | x.`~key`]";

    private String node(String variable, String id) {
      return "("
          + variable
          + ":N"
          + (id.isEmpty() ? "" : " {" + world.pick(List.of("name", "`~id`")) + ": '" + id + "'}")
          + ")";
    }

    private void assertShortestThat(
        String pattern, String where, List<Trail> all, Predicate<Trail> test) {
      String rest = "(" + pattern + ") WHERE " + where;
      assertShortest(
          "allShortestPaths" + rest, "shortestPath" + rest, all.stream().filter(test).toList());
    }

    private void assertShortest(String forAll, String forOne, List<Trail> all) {
      Map<List<Object>, Integer> least = new HashMap<>();
      all.forEach(it -> least.merge(it.ends(), it.keys().size(), Math::min));
      List<List<Object>> shortest =
          all.stream()
              .filter(it -> it.keys().size() == least.get(it.ends()))
              .map(Trail::row)
              .toList();
      assertRows("MATCH p = " + forAll + KEYS, shortest.stream());
      List<List<Object>> ones = ask("MATCH p = " + forOne + KEYS);
      assertThat(shortest.containsAll(ones)).as("%s on %s", forOne, edges).isTrue();
      assertThat(ones.stream().map(row -> row.subList(0, 2)))
          .as("%s on %s", forOne, edges)
          .containsExactlyInAnyOrderElementsOf(least.keySet());
    }

    private void assertRows(String query, Stream<List<Object>> expected) {
      assertThat(HashMultiset.create(ask(query)))
          .as("%s on %s", query, edges)
          .isEqualTo(HashMultiset.create(expected.toList()));
    }

    private List<List<Object>> ask(String query) {
      return branch.read(tx -> tx.query(query));
    }
  }

  @Test
  void everyPlanAgreesWithAListingOfTrails() {
    Seeds.run(
        4,
        world -> {
          SimBranch main = SimCluster.start(world, SimSpec.of(3)).client().branch("main");
          main.write(
              tx ->
                  IntStream.range(0, NODES)
                      .forEach(i -> tx.create("n" + i, "N", Map.of("name", "n" + i))));
          for (int graph = 0; graph < 8; graph++) {
            Trial trial = new Trial(world, main, "graph" + graph);
            IntStream.range(0, 20).forEach(_ -> trial.tryPattern());
          }
        });
  }

  @Test
  void aRiverWithTwoToTheSixtyPathsIsWalked() {
    Seeds.run(
        1,
        world -> {
          SimBranch main = SimCluster.start(world, SimSpec.of(3)).client().branch("main");
          main.write(
              tx -> {
                tx.query("UNWIND range(0, 60) AS i CREATE (:Reach {`~id`: toString(i), area: 1})");
                tx.query(
                    """
                    UNWIND range(1, 60) AS i UNWIND [1, 2] AS side
                    MATCH (up {`~id`: toString(i)}), (down {`~id`: toString(i - 1)})
                    CREATE (up)-[:flows_to]->(:Reach {area: 1, side: side})-[:flows_to]->(down)\
                    """);
              });
          SimTransaction tx = main.strong();
          Map.of(
                  "MATCH ({`~id`: '0'})<-[:flows_to*]-(r) WITH DISTINCT r RETURN sum(r.area)", 180L,
                  "MATCH ({`~id`: '0'})-[:flows_to*]-(r) RETURN count(DISTINCT r)", 181L,
                  "MATCH ({`~id`: '0'}) (()<--(x) WHERE x.side IS NULL OR x.side = 1)+ (r) RETURN count(DISTINCT r)",
                      120L,
                  "MATCH (r:Reach) WHERE NOT (r)-[:flows_to*]->({`~id`: '0'}) RETURN count(r)", 1L,
                  "MATCH p = shortestPath(({`~id`: '60'})-[*]->({`~id`: '0'})) RETURN length(p)",
                      120L)
              .entrySet()
              .stream()
              .sorted(Map.Entry.comparingByKey())
              .forEach(
                  it ->
                      assertThat(tx.query(it.getKey()))
                          .as(it.getKey())
                          .containsExactly(List.of(it.getValue())));
          assertThat(
                  tx
                      .query(
                          "EXPLAIN MATCH (a)<-[:flows_to*]-(r:Reach {code: 1}) RETURN DISTINCT a")
                      .stream()
                      .map(List::getFirst))
              .containsExactly("Search", "Filter", "Walk", "Distinct");
        });
  }

  @Test
  void aShortestPathSharesNoRelationshipWithItsMatch() {
    Seeds.run(
        1,
        world -> {
          SimTransaction tx = SimCluster.start(world, SimSpec.of(1)).client().branch("main").weak();
          tx.query("CREATE (a:A)-[:to]->(b:B), (a)-[:near]->(b)");
          for (String path :
              List.of(
                  "shortestPath((a)-[:to*]-(b))",
                  "allShortestPaths((a)-[:to*]-(b))",
                  "ANY SHORTEST (a)-[:to]-+(b)",
                  "SHORTEST 2 (a)-[:to]-+(b)")) {
            for (String other : List.of("-[:to]->", "-->", "-[:near|to*]->", "-[:!near]->")) {
              assertThatThrownBy(
                      () -> tx.query("MATCH (a:A)%s(b), p = %s RETURN 1".formatted(other, path)))
                  .hasMessageContaining("a MATCH of its own");
            }
            for (String start :
                List.of(
                    "(a:A)-[:to]->(b) MATCH",
                    "(a:A)-[:near]->(b),",
                    "(a:A)-[:!to]->(b),",
                    "(a:A), (b:B),")) {
              assertThat(tx.query("MATCH %s p = %s RETURN length(p)".formatted(start, path)))
                  .containsExactly(List.of(1L));
            }
          }
        });
  }
}
