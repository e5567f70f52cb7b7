package org.branchgraph.core.query.table;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Invariants;

/** Some entities in the order of their hashes, with their types and some of their props. */
public final class EntityTable {
  private final int[] hashes;
  private final Texts ids;
  private final PropColumn types;
  private final Map<String, PropColumn> columns;
  private final BitSet flagged;

  EntityTable(
      int[] hashes, Texts ids, PropColumn types, Map<String, PropColumn> columns, BitSet flagged) {
    this.hashes = hashes;
    this.ids = ids;
    this.types = types;
    this.columns = columns;
    this.flagged = flagged;
  }

  public static long hashOf(ByteString id) {
    return Keys.hashAt(Keys.wideHash(id.toByteArray(), 0, id.size()));
  }

  public int size() {
    return hashes.length;
  }

  public long hash(int row) {
    return Integer.toUnsignedLong(hashes[row]);
  }

  public ByteString id(int row) {
    return ids.get(row);
  }

  /** Of the first so many rows. */
  public List<String> ids(int[] rows, int count) {
    return ids.strings(rows, count);
  }

  public PropColumn types() {
    return types;
  }

  public Set<String> props() {
    return columns.keySet();
  }

  public PropColumn column(String prop) {
    return Invariants.present(columns.get(prop), "a column");
  }

  /** At least the rows that the collector has flagged. */
  public IntStream flagged() {
    return flagged.stream();
  }

  /** The first row with this hash or a higher one, or else the size. */
  public int firstFrom(long hash) {
    return firstFrom(hash, hashes.length, this::hash);
  }

  /** The same, given a row that is near it. */
  public int firstFrom(long hash, int guess) {
    return firstFrom(hash, Math.min(guess, hashes.length), hashes.length, this::hash);
  }

  /** The same among any ascending hashes. They are spread evenly, so it starts from a guess. */
  public static int firstFrom(long hash, int count, IntToLongFunction hashAt) {
    return firstFrom(hash, (int) (hash * count / Spans.HASHES), count, hashAt);
  }

  private static int firstFrom(long hash, int guess, int count, IntToLongFunction hashAt) {
    int low = guess;
    int high = low;
    for (int step = 16; low > 0 && hashAt.applyAsLong(low - 1) >= hash; step *= 4) {
      high = low;
      low = Math.max(0, low - step);
    }
    for (int step = 16; high < count && hashAt.applyAsLong(high) < hash; step *= 4) {
      low = high;
      high = Math.min(count, high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (hashAt.applyAsLong(middle) < hash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  static ByteString idIn(ByteString key) {
    return key.substring(Keys.HASH_BYTES + Short.BYTES, Keys.partOffset(key));
  }

  /** Negative if it has no such entity. */
  public int rowOf(ByteString id) {
    return rowOf(id, hashOf(id));
  }

  public int rowOf(ByteString id, long hash) {
    for (int row = firstFrom(hash); row < size() && hash(row) == hash; row++) {
      if (id(row).equals(id)) {
        return row;
      }
    }
    return -1;
  }

  /** Of those that it has. */
  public IntStream rowsOf(Collection<String> wanted) {
    return wanted.stream()
        .mapToInt(id -> rowOf(ByteString.copyFromUtf8(id)))
        .filter(row -> row >= 0);
  }

  public long bytes() {
    return (Integer.BYTES + 1L) * size()
        + ids.bytes()
        + types.bytes()
        + columns.values().stream().mapToLong(PropColumn::bytes).sum();
  }
}
