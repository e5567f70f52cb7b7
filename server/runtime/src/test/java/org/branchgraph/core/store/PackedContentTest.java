package org.branchgraph.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedContentTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 255, 256, 7500, 65_535, 65_536, 65_537, 300_000, 2_000_000})
  void contentComesBackAndTakesLittleMoreThanItsNoise(int length) {
    for (int noise : new int[] {0, length / 2, length}) {
      byte[] content = content(length, noise);
      byte[] packed = PackedContent.pack(content);

      assertThat(PackedContent.isWhole(packed)).isTrue();
      assertThat(PackedContent.contentBytes(packed)).isEqualTo(length);
      assertThat(PackedContent.unpack(packed)).isEqualTo(content);
      assertThat(packed.length).isLessThan(noise + 300 + length / 2000);
    }
  }

  @Test
  void everyFlippedBitAndEveryCutShows() {
    byte[] packed = PackedContent.pack(content(140_000, 300));
    for (int at = 0; at < packed.length; at++) {
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] damaged = packed.clone();
        damaged[at] ^= (byte) (1 << bit);
        assertThat(PackedContent.isWhole(damaged)).as("bit %d of byte %d", bit, at).isFalse();
      }
      assertThat(PackedContent.isWhole(Arrays.copyOf(packed, at))).isFalse();
      assertThat(PackedContent.isWhole(new byte[at])).isFalse();
    }
  }

  private static byte[] content(int length, int noise) {
    byte[] bytes = new byte[noise];
    new Random(length).nextBytes(bytes);
    return Arrays.copyOf(bytes, length);
  }
}
