package org.branchgraph.core.graph;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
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
    return upTo(Keys.of(id, first), last);
  }

  /** If the span is the start of what an entity owns, its body and outgoing links; else itself. */
  public static Span widenedToOwned(Span span) {
    if (!isWithinEntity(span)
        || Keys.part(span.getFrom()) != Part.HEADER
        || span.getFrom().size() > Keys.partOffset(span.getFrom()) + 1
        || parts(span) >= 1 << Part.OUT.code()) {
      return span;
    }
    return upTo(span.getFrom(), Part.OUT);
  }

  /** From the start of one part of an entity to the end of another. */
  public static Span upTo(ByteString part, Part last) {
    byte[] to = part.toByteArray();
    to[to.length - 1] = (byte) (last.code() + 1);
    return between(part, UnsafeByteOperations.unsafeWrap(to));
  }

  public static Span links(String id, boolean incoming, @Nullable String type) {
    Part part = incoming ? Part.IN : Part.OUT;
    return of(type == null ? Keys.of(id, part) : Keys.of(id, part, type));
  }

  /** The keys that start with this one, which for a whole key is itself alone. */
  public static Span of(ByteString key) {
    byte[] to = key.toByteArray();
    // A key ends in a part, a zero length or UTF-8, so never in 0xff.
    to[to.length - 1]++;
    return between(key, UnsafeByteOperations.unsafeWrap(to));
  }

  public static Span between(ByteString from, ByteString to) {
    return Span.newBuilder().setFrom(from).setTo(to).build();
  }

  /** For a read of what one layer has written in the span above the stamp. */
  public static Span since(Span span, long stamp) {
    return span.toBuilder().setSince(stamp).build();
  }

  /** What is left of the span after the page, if anything. */
  public static @Nullable Span after(Span span, Page page) {
    return page.getResume().isEmpty() ? null : between(page.getResume(), span.getTo());
  }

  /** The part of the span that the page covers. */
  public static Span covered(Span span, Page page) {
    return page.getResume().isEmpty() ? span : between(span.getFrom(), page.getResume());
  }

  public static boolean contains(Span span, ByteString key) {
    return compare(span.getFrom(), key) <= 0 && compare(key, span.getTo()) < 0;
  }

  /** The hash of the last entity that the span can hold. */
  public static long lastHash(Span span) {
    return Keys.hash(span.getTo()) - (span.getTo().size() == Keys.HASH_BYTES ? 1 : 0);
  }

  public static boolean isWithinEntity(Span span) {
    if (span.getFrom().size() <= END.size()) {
      return false;
    }
    Slice from = Slice.of(span.getFrom());
    Slice to = Slice.of(span.getTo());
    int shared = Keys.partOffset(span.getFrom());
    return from.size() > shared
        && to.size() > shared
        && Arrays.equals(
            from.array, from.from, from.from + shared, to.array, to.from, to.from + shared);
  }

  /** For a span within an entity, a bit for each part that it touches, by the part's code. */
  public static int parts(Span span) {
    int offset = Keys.partOffset(span.getFrom());
    int end = span.getTo().byteAt(offset) + (span.getTo().size() > offset + 1 ? 1 : 0);
    return (1 << end) - (1 << span.getFrom().byteAt(offset));
  }

  /** Whether the span is one of the collector's records, and nothing else. */
  public static boolean isCollectors(Span span) {
    ByteString from = span.getFrom();
    return Keys.isRecord(from) && Keys.part(from).isCollectors() && span.equals(of(from));
  }

  /** A bound above every record of the key's entity, and below the next entity. */
  public static ByteString pastEntity(ByteString key) {
    return key.substring(0, Keys.partOffset(key)).concat(ByteString.fromHex("7f"));
  }

  /** The part of the span that lies before a position. */
  public static Span before(Span span, int layer, long position) {
    long hash = position - Keys.firstPosition(layer);
    return lastHash(span) < hash ? span : between(span.getFrom(), startOfHash(hash));
  }

  /** Where a layer's versions of the span are stored. */
  public static KeyRange stored(int layer, Span span) {
    return new KeyRange(
        Column.GRAPH,
        Keys.storedBound(layer, span.getFrom()),
        Keys.storedBound(layer, span.getTo()));
  }

  private static ByteString startOfHash(long hash) {
    return hash >= HASHES ? END : ByteString.copyFrom(Ints.toByteArray((int) hash));
  }

  private static int compare(ByteString left, ByteString right) {
    return Slice.of(left).compareTo(Slice.of(right));
  }
}
