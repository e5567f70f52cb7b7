package org.branchgraph.core.query.run;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.branchgraph.core.query.plan.Fragment;
import org.branchgraph.core.query.plan.Pushdown;
import org.branchgraph.core.query.plan.QueryPlan;
import org.branchgraph.core.query.plan.Route;
import org.branchgraph.core.query.plan.Step;
import org.branchgraph.core.query.syntax.Direction;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.value.LinkList;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.QueryMemory;
import org.branchgraph.core.runtime.Lazy;
import org.jspecify.annotations.Nullable;

/** The operator for a repetition, such as {@code -[:flows_to*]->}. */
final class Repeating {
  private final Step.Repeat repeat;
  private final RowLayout input;
  private final Meter meter;
  private final List<Hops> hops;
  private final @Nullable Formula condition;
  private final int from;
  private final int to;
  private final int[] taken;

  private final Context context;
  private final Pushed pushed;

  /** Absent if only the gateway can walk it. */
  private final @Nullable Route route;

  /** Present if each row asks for one path between two nodes. */
  private final @Nullable SharedSearch shared;

  /**
   * @param rest the steps that follow
   */
  Repeating(Step.Repeat repeat, QueryPlan rest, Context context, RowLayout input) {
    this.context = context;
    this.repeat = repeat;
    this.input = input;
    meter = context.meter();
    Step.Segment segment = repeat.segment();
    hops = segment.hops().stream().map(hop -> new Hops(hop, context.graph())).toList();
    from = input.slot(repeat.from());
    to = repeat.toIsBound() ? input.slot(repeat.to()) : -1;
    taken = input.slots(repeat.taken());
    RowLayout inner =
        input.with(segment.nodes()).with(Lists.transform(segment.hops(), Step.Hop::link));
    condition =
        segment.condition().equals(Expr.TRUE) ? null : context.compile(segment.condition(), inner);
    Pushdown after = Pushdown.of(repeat.to(), null, rest);
    boolean givesOneRow = to >= 0 && repeat.paths() == Step.Paths.ONE_TO_EACH;
    route =
        !givesOneRow && (after.stopsEarly() || context.wantsOneRow)
            ? null
            : Route.of(repeat, after.otherConditions());
    QueryPlan pushable = route != null && to < 0 ? rest : new QueryPlan(List.of(), List.of());
    pushed = new Pushed(repeat.to(), null, pushable, /* mayUseDegrees= */ false, context);
    shared = givesOneRow && route != null ? new SharedSearch(from, to, meter) : null;
  }

  Operator operator() {
    RowLayout layout = (to < 0 ? input.with(repeat.to()) : input).with(repeat.lists());
    Prefetch firstLinks = MatchOperators.prefetchLinks(hops.getFirst(), from, -1);
    return pushed.operator(
        repeat.links() == null ? layout : layout.with(repeat.links()),
        shared == null ? firstLinks : Prefetch.all(List.of(firstLinks, shared::expect)),
        this::rows);
  }

  private Iterator<Object[]> rows(
      Object[] row, Fragment fragment, QueryMemory memory, QueryMemory batch) {
    NodeValue start = Hops.nodeAt(row, from);
    NodeValue end = to < 0 ? null : Hops.nodeAt(row, to);
    if (start == null || (to >= 0 && end == null)) {
      return Collections.emptyIterator();
    }
    if (shared != null && shared.answers(row) && context.graph().isUnchanged()) {
      return rows(row, shared.trailsFor(row), batch);
    }
    Stepper stepper = new Stepper(hops, condition, row, Hops.linksAt(row, taken, meter));
    QueryMemory own = memory.part();
    Iterator<PartialPath> trails = trails(start, end, stepper, own);
    List<PartialPath> keptBack = new ArrayList<>();
    if (route != null && context.graph().isUnchanged()) {
      Set<NodeValue> ends = end == null ? Set.of() : Set.of(end);
      Supplier<Set<NodeValue>> targets =
          new Lazy<>(() -> shared == null ? ends : shared.targetsWith(row));
      var walk = new Remote.Walk(start, targets, route, fragment, context.parameters());
      Remote.Race race = context.remote().race(walk, memory);
      stepper.race = race;
      while (race.isOpen() && trails.hasNext()) {
        keptBack.add(trails.next());
        own.add(keptBack.getLast().weigh(meter));
      }
      if (race.answer() instanceof Remote.Walked walked) {
        own.clear();
        if (shared != null && targets.get().size() > 1) {
          shared.keep(walk, walked, context.graph().stored());
          return rows(row, shared.trailsFor(row), batch);
        }
        var found = new FoundTrails(start, walked.steps(), context.graph().stored(), memory, meter);
        return Iterators.concat(
            Iterators.transform(walked.findings(), it -> rows(row, it, found, batch)));
      }
    }
    return rows(row, Iterators.concat(keptBack.iterator(), trails), batch);
  }

