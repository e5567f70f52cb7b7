package org.branchgraph.core.query.table;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.branchgraph.core.query.value.Meter;

/**
 * Tells the entities that a search need not enter: their {@linkplain Basins basin} holds nothing
 * that matters to it, and has no other way in or out. In a river without braids, that leaves only
 * the path.
 */
public final class DeadEnds implements IntPredicate {
  private final Wiring wiring;
  private final long[] marks;
  private final int[] marksBeforeWord;

  /**
   * @param types those that the search follows
   * @param mattering with its start and its targets
   */
  public DeadEnds(Wiring wiring, List<String> types, BitSet mattering, Meter meter) {
    this.wiring = wiring;
    meter.memory().add(4L * wiring.size() / Byte.SIZE);
    BitSet marked = wiring.exceptionsToBasins(types);
    marked.or(mattering);
    marks = Arrays.copyOf(marked.toLongArray(), wiring.size() / Long.SIZE + 1);
    marksBeforeWord = new int[marks.length];
    for (int word = 1; word < marks.length; word++) {
      marksBeforeWord[word] = marksBeforeWord[word - 1] + Long.bitCount(marks[word - 1]);
    }
  }

  @Override
  public boolean test(int number) {
    return marksBefore(number) == marksBefore(wiring.basinEnd(number));
  }

  private int marksBefore(int number) {
    return marksBeforeWord[number >> 6] + Long.bitCount(marks[number >> 6] & ~(-1L << number));
  }
}
