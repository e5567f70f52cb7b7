package org.branchgraph.core.collector.sweep;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import it.unimi.dsi.fastutil.ints.Int2IntOpenCustomHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHash;
import java.util.Arrays;
import org.branchgraph.core.graph.Keys;

/**
 * Numbers ids, and keeps each in its own bytes and about 20 more: millions of strings would not
 * fit.
 */
final class IdTable {
  static final int MISSING = 0;

  private static final int BYTES_PER_ID = 20;

  private byte[] bytes = {};

  /** Where each id ends. Numbers start at 1. */
  private final IntArrayList ends = IntArrayList.of(0);

  private final Int2IntOpenCustomHashMap numbers = new Int2IntOpenCustomHashMap(new ById());

  int size() {
    return ends.size() - 1;
  }

  long bytes() {
    return end(size()) + (long) size() * BYTES_PER_ID;
  }

  String id(int number) {
    return new String(bytes, start(number), end(number) - start(number), UTF_8);
  }

  /** The id must be missing. */
  int add(String id) {
    int number = append(id);
    numbers.put(number, number);
    return number;
  }

  int find(String id) {
    int probe = append(id);
    int number = numbers.getOrDefault(probe, MISSING);

    ends.removeInt(probe);
    return number;
  }

  private int append(String id) {
    byte[] utf8 = id.getBytes(UTF_8);
    int start = end(size());
    bytes = Bytes.ensureCapacity(bytes, start + utf8.length, start / 2);
    System.arraycopy(utf8, 0, bytes, start, utf8.length);
    ends.add(start + utf8.length);
    return size();
  }

  private int start(int number) {
    return number == MISSING ? 0 : end(number - 1);
  }

  private int end(int number) {
    return ends.getInt(number);
  }

  private final class ById implements IntHash.Strategy {
    @Override
    public int hashCode(int number) {
      return Long.hashCode(Keys.wideHash(bytes, start(number), end(number) - start(number)));
    }

    @Override
    public boolean equals(int one, int other) {
      return Arrays.equals(bytes, start(one), end(one), bytes, start(other), end(other));
    }
  }
}
