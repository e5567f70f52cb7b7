package org.branchgraph.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ByteCacheTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({"1, 8192, 20", "200000, 16, 5000", "200000, 600, 1000", "4000000, 3000, 5000"})
  void hasTheLastValueOfAKeyOrNoneAndNeverOneThatWasGone(int bytes, int valueMax, int keys) {
    ByteCache cache = new ByteCache(Arena.ofAuto(), bytes);
    Map<Long, byte[]> model = new HashMap<>();
    int hits = 0;
    for (int step = 0; step < 200_000; step++) {
      long key = random.nextLong(keys);
      switch (random.nextInt(8)) {
        case 0 -> {
          cache.remove(key);
          model.remove(key);
        }
        case 1, 2, 3 -> {
          byte[] value = new byte[random.nextInt(valueMax + 1)];
          random.nextBytes(value);
          cache.put(key, value);
          model.put(key, value);
          assertThat(Arrays.equals(cache.peek(key), value)).isTrue();
        }
        default -> {
          byte[] found = cache.get(key);
          if (found == null) {
            model.remove(key);
          } else {
            hits++;
            assertThat(Arrays.equals(found, model.get(key))).isTrue();
          }
        }
      }
    }
    assertThat(hits).isGreaterThan(10_000);
  }

  @Test
  void keepsWhatIsReadThroughAFloodAndStaysWithinItsSize() {
    ByteCache cache = new ByteCache(Arena.ofAuto(), 4 << 20);
    LongStream.range(0, 1000).forEach(key -> cache.put(key, new byte[100]));
    for (long key = 1000; key < 300_000; key++) {
      cache.put(key, new byte[100]);
      assertThat(cache.get(key % 1000)).isNotNull();
    }

    long kept = LongStream.range(0, 300_000).filter(key -> cache.peek(key) != null).count();
    assertThat(kept * 100).isBetween(2L << 20, 4L << 20);
  }

  @Test
  void aLargeCacheTakesItsMemoryBitByBitAndLosesNothingAsItGrows() {
    Arena arena = Arena.ofAuto();
    AtomicLong taken = new AtomicLong();
    ByteCache cache =
        new ByteCache(
            (bytes, alignment) -> {
              taken.addAndGet(bytes);
              return arena.allocate(bytes, alignment);
            },
            512 << 20);

    for (long key = 1; key <= 1_000_000; key++) {
      cache.put(key, new byte[8]);
      if (key % 10_000 == 0) {
        assertThat(taken.getAndSet(0)).isLessThan(6 << 20);
      }
    }

    assertThat(LongStream.rangeClosed(1, 1_000_000).filter(key -> cache.peek(key) == null))
        .isEmpty();
  }

  @Test
  void aValueThatKeepsChangingEvictsNothing() {
    ByteCache cache = new ByteCache(Arena.ofAuto(), 200_000);
    cache.put(1, new byte[100]);
    for (int step = 0; step < 100_000; step++) {
      cache.put(2, new byte[step / 25]);
    }

    assertThat(cache.peek(1)).isNotNull();
  }

  @Test
  void theBitsOfAMissingValueAreAllSet() {
    ByteCache cache = new ByteCache(Arena.ofAuto(), 200_000);
    cache.put(1, new byte[16]);

    assertThat(cache.words(1).setBits(1, 5)).isZero();
    assertThat(cache.words(1).setBits(1, 2)).isEqualTo(5);
    assertThat(cache.words(1).get(1)).isEqualTo(7);
    assertThat(cache.words(1).get(0)).isZero();
    assertThat(cache.words(2).setBits(0, 1)).isEqualTo(-1);
    assertThat(cache.words(2).get(0)).isEqualTo(-1);
  }

  @Test
  void wordsFollowTheirValueAsItMovesGoesAndComesBack() {
    ByteCache cache = new ByteCache(Arena.ofAuto(), 200_000);
    List<CachedWords> words = LongStream.range(0, 300).mapToObj(cache::words).toList();
    for (int step = 0; step < 200_000; step++) {
      int key = random.nextInt(words.size());
      long former = firstWord(cache, key);
      switch (random.nextInt(8)) {
        case 0 -> cache.remove(key);
        case 1, 2 -> {
          byte[] value = new byte[random.nextInt(Long.BYTES, 2000)];
          random.nextBytes(value);
          cache.put(key, value);
        }
        case 3, 4 -> {
          long bit = 1L << random.nextInt(Long.SIZE);
          assertThat(words.get(key).setBits(0, bit)).isEqualTo(former);
          assertThat(firstWord(cache, key)).isEqualTo(former | bit);
        }
        default -> assertThat(words.get(key).get(0)).isEqualTo(former);
      }
    }
  }

  private static long firstWord(ByteCache cache, long key) {
    byte[] value = cache.peek(key);
    return value == null ? -1 : ByteBuffer.wrap(value).order(ByteOrder.nativeOrder()).getLong();
  }
}
