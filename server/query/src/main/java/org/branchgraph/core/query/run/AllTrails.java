package org.branchgraph.core.query.run;

import com.google.common.collect.AbstractIterator;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.QueryMemory;
import org.jspecify.annotations.Nullable;

/**
 * Lists every path from a node that repeats no link. It goes depth first, a batch at a time, so it
 * holds one batch for each level and not a whole level.
 */
final class AllTrails extends AbstractIterator<PartialPath> {
  private static final int BYTES_PER_HASH = 16;

  /** The trails that follow one batch, and what that batch takes. */
  private record Level(Iterator<List<PartialPath>> onward, long bytes) {}

  private final Stepper stepper;
  private final long lengthMin;
  private final long lengthMax;
  private final QueryMemory memory;
  private final Meter meter;
  private final Deque<Level> levels = new ArrayDeque<>();

  /** Of the links met so far. A trail cannot hold any other, so in a tree none is ever searched. */
  private final IntSet met = new IntOpenHashSet();

  private List<PartialPath> batch;
  private int given;

  AllTrails(
      NodeValue start,
      Stepper stepper,
      long lengthMin,
      long lengthMax,
      QueryMemory memory,
      Meter meter) {
    this.stepper = stepper;
    this.lengthMin = lengthMin;
    this.lengthMax = lengthMax;
    this.memory = memory;
    this.meter = meter;
    batch = List.of(new PartialPath(start));
  }

  @Override
  protected @Nullable PartialPath computeNext() {
    while (true) {
      while (given < batch.size()) {
        PartialPath trail = batch.get(given++);
        if (trail.length >= lengthMin && trail.length <= lengthMax && stepper.isWhole(trail)) {
          return trail;
        }
      }
      if (!batch.isEmpty() && batch.getFirst().length < lengthMax) {
        long bytes =
            batch.stream().mapToLong(trail -> trail.weigh(meter)).sum() + Rows.BATCH_ROWS_MAX;
        memory.add(bytes);
        levels.push(new Level(stepper.onward(batch), bytes));
      }
      while (!levels.isEmpty() && !levels.element().onward().hasNext()) {
        memory.add(-levels.pop().bytes());
      }
      if (levels.isEmpty()) {
        return endOfData();
      }
      batch = levels.element().onward().next().stream().filter(this::repeatsNoLink).toList();
      given = 0;
    }
  }

  private boolean repeatsNoLink(PartialPath trail) {
    meter.tick(2);
    if (met.add(trail.link().hashCode())) {
      memory.add(BYTES_PER_HASH);
      return true;
    }
    return !trail.previous().uses(trail.link(), meter);
  }
}
