package org.branchgraph.core.query.run;

import static org.branchgraph.core.query.value.Null.NULL;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.branchgraph.api.Chunks;
import org.branchgraph.core.query.check.QueryChecker;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.function.GraphFunctions;
import org.branchgraph.core.query.function.Signature;
import org.branchgraph.core.query.plan.Step;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.value.Elements;
import org.branchgraph.core.query.value.Kind;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.Relationship;

/** The operators that change the graph. */
record Writing(Context context, RowLayout input) {
  /** Takes all rows, so that no read is under way, and then writes for each. */
  private Operator eager(
      RowLayout layout, Prefetch prefetch, UnaryOperator<Object[]> write, Runnable afterwards) {
    Meter meter = context.meter();
    return new Operator(
        layout,
        prefetch,
        (rows, first, memory) ->
            new Buffered(
                () -> {
                  List<Object[]> all = Buffered.drain(rows, first, memory, meter);
                  for (List<Object[]> batch : Lists.partition(all, Rows.BATCH_ROWS_MAX)) {
                    prefetch.forRows(batch);
                    for (int i = 0; i < batch.size(); i++) {
                      long mark = meter.scratch().bytes();
                      memory.add((long) Long.BYTES * (layout.width() - input.width()));
                      meter.tick(10);
                      batch.set(i, write.apply(batch.get(i)));
                      meter.scratch().shrinkTo(mark);
                    }
                  }
                  afterwards.run();
                  return all;
                }));
  }

  private record Creation(Step.Creation step, Formula props, int[] ends) {}

  Operator create(Step.Create create) {
    List<Creation> creations = new ArrayList<>();
    RowLayout layout = input;
    Prefetch prefetch = Prefetch.NONE;
    for (Step.Creation step : create.creations()) {
      creations.add(
          new Creation(step, context.compile(step.props(), layout), layout.slots(step.ends())));
      prefetch = layout == input ? creations.getLast().props() : prefetch;
      layout = layout.with(step.variable());
    }
    return eager(
        layout,
        prefetch,
        first -> {
          Object[] row = first;
          for (Creation creation : creations) {
            try {
              row = Rows.append(row, create(creation, row, create.merging()));
            } catch (QueryError error) {
              throw error.at(creation.props().at());
            }
          }
          return row;
        },
        context.graph()::verifyIds);
  }

  private Object create(Creation creation, Object[] row, boolean merging) {
    context.meter().pass((long) Long.BYTES * row.length);
    Object given = creation.props().on(row, EnumSet.of(Kind.MAP), "the props of a pattern");
    Map<String, Object> props =
        given == NULL ? new HashMap<>() : GraphFunctions.props(given, context.environment());
    if (merging && props.containsValue(NULL)) {
      throw new QueryError("MERGE cannot match a prop that is null");
    }
    boolean isNode = creation.ends().length == 0;
    String reserved = isNode ? Elements.ID : Elements.KEY;
    Object name = props.remove(reserved);
    if (name != null && !(name instanceof String)) {
      throw Kind.of(name).refusedBy("'" + reserved + "'", Signature.STRING);
    }
    String type = creation.step().type();
    Object created =
        isNode
            ? context.graph().createNode((String) name, type)
            : context
                .graph()
                .createLink(
                    end(row, creation.ends()[0]),
                    type,
                    end(row, creation.ends()[1]),
                    (String) name);
    props.forEach((key, value) -> set(created, key, value));
    return created;
  }

  private static NodeValue end(Object[] row, int slot) {
    NodeValue node = Hops.nodeAt(row, slot);
    if (node == null) {
      throw new QueryError("an end of a new relationship is null");
    }
    return node;
  }

  private void set(Object subject, String name, Object value) {
    if (subject instanceof NodeValue node) {
      context.graph().set(node, name, value);
    } else {
      context.graph().set((Relationship) subject, name, value);
    }
  }

  private record Assignment(Clause.Change change, Formula subject, Formula name, Formula value) {}

  Operator update(Step.Update update) {
    List<Assignment> assignments = new ArrayList<>();
    List<Prefetch> reads = new ArrayList<>();
    for (Clause.Assignment each : update.assignments()) {
      List<Formula> parts =
          context.compile(List.of(each.subject(), each.name(), each.value()), input);
      assignments.add(new Assignment(each.change(), parts.get(0), parts.get(1), parts.get(2)));
      reads.addAll(parts);
      if (each.change() != Clause.Change.PROP && each.change() != Clause.Change.ADD_PROPS) {
        reads.add(context.bodiesAt(input.find(each.subject())));
      }
    }
    return eager(
        input,
        Prefetch.all(reads),
        row -> {
          for (Assignment assignment : assignments) {
            try {
              assign(assignment, row);
            } catch (QueryError error) {
              throw error.at(assignment.subject().at());
            }
          }
          return row;
        },
        () -> {});
  }

  private void assign(Assignment assignment, Object[] row) {
    Object subject = assignment.subject().on(row, Signature.ELEMENT, "SET");
    if (subject == NULL) {
      return;
    }
    switch (assignment.change()) {
      case PROP -> set(subject, name(assignment, row), assignment.value().on(row));
      case ADD_PROPS, REPLACE_PROPS -> {
        Object given = assignment.value().on(row, Signature.WITH_PROPS, "SET");
        if (given == NULL) {
          throw Kind.NULL.refusedBy("SET", Signature.WITH_PROPS);
        }
        Map<String, Object> props = GraphFunctions.props(given, context.environment());
        if (assignment.change() == Clause.Change.REPLACE_PROPS) {
          GraphFunctions.props(subject, context.environment())
              .keySet()
              .forEach(name -> props.putIfAbsent(name, NULL));
        }
        if (subject instanceof NodeValue) {
          // These describe the node's own chunks, which stay as its content does.
          props.keySet().removeIf(Chunks::isHidden);
        }
        if (props.isEmpty() && subject instanceof NodeValue node) {
          context.graph().touch(node);
        } else if (props.isEmpty()) {
          context.graph().touch((Relationship) subject);
        }
        props.forEach((name, value) -> set(subject, name, value));
      }
      case ADD_LABEL, REMOVE_LABEL ->
          relabel(
              (NodeValue) Signature.require(Signature.NODE, "a label", subject),
              name(assignment, row),
              assignment.change() == Clause.Change.ADD_LABEL);
    }
  }

  private static String name(Assignment assignment, Object[] row) {
    Object name = assignment.name().on(row);
    if (name instanceof String text) {
      return text;
    }
    throw Kind.of(name).refusedBy("the name of a prop", Signature.STRING);
  }

  private void relabel(NodeValue node, String label, boolean adds) {
    String type = context.graph().existing(node).type();
    if (adds && !type.isEmpty() && !type.equals(label)) {
      throw new QueryError(
          QueryChecker.ONE_LABEL + "; REMOVE " + QueryError.quote(type) + " first");
    } else if (adds != type.equals(label)) {
      context.graph().setType(node, adds ? label : "");
    } else {
      context.graph().touch(node);
    }
  }

  Operator delete(Step.Delete delete) {
    List<Formula> targets = context.compile(delete.targets(), input);
    Deletions deletions = new Deletions(context, delete.detach());
    return eager(
        input,
        Prefetch.all(targets),
        row -> {
          for (Formula target : targets) {
            try {
              deletions.add(target.on(row, Signature.DELETABLE, "DELETE"), target.at());
            } catch (QueryError error) {
              throw error.at(target.at());
            }
          }
          return row;
        },
        deletions::finish);
  }
}
