package org.branchgraph.core.query.push;

import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
/** The entities with hashes from the one up to, and without, the other. */
record HashRange(long from, long to) {
  Span span() {
    return Spans.hashes(from, to);
  }

  boolean has(long hash) {
    return from <= hash && hash < to;
  }
}
