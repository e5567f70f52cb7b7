package org.branchgraph.core.query.run;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.branchgraph.core.query.table.PropColumn;

/** Spares a ranking the rows whose first key, a number, is beaten by enough others of one table. */
final class Shortlist implements Harvest.Sink {
  /** A ranking that wants more is given all rows. */
  static final int WANTED_MAX = 4096;

  private final PropColumn numbers;
  private final boolean descending;
  private final int wanted;
  private final IntConsumer ranking;
  private final int[] listed;
  private int count;

  /** Lower scores come first, and no row with one above this is wanted. */
  private double cutoff = Double.POSITIVE_INFINITY;

  Shortlist(PropColumn numbers, boolean descending, int wanted, IntConsumer ranking) {
    this.numbers = numbers;
    this.descending = descending;
    this.wanted = Math.max(1, wanted);
    this.ranking = ranking;
    listed = new int[3 * this.wanted];
  }

  private double score(int row) {
    return descending ? -numbers.sortKey(row) : numbers.sortKey(row);
  }

  @Override
  public boolean wants(int block) {
    return (descending ? -numbers.greatest(block) : numbers.least(block)) <= cutoff;
  }

  @Override
  public void add(int[] rows, int given) {
    for (int i = 0; i < given; i++) {
      if (score(rows[i]) <= cutoff) {
        list(rows[i]);
      }
    }
  }

  private void list(int row) {
    listed[count++] = row;
    if (count == listed.length) {
      shorten();
      // Only the ranking can break so many ties.
      if (count > 2 * wanted) {
        flush();
      }
    }
  }

  private void shorten() {
    double[] scores = new double[count];
    Arrays.setAll(scores, i -> score(listed[i]));
    Arrays.sort(scores);
    cutoff = count < wanted ? cutoff : scores[wanted - 1];
    count = 0;
    for (int i = 0; i < scores.length; i++) {
      if (score(listed[i]) <= cutoff) {
        listed[count++] = listed[i];
      }
    }
  }

  @Override
  public void flush() {
    shorten();
    for (int i = 0; i < count; i++) {
      ranking.accept(listed[i]);
    }
    count = 0;
  }
}
