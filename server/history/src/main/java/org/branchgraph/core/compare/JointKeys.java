package org.branchgraph.core.compare;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/** The keys that several callers want, in order and each once. Slow to build. */
final class JointKeys {
  private static final int INDEX_BITS = 31;

  private final List<ByteString> distinct = new ArrayList<>();
  private final Map<List<ByteString>, Integer> starts = new IdentityHashMap<>();

  /** For all callers' keys, one caller after another: where each is among the distinct ones. */
  private final int[] places;

  JointKeys(List<List<ByteString>> wanted) {
    List<ByteString> all = new ArrayList<>();
    for (List<ByteString> keys : wanted) {
      starts.put(keys, all.size());
      all.addAll(keys);
    }
    places = new int[all.size()];
    for (int index : order(all)) {
      if (distinct.isEmpty() || !distinct.getLast().equals(all.get(index))) {
        distinct.add(all.get(index));
      }
      places[index] = distinct.size() - 1;
    }
  }

  List<ByteString> distinct() {
    return distinct;
  }

  /** Of the distinct keys' values, those that one caller wanted, in its order. */
  <T> List<@Nullable T> pick(List<ByteString> keys, List<@Nullable T> values) {
    int start = Invariants.present(starts.get(keys), "keys that were asked for");
    List<@Nullable T> picked = new ArrayList<>(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      picked.add(values.get(places[start + i]));
    }
    return picked;
  }

  /** Sorts the hashes as numbers, so that only one entity's keys are ever compared. */
  private static int[] order(List<ByteString> keys) {
    long[] hashed = new long[keys.size()];
    Arrays.setAll(hashed, i -> Keys.hash(keys.get(i)) << INDEX_BITS | i);
    Arrays.sort(hashed);
    int[] order = new int[hashed.length];
    Arrays.setAll(order, i -> (int) hashed[i] & Integer.MAX_VALUE);
    for (int from = 0, to = 0; from < order.length; from = to) {
      while (to < order.length && hashed[to] >> INDEX_BITS == hashed[from] >> INDEX_BITS) {
        to++;
      }
      IntArrays.quickSort(order, from, to, (a, b) -> Spans.ORDER.compare(keys.get(a), keys.get(b)));
    }
    return order;
  }
}
