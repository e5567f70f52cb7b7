package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.query.SmallRiver.ask;
import static org.branchgraph.sim.query.SmallRiver.expect;
import static org.branchgraph.sim.query.SmallRiver.expectRefusal;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;
import org.neo4j.cypher.internal.parser.v25.Cypher25Lexer;

/** Each name in a query means one variable, however it is spelt. */
class NamesTest {
  /** No two of #1, #2 and #3 are ever in scope together, and #0 is in scope with them. */
  private static final List<String> TEMPLATES =
      List.of(
          "MATCH (#1:Gauge) CALL () { MATCH (#0:Reach) WHERE NOT EXISTS { (#0)--(#2) } RETURN #0.name AS r } RETURN r",
          "MATCH (#1:Gauge) CALL { RETURN size([(#2)-->(#0) | #0.flow]) AS r } RETURN r, #1.name",
          "MATCH ({name: 'a'})-[#1:flows*]->(#0) WITH DISTINCT #0 OPTIONAL MATCH (#0)<-[#2:canal]-() RETURN count(#2)",
          "MATCH (#1:Reach) WITH #1.flow AS #0 WITH max(#0) AS #2 RETURN #2 - 1, [#0 IN [1] | #0 + #2], #2 > 500",
          "MATCH (#1:Reach) WITH count(#1) AS #0 WITH #0 - 1 AS r, #0 + 1 AS s RETURN r, s, COUNT { (#2)-->() }",
          "UNWIND [[4, 5]] AS #0 WITH #0[0] AS #1, sum(#0[1]) AS r RETURN #1 * r",
          "UNWIND [2] AS #0 RETURN sum(#0 - 1), collect(#0 + 1), max({k: #0}.k)",
          "MATCH (#1:Gauge) WITH 1 AS #0 CALL (#0) { MATCH (#2:Reach) RETURN count(#2) AS r UNION RETURN #0 AS r } RETURN r, COUNT { (#3) }");

  @Test
  void renamingVariablesChangesNeitherRowsNorPlan() {
    List<String> words =
        IntStream.rangeClosed(1, Cypher25Lexer.VOCABULARY.getMaxTokenType())
            .mapToObj(
                type -> Cypher25Lexer.VOCABULARY.getSymbolicName(type).toLowerCase(Locale.ROOT))
            .filter(word -> !Set.of("null", "true", "false", "not", "distinct").contains(word))
            .toList();
    Seeds.run(
        1,
        world -> {
          SimTransaction tx = SmallRiver.in(world).weak();
          for (String template : TEMPLATES) {
            List<?> plain = rowsAndSteps(tx, spelt(template, "v0", "v1", "v2", "v3"));
            for (String word : words) {
              String query =
                  world.chance(0.2)
                      ? spelt(template, "v0", word, word, word)
                      : spelt(template, word, "v1", "v1", "v1");
              assertThat(rowsAndSteps(tx, query)).as(query).isEqualTo(plain);
            }
          }
        });
  }

  private static String spelt(String template, String... names) {
    return Pattern.compile("#(\\d)")
        .matcher(template)
        .replaceAll(place -> names[Integer.parseInt(place.group(1))]);
  }

  private static List<?> rowsAndSteps(SimTransaction tx, String query) {
    try {
      return List.of(
          tx.query(query), tx.query("EXPLAIN " + query).stream().map(List::getFirst).toList());
    } catch (ClientError error) {
      throw new AssertionError(query + ": " + error.getMessage(), error);
    }
  }

  @Test
  void aSubqueryInACallSeesOnlyWhatWasImported() {
    ask(
        tx -> {
          tx.query(
              "MATCH (n:Gauge) CALL () { MATCH (r:Reach) WHERE NOT EXISTS { (r)--(n) } DETACH DELETE r }");
          expect(tx, "MATCH (r:Reach) ORDER BY r.name RETURN collect(r.name)", "[[[a, b, c]]]");
        });
  }

  @Test
  void aStarAtTheEndOfACallStandsForItsNewVariables() {
    ask(
        tx ->
            expect(
                tx,
                "MATCH (g:Gauge) CALL (g) { MATCH (g)-->(r) RETURN * } RETURN g.name, r.name",
                "[[g, a]]"));
  }

