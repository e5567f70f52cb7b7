package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.TreeMultiset;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.branchgraph.api.Datum;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Query;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;

/**
 * Asks random questions twice: of the graph, and of a list of maps that the model supplies. The
 * second way reads nothing, and so has no fragments, tables or images.
 */
record Questions(World world, SimTransaction tx, ModelGraph model) {
  private static final Map<String, List<String>> GRAMMAR =
      Map.of(
          "NUM",
          List.of("n.flow", "n.flow", "n.whole", "n.real", "n.huge", "n.absent"),
          "PROP",
          List.of("<NUM>", "<NUM>", "<NUM>", "n.text", "n.mixed"),
          "VALUE",
          List.of(
              "0", "1", "1.0", "-3.5", "'a'", "''", "null", "0.0/0", "1.0/0", "9007199254740993"),
          "OP",
          List.of("=", "<>", "<", "<=", ">", ">="),
          "TEST",
          List.of(
              "<PROP> <OP> <VALUE>",
              "<PROP> <OP> <VALUE>",
              "<VALUE> <OP> <PROP>",
              "<PROP> <OP> <PROP>",
              "<PROP> IS NULL",
              "<PROP> IN [<VALUE>, <VALUE>, <VALUE>]",
              "n.`~id` ENDS WITH '1'",
              "NOT (<TEST>)",
              "(<TEST> OR <TEST>)",
              "<TEST> AND <TEST>",
              "any(u IN [<PROP>, <PROP>] WHERE u <OP> <VALUE>)"),
          "TERM",
          List.of(
              "<PROP>",
              "<PROP>",
              "<PROP>",
              "<PROP>",
              "<NUM> * 2 + <NUM>",
              "CASE WHEN <TEST> THEN <PROP> ELSE <VALUE> END",
              "reduce(s = 0, u IN [v IN [n.flow, n.whole] WHERE v > 0 | {a: v}.a] | s + u)"),
          "TOTAL",
          List.of(
              "count(*)",
              "count(n)",
              "count(DISTINCT n)",
              "count(<TERM>)",
              "sum(<NUM>)",
              "sum(<TERM>)",
              "avg(<NUM>)",
              "min(<TERM>)",
              "max(<TERM>)"),
          "END",
          List.of(
              "RETURN n.`~id`, <TERM>",
              "RETURN <TOTAL>, 1 * count(*), [<TOTAL>]",
              "RETURN <TERM> AS a, <TOTAL> AS b, <TOTAL> AS c",
              "RETURN <TERM> AS a, <PROP> AS b, <TOTAL> AS c",
              "RETURN <PROP> AS a, count(DISTINCT <TERM>), max(<PROP>)",
              "RETURN percentileDisc(n.flow, 0.5), size(collect(<PROP>))",
              "RETURN <PROP> AS a, percentileCont(n.flow, 0.25), round(stDev(n.flow) + 0.001)",
              "WITH collect([n.`~id`, <TERM>]) AS both UNWIND both AS a RETURN a",
              "WITH collect(n.`~id`) AS ids UNWIND ids AS a RETURN a",
              "RETURN DISTINCT <TERM> AS a, <PROP> AS b",
              "RETURN n.`~id` AS id, <TERM> AS a ORDER BY a DESC, id LIMIT 5",
              "RETURN n.`~id` AS id ORDER BY <PROP>, id SKIP 2 LIMIT 3",
              "WITH n, <PROP> AS a WHERE a <OP> <VALUE> RETURN a, <TOTAL>",
              "WITH <PROP> AS n RETURN count(n)",
              "WITH DISTINCT n WHERE <TEST> RETURN <TOTAL>"));

  private static final Pattern SYMBOL = Pattern.compile("<([A-Z]+)>");

  void askOfAScan() {
    String type = world.pick(List.of("Reach", "Reach", "Lake", ""));
    String before = world.chance(0.15) ? "UNWIND [1, 2] AS twice " : "";
    compare(
        before,
        "MATCH (n" + (type.isEmpty() ? "" : ":" + type) + ") ",
        model.entities.values().stream()
            .filter(entity -> type.isEmpty() || type.equals(entity.get("~type")))
            .toList());
  }

