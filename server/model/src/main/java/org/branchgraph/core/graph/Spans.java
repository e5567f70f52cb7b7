package org.branchgraph.core.graph;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.jspecify.annotations.Nullable;

/** Ranges of record keys. */
public final class Spans {
  /** The order of record keys. */
  public static final Comparator<ByteString> ORDER = Spans::compare;

  /** One more than the highest hash. */
  public static final long HASHES = 1L << 32;

  private static final ByteString END = ByteString.fromHex("ffffffffff");

  private Spans() {}

  public static Span all() {
    return hashes(0, HASHES);
  }

  /** The entities with hashes from one, inclusive, to another, exclusive. */
  public static Span hashes(long from, long to) {
    return between(startOfHash(from), startOfHash(to));
  }

  public static Span entity(String id, Part first, Part last) {
    return upTo(Keys.encode(id, first), last);
  }

  /** If the span is the start of what an entity owns, its body and outgoing links; else itself. */
  public static Span widenedToOwned(Span span) {
    boolean isStart =
        span.isWithinEntity()
            && span.from[span.from.length - 1] == Part.HEADER.code()
            && span.from.length == span.partOffset() + 1;
    return isStart && span.parts() < 1 << Part.OUT.code() ? upTo(span.from, Part.OUT) : span;
  }

  /** From the start of one part of an entity to the end of another. */
  public static Span upTo(ByteString part, Part last) {
    return upTo(part.toByteArray(), last);
  }

  private static Span upTo(byte[] part, Part last) {
    byte[] to = part.clone();
    to[to.length - 1] = (byte) (last.code() + 1);
    return new Span(part, to);
  }

  public static Span links(String id, boolean incoming, @Nullable String type) {
    Part part = incoming ? Part.IN : Part.OUT;
    return withPrefix(type == null ? Keys.encode(id, part) : Keys.encode(id, part, type));
  }

  /** The keys that start with this one, which for a whole key is itself alone. */
  public static Span of(ByteString key) {
    return withPrefix(key.toByteArray());
  }

  private static Span withPrefix(byte[] key) {
    byte[] to = key.clone();
    // A key ends in a part, a zero length or UTF-8, so never in 0xff.
    to[to.length - 1]++;
    return new Span(key, to);
  }

  public static Span between(ByteString from, ByteString to) {
    return new Span(from.toByteArray(), to.toByteArray());
  }

  /** What is left of the span after the page, if anything. */
  public static @Nullable Span after(Span span, Page page) {
    return page.isLast() ? null : new Span(page.getResume().toByteArray(), span.to);
  }

  /** The part of the span that the page covers. */
  public static Span covered(Span span, Page page) {
    return page.isLast() ? span : span.endingAt(page.getResume());
  }

  public static boolean contains(Span span, ByteString key) {
    return compare(span.getFrom(), key) <= 0 && compare(key, span.getTo()) < 0;
  }

  /** For one that comes from a client: it is not empty, and any parts that it names exist. */
  public static boolean isWellFormed(Span span) {
    int part = span.partOffset();
    return Math.min(span.from.length, span.to.length) >= Keys.HASH_BYTES
        && compare(span.getFrom(), span.getTo()) < 0
        && compare(span.getTo(), END) <= 0
        && (part == 0
            || (Byte.toUnsignedInt(span.from[part]) < Part.COUNT
                && Byte.toUnsignedInt(span.to[part]) <= Part.COUNT));
  }

  /** The hash of the last entity that the span can hold. */
  public static long lastHash(Span span) {
    return Integer.toUnsignedLong((int) Slice.INT.get(span.to, 0))
        - (span.to.length == Keys.HASH_BYTES ? 1 : 0);
  }

  /** Whether the span is one of the collector's records, and nothing else. */
  public static boolean isCollectors(Span span) {
    if (!span.isWholeParts() || Integer.bitCount(span.parts()) != 1) {
      return false;
    }
    byte code = span.from[span.partOffset()];
    return code >= 0 && code < Part.COUNT && Part.of(code).isCollectors();
  }

  /** A bound above every record of the key's entity, and below the next entity. */
  public static ByteString pastEntity(ByteString key) {
    return key.substring(0, Keys.partOffset(key)).concat(ByteString.fromHex("7f"));
  }

  /** The part of the span that lies before a position. */
  public static Span before(Span span, int layer, long position) {
    long hash = position - Keys.firstPosition(layer);
    return lastHash(span) < hash ? span : span.endingAt(startOfHash(hash));
  }

  /** Where a layer's versions of the span are stored. */
  public static KeyRange stored(int layer, Span span) {
    return new KeyRange(
        Column.GRAPH, Keys.storedBound(layer, span.from), Keys.storedBound(layer, span.to));
  }

  private static ByteString startOfHash(long hash) {
    return hash >= HASHES ? END : ByteString.copyFrom(Ints.toByteArray((int) hash));
  }

  private static int compare(ByteString left, ByteString right) {
    return Slice.of(left).compareTo(Slice.of(right));
  }
}
