package org.branchgraph.core.shard.read;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;

/** Spans in key order, of which no two overlap. All have the same {@link Span#type}. */
record SortedSpans(List<Span> spans) {
  /** One for each type among the spans, and one for those without. */
  static List<SortedSpans> byType(List<Span> all) {
    List<Span> sorted = new ArrayList<>(all);
    sorted.sort(
        Comparator.comparing((Span span) -> Objects.toString(span.type(), ""))
            .thenComparing(span -> span.type() == null)
            .thenComparing(Span::getFrom, Spans.ORDER));
    List<SortedSpans> groups = new ArrayList<>();
    List<Span> group = new ArrayList<>();
    for (Span span : sorted) {
      if (group.isEmpty() || !Objects.equals(span.type(), group.getLast().type())) {
        group = new ArrayList<>(List.of(span));
        groups.add(new SortedSpans(group));
      } else if (Spans.ORDER.compare(span.getFrom(), group.getLast().getTo()) >= 0) {
        group.add(span);
      } else {
        Span last = group.removeLast();
        group.add(last.endingAt(Comparators.max(last.getTo(), span.getTo(), Spans.ORDER)));
      }
    }
    return groups;
  }

  boolean contains(ByteString key) {
    int found = Collections.binarySearch(Lists.transform(spans, Span::getFrom), key, Spans.ORDER);
    int before = found < 0 ? ~found - 1 : found;
    return before >= 0 && Spans.contains(spans.get(before), key);
  }

  /** The parts of the spans that hold entities with these hashes, which are sorted. */
  static List<Span> narrowed(Iterable<Span> spans, long[] hashes) {
    List<Span> parts = new ArrayList<>();
    for (Span span : spans) {
      int found = Arrays.binarySearch(hashes, span.hash());
      for (int i = found < 0 ? ~found : found;
          i < hashes.length && hashes[i] <= Spans.lastHash(span);
          i++) {
        Span changed = Spans.hashes(hashes[i], hashes[i] + 1);
        parts.add(
            Spans.between(
                Comparators.max(span.getFrom(), changed.getFrom(), Spans.ORDER),
                Comparators.min(span.getTo(), changed.getTo(), Spans.ORDER)));
      }
    }
    return parts;
  }
}
