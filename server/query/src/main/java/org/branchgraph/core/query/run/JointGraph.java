package org.branchgraph.core.query.run;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.graph.EditedGraph;
import org.branchgraph.core.query.graph.NoGraph;
import org.branchgraph.core.query.value.IntegerRange;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeBody;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.Null;
import org.branchgraph.core.query.value.Path;
import org.branchgraph.core.query.value.Relationship;

/** The graph of rows that come from many branches. It has only the bodies that they carry. */
public final class JointGraph extends NoGraph {
  private record Body(String type, boolean isKept, Map<String, Object> all) implements NodeBody {
    @Override
    public Object prop(String name) {
      return all.getOrDefault(name, Null.NULL);
    }

    @Override
    public Map<String, Object> props() {
      return new TreeMap<>(all);
    }
  }

  @Override
  public NodeBody body(NodeValue node) {
    if (node.carried() instanceof NodeBody body) {
      return body;
    }
    throw new QueryError(
        "the node "
            + QueryError.quote(node.id())
            + " stands for that of each branch here, so only its elementId() can be read; group by the props that you need");
  }

  static QueryError noPatterns() {
    return new QueryError(
        "no pattern can be matched once the rows of many branches have met in an aggregate, DISTINCT, ORDER BY, SKIP or LIMIT; put what each branch does alone into CALL { ... }");
  }

  /** Nodes are grouped by their ids, and then belong to no one branch. */
  static Object asKey(Object value) {
    return switch (value) {
      case NodeValue node -> new NodeValue(node.id());
      case Relationship _, Path _ ->
          throw new QueryError(
              "rows of many branches cannot be grouped by a relationship or path; use elementId()");
      default -> withParts(value, JointGraph::asKey);
    };
  }

  /** The value, with the body in each of its nodes. */
  static Object carried(Object value, EditedGraph graph, Meter meter) {
    meter.tick(1);
    return switch (value) {
      case NodeValue node -> {
        NodeBody body = graph.existing(node);
        yield new NodeValue(node.id(), 0, new Body(body.type(), body.isKept(), body.props()));
      }
      case Relationship link -> {
        graph.fetchBodies(List.of(link.source(), link.target()));
        yield new Relationship(
            (NodeValue) carried(link.source(), graph, meter),
            link.type(),
            (NodeValue) carried(link.target(), graph, meter),
            link.key(),
            link.storedProps());
      }
      case Path path -> {
        Lists.partition(path.nodes(), NODES_PER_FETCH).forEach(graph::fetchBodies);
        yield new Path(
            (NodeValue) carried(path.start(), graph, meter),
            path.links().stream().map(link -> (Relationship) carried(link, graph, meter)).toList());
      }
      case List<?> list when !list.isEmpty() && list.getFirst() instanceof NodeValue -> {
        List<Object> items = new ArrayList<>();
        for (List<?> some : Lists.partition(list, NODES_PER_FETCH)) {
          graph.fetchBodies(Lists.newArrayList(Iterables.filter(some, NodeValue.class)));
          some.forEach(item -> items.add(carried(item, graph, meter)));
        }
        yield items;
      }
      default -> withParts(value, part -> carried(part, graph, meter));
    };
  }

  private static Object withParts(Object value, UnaryOperator<Object> change) {
    return switch (value) {
      case IntegerRange _ -> value;
      case List<?> list -> list.stream().map(change).toList();
      case Map<?, ?> map -> new LinkedHashMap<>(Maps.transformValues(map, change::apply));
      default -> value;
    };
  }
}
