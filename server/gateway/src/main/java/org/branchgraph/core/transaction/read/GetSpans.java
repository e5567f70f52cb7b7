package org.branchgraph.core.transaction.read;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.branchgraph.api.Get;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.transaction.plan.RecordSource;

/**
 * What to read first for a {@link Get}.
 *
 * @param entities a span for each of the first ids
 * @param known the indexes of the entities whose links the client holds, and that span leaves out
 * @param recent for each of those, the span of the links that are newer than the held ones
 */
record GetSpans(List<Span> entities, BitSet known, List<Span> recent) {
  private static final int ENTITY_RECORDS_MIN = 256;
  private static final BitSet NONE = new BitSet(0);

  static GetSpans of(List<String> ids, boolean links) {
    return new GetSpans(entities(ids, links, NONE), NONE, List.of());
  }

  static GetSpans of(Get get, HeldLinks held) {
    BitSet known = new BitSet();
    for (int i = 0; i < Math.min(get.getIdsCount(), RecordSource.SPANS_PER_READ); i++) {
      known.set(i, held.knows(get.getHeld(i)));
    }
    List<Span> entities = entities(get.getIdsList(), true, known);
    List<Span> recent = new ArrayList<>(known.cardinality());
    for (int i = known.nextSetBit(0); i >= 0; i = known.nextSetBit(i + 1)) {
      recent.add(HeldLinks.recent(get.getIds(i), get.getHeld(i)));
    }
    return new GetSpans(entities, known, recent);
  }

  /** The most records to take from each span. */
  int limit() {
    return Math.max(ENTITY_RECORDS_MIN, GraphReader.PAGE_RECORDS / entities.size());
  }

  private static List<Span> entities(List<String> ids, boolean links, BitSet known) {
    List<Span> spans = new ArrayList<>(Math.min(ids.size(), RecordSource.SPANS_PER_READ));
    for (int i = 0; i < ids.size(); i++) {
      String id = ids.get(i);
      Limits.checkId(id);
      if (i < RecordSource.SPANS_PER_READ) {
        spans.add(
            Spans.entity(id, Part.HEADER, links && !known.get(i) ? Part.OUT : Part.CONDEMNED));
      }
    }
    return spans;
  }
}
