package org.branchgraph.core.query.run;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Lengthens the trails that a repetition has for one row, many at a time. */
final class Stepper {
  /** What a round of reads costs, in links. */
  private static final int ROUND_COST = 8;

  private final List<Hops> hops;
  private final @Nullable Formula condition;
  private final Object[] row;
  private final Set<Object> taken;

  /** It hears of all work. Once it has an answer, no trail goes on. */
  Remote.@Nullable Race race;

  /**
   * @param condition on the row, followed by the nodes and then the links of one segment
   * @param taken links that it must not use
   */
  Stepper(List<Hops> hops, @Nullable Formula condition, Object[] row, Set<Object> taken) {
    this.hops = hops;
    this.condition = condition;
    this.row = row;
    this.taken = taken;
  }

  /** Each trail with each link that may follow it, in batches. They may repeat a link. */
  Iterator<List<PartialPath>> onward(List<PartialPath> trails) {
    if (isOvertakenAfter(ROUND_COST)) {
      return Collections.emptyIterator();
    }
    hops.getFirst()
        .graph()
        .fetchLinks(
            trails.stream()
                .flatMap(trail -> hopsAfter(trail).sides(trail.end, null).stream())
                .toList());
    Iterator<PartialPath> longer =
        Iterators.concat(Iterators.transform(trails.iterator(), this::onward));
    return Iterators.transform(batches(longer), this::passing);
  }

  private Iterator<PartialPath> onward(PartialPath trail) {
    return Iterators.transform(
        Iterators.filter(hopsAfter(trail).links(trail.end, null), link -> !taken.contains(link)),
        trail::then);
  }

  private boolean isOvertakenAfter(int links) {
    if (race != null) {
      race.spend(links);
    }
    return race != null && race.answer() != null;
  }

  private Iterator<List<PartialPath>> batches(Iterator<PartialPath> trails) {
    return new AbstractIterator<>() {
      @Override
      protected @Nullable List<PartialPath> computeNext() {
        List<PartialPath> batch = new ArrayList<>();
        for (long bytes = 0;
            batch.size() < Rows.BATCH_ROWS_MAX
                && bytes < Rows.BATCH_BYTES_MAX
                && trails.hasNext(); ) {
          batch.add(trails.next());
          bytes += batch.getLast().link().storedProps().size();
        }
        return batch.isEmpty() || isOvertakenAfter(batch.size()) ? endOfData() : batch;
      }
    };
  }

  private Hops hopsAfter(PartialPath trail) {
    return hops.get(trail.length % hops.size());
  }

  /** Whether it ends where a segment does. */
  boolean isWhole(PartialPath trail) {
    return trail.length % hops.size() == 0;
  }

  private List<PartialPath> passing(List<PartialPath> trails) {
    if (condition == null) {
      return trails;
    }
    Formula test = condition;
    List<Object[]> segments =
        trails.stream().filter(this::isWhole).map(this::withLastSegment).toList();
    test.forRows(segments);
    Iterator<Object[]> segment = segments.iterator();
    List<PartialPath> passing = new ArrayList<>();
    for (PartialPath trail : trails) {
      if (!isWhole(trail) || test.holds(segment.next())) {
        passing.add(trail);
      }
    }
    return passing;
  }

  private Object[] withLastSegment(PartialPath trail) {
    int links = hops.size();
    Object[] segment = Arrays.copyOf(row, row.length + 2 * links + 1);
    PartialPath step = trail;
    for (int i = links; i > 0; i--, step = step.previous()) {
      segment[row.length + i] = step.end;
      segment[row.length + links + i] = step.link();
    }
    segment[row.length] = step.end;
    return segment;
  }
}