  void askOfDegrees() {
    String type = world.pick(List.of(":flows", ":pumps", ":flows|pumps", ""));
    String arrow = world.pick(List.of("-[%s]->", "<-[%s]-", "-[%s]-")).formatted(type);
    Multiset<String> degrees = TreeMultiset.create();
    for (ModelGraph.Edge edge : model.edges) {
      List<String> ends = List.of(edge.source(), edge.target());
      if (type.isEmpty() || type.contains(edge.type())) {
        degrees.addAll(
            Set.copyOf(ends.subList(arrow.contains("<") ? 1 : 0, arrow.contains(">") ? 1 : 2)));
      }
    }
    int bound = world.random().nextInt(3);
    String asked =
        world
            .pick(
                List.of(
                    "MATCH (n) WITH n, COUNT { (n)LINK() } AS d",
                    "MATCH (n) WHERE (n)LINK() WITH n, COUNT { (n)LINK() } AS d",
                    "MATCH (m)LINK() WITH {`~id`: m.`~id`} AS n, count(*) AS d"))
            .replace("LINK", arrow)
            .concat(" WHERE d > " + bound + " RETURN n.`~id`, sum(d) ORDER BY n.`~id`");
    assertThat(tx.query(asked))
        .as(asked)
        .isEqualTo(
            degrees.entrySet().stream()
                .filter(each -> each.getCount() > bound)
                .map(each -> List.<Object>of(each.getElement(), (long) each.getCount()))
                .toList());
  }

  /** The clause must give {@code n} just these values. */
  void compare(String before, String match, List<Map<String, Object>> nodes) {
    String rest = expand((world.chance(0.6) ? "WHERE <TEST> " : "") + "<END>");
    Query.Builder plain =
        Query.newBuilder()
            .setText(before + "UNWIND $nodes AS n WITH n " + rest)
            .addParameterNames("nodes");
    encode(nodes, plain);
    String asked = before + match + rest;
    List<String> actual = answer(Query.newBuilder().setText(asked));
    List<String> expected = answer(plain);
    assertThat(surplus(actual, expected)).as(asked).isEqualTo(surplus(expected, actual));
    if (rest.contains("ORDER BY")) {
      assertThat(actual).as(asked).isEqualTo(expected);
    }
  }

  private static Multiset<String> surplus(List<String> rows, List<String> others) {
    return Multisets.difference(TreeMultiset.create(rows), TreeMultiset.create(others));
  }

  private String expand(String text) {
    return SYMBOL
        .matcher(text)
        .replaceAll(found -> expand(world.pick(GRAMMAR.getOrDefault(found.group(1), List.of()))));
  }

  private List<String> answer(Query.Builder query) {
    try {
      return Lists.transform(tx.query(query), Questions::canonical);
    } catch (ClientError error) {
      if (error.code() != ErrorCode.INVALID_ARGUMENT) {
        throw error;
      }
      assertThat(error).hasMessageFindingMatch("64 bits|takes");
      return List.of("an error");
    }
  }

  /** A group of 1 and 1.0 may go by either. */
  private static String canonical(Object value) {
    return switch (value) {
      case List<?> list -> Lists.transform(list, Questions::canonical).toString();
      case Double real when Double.isFinite(real) ->
          new BigDecimal(real).stripTrailingZeros().toPlainString();
      case String text -> "'" + text + "'";
      default -> value.toString();
    };
  }

  private static void encode(Object value, Query.Builder query) {
    Datum.Builder datum = query.addParametersBuilder();
    switch (value) {
      case Long whole -> datum.setInteger(whole);
      case Double real -> datum.setReal(real);
      case Boolean flag -> datum.setFlag(flag);
      case List<?> list -> {
        datum.setList(list.size());
        list.forEach(item -> encode(item, query));
      }
      case Map<?, ?> map -> {
        map.keySet().forEach(key -> datum.getMapBuilder().addKeys((String) key));
        map.values().forEach(item -> encode(item, query));
      }
      default -> datum.setText((String) value);
    }
  }
}
