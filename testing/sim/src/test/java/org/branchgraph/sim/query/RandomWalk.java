package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.sim.query.ModelGraph.Edge;
import org.branchgraph.sim.world.World;
import org.jspecify.annotations.Nullable;

/** One random repetition, asked in one of several ways, and a plain search of the model for it. */
final class RandomWalk {
  private static final int UNBOUNDED = 1_000_000;
  private static final List<String> TESTS =
      List.of("true", "true", "true", "y.flow > -990", "x.flow < 990", "y.whole IS NOT NULL");

  private final Questions questions;
  private final World world;
  private final ModelGraph model;
  private final String start;
  private final String arrow;
  private final String types;
  private final String test;
  private final int min;
  private final int max;
  private final ListMultimap<String, Edge> onward = ArrayListMultimap.create();

  /** The length of the shortest path to each end. */
  private final Map<String, Integer> ends;

  private boolean metTwice;

  RandomWalk(Questions questions) {
    this.questions = questions;
    world = questions.world();
    model = questions.model();
    start = world.pick(List.copyOf(model.entities.keySet()));
    arrow = world.pick(List.of("<", ">", ""));
    types = world.pick(List.of(":flows", ":flows|pumps", ""));
    test = world.pick(TESTS);
    min = world.random().nextInt(2);
    max = world.pick(List.of(20, UNBOUNDED, UNBOUNDED));
    for (Edge edge : model.edges) {
      if ((types.isEmpty() || types.contains(edge.type())) && !arrow.equals("<")) {
        onward.put(edge.source(), edge);
      }
      if ((types.isEmpty() || types.contains(edge.type())) && !arrow.equals(">")) {
        onward.put(edge.target(), edge);
      }
    }
    ends = search(start, null);
    if (min > 0) {
      ends.put(start, shortestCycle());
    }
    ends.values().removeIf(length -> length > max);
  }

  private static String otherEnd(Edge edge, String end) {
    return edge.source().equals(end) ? edge.target() : edge.source();
  }

  private Map<String, Object> entity(String id) {
    return model.entities.getOrDefault(id, Map.of());
  }

  private List<Edge> stepsFrom(String x) {
    return onward.get(x).stream().filter(edge -> passes(x, otherEnd(edge, x))).toList();
  }

  private boolean passes(String x, String y) {
    return switch (test) {
      case "y.flow > -990" -> entity(y).get("flow") instanceof Double flow && flow > -990;
      case "x.flow < 990" -> entity(x).get("flow") instanceof Double flow && flow < 990;
      case "y.whole IS NOT NULL" -> entity(y).containsKey("whole");
      default -> true;
    };
  }

  private Map<String, Integer> search(String from, @Nullable Edge without) {
    Map<String, Integer> lengths = new LinkedHashMap<>(Map.of(from, 0));
    Set<Edge> used = without == null ? new HashSet<>() : Sets.newHashSet(without);
    for (Deque<String> open = new ArrayDeque<>(List.of(from)); !open.isEmpty(); ) {
      String here = open.remove();
      for (Edge edge : stepsFrom(here)) {
        String there = otherEnd(edge, here);
        if (!used.add(edge)) {
          continue;
        } else if (lengths.putIfAbsent(there, lengths.getOrDefault(here, 0) + 1) == null) {
          open.add(there);
        } else {
          metTwice = true;
        }
      }
    }
    return lengths;
  }

  private int shortestCycle() {
    return 1
        + stepsFrom(start).stream()
            .mapToInt(edge -> search(otherEnd(edge, start), edge).getOrDefault(start, UNBOUNDED))
            .min()
            .orElse(UNBOUNDED);
  }

  private String pattern(String end) {
    String link = (arrow.equals("<") ? "<-[" : "-[") + types + (arrow.equals(">") ? "]->" : "]-");
    return "({`~id`: '%s'}) ((x)%s(y) WHERE %s){%d,%s} (%s)"
        .formatted(start, link, test, min, max == UNBOUNDED ? "" : max, end);
  }

  void ask() {
    List<Map<String, Object>> nodes = ends.keySet().stream().map(this::entity).toList();
    switch (world.random().nextInt(6)) {
      case 0 -> askForAShortestPath();
      case 1 -> askForOutlets();
      case 2 -> askForManyEnds();
      case 3 ->
          questions.compare(
              "", "UNWIND [1, 2] AS k MATCH " + pattern("n") + " WITH DISTINCT n ", nodes);
      default ->
          questions.compare(
              "", "MATCH " + pattern("n") + (metTwice ? " WITH DISTINCT n " : " "), nodes);
    }
  }

  private void askForOutlets() {
    Set<String> sources = model.edges.stream().map(Edge::source).collect(Collectors.toSet());
    String query =
        "MATCH p = %s %s WHERE NOT (n)-->() RETURN id(n), length(p)"
            .formatted(metTwice ? "ANY SHORTEST" : "", pattern("n"));
    assertThat(questions.tx().query(query))
        .as(query)
        .containsExactlyInAnyOrderElementsOf(
            ends.entrySet().stream()
                .filter(end -> !sources.contains(end.getKey()))
                .map(end -> List.<Object>of(end.getKey(), (long) end.getValue()))
                .toList());
  }

  private void askForManyEnds() {
    List<String> ids = Stream.generate(model::anyId).limit(8).collect(Collectors.toList());
    ids.add(world.random().nextInt(2), start);
    String query =
        "UNWIND ['%s'] AS id MATCH (n {`~id`: id}) MATCH p = ANY SHORTEST %s RETURN id(last(nodes(p))), length(p)"
            .formatted(String.join("', '", ids), pattern("n"));
    assertThat(questions.tx().query(query))
        .as(query)
        .isEqualTo(
            ids.stream()
                .filter(ends::containsKey)
                .map(id -> List.<Object>of(id, (long) ends.getOrDefault(id, -1)))
                .toList());
  }

  private void askForAShortestPath() {
    String end = world.chance(0.2) ? model.anyId() : Iterables.getLast(ends.keySet(), start);
    String query =
        "MATCH p = ANY SHORTEST "
            + pattern("{`~id`: '" + end + "'}")
            + " RETURN [r IN relationships(p) | [r.from, type(r), id(endNode(r)), r.`~key`]]";
    List<List<Object>> rows = questions.tx().query(query);
    assertThat(rows).as(query).hasSize(ends.containsKey(end) ? 1 : 0);
    for (List<Object> row : rows) {
      String here = start;
      assertThat((List<?>) row.getFirst()).as(query).hasSize(ends.getOrDefault(end, -1));
      for (Object link : (List<?>) row.getFirst()) {
        List<String> names = Lists.transform((List<?>) link, String.class::cast);
        Edge edge = new Edge(names.get(0), names.get(1), names.get(2), names.get(3));
        assertThat(stepsFrom(here)).as(query).contains(edge);
        here = otherEnd(edge, here);
      }
      assertThat(here).as(query).isEqualTo(end);
    }
  }
}
