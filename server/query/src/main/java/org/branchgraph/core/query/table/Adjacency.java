package org.branchgraph.core.query.table;

import it.unimi.dsi.fastutil.ints.IntList;

/** The links at one side of numbered entities: those of {@code n} lie from {@code starts[n]} on. */
final class Adjacency {
  final int[] starts;
  final int[] farEnds;
  final char[] types;

  /** The three lists have an item for each link. */
  Adjacency(int entities, IntList near, IntList far, IntList linkTypes) {
    starts = new int[entities + 1];
    farEnds = new int[near.size()];
    types = new char[near.size()];
    near.forEach(number -> starts[number]++);
    for (int number = 1; number <= entities; number++) {
      starts[number] += starts[number - 1];
    }
    for (int link = near.size() - 1; link >= 0; link--) {
      int at = --starts[near.getInt(link)];
      farEnds[at] = far.getInt(link);
      types[at] = (char) linkTypes.getInt(link);
    }
  }

  long bytes() {
    return (long) Integer.BYTES * starts.length + (Integer.BYTES + 2L) * farEnds.length;
  }
}
