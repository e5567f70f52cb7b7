package org.branchgraph.core.image;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.branchgraph.core.view.LayerImages;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class EntityRosterTest {
  private static final int NUMBERS = 40_000_000;
  private static final int LISTED = 7;

  @Test
  void pagesCarryARosterWithTenMillionGapsWhole() {
    SplittableRandom random = new SplittableRandom(1);
    // The numbers straddle the sign bit of their low half.
    long first = (1L << 31) - NUMBERS / 2;
    RoaringBitmap lows = RoaringBitmap.bitmapOfRange(first, first + NUMBERS);
    random.longs(NUMBERS / 3, first, first + NUMBERS).forEach(gap -> lows.remove((int) gap));
    RoaringBitmap hashes = RoaringBitmap.bitmapOf(random.ints(100_000).sorted().toArray());
    RosterMessage.Builder whole = RosterMessage.newBuilder().setUnknownHashes(encode(hashes));
    whole.addSeriesBuilder().setStem("r").setLows(encode(lows));
    EntityRoster kept = new EntityRoster();
    kept.addAll(whole.build());

    List<List<EntityRoster.Slice>> pages = kept.paginate();
    EntityRoster copy = new EntityRoster();
    for (List<EntityRoster.Slice> page : pages) {
      assertThat(kept.page(page).getSerializedSize()).isLessThan(3 << 20);
      copy.addAll(kept.page(page));
    }

    assertThat(pages).hasSizeGreaterThan(3);
    assertThat(copy.heapBytes()).isLessThan(6 << 20);
    assertThat(copy.toMessage().build()).isEqualTo(kept.toMessage().build());
    for (long number : random.longs(100_000, first - 1000, first + NUMBERS + 1000).toArray()) {
      long hash = new SplitId("r", number).hash();
      int expected = lows.contains((int) number) ? LISTED : LayerImages.ABSENT;
      assertThat(copy.bodyBytes("r" + number, hash, LISTED))
          .isEqualTo(hashes.contains((int) hash) ? LayerImages.UNKNOWN : expected);
    }
  }

  private static ByteString encode(RoaringBitmap set) {
    ByteBuffer bytes = ByteBuffer.allocate(set.serializedSizeInBytes());
    set.serialize(bytes);
    return ByteString.copyFrom(bytes.array());
  }
}
