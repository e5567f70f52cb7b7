package org.branchgraph.core.compare;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.ByteString;
import org.branchgraph.api.Range;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;

/** Translates between the API's ranges and spans, and vets their bounds. */
public final class ApiRanges {

  private ApiRanges() {}

  public static Span span(Range range) {
    Span all = Spans.all();
    Span span =
        Spans.between(bound(range.getFrom(), all.getFrom()), bound(range.getTo(), all.getTo()));
    if (Spans.ORDER.compare(span.getFrom(), span.getTo()) >= 0) {
      throw INVALID_ARGUMENT.because("a range must end after it starts");
    }
    return span;
  }

  public static Range of(Span span) {
    Range.Builder range = Range.newBuilder().setFrom(span.getFrom());
    return (span.getTo().equals(Spans.all().getTo()) ? range : range.setTo(span.getTo())).build();
  }

  /** Whether the bound lies between two records of one entity. */
  public static boolean cutsEntity(ByteString bound) {
    return Keys.isRecord(bound) && Keys.part(bound) != Part.HEADER;
  }

  private static ByteString bound(ByteString given, ByteString ifEmpty) {
    if (!given.isEmpty() && given.size() != Keys.HASH_BYTES && Keys.countTexts(given) < 0) {
      throw INVALID_ARGUMENT.because(
          "a range must be cut at four-byte hashes, or be a page's rest");
    }
    return given.isEmpty() ? ifEmpty : given;
  }
}
