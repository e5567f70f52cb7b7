package org.branchgraph.pump;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Range;

/** Cuts ranges at hashes, which no entity's records straddle. */
final class Slices {
  private static final long HASHES = 1L << Integer.SIZE;
  private static final int SLICES_MAX = 256;

  /** Slices end short of a whole number of pages, so that few leave a rest for another call. */
  private static final double PAGE_SHARE = 0.9;

  private Slices() {}

  /** Cuts up what a first page left of a range, the finer the less of it that page covered. */
  static List<Range> ofRest(Range asked, Range rest) {
    long from = hash(rest.getFrom());
    long width = (rest.getTo().isEmpty() ? HASHES : hash(rest.getTo())) - from;
    long perPage = Math.max(1, from - hash(asked.getFrom()));
    long pages = (long) Math.min(width, Math.ceil(width / PAGE_SHARE / perPage));
    long pagesPerSlice = 1 + pages / SLICES_MAX;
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

  private static long hash(ByteString key) {
    return key.isEmpty() ? 0 : Integer.toUnsignedLong(key.asReadOnlyByteBuffer().getInt());
  }

  private static ByteString key(long hash) {
    return ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt((int) hash).array());
  }
}
