package org.branchgraph.core.query.run;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.QueryMemory;
import org.jspecify.annotations.Nullable;

/**
 * A breadth-first walk, which lists one shortest path to each node that it reaches, or all of them.
 * It goes on from each node once, so its cost does not depend on the number of paths.
 */
final class BreadthFirstWalk extends AbstractIterator<PartialPath> {
  /**
   * What is wanted of it.
   *
   * @param target the only node to list paths to, if there is one
   * @param all whether it lists all shortest paths to a node
   * @param needsLinks if not, the trails that it lists have only their end
   * @param bothWays whether it may follow a link in either direction
   */
  record Goal(
      @Nullable NodeValue target,
      int lengthMax,
      boolean all,
      boolean needsLinks,
      boolean bothWays) {}

  private final PartialPath origin;
  private final Stepper stepper;
  private final Goal goal;
  private final QueryMemory memory;
  private final Meter meter;

  /** Whether it lists the origin itself, and not the cycles through it. */
  private final boolean listsOrigin;

  private final Set<NodeValue> reached = new HashSet<>();

  /** The further shortest trails to a node. Each continues the first trail to its predecessor. */
  private final ListMultimap<NodeValue, PartialPath> ties = ArrayListMultimap.create(0, 1);

  private List<PartialPath> level;
  private long levelBytes;
  private int depth;
  private Iterator<PartialPath> listed;
  private boolean metCycle;

  BreadthFirstWalk(
      PartialPath origin,
      boolean listsOrigin,
      Stepper stepper,
      Goal goal,
      QueryMemory memory,
      Meter meter) {
    this.origin = origin;
    this.listsOrigin = listsOrigin;
    this.stepper = stepper;
    this.goal = goal;
    this.memory = memory;
    this.meter = meter;
    depth = origin.length;
    level = List.of(origin);
    listed = listsOrigin ? list(level) : Collections.emptyIterator();
    // One way, it comes back to the origin as to any other node.
    if (listsOrigin || goal.bothWays()) {
      reached.add(origin.end);
    }
  }

  @Override
  protected @Nullable PartialPath computeNext() {
    while (!listed.hasNext()) {
      boolean found =
          goal.target() != null
              && reached.contains(goal.target())
              && !(goal.target().equals(origin.end) && wantsCycles());
      if (!found && !level.isEmpty() && depth < goal.lengthMax()) {
        descend();
        listed = list(level);
      } else if (metCycle
          && wantsCycles()
          && (goal.target() == null || goal.target().equals(origin.end))) {
        metCycle = false;
        listed = shortestCycles().iterator();
      } else {
        return endOfData();
      }
    }
    return listed.next();
  }

  private boolean wantsCycles() {
    return goal.bothWays() && !listsOrigin;
  }

  private void descend() {
    Map<NodeValue, PartialPath> next = new LinkedHashMap<>();
    long bytes = 0;
    for (List<PartialPath> batch : Lists.partition(level, Rows.BATCH_ROWS_MAX)) {
      for (Iterator<List<PartialPath>> onward = stepper.onward(batch); onward.hasNext(); ) {
        for (PartialPath trail : onward.next()) {
          bytes += arrive(trail, next);
        }
      }
    }
    memory.add(goal.needsLinks() ? 0 : -levelBytes);
    levelBytes = bytes;
    level = List.copyOf(next.values());
    depth++;
  }

  /** Returns what it now holds for the trail. */
  private long arrive(PartialPath trail, Map<NodeValue, PartialPath> next) {
    meter.tick(2);
    PartialPath before = trail.previous();
    boolean turnsBack = before.length > 0 && before.link().equals(trail.link());
    if (turnsBack || (origin.length > 0 && origin.link().equals(trail.link()))) {
      return 0;
    } else if (reached.add(trail.end)) {
      memory.add(Meter.ENTRY_BYTES + meter.weigh(trail.end));
      next.put(
          trail.end, goal.needsLinks() ? trail : new PartialPath(before.end).then(trail.link()));
    } else {
      metCycle = true;
      if (!goal.all() || !next.containsKey(trail.end)) {
        return 0;
      }
      ties.put(trail.end, trail);
    }
    long bytes = Meter.ENTRY_BYTES + trail.weigh(meter);
    memory.add(bytes);
    return bytes;
  }

  private Iterator<PartialPath> list(List<PartialPath> firsts) {
    Iterator<PartialPath> wanted =
        Iterators.filter(
            firsts.iterator(), trail -> goal.target() == null || goal.target().equals(trail.end));
    return goal.all() ? Iterators.concat(Iterators.transform(wanted, this::withTies)) : wanted;
  }

  /** All trails as short as this one. It searches back from the end, through each arrival. */
  private Iterator<PartialPath> withTies(PartialPath first) {
    record Partial(PartialPath head, PartialPath backwards) {}
    Deque<Partial> open = new ArrayDeque<>(List.of(new Partial(first, new PartialPath(first.end))));
    return new AbstractIterator<>() {
      @Override
      protected @Nullable PartialPath computeNext() {
        while (!open.isEmpty()) {
          Partial partial = open.pop();
          if (partial.head() == origin) {
            PartialPath whole = origin;
            for (PartialPath step = partial.backwards(); step.length > 0; step = step.previous()) {
              whole = whole.then(step.link());
            }
            meter.tick(whole.length);
            return whole;
          }
          for (PartialPath arrival :
              Iterables.concat(List.of(partial.head()), ties.get(partial.head().end))) {
            meter.tick(1);
            open.push(new Partial(arrival.previous(), partial.backwards().then(arrival.link())));
          }
        }
        return endOfData();
      }
    };
  }

  /**
   * A walk both ways cannot simply come back, since it would take the link that it left by. So for
   * each first link it searches the way back without that link.
   */
  private List<PartialPath> shortestCycles() {
    List<PartialPath> cycles = new ArrayList<>();
    int lengthMax = goal.lengthMax();
    for (Iterator<List<PartialPath>> firsts = stepper.onward(List.of(origin)); firsts.hasNext(); ) {
      for (PartialPath first : firsts.next()) {
        QueryMemory search = memory.part();
        BreadthFirstWalk back =
            new BreadthFirstWalk(
                first,
                true,
                stepper,
                new Goal(origin.end, lengthMax, goal.all(), true, true),
                search,
                meter);
        while (first.length <= lengthMax && back.hasNext()) {
          PartialPath cycle = back.next();
          if (!cycles.isEmpty() && cycle.length < cycles.getFirst().length) {
            cycles.clear();
          }
          memory.add(cycle.length * cycle.weigh(meter));
          cycles.add(cycle);
          lengthMax = goal.all() ? cycle.length : goal.needsLinks() ? cycle.length - 1 : 0;
        }
        search.clear();
        if (lengthMax == 0) {
          return cycles;
        }
      }
    }
    return cycles;
  }
}
