package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Link;
import org.branchgraph.api.MergeRequest.Side;
import org.junit.jupiter.api.Test;

/**
 * Tables whose links coincide at random are corrected on two branches. The merge must give the
 * links that an import of the merged rows would.
 */
class MergeClaimsTest {
  private static final List<String> ENDS = List.of("b", "c", "d");

  /** A river's row is the source of its link, and a pipe's is neither end. */
  private record Row(String table, String id) {
    boolean isPipe() {
      return table.equals("pipes");
    }
  }

  private record Route(String from, String to) {}

  private static final List<Row> ROWS =
      List.of(
          new Row("canals", "a"),
          new Row("pipes", "p"),
          new Row("pipes", "q"),
          new Row("river", "a"));

  @Test
  void eachRowKeepsTheRouteOfOneSide() {
    Site.play(
        150,
        site -> {
          var merges = new Merges(site);
          merges.draw("main", "root>a", "root>b", "root>c", "root>d", "root>p", "root>q");
          Map<Row, Route> base = load(site, "main", Map.of());
          site.branch("main").fork("study");
          Map<Row, Route> ours = load(site, "study", base);
          Map<Row, Route> theirs = load(site, "main", base);
          Side prefer = site.world.pick(List.of(Side.SOURCE, Side.TARGET));
          Map<Row, Route> merged = new LinkedHashMap<>();
          boolean conflict = false;
          for (Row row : ROWS) {
            boolean weMoved = !ours.get(row).equals(base.get(row));
            boolean theyMoved = !theirs.get(row).equals(base.get(row));
            conflict |= weMoved && theyMoved && !ours.get(row).equals(theirs.get(row));
            merged.put(
                row, (weMoved && (!theyMoved || prefer == Side.SOURCE) ? ours : theirs).get(row));
          }

          var tried = merges.run(merges.request("study", "main").setDryRun(true));
          assertThat(tried.getConflictCount() > 0).as("%s", tried).isEqualTo(conflict);
          merges.merge("study", "main", prefer);
          List<Link> found = new ArrayList<>();
          for (String from : List.of("a", "b", "c")) {
            found.addAll(site.branch("main").read(tx -> tx.linksFrom(from)));
          }
          assertThat(found)
              .as("%s of %s, %s and %s", prefer, base, ours, theirs)
              .containsExactlyInAnyOrderElementsOf(links(merged));
          site.assertSound();
        });
  }

  /** Imports rows that are drawn at random, in place of the earlier ones. */
  private static Map<Row, Route> load(Site site, String branch, Map<Row, Route> earlier) {
    Map<Row, Route> rows = new LinkedHashMap<>(earlier);
    for (Row row : ROWS) {
      if (earlier.isEmpty() || site.world.random().nextInt(4) > 0) {
        String from = row.isPipe() ? site.world.pick(List.of("a", "a", "b", "c")) : row.id();
        rows.put(row, new Route(from, site.world.pick(ENDS)));
      }
    }
    site.branch(branch)
        .write(
            tx -> {
              earlier.values().forEach(old -> tx.unlink(old.from(), "flows", old.to(), "0"));
              links(rows).forEach(link -> tx.edit(Edit.newBuilder().setLink(link).build()));
              rows.forEach(
                  (row, route) -> {
                    // A table need not keep its columns of ends as props.
                    if (site.world.seed() % 3 > 0) {
                      tx.set(row.id(), Map.of("up", route.from(), row.table(), route.to()));
                    }
                  });
            });
    return rows;
  }

  private static List<Link> links(Map<Row, Route> rows) {
    Map<Route, Link.Builder> links = new LinkedHashMap<>();
    rows.forEach(
        (row, route) ->
            links
                .computeIfAbsent(
                    route, _ -> Link.newBuilder().setSource(route.from()).setTarget(route.to()))
                .addOriginsBuilder()
                .setTable(row.table())
                .setRow(row.isPipe() ? row.id() : ""));
    return links.values().stream().map(link -> link.setType("flows").setKey("0").build()).toList();
  }
}
