package org.branchgraph.core.merge.sides;

import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;

/** Divides all keys among fibers. */
public final class Slices {
  private Slices() {}

  public static List<Span> of(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> Spans.hashes(Spans.HASHES * i / count, Spans.HASHES * (i + 1) / count))
        .toList();
  }

  /** About how many hashes a span covers. */
  public static long hashes(Span span) {
    return Keys.hash(span.getTo()) - Keys.hash(span.getFrom());
  }
}
