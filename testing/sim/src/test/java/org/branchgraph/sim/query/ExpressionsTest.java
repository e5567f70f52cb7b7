package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.query.SmallRiver.ask;
import static org.branchgraph.sim.query.SmallRiver.expect;
import static org.branchgraph.sim.query.SmallRiver.expectRefusal;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Link;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** Functions and subqueries at their edges. */
class ExpressionsTest {
  @Test
  void aShortestPathKeepsToAListThatIsBound() {
    ask(
        tx ->
            expect(
                tx,
                "MATCH (a)-[rs:flows*2]->(c) MATCH p = shortestPath((a)-[rs*]->(c)) RETURN length(p)",
                "[[2]]"));
  }

  @Test
  void removingAnAbsentPropLeavesALinkAlone() {
    Seeds.run(
        1,
        world -> {
          SimBranch main = SmallRiver.in(world);
          Link.Builder link = Link.newBuilder().setSource("d").setType("to").setTarget("a");
          link.setKey("k").addOriginsBuilder().setTable("pipes");
          main.write(tx -> tx.edit(Edit.newBuilder().setLink(link).build()));

          main.write(tx -> tx.query("MATCH ()-[r]->() REMOVE r.absent"));

          // A link that is written again loses its table.
          assertThat(main.strong().linksFrom("d")).containsExactly(link.build());
        });
  }

  @Test
  void coalesceStopsAtItsFirstValue() {
    ask(
        tx ->
            expect(tx, "MATCH (r:Reach) RETURN sum(coalesce(r.x, r.flow, 1 / r.flow))", "[[321]]"));
  }

  @Test
  void aCountOfAUnionNeedsColumnsToCompare() {
    ask(
        tx -> {
          String count =
              "MATCH (r {name: 'a'}) RETURN COUNT { MATCH (r)-->(x) UNION MATCH (r)<--(x) }";
          expectRefusal(tx, count, "RETURN");
          expect(tx, count.replace("UNION", "UNION ALL"), "[[3]]");
          expect(tx, count.replace("(x)", "(x) RETURN x"), "[[3]]");
        });
  }

  @Test
  void existsTakesAPropOrAPattern() {
    ask(
        tx -> {
          expect(tx, "RETURN exists(EXISTS { (:Lake) }), exists(EXISTS { () })", "[[false, true]]");
          expect(tx, "MATCH (g:Gauge) RETURN exists(g.flow), exists(g['name'])", "[[false, true]]");
          expectRefusal(tx, "MATCH (r) WHERE exists((r)-->() OR (r)<--()) RETURN 1", "IS NOT NULL");
        });
  }

  @Test
  void foreachDoesNotWeighItsListForEachItem() {
    Seeds.run(
        1,
        world -> {
          SimBranch main = SmallRiver.in(world);
          List<Long> micros = new ArrayList<>();
          for (int items : List.of(1000, 8000)) {
            long began = world.unixMicros();
            main.weak()
                .query(
                    "UNWIND range(1, "
                        + items
                        + ") AS i CREATE (n) WITH collect(n) AS l FOREACH (n IN l | SET n.x = 1 SET n.y = 1)");
            micros.add(world.unixMicros() - began);
          }
          // Virtual time passes whenever the query gives way, so it counts the work.
          assertThat(micros.getLast()).isLessThan(24 * micros.getFirst());
        });
  }

  @Test
  void foreachRunsItsWholeBodyForEachItem() {
    ask(
        tx -> {
          tx.query(
              "MATCH (d {name: 'd'}) FOREACH (i IN [7, 8, 9] | SET d.flow = d.flow + 1 MERGE (w:Well {serial: d.flow}) SET w.i = i)");
          expect(
              tx, "MATCH (w:Well) RETURN w.serial, w.i ORDER BY w.i", "[[1, 7], [2, 8], [3, 9]]");
        });
  }

  @Test
  void theLenientConversionsGiveNullForWhatDoesNotFit() {
    ask(
        tx -> {
          expect(
              tx,
              "UNWIND ['1e30', 1e30, 1.0 / 0, '7'] AS x RETURN collect(toIntegerOrNull(x))",
              "[[[7]]]");
          expect(tx, "RETURN [x IN toIntegerList([1e30, 7]) | x IS NULL]", "[[[true, false]]]");
          expectRefusal(tx, "RETURN toInteger(1e30)", "64 bits");
        });
  }

  @Test
  void aLongNumeralIsStillANumber() {
    ask(
        tx -> {
          String numeral = "'1.5" + "0".repeat(2000) + "'";
          expect(tx, "RETURN toFloat(" + numeral + "), toFloat('1e00002')", "[[1.5, 100.0]]");
          expect(
              tx,
              "RETURN toInteger('7" + " ".repeat(2000) + "'), toInteger('1e-9999999999')",
              "[[7, 0]]");
          expectRefusal(tx, "RETURN toInteger(" + numeral + ")", "1100 characters");
        });
  }

  @Test
  void aSigmaHasItsRightFormAnywhereInALongText() {
    ask(
        tx -> {
          for (int offset = 0; offset < 7; offset++) {
            String front = "-".repeat(offset);
            expect(
                tx,
                "RETURN toLower('" + front + "ΝΕΣΤΟΣ,".repeat(100) + "Σ Α’Σ ΑΣ’Α')",
                "[[" + front + "νεστος,".repeat(100) + "σ α’ς ασ’α]]");
          }
        });
  }

  @Test
  void aShortestPathCanBeComparedWithAnotherOfItsClause() {
    ask(
        tx -> {
          String river = "p = shortestPath((a)-[:flows*..5]->(b))";
          for (String paths :
              List.of(
                  "q = (a)-[:canal]->(b), " + river,
                  "q = shortestPath((a)-[:canal*]->(b)), " + river,
                  river + ", q = shortestPath((a)-[:canal*]->(b))")) {
            expect(
                tx,
                "MATCH "
                    + paths
                    + " WHERE length(p) > length(q) AND length(q) > 0 RETURN length(p)",
                "[[2]]");
          }
        });
  }
}
