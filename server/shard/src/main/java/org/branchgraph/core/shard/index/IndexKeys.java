package org.branchgraph.core.shard.index;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Spans;
import org.jspecify.annotations.Nullable;

/**
 * Turns values into keys whose bytes sort as the values do. Several values may share a key: long
 * texts are cut short, and integers become doubles.
 *
 * <pre>
 * key = 'n' double(8) | 't' text 0 | 'f' flag 0
 * </pre>
 */
public final class IndexKeys {
  private static final byte FLAG = 'f';
  private static final byte NUMBER = 'n';
  private static final byte TEXT = 't';
  private static final int TEXT_BYTES_MAX = 128;

  /** Sorts after every byte of UTF-8. */
  static final ByteString PAST_TEXT = ByteString.fromHex("ff");

  private IndexKeys() {}

  /** Null for what is not indexed: bytes, lists and NaN. */
  public static @Nullable ByteString of(Object value) {
    return switch (value) {
      case Boolean flag -> ByteString.copyFrom(new byte[] {FLAG, (byte) (flag ? 2 : 1), 0});
      case Number number -> ofNumber(number.doubleValue());
      case String text -> ofText(ByteString.copyFromUtf8(text));
      default -> null;
    };
  }

  private static @Nullable ByteString ofNumber(double number) {
    if (Double.isNaN(number)) {
      return null;
    }
    long bits = number == 0 ? 0 : Double.doubleToLongBits(number);
    long sortable = bits < 0 ? ~bits : bits | Long.MIN_VALUE;
    return ByteString.copyFrom(
        ByteBuffer.allocate(1 + Long.BYTES).put(NUMBER).putLong(sortable).flip());
  }

  private static ByteString ofText(ByteString text) {
    int most = Math.min(text.size(), TEXT_BYTES_MAX);
    ByteBuffer key = ByteBuffer.allocate(most + 2).put(TEXT);
    for (int i = 0; i < most && text.byteAt(i) != 0; i++) {
      key.put(text.byteAt(i));
    }
    return ByteString.copyFrom(key.put((byte) 0).flip());
  }

  /** The key of what a live record gives the prop; null if it gives it no indexed value. */
  public static @Nullable ByteString inRecord(String prop, ByteString recordKey, ByteString value) {
    ByteString encoded =
        switch (Keys.part(recordKey)) {
          case HEADER -> Records.createdProps(value).get(prop);
          case PROP -> Keys.rest(recordKey).getFirst().equals(prop) ? value : null;
          default -> null;
        };
    return encoded == null ? null : ofEncoded(encoded);
  }

  /** It reads only the start, since a value may have megabytes. */
  private static @Nullable ByteString ofEncoded(ByteString value) {
    CodedInputStream input = value.newCodedInput();
    try {
      return switch (WireFormat.getTagFieldNumber(input.readTag())) {
        case Value.FLAG_FIELD_NUMBER -> of(input.readBool());
        case Value.INTEGER_FIELD_NUMBER -> ofNumber((double) input.readSInt64());
        case Value.REAL_FIELD_NUMBER -> ofNumber(input.readDouble());
        case Value.TEXT_FIELD_NUMBER ->
            ofText(
                ByteString.copyFrom(
                    input.readRawBytes(Math.min(input.readRawVarint32(), TEXT_BYTES_MAX))));
        default -> null;
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The length of the key with which the bytes begin. */
  static int lengthIn(ByteString entry) {
    if (entry.byteAt(0) == NUMBER) {
      return 1 + Long.BYTES;
    }
    int last = 1;
    while (entry.byteAt(last) != 0) {
      last++;
    }
    return last + 1;
  }

  public static KeyInterval between(ByteString low, ByteString high) {
    return KeyInterval.newBuilder().setLow(low).setHigh(high).build();
  }

  /** This key, and the higher ones of its kind. */
  public static KeyInterval atLeast(ByteString key) {
    return between(key, key.substring(0, 1).concat(PAST_TEXT).concat(PAST_TEXT));
  }

  /** This key, and the lower ones of its kind. */
  public static KeyInterval atMost(ByteString key) {
    return between(key.substring(0, 1), key);
  }

  /** The keys of the texts that begin with the text of this key. */
  public static KeyInterval startingWith(ByteString key) {
    return between(key, key.substring(0, key.size() - 1).concat(PAST_TEXT));
  }

  /** If they have nothing in common, its low key is above its high one. */
  public static KeyInterval intersection(KeyInterval one, KeyInterval other) {
    return between(
        Comparators.max(one.getLow(), other.getLow(), Spans.ORDER),
        Comparators.min(one.getHigh(), other.getHigh(), Spans.ORDER));
  }

  public static boolean contains(KeyInterval interval, ByteString key) {
    return Spans.ORDER.compare(interval.getLow(), key) <= 0
        && Spans.ORDER.compare(key, interval.getHigh()) <= 0;
  }
}
