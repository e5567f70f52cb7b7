package org.branchgraph.core.sync;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.branchgraph.api.Range;
import org.branchgraph.core.compare.Ranges;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.jspecify.annotations.Nullable;

/**
 * Where chunks end. That is between two records, except that the versions of one content record may
 * be too large to share a chunk; a bound may therefore also be a content key followed by a stop.
 */
final class Bounds {
  private Bounds() {}

  /** Where the version lies among bounds. */
  static ByteString of(Version version) {
    return Keys.part(version.getKey()) == Part.CONTENT
        ? version.getKey().concat(ByteString.copyFrom(Longs.toByteArray(version.getStamp())))
        : version.getKey();
  }

  /** Refuses bounds that no chunk could have. */
  static Span span(Range range) {
    Span all = Spans.all();
    Span span =
        Spans.between(
            range.getFrom().isEmpty() ? all.getFrom() : range.getFrom(),
            range.getTo().isEmpty() ? all.getTo() : range.getTo());
    if (Spans.ORDER.compare(span.getFrom(), span.getTo()) >= 0) {
      throw INVALID_ARGUMENT.because("a range must end after it starts");
    }
    Ranges.span(Ranges.of(records(span)));
    return span;
  }

  /** The records that have versions in the span. */
  static Span records(Span span) {
    ByteString from = contentKey(span.getFrom());
    ByteString to = contentKey(span.getTo());
    return Spans.between(
        from == null ? span.getFrom() : from, to == null ? span.getTo() : Spans.of(to).getTo());
  }

  /** The spans that none of the given ones cover. */
  static List<Span> gaps(Collection<Span> spans) {
    List<Span> gaps = new ArrayList<>();
    ByteString reached = Spans.all().getFrom();
    for (Span span :
        spans.stream().sorted(Comparator.comparing(Span::getFrom, Spans.ORDER)).toList()) {
      if (Spans.ORDER.compare(reached, span.getFrom()) < 0) {
        gaps.add(Spans.between(reached, span.getFrom()));
      }
      reached = Comparators.max(reached, span.getTo(), Spans.ORDER);
    }
    if (!reached.equals(Spans.all().getTo())) {
      gaps.add(Spans.between(reached, Spans.all().getTo()));
    }
    return gaps;
  }

  /** Whether the bound may have records that count toward an owner's hash on both its sides. */
  static boolean cutsOwner(ByteString bound) {
    return Ranges.cutsEntity(bound) && Keys.part(bound).compareTo(Part.OUT) <= 0;
  }

  private static @Nullable ByteString contentKey(ByteString bound) {
    ByteString key = bound.substring(0, Math.max(0, bound.size() - Long.BYTES));
    return Keys.countTexts(key) == 0 && Keys.part(key) == Part.CONTENT ? key : null;
  }
}
