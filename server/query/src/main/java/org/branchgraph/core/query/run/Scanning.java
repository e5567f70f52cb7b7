package org.branchgraph.core.query.run;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.graph.EditedGraph;
import org.branchgraph.core.query.graph.Props;
import org.branchgraph.core.query.index.Criterion;
import org.branchgraph.core.query.plan.Fragment;
import org.branchgraph.core.query.plan.QueryPlan;
import org.branchgraph.core.query.plan.Step;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.value.Kind;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.Null;
import org.branchgraph.core.query.value.QueryMemory;
import org.jspecify.annotations.Nullable;

/** The operators that find nodes by their type and props. */
final class Scanning {
  /** After so many, a table of the prop at the gateway is cheaper than a fragment for each. */
  private static final int PUSHED_SEARCHES_MAX = 32;

  private final Context context;
  private final RowLayout input;
  private final String node;
  private final @Nullable String type;
  private final Pushed pushed;
  private final boolean stopsEarly;
  private int searches;

  /**
   * @param rest the steps that follow
   */
  Scanning(Context context, RowLayout input, String node, @Nullable String type, QueryPlan rest) {
    this.context = context;
    this.input = input;
    this.node = node;
    this.type = type;
    pushed = new Pushed(node, type, rest, /* mayUseDegrees= */ true, context);
    stopsEarly = pushed.stopsEarly() || context.wantsOneRow;
  }

  Operator scan() {
    return operator(Prefetch.NONE, Listing::all);
  }

  Operator search(Step.Search search) {
    Formula wanted = context.compile(search.value(), input);
    return operator(wanted, it -> it.having(search.prop(), wanted.keptIn(it.memory, it.row)));
  }

  Operator indexSeek(Step.IndexSeek seek) {
    List<Formula> values =
        context.compile(Lists.transform(seek.bounds(), Step.Bound::value), input);
    Prefetch ofValues = Prefetch.all(values);
    return operator(
        rows -> {
          ofValues.forRows(rows);
          prefetchEqual(seek.bounds().getFirst(), values.getFirst(), rows);
        },
        listing -> {
          List<Criterion> criteria = new ArrayList<>();
          for (int i = 0; i < values.size(); i++) {
            Step.Bound bound = seek.bounds().get(i);
            unlessWrong(values.get(i), listing.row, listing.memory)
                .ifPresent(
                    value -> criteria.add(new Criterion(bound.prop(), bound.relation(), value)));
          }
          return listing.within(criteria);
        });
  }

  /** The filter reports the error, if a scan would have come to it. */
  private static Optional<Object> unlessWrong(Formula value, Object[] row, QueryMemory memory) {
    try {
      return Optional.of(value.keptIn(memory, row));
    } catch (QueryError error) {
      return Optional.empty();
    }
  }

  private void prefetchEqual(Step.Bound bound, Formula value, List<Object[]> rows) {
    if (rows.size() > 1 && bound.relation() == Criterion.Relation.EQUAL) {
      QueryMemory memory = context.meter().memory().part();
      List<Object> values =
          rows.stream().flatMap(row -> unlessWrong(value, row, memory).stream()).toList();
      context.graph().fetchIndexed(bound.prop(), values);
      memory.clear();
    }
  }

  private Operator operator(Prefetch prefetch, Function<Listing, Iterator<Object[]>> find) {
    return pushed.operator(
        input.with(node),
        prefetch,
        (row, fragment, memory, batch) -> find.apply(new Listing(row, fragment, memory, batch)));
  }

  /** The ways to find the nodes for one row. */
  private final class Listing {
    final Object[] row;
    final QueryMemory memory;
    private final Fragment fragment;
    private final QueryMemory batch;
    private final EditedGraph graph = context.graph();

    Listing(Object[] row, Fragment fragment, QueryMemory memory, QueryMemory batch) {
      this.row = row;
      this.fragment = fragment;
      this.memory = memory;
      this.batch = batch;
    }

    Iterator<Object[]> all() {
      Iterator<Object[]> found = push(fragment);
      return found != null ? found : rowsOf(graph.scan(type, Spans.all()));
    }

    Iterator<Object[]> having(String prop, Object value) {
      if (value == Null.NULL) {
        return Collections.emptyIterator();
      } else if (Kind.of(value).isOfTime()) {
        throw Kind.of(value).comparedWithText();
      }
      Iterator<Object[]> found = null;
      if (++searches <= PUSHED_SEARCHES_MAX && Props.isScalar(value)) {
        Position at = Position.START;
        Expr leaf = new Expr.Property(new Expr.Variable(node, at), prop, at);
        found =
            push(fragment.requiring(node, Expr.call("=", at, leaf, new Expr.Literal(value, at))));
      }
      return found != null ? found : rowsOf(graph.candidates(type, prop, value));
    }

    Iterator<Object[]> within(List<Criterion> criteria) {
      Iterator<NodeValue> named = criteria.isEmpty() ? null : graph.indexed(criteria, memory);
      if (named != null) {
        return rowsOf(named);
      }
      return criteria.stream()
          .filter(each -> each.relation() == Criterion.Relation.EQUAL)
          .findFirst()
          .map(each -> having(each.prop(), each.value()))
          .orElseGet(this::all);
    }

    private @Nullable Iterator<Object[]> push(Fragment work) {
      // Reading many nodes one by one costs more than a scan that brings them along.
      boolean onlyIfFew =
          work.ending() instanceof Fragment.Each && (pushed.needsNodes() || context.writes());
      boolean takesAll =
          work.ending() instanceof Fragment.Each
              && work.conditions().size() == (type == null ? 0 : 1);

      if (!graph.isUnchanged() || (takesAll && (onlyIfFew || stopsEarly))) {
        return null;
      }
      var scan = new Remote.Scan(work, context.parameters(), type, onlyIfFew, stopsEarly);
      Iterator<Remote.Piece> pieces = context.remote().scan(scan, memory);
      return pieces == null ? null : Iterators.concat(Iterators.transform(pieces, this::rowsOf));
    }

    private Iterator<Object[]> rowsOf(Remote.Piece piece) {
      return switch (piece) {
        case Remote.Declined(Span span) -> rowsOf(graph.scan(type, span));
        case Remote.Answered(FragmentResult findings) -> {
          pushed.mergeTotals(findings);
          yield Iterators.concat(
              Iterators.transform(
                  findings.rows().iterator(),
                  it -> rowOf(new NodeValue((String) it.getFirst()), pushed.leavesIn(it, batch))),
              rowsOf(graph.scanAmong(type, Lists.transform(findings.undecided(), NodeValue::new))));
        }
      };
    }

    private Iterator<Object[]> rowsOf(Iterator<NodeValue> nodes) {
      return Iterators.transform(nodes, each -> rowOf(each, new Object[0]));
    }

    private Object[] rowOf(NodeValue found, Object[] leaves) {
      batch.add(context.meter().weigh(found));
      return Rows.append(Rows.append(row, found), leaves);
    }
  }
}
