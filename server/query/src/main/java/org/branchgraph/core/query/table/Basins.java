package org.branchgraph.core.query.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A spanning forest of the links of one type, numbered depth first from the outlets with the
 * largest tributary first. So an entity's <em>basin</em>, its subtree, is one range of numbers, and
 * a path downstream passes only a few runs of neighbouring numbers.
 */
final class Basins {
  private static final int NONE = -1;

  final int[] numberOfRow;

  /** By number: the first number after its basin. */
  final int[] ends;

  /**
   * @param upstream the incoming links, between rows
   */
  Basins(Adjacency upstream, int type) {
    int entities = upstream.starts.length - 1;
    int[] parents = new int[entities];
    int[] order = parentsFirst(upstream, type, parents);
    int[] sizes = new int[entities];
    int[] largestChild = new int[entities];
    Arrays.fill(largestChild, NONE);
    for (int i = entities - 1; i >= 0; i--) {
      int row = order[i];
      int parent = parents[row];
      sizes[row]++;
      if (parent != NONE) {
        sizes[parent] += sizes[row];
        if (largestChild[parent] == NONE || sizes[row] > sizes[largestChild[parent]]) {
          largestChild[parent] = row;
        }
      }
    }

    numberOfRow = new int[entities];
    ends = new int[entities];
    // The smaller tributaries fill a basin's range from its end.
    int[] freeUntil = new int[entities];
    int nextOutlet = 0;
    for (int row : order) {
      int parent = parents[row];
      if (parent == NONE) {
        numberOfRow[row] = nextOutlet;
        nextOutlet += sizes[row];
      } else if (largestChild[parent] == row) {
        numberOfRow[row] = numberOfRow[parent] + 1;
      } else {
        freeUntil[parent] -= sizes[row];
        numberOfRow[row] = freeUntil[parent];
      }
      freeUntil[row] = numberOfRow[row] + sizes[row];
      ends[numberOfRow[row]] = freeUntil[row];
    }
  }

  /** Lists all rows breadth first, and notes their parents. What flows into cycles comes last. */
  private static int[] parentsFirst(Adjacency upstream, int type, int[] parents) {
    BitSet flowsOn = new BitSet(parents.length);
    for (int link = 0; link < upstream.farEnds.length; link++) {
      if (upstream.types[link] == type) {
        flowsOn.set(upstream.farEnds[link]);
      }
    }
    IntArrayList order = new IntArrayList(parents.length);
    BitSet met = new BitSet(parents.length);
    for (BitSet passedOver : new BitSet[] {flowsOn, met}) {
      for (int outlet = passedOver.nextClearBit(0);
          outlet < parents.length;
          outlet = passedOver.nextClearBit(outlet + 1)) {
        parents[outlet] = NONE;
        met.set(outlet);
        order.add(outlet);
        for (int next = order.size() - 1; next < order.size(); next++) {
          int row = order.getInt(next);
          for (int link = upstream.starts[row]; link < upstream.starts[row + 1]; link++) {
            int far = upstream.farEnds[link];
            if (upstream.types[link] == type && !met.get(far)) {
              parents[far] = row;
              met.set(far);
              order.add(far);
            }
          }
        }
      }
    }
    return order.elements();
  }

  /** How many of its incoming links are the forest's. */
  int childCount(int number) {
    int count = 0;
    for (int child = number + 1; child < ends[number]; child = ends[child]) {
      count++;
    }
    return count;
  }
}
