package org.branchgraph.core.transaction.read;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.branchgraph.api.ListLinks;
import org.branchgraph.api.ParallelLinks;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;

/** Where the links lie that a listing asks for. */
final class LinkSpans {
  private static final int AMONG_MAX = 100_000;

  private LinkSpans() {}

  /** From its cursor on, in ascending order. There is at least one. */
  static List<Span> left(ListLinks list) {
    if (list.getAmongCount() == 0) {
      Span all =
          Spans.links(list.getId(), list.getIncoming(), list.hasType() ? list.getType() : null);
      return List.of(GraphReader.from(list.getCursor(), all));
    } else if (list.getAmongCount() > AMONG_MAX) {
      throw INVALID_ARGUMENT.because("a listing may name 100,000 other ends; split it");
    }
    List<Span> spans =
        new ArrayList<>(
            list.getAmongList().stream().distinct().map(links -> spanOf(list, links)).toList());
    spans.sort(Comparator.comparing(Span::getFrom, Spans.ORDER));
    int first = 0;
    while (first < spans.size() - 1
        && Spans.ORDER.compare(spans.get(first).getTo(), list.getCursor()) <= 0) {
      first++;
    }
    spans.set(first, GraphReader.from(list.getCursor(), spans.get(first)));
    return spans.subList(first, spans.size());
  }

  private static Span spanOf(ListLinks list, ParallelLinks links) {
    Limits.checkName("link type", links.getType());
    Limits.checkId(links.getOtherEnd());
    Part part = list.getIncoming() ? Part.IN : Part.OUT;
    return Spans.of(Keys.of(list.getId(), part, links.getType(), links.getOtherEnd()));
  }
}
