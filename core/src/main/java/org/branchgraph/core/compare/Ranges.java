package org.branchgraph.core.compare;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.ByteString;
import org.branchgraph.api.Range;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;

/** Translates between the API's ranges and spans, and vets keys that come from outside. */
public final class Ranges {
  private static final int HASH_BYTES = 4;
  private static final int LENGTH_BYTES = 2;
  private static final int PARTS = Part.values().length;

  private Ranges() {}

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
    return bound.size() > HASH_BYTES + LENGTH_BYTES && Keys.part(bound) != Part.HEADER;
  }

  /** Whether the two keys belong to one entity. */
  public static boolean sameEntity(ByteString key, ByteString other) {
    int length = Keys.partOffset(key);
    if (other.size() <= length) {
      return false;
    }
    for (int i = 0; i < length; i++) {
      if (key.byteAt(i) != other.byteAt(i)) {
        return false;
      }
    }
    return true;
  }

  /** How many texts follow the part, or -1 if the bytes are not laid out as a key. */
  public static int texts(ByteString key) {
    int at = skipText(key, HASH_BYTES);
    if (at >= key.size() || key.byteAt(at) < 0 || key.byteAt(at) >= PARTS) {
      return -1;
    }
    int texts = 0;
    for (at++; at < key.size(); at = skipText(key, at)) {
      texts++;
    }
    return at == key.size() ? texts : -1;
  }

  private static int skipText(ByteString key, int at) {
    if (at + LENGTH_BYTES > key.size()) {
      return Integer.MAX_VALUE;
    }
    int length = (key.byteAt(at) & 0xff) << Byte.SIZE | (key.byteAt(at + 1) & 0xff);
    return length > Limits.NAME_BYTES_MAX ? Integer.MAX_VALUE : at + LENGTH_BYTES + length;
  }

  private static ByteString bound(ByteString given, ByteString ifEmpty) {
    if (!given.isEmpty() && given.size() != HASH_BYTES && texts(given) < 0) {
      throw INVALID_ARGUMENT.because(
          "a range must be cut at four-byte hashes, or be a page's rest");
    }
    return given.isEmpty() ? ifEmpty : given;
  }
}
