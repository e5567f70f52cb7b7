package org.branchgraph.core.sync.chunk;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.branchgraph.api.Range;
import org.branchgraph.core.compare.ApiRanges;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.jspecify.annotations.Nullable;

/**
 * Where chunks end. That is between two records, except that the versions of one record may be too
 * large to share a chunk; a bound may therefore also be a data key followed by a stamp. Content may
 * be cut so in any chunk. Any other record goes in <i>pieces</i>, chunks that hold nothing else.
 */
public final class ChunkBounds {
  private ChunkBounds() {}

  /** Where the version lies among bounds. */
  public static ByteString of(Version version) {
    ByteString key = version.getKey();
    return Keys.part(key).isData() ? within(key, version.getStamp()) : key;
  }

  /** Where the record's last piece ends. */
  static ByteString past(ByteString key) {
    return within(key, Long.MAX_VALUE);
  }

  /** Refuses bounds that no chunk could have. */
  public static Span span(Range range) {
    Span all = Spans.all();
    Span span =
        Spans.between(
            range.getFrom().isEmpty() ? all.getFrom() : range.getFrom(),
            range.getTo().isEmpty() ? all.getTo() : range.getTo());
    if (Spans.ORDER.compare(span.getFrom(), span.getTo()) >= 0) {
      throw INVALID_ARGUMENT.because("a range must end after it starts");
    }
    for (ByteString bound : List.of(range.getFrom(), range.getTo())) {
      if (cutKey(bound) == null && !bound.equals(all.getTo())) {
        ApiRanges.span(Range.newBuilder().setFrom(bound).build());
      }
    }
    return span;
  }

  /** The records that have versions in the span. */
  public static Span records(Span span) {
    ByteString from = cutKey(span.getFrom());
    ByteString to = cutKey(span.getTo());
    return Spans.between(
        from == null
            ? span.getFrom()
            : span.getFrom().equals(past(from)) ? Spans.of(from).getTo() : from,
        to == null ? span.getTo() : Spans.of(to).getTo());
  }

  /** The key of the record that has a piece which ends at the bound, if there is one. */
  public static @Nullable ByteString pieceKey(ByteString bound) {
    ByteString key = cutKey(bound);
    return key != null && mayGoInPieces(key) ? key : null;
  }

  static boolean mayGoInPieces(ByteString key) {
    return Keys.part(key).isData() && Keys.part(key) != Part.CONTENT;
  }

  /** The lowest stamp that a version of the record can have in a span which starts in it. */
  static long firstStamp(Span span, ByteString key) {
    ByteString from = span.getFrom();
    return key.equals(cutKey(from))
        ? Longs.fromByteArray(from.substring(key.size()).toByteArray())
        : 0;
  }

  /** The spans that none of the given ones cover. */
  public static List<Span> gaps(Collection<Span> spans) {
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
  public static boolean cutsOwner(ByteString bound) {
    return (ApiRanges.cutsEntity(bound) || cutKey(bound) != null)
        && Keys.part(bound).compareTo(Part.OUT) <= 0;
  }

  private static ByteString within(ByteString key, long stamp) {
    return key.concat(ByteString.copyFrom(Longs.toByteArray(stamp)));
  }

  /** No data key begins another, so a bound cannot be read in two ways. */
  private static @Nullable ByteString cutKey(ByteString bound) {
    ByteString key = bound.substring(0, Math.max(0, bound.size() - Long.BYTES));
    int texts = Keys.countTexts(key);
    boolean whole =
        texts >= 0
            && switch (Keys.part(key)) {
              case HEADER, CONTENT -> texts == 0;
              case PROP -> texts == 1;
              case OUT, IN -> texts == 3;
              default -> false;
            };
    return whole ? key : null;
  }
}
