package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.INVALID_ARGUMENT;
import static org.branchgraph.sim.client.ClientError.codeOf;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.api.Entity;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * Random queries of several writes to a few ids, against a model. What the query itself reads at
 * its end, and what plain reads find after its commit, must both equal the model.
 */
class WritesTest {
  private static final List<String> IDS = List.of("a", "b", "c");

  private static final String FACTS =
      """
      RETURN COLLECT {
        MATCH (n) WHERE n.`~id` <> 'root'
        RETURN n.`~id` + ':' + coalesce(labels(n)[0], '') + '=' + coalesce(n.x, 0) AS fact
        UNION ALL MATCH (s)-[r]->(t) RETURN s.`~id` + t.`~id` + '=' + coalesce(r.x, 0) AS fact
        UNION ALL UNWIND [1, 2] AS x MATCH (n:T {x: x}) RETURN 'T' + x + n.`~id` AS fact
      }\
      """;

  private record State(String type, long x) {}

  /** A link is named by the ids of its two ends. */
  private static final class Model {
    final Map<String, State> nodes = new TreeMap<>();
    final Map<String, Long> links = new TreeMap<>();

    /** The query has created what exists, or left a link at a deleted node. */
    boolean refused;

    Model copy() {
      Model copy = new Model();
      copy.nodes.putAll(nodes);
      copy.links.putAll(links);
      return copy;
    }

    /** Applies a random write, and returns its clauses. */
    String change(World world) {
      String id = world.pick(IDS);
      String other = world.pick(IDS);
      String link = id + other;
      long x = world.random().nextLong(3);
      String value = x == 0 ? "null" : "" + x;
      String node = "MATCH (n {`~id`: '" + id + "'}) ";
      String ends = node + "MATCH (m {`~id`: '" + other + "'}) ";
      boolean joinable = nodes.containsKey(id) && nodes.containsKey(other);
      switch (world.random().nextInt(11)) {
        case 0 -> {
          refused |= nodes.put(id, new State("T", x)) != null;
          return "CREATE (:T {`~id`: '" + id + "', x: " + value + "})";
        }
        case 1, 2 -> {
          nodes.putIfAbsent(id, new State("", x));
          return "MERGE (n {`~id`: '" + id + "'}) ON CREATE SET n.x = " + value;
        }
        case 3 -> {
          nodes.computeIfPresent(id, (_, old) -> new State(old.type(), x));
          return node + "SET n = {x: " + value + "}";
        }
        case 4 -> {
          String type = world.pick(List.of("", "T", "U"));
          nodes.computeIfPresent(id, (_, old) -> new State(type, old.x()));
          return node + "REMOVE n:T:U" + (type.isEmpty() ? "" : " SET n:" + type);
        }
        case 5, 6, 7 -> {
          if (joinable) {
            links.put(link, x);
          }
          return ends + "MERGE (n)-[r:to {`~key`: 'k'}]->(m) SET r.x = " + value;
        }
        case 8 -> {
          links.remove(link);
          return ends + "MATCH (n)-[r]->(m) DELETE r";
        }
        default -> {
          nodes.remove(id);
          links.keySet().removeIf(name -> name.contains(id));
          return node
              + (world.chance(0.5) ? "DETACH DELETE n" : "OPTIONAL MATCH (n)-[r]-() DELETE n, r");
        }
      }
    }

    List<Object> facts() {
      List<Object> facts = new ArrayList<>();
      nodes.forEach((id, state) -> facts.add(id + ":" + state.type() + "=" + state.x()));
      links.forEach((name, x) -> facts.add(name + "=" + x));
      Maps.filterValues(nodes, state -> state.type().equals("T") && state.x() > 0)
          .forEach((id, state) -> facts.add("T" + state.x() + id));
      return facts;
    }

    static Model read(SimTransaction tx) {
      Model model = new Model();
      for (Entity entity : tx.scan()) {
        model.nodes.put(
            entity.getId(),
            new State(
                entity.getType(), (Long) Props.toMap(entity.getPropsList()).getOrDefault("x", 0L)));
        tx.linksTo(entity.getId())
            .forEach(
                link ->
                    model.links.put(
                        link.getSource() + link.getTarget(),
                        (Long) Props.toMap(link.getPropsList()).getOrDefault("x", 0L)));
      }
      model.nodes.remove("root");
      return model;
    }
  }

  @Test
  void writesAgreeWithAModel() {
    Seeds.run(6, world -> play(world, SimCluster.start(world, SimSpec.of(3)), Runnable::run));
  }

  @Test
  void writesAgreeWithAModelUnderFaults() {
    Seeds.run(
        6,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          Nemesis nemesis =
              Nemesis.start(
                  cluster, EnumSet.of(Nemesis.Fault.CRASH, Nemesis.Fault.PARTITION), 1500);
          play(world, cluster, nemesis::letFinish);
          nemesis.stop();
        });
  }

  private static void play(World world, SimCluster cluster, Executor steps) {
    SimBranch main = cluster.client().branch("main");
    Model model = new Model();
    for (int i = 0; i < 100; i++) {
      Model before = model;
      Model after = before.copy();
      String query =
          IntStream.rangeClosed(0, world.random().nextInt(8))
                  .mapToObj(_ -> "CALL () { " + after.change(world) + " }\n")
                  .collect(Collectors.joining())
              + FACTS;
      steps.execute(
          () ->
              main.write(
                  tx -> {
                    try {
                      assertThat(
                              new ArrayList<Object>(
                                  (List<?>) tx.query(query).getFirst().getFirst()))
                          .as("%s on %s", query, before.facts())
                          .containsExactlyInAnyOrderElementsOf(after.facts());
                      assertThat(after.refused).as(query).isFalse();
                    } catch (ClientError error) {
                      if (!after.refused || error.code() != INVALID_ARGUMENT) {
                        throw error;
                      }
                    }
                  }));
      model = after.refused ? before : after;
      List<Object> expected = model.facts();
      steps.execute(
          () ->
              assertThat(main.read(Model::read).facts())
                  .as("after %s on %s", query, before.facts())
                  .isEqualTo(expected));
      world.sleep(200);
    }
  }

  @Test
  void aNodeThatStillHasLinksIsNotDeleted() {
    Seeds.run(
        1,
        world -> {
          SimBranch main = SimCluster.start(world, SimSpec.of(3)).client().branch("main");
          main.write(tx -> tx.query("CREATE ({`~id`: 'a'})-[:to]->({`~id`: 'b'})"));
          List<Object> before = main.read(Model::read).facts();
          for (String query :
              List.of(
                  "MATCH (n {`~id`: 'a'}) DELETE n",
                  "MATCH (n {`~id`: 'b'}) DELETE n CREATE ({`~id`: 'b'})",
                  "MATCH (n {`~id`: 'a'}) CREATE (n)-[:to]->(m) DELETE m",
                  "MATCH (n {`~id`: 'root'}) DETACH DELETE n")) {
            main.write(
                tx ->
                    assertThat(codeOf(() -> tx.query(query)))
                        .as(query)
                        .isEqualTo(INVALID_ARGUMENT));
          }
          assertThat(main.read(Model::read).facts()).isEqualTo(before);
        });
  }
}