  @Test
  void aPatternMayNotNameAVariableThatGroupingHides() {
    ask(
        tx -> {
          String match = "MATCH (r:Reach)-[:flows]->(d) ";
          expect(
              tx,
              match + "RETURN CASE count(*) WHEN 0 THEN 0 ELSE sum(COUNT { (r)-->() }) END",
              "[[3]]");
          expectRefusal(tx, match + "RETURN r.name, count(d) + COUNT { (r)<--() }", "grouping");
          expectRefusal(
              tx, match + "RETURN DISTINCT r.name ORDER BY COUNT { (r)--() }", "grouping");
          expect(
              tx,
              match + "WITH r, count(d) + COUNT { (r)-->() } AS n RETURN n ORDER BY r.name",
              "[[3], [2]]");
        });
  }

  @Test
  void eachCallOfRandGivesItsOwnNumber() {
    ask(
        tx -> {
          String rows = "UNWIND range(1, 200) AS i WITH DISTINCT i, rand() AS x";
          expect(tx, rows + ", rand() AS y WHERE x = y RETURN count(*)", "[[0]]");
          expect(tx, rows + " WHERE rand() < 0.5 RETURN max(x) > 0.5", "[[true]]");
        });
  }

  @Test
  void randInASubqueryIsCalledForEachRow() {
    ask(
        tx ->
            expect(
                tx,
                "MATCH (a), (b), (c) WHERE EXISTS { WITH rand() AS x WHERE x < 0.5 RETURN x } RETURN 0 < count(*) < 125",
                "[[true]]"));
  }

  @Test
  void aVariableIsNeverReadAsAKeyword() {
    ask(
        tx -> {
          expect(tx, "MATCH (r:Reach) WITH r.flow AS inf WHERE inf > 100 RETURN inf", "[[300]]");
          expect(tx, "WITH 3 AS all RETURN all - 1, all(x IN [all] WHERE x = 3)", "[[2, true]]");
          expect(tx, "WITH 3 AS `null` RETURN `null`, null IS NULL, Inf", "[[3, true, Infinity]]");
          expect(tx, "RETURN NaN AS NaN, true AS true", "[[NaN, true]]");
          for (String word : List.of("null", "true", "not", "distinct")) {
            expectRefusal(tx, "WITH 3 AS # RETURN # - 1".replace("#", word), "is a keyword");
          }
        });
  }

  @Test
  void aLaterStarOrNamesakeDoesNotMakeAWalkListAllPaths() {
    ask(
        tx -> {
          for (String query :
              List.of(
                  "MATCH (a) (()-[:flows]->(y) WHERE y.flow > 0)+ (b) WITH count(DISTINCT b) AS n RETURN *",
                  "MATCH (a)-[r:flows*]->(b) FILTER b.flow > 0 RETURN DISTINCT b",
                  "MATCH (a)-[r:flows*]->(b) WITH DISTINCT b OPTIONAL MATCH (b)<-[r:on]-() RETURN count(b)")) {
            assertThat(tx.query("EXPLAIN " + query)).map(List::getFirst).as(query).contains("Walk");
          }
          expect(tx, "MATCH ()-[r:flows*2]->() FILTER true WITH * RETURN size(r)", "[[2]]");
        });
  }

  @Test
  void theVariableOfWhatWasDeletedDoesNotStandForItsSuccessor() {
    ask(
        tx -> {
          tx.query(
              """
              MATCH (old {name: 'b'})--(other)
              CALL (old, other) { DETACH DELETE old MERGE (new:Dam {`~id`: 'b'}) CREATE (new)-[:feeds]->(other) }
              """);
          expect(tx, "MATCH (:Dam)--(other) RETURN count(other)", "[[2]]");
          expectRefusal(
              tx,
              "MATCH (old {name: 'd'}) DELETE old CREATE ({`~id`: 'd'}) SET old.x = 1",
              "deleted");
          tx.query(
              "MATCH (a)-[old:canal]->(c) DELETE old CREATE (a)-[:canal {`~key`: 'k', x: 1}]->(c) DELETE old");
          expect(tx, "MATCH ()-[new:canal]->() RETURN new.x", "[[1]]");
        });
  }
}