  private Iterator<Object[]> rows(Object[] row, Iterator<PartialPath> trails, QueryMemory batch) {
    return Iterators.transform(trails, trail -> Rows.append(row, values(trail, batch)));
  }

  private Iterator<Object[]> rows(
      Object[] row, FragmentResult findings, FoundTrails found, QueryMemory batch) {
    pushed.mergeTotals(findings);
    Function<Object, Object[]> endingAt =
        id -> Rows.append(row, values(found.to(new NodeValue((String) id)), batch));
    return Iterators.concat(
        Iterators.transform(
            findings.rows().iterator(),
            it -> Rows.append(endingAt.apply(it.getFirst()), pushed.leavesIn(it, batch))),
        Iterators.transform(findings.undecided().iterator(), endingAt::apply));
  }

  private boolean needsLinks() {
    return repeat.links() != null || !repeat.lists().isEmpty();
  }

  private Iterator<PartialPath> trails(
      NodeValue start, @Nullable NodeValue end, Stepper stepper, QueryMemory memory) {
    if (repeat.paths() == Step.Paths.ALL) {
      long links = hops.size();
      return Iterators.filter(
          new AllTrails(start, stepper, links * repeat.min(), links * repeat.max(), memory, meter),
          trail -> end == null || end.equals(trail.end));
    }
    boolean all = repeat.paths() == Step.Paths.SHORTEST;
    BreadthFirstWalk.Goal goal =
        new BreadthFirstWalk.Goal(
            end,
            repeat.max(),
            all,
            all || needsLinks(),
            hops.getFirst().hop().direction() == Direction.BOTH);
    return new BreadthFirstWalk(
        new PartialPath(start), repeat.min() == 0, stepper, goal, memory, meter);
  }

  private Object[] values(PartialPath trail, QueryMemory batch) {
    List<Object> values = new ArrayList<>(to < 0 ? List.of(trail.end) : List.of());
    batch.add(meter.weigh(trail.end));
    if (!needsLinks()) {
      return values.toArray();
    }
    // Its nodes and links are shared with other trails.
    batch.add((long) Long.BYTES * trail.length * (1 + repeat.lists().size()));
    // A later filter drops most trails, before anything has looked at their steps.
    Supplier<PartialPath[]> steps = new Lazy<>(() -> stepsOf(trail));
    for (String variable : repeat.lists()) {
      int node = repeat.segment().nodes().indexOf(variable);
      int link = Lists.transform(repeat.segment().hops(), Step.Hop::link).indexOf(variable);
      values.add(
          list(
              trail.length,
              hops.size(),
              i -> node >= 0 ? steps.get()[i + node].end : steps.get()[i + link + 1].link()));
    }
    if (repeat.links() != null) {
      values.add(
          new LinkList(
              trail.length,
              trail.linkBytes,
              i -> steps.get()[repeat.backwards() ? trail.length - i : i + 1].link()));
    }
    return values.toArray();
  }

  private PartialPath[] stepsOf(PartialPath trail) {
    meter.tick(trail.length);
    PartialPath[] steps = new PartialPath[trail.length + 1];
    steps[trail.length] = trail;
    for (int i = trail.length; i > 0; i--) {
      steps[i - 1] = steps[i].previous();
    }
    return steps;
  }

  /** In the order of the pattern. */
  private List<Object> list(int length, int stride, IntFunction<Object> itemAt) {
    List<Object> items =
        new AbstractList<>() {
          @Override
          public Object get(int index) {
            return itemAt.apply(stride * Objects.checkIndex(index, size()));
          }

          @Override
          public int size() {
            return length / stride;
          }
        };
    return repeat.backwards() ? items.reversed() : items;
  }
}
