package org.branchgraph.sim.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.sim.Seeds;
import org.junit.jupiter.api.Test;

class SimStoreTest {
  private static final KeyRange ALL = new KeyRange(Column.GRAPH, key(0), key(255));

  @Test
  void cursorsSeeASortedMapAsItWasWhenTheyOpened() {
    Seeds.forEach(1, seed -> compareWithMap(new SplittableRandom(seed)));
  }

  private static void compareWithMap(SplittableRandom random) {
    SimStore store = new SimStore(random, new StepMeter());
    TreeMap<Integer, Integer> model = new TreeMap<>();
    for (int step = 0; step < 3000; step++) {
      Cursor cursor = store.scan(ALL);
      List<Map.Entry<Integer, Integer>> before = new ArrayList<>(new TreeMap<>(model).entrySet());
      int key = random.nextInt(240);
      Batch batch = new Batch();
      if (step % 50 == 0) {
        batch.clear(new KeyRange(Column.GRAPH, key(key), key(key + 15)));
        model.subMap(key, key + 15).clear();
      } else if (step % 3 == 0) {
        batch.delete(Column.GRAPH, key(key));
        model.remove(key);
      } else {
        batch.put(Column.GRAPH, key(key), key(step % 200));
        model.put(key, step % 200);
      }
      store.write(batch);
      assertThat(rest(cursor)).isEqualTo(before);
      assertThat(store.approximateBytes(new KeyRange(Column.GRAPH, key(50), key(150))))
          .isEqualTo(2L * model.subMap(50, 150).size());
    }
  }

  @Test
  void aCrashLosesAnyTailOfTheUnflushedBatches() {
    Set<Integer> survivors = new HashSet<>();
    for (int seed = 0; seed < 200; seed++) {
      SimStore store = new SimStore(new SplittableRandom(seed), new StepMeter());
      for (int i = 0; i < 5; i++) {
        Batch batch = new Batch();
        batch.put(Column.GRAPH, key(i), key(i));
        store.write(batch);
        if (i == 1) {
          store.flush();
        }
      }
      store.crash();
      List<Map.Entry<Integer, Integer>> left = rest(store.scan(ALL));
      assertThat(left.getLast().getKey()).isEqualTo(left.size() - 1);
      survivors.add(left.size());
    }
    assertThat(survivors).containsExactlyInAnyOrder(2, 3, 4, 5);
  }

  private static byte[] key(int value) {
    return new byte[] {(byte) value};
  }

  private static List<Map.Entry<Integer, Integer>> rest(Cursor cursor) {
    List<Map.Entry<Integer, Integer>> entries = new ArrayList<>();
    for (; cursor.valid(); cursor.next()) {
      entries.add(Map.entry(cursor.key()[0] & 255, cursor.value()[0] & 255));
    }
    return entries;
  }
}
