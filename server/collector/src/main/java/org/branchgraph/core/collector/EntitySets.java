package org.branchgraph.core.collector;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.LongConsumer;
import org.branchgraph.core.graph.Keys;

/**
 * A dry run's sets of entities, within a bound on their memory. Forks mostly share their garbage,
 * so each id is numbered once, and a set has a bit for each of its numbers.
 */
final class EntitySets {
  /** Twelve bytes, in a table that may have just doubled. */
  private static final int BYTES_PER_ENTRY = 32;

  private final Long2IntMap numbers = new Long2IntOpenHashMap();
  private final long bytesMax;
  private final LongConsumer claim;
  private long bytes;

  /**
   * @param claim is told what they take in all, and may wait
   */
  EntitySets(long bytesMax, LongConsumer claim) {
    this.bytesMax = bytesMax;
    this.claim = claim;
  }

  /** Counts more memory, and throws past the bound. A negative number gives some back. */
  void hold(long more) {
    bytes += more;
    if (more > 0 && bytes > bytesMax) {
      throw INVALID_ARGUMENT.because(
          "a dry run over this much garbage needs more than %s MiB; give the nodes larger heaps"
              .formatted(bytesMax >> 20));
    } else if (more > 0) {
      claim.accept(bytes);
    }
  }

  /** One set. */
  final class Members implements AutoCloseable {
    private final Int2LongMap words = new Int2LongOpenHashMap();

    /** Returns whether it was new. */
    boolean add(String id) {
      byte[] name = id.getBytes(UTF_8);
      int entries = numbers.size() + words.size();
      int number =
          numbers.computeIfAbsent(Keys.wideHash(name, 0, name.length), _ -> numbers.size());
      long bit = 1L << (number % Long.SIZE);
      long word = words.get(number / Long.SIZE);
      words.put(number / Long.SIZE, word | bit);
      hold((long) BYTES_PER_ENTRY * (numbers.size() + words.size() - entries));
      return (word & bit) == 0;
    }

    @Override
    public void close() {
      hold((long) -BYTES_PER_ENTRY * words.size());
    }
  }
}
