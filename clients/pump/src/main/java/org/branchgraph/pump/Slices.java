package org.branchgraph.pump;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Range;

/** Cuts ranges at hashes, which no entity's records straddle. */
final class Slices {
  private static final long HASHES = 1L << Integer.SIZE;
  private static final int SLICES_MIN = 256;
  private static final int SLICES_PER_WORKER = 4;

  /** Slices end short of a whole number of pages, so that few leave a rest for another call. */
  private static final double PAGE_SHARE = 0.9;

  private Slices() {}

  /** Cuts up what a first page left of a range, the finer the less of it that page covered. */
  static List<Range> ofRest(Range asked, Range rest) {
    return ofRest(asked, rest, 1 + pages(asked, rest) / SLICES_MIN);
  }

  static List<Range> ofRest(Range asked, Range rest, long pagesPerSlice) {
    long from = hash(rest.getFrom());
    long width = hashes(rest);
    long pages = pages(asked, rest);
    long count = (pages + pagesPerSlice - 1) / pagesPerSlice;
    List<Range> slices = new ArrayList<>();
    Range.Builder slice = rest.toBuilder();
    for (int i = 1; i < count; i++) {
      ByteString cut = key(from + width * i / count);
      slices.add(slice.setTo(cut).build());
      slice = Range.newBuilder().setFrom(cut);
    }
    slices.add(slice.setTo(rest.getTo()).build());
    return slices;
  }

  /** About how many the rest will take. */
  static long pages(Range asked, Range rest) {
    long perPage = Math.max(1, hashes(asked) - hashes(rest));
    return (long) Math.min(hashes(rest), Math.ceil(hashes(rest) / PAGE_SHARE / perPage));
  }

  /** Enough that the workers end together. The partner keeps a receipt for each that has begun. */
  static int countFor(Workers workers) {
    return Math.max(SLICES_MIN, SLICES_PER_WORKER * workers.count());
  }

  static long hashes(Range range) {
    return (range.getTo().isEmpty() ? HASHES : hash(range.getTo())) - hash(range.getFrom());
  }

  static long hash(ByteString key) {
    return key.isEmpty() ? 0 : Integer.toUnsignedLong(key.asReadOnlyByteBuffer().getInt());
  }

  private static ByteString key(long hash) {
    return ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt((int) hash).array());
  }
}
