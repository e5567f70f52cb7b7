package org.branchgraph.core.merge;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.branchgraph.api.Selection;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Selector;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;

/** The source's changes that a limited merge takes. */
record Picks(Selector selector, Side target) {
  static Picks of(Selection selection, Sides sides) {
    return new Picks(
        new Selector(
            selection,
            Stream.concat(Stream.of(sides.source()), sides.base().all().stream())
                .<Function<List<Span>, List<Page>>>map(side -> spans -> side.pages(spans, 0, false))
                .toList()),
        sides.target());
  }

  /** A link stays behind with an end that the target lacks and is not given. */
  Difference.Slice among(Difference.Slice changes) {
    Difference.Slice picked = selector.pick(changes);
    List<String> ends =
        picked.links().stream()
            .filter(link -> link.after() != null)
            .flatMap(link -> Keys.ends(link.key()).stream())
            .distinct()
            .toList();
    Set<String> behind = new HashSet<>(target.missing(ends));
    behind.removeAll(selector.withType(behind));
    return new Difference.Slice(
        picked.entities(),
        picked.links().stream()
            .filter(link -> Collections.disjoint(Keys.ends(link.key()), behind))
            .toList(),
        picked.resume());
  }
}
