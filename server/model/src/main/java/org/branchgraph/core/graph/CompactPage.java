package org.branchgraph.core.graph;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.LengthPrefix;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Page} in about half of its bytes, for caches and the wire. A record leaves out what its
 * key shares with the key before, or with the start of the span, and a stamp that repeats.
 *
 * <pre>
 * page   = varint(records) varint(their bytes in a Page) varint(resume bytes) resume record*
 * record = varint(4 * shared key bytes + 2 if it has a stamp + 1 if live)
 *          varint(other key bytes) varint(value bytes) [stamp(8)] key value
 * </pre>
 */
public final class CompactPage {
  private static final int LIVE = 1;
  private static final int STAMPED = 2;
  private static final int FLAG_BITS = 2;
  private static final int VARINTS_BYTES_MAX = 15;
  private static final int FIRST_BYTES_OF_A_PART = 256;

  private final byte[] array;
  private final int from;
  private final int to;

  /** It shares the array. */
  public CompactPage(byte[] array, int from, int to) {
    this.array = array;
    this.from = from;
    this.to = to;
  }

  /** The page must have no content. */
  public static CompactPage of(Page page, Span span) {
    ByteString resume = page.getResume();
    byte[] out = new byte[page.bytes() + resume.size() + VARINTS_BYTES_MAX * (1 + page.getCount())];
    int at = putVarints(out, 0, page.getCount(), page.bytes(), resume.size());
    resume.copyTo(out, at);
    at += resume.size();

    byte[] last = span.from;
    int lastStart = 0;
    int lastEnd = last.length;
    long stamp = 0;
    for (PageCursor record = PageCursor.of(page); record.valid(); record.next()) {
      Invariants.check(record.recordEnd == record.valueEnd, "a compact page has no content");
      int key = record.keyStart();
      int differs = Arrays.mismatch(last, lastStart, lastEnd, record.array, key, record.keyEnd);
      int own = differs < 0 ? record.keyEnd : key + differs;
      int flags = (record.stamp() == stamp ? 0 : STAMPED) | (record.isLive() ? LIVE : 0);
      int sharing = (own - key) << FLAG_BITS | flags;
      at = putVarints(out, at, sharing, record.keyEnd - own, record.valueEnd - record.keyEnd);
      if (record.stamp() != stamp) {
        stamp = record.stamp();
        Slice.LONG.set(out, at, stamp);
        at += Long.BYTES;
      }
      System.arraycopy(record.array, own, out, at, record.valueEnd - own);
      at += record.valueEnd - own;

      last = record.array;
      lastStart = key;
      lastEnd = record.keyEnd;
    }
    return new CompactPage(out, 0, at);
  }

  private static int putVarints(byte[] out, int at, int first, int second, int third) {
    int next = LengthPrefix.write(out, at, first);
    return LengthPrefix.write(out, LengthPrefix.write(out, next, second), third);
  }

  public int bytes() {
    return to - from;
  }

  /** What the whole {@link Page} takes. */
  public int expandedBytes() {
    return new Expansion().wholeBytes;
  }

  public void copyTo(ByteBuffer out) {
    out.put(array, from, bytes());
  }

  /** Given the span that it was made with. */
  public Page expand(Span span) {
    return Invariants.present(expandPart(span, span), "a compact page that is whole");
  }

  /**
   * As {@link Pages#within}. The bytes may be cut off anywhere, and it returns null if that is
   * before the part has ended.
   */
  public @Nullable Page expandPart(Span span, Span part) {
    return new Expansion().run(span, part);
  }

  private final class Expansion {
    private int at = from;
    private final int records = varint();
    private final int wholeBytes = varint();

    @Nullable Page run(Span span, Span part) {
      int resumeBytes = varint();
      if (at + resumeBytes > to) {
        return null;
      }
      ByteString resume = resumeWithin(part, resumeBytes);
      boolean skips = !Arrays.equals(part.from, span.from);
      boolean stops = !Arrays.equals(part.to, span.to);
      byte[] out =
          new byte[skips || stops ? Math.min(wholeBytes, FIRST_BYTES_OF_A_PART) : wholeBytes];
      int size = 0;
      int count = 0;

      byte[] last = span.from;
      int lastStart = 0;
      long stamp = 0;
      for (int i = 0; i < records; i++) {
        int sharing = varint();
        int own = varint();
        int value = varint();
        boolean stamped = (sharing & STAMPED) != 0;
        if (at + (stamped ? Long.BYTES : 0) + own > to) {
          return null;
        } else if (stamped) {
          stamp = (long) Slice.LONG.get(array, at);
          at += Long.BYTES;
        }

        // A key that is skipped lies where the next one is put together.
        int shared = sharing >>> FLAG_BITS;
        int key = size + PageCursor.HEADER_BYTES;
        int keyEnd = key + shared + own;
        out = withRoom(out, keyEnd);
        System.arraycopy(last, lastStart, out, key, shared);
        System.arraycopy(array, at, out, key + shared, own);
        last = out;
        lastStart = key;
        at += own + value;

        skips = skips && isBelow(out, key, keyEnd, part.from);
        if (stops && !isBelow(out, key, keyEnd, part.to)) {
          break;
        } else if (at > to) {
          return null;
        } else if (!skips) {
          out = withRoom(out, keyEnd + value);
          int length = (sharing & LIVE) != 0 ? value : ~value;
          PageWriter.putHeader(out, size, shared + own, length, stamp);
          System.arraycopy(array, at - value, out, keyEnd, value);
          size = keyEnd + value;
          count++;
        }
      }
      return Pages.of(out, 0, size, count, resume);
    }

    private ByteString resumeWithin(Span part, int length) {
      at += length;
      return length > 0 && isBelow(array, at - length, at, part.to)
          ? ByteString.copyFrom(array, at - length, length)
          : ByteString.EMPTY;
    }

    private byte[] withRoom(byte[] out, int bytes) {
      return bytes <= out.length
          ? out
          : Arrays.copyOf(out, Math.min(wholeBytes, Math.max(bytes, 2 * out.length)));
    }

    private static boolean isBelow(byte[] key, int start, int end, byte[] bound) {
      return Arrays.compareUnsigned(key, start, end, bound, 0, bound.length) < 0;
    }

    /** One that is cut off leaves the position beyond the end. */
    private int varint() {
      int value = 0;
      for (int shift = 0; at++ < to; shift += 7) {
        value |= (array[at - 1] & 0x7f) << shift;
        if (array[at - 1] >= 0) {
          break;
        }
      }
      return value;
    }
  }
}
