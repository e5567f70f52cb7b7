package org.branchgraph.core.graph;

import com.google.common.collect.Collections2;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The record keys from one, inclusive, to another, exclusive. {@link Spans} makes and cuts them.
 */
public final class Span {
  final byte[] from;
  final byte[] to;
  private final long since;
  private final @Nullable String type;
  private final boolean own;

  /** Where the part is in both keys, if they are of one entity; else 0. */
  private final int partOffset;

  /** It keeps the arrays. */
  Span(byte[] from, byte[] to) {
    this(from, to, 0, null, false);
  }

  private Span(byte[] from, byte[] to, long since, @Nullable String type, boolean own) {
    this.from = from;
    this.to = to;
    this.since = since;
    this.type = type;
    this.own = own;
    partOffset = sharedEntityBytes(from, to);
  }

  /** The bounds may be any bytes, such as a client's cursor. */
  private static int sharedEntityBytes(byte[] from, byte[] to) {
    int id = Keys.HASH_BYTES + Short.BYTES;
    if (from.length < id) {
      return 0;
    }
    int shared = id + ((from[id - 2] & 0xff) << 8 | from[id - 1] & 0xff);
    return from.length > shared
            && to.length > shared
            && Arrays.equals(from, 0, shared, to, 0, shared)
        ? shared
        : 0;
  }

  public static Span of(SpanMessage message) {
    return new Span(
        message.getFrom().toByteArray(),
        message.getTo().toByteArray(),
        message.getSince(),
        message.hasType() ? message.getType() : null,
        false);
  }

  public static List<Span> of(List<SpanMessage> messages) {
    List<Span> spans = new ArrayList<>(messages.size());
    for (int i = 0; i < messages.size(); i++) {
      spans.add(of(messages.get(i)));
    }
    return spans;
  }

  public static Iterable<SpanMessage> toMessages(Collection<Span> spans) {
    return Collections2.transform(spans, Span::toMessage);
  }

  public SpanMessage toMessage() {
    SpanMessage.Builder message =
        SpanMessage.newBuilder().setFrom(getFrom()).setTo(getTo()).setSince(since);
    return (type == null ? message : message.setType(type)).build();
  }

  public ByteString getFrom() {
    return UnsafeByteOperations.unsafeWrap(from);
  }

  public ByteString getTo() {
    return UnsafeByteOperations.unsafeWrap(to);
  }

  /** The hash of the first entity that it can hold. */
  public long hash() {
    return Integer.toUnsignedLong((int) Slice.INT.get(from, 0));
  }

  /** Where it starts in a layer. */
  public long position(int layer) {
    return Keys.firstPosition(layer) | hash();
  }

  public boolean isWithinEntity() {
    return partOffset > 0;
  }

  int partOffset() {
    return partOffset;
  }

  /** For a span within an entity, a bit for each part that it touches, by the part's code. */
  public int parts() {
    int end = to[partOffset] + (to.length > partOffset + 1 ? 1 : 0);
    return (1 << end) - (1 << from[partOffset]);
  }

  /** Whether it is all of some parts of one entity. */
  public boolean isWholeParts() {
    return partOffset > 0 && from.length == partOffset + 1 && to.length == partOffset + 1;
  }

  /** Whether it is whole parts of one entity, or all of its keys with some prefix, and no more. */
  public boolean isPoint() {
    return isWithinEntity() && since == 0 && type == null && differsOnlyInLastByte();
  }

  private boolean differsOnlyInLastByte() {
    return from.length == to.length && Arrays.mismatch(from, to) == Math.max(0, to.length - 1);
  }

  /** Both bounds, as {@code length of from(2) from to}. Of a point's end it has the last byte. */
  public byte[] packedBounds() {
    int end = differsOnlyInLastByte() ? 1 : to.length;
    byte[] packed = new byte[Short.BYTES + from.length + end];
    Slice.SHORT.set(packed, 0, (short) from.length);
    System.arraycopy(from, 0, packed, Short.BYTES, from.length);
    System.arraycopy(to, to.length - end, packed, packed.length - end, end);
    return packed;
  }

  /** The {@linkplain #isPoint point} that has these {@link #packedBounds}. */
  public static Span unpack(byte[] packed) {
    byte[] from = Arrays.copyOfRange(packed, Short.BYTES, packed.length - 1);
    byte[] to = from.clone();
    to[to.length - 1] = packed[packed.length - 1];
    return new Span(from, to);
  }

  /** A read of one layer leaves out the versions at or below this stamp. */
  public long since() {
    return since;
  }

  /** For a span within an entity. */
  public Span since(long stamp) {
    return new Span(from, to, stamp, type, own);
  }

  /**
   * If set, and the span is read alone, a layer may leave out the entities that it has never given
   * this type. So the result has the headers of the type, but nothing else in it can be trusted.
   */
  public @Nullable String type() {
    return type;
  }

  public Span ofType(String wanted) {
    return new Span(from, to, since, wanted, own);
  }

  /** Whether a transaction reads only the branch's own layer, and gets its tombstones too. */
  public boolean isOwn() {
    return own;
  }

  public Span inOwnLayer() {
    return new Span(from, to, since, type, true);
  }

  public Span startingAt(ByteString key) {
    return new Span(key.toByteArray(), to, since, type, own);
  }

  public Span endingAt(ByteString key) {
    return new Span(from, key.toByteArray(), since, type, own);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Span span
        && Arrays.equals(from, span.from)
        && Arrays.equals(to, span.to)
        && since == span.since
        && Objects.equals(type, span.type)
        && own == span.own;
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(from) + Arrays.hashCode(to);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(from) + ".." + HexFormat.of().formatHex(to);
  }
}
