package org.branchgraph.core.query.function;

import static org.branchgraph.core.query.function.Signature.ANY;
import static org.branchgraph.core.query.function.Signature.ELEMENT;
import static org.branchgraph.core.query.function.Signature.NODE;
import static org.branchgraph.core.query.function.Signature.PATH;
import static org.branchgraph.core.query.function.Signature.RELATIONSHIP;
import static org.branchgraph.core.query.function.Signature.WITH_PROPS;
import static org.branchgraph.core.query.value.Null.NULL;

import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.query.value.CalendarDuration;
import org.branchgraph.core.query.value.Elements;
import org.branchgraph.core.query.value.LinkList;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.Path;
import org.branchgraph.core.query.value.Relationship;
import org.branchgraph.core.query.value.Type;

/** Functions of nodes, links, paths and maps. */
public final class GraphFunctions {
  private GraphFunctions() {}

  static void defineIn(Functions table) {
    table.define("elementId", Type.STRING, ELEMENT, GraphFunctions::id);
    table.define("id", Type.STRING, ELEMENT, GraphFunctions::id);
    table.define("labels", Type.STRING.list(), NODE, GraphFunctions::labels).readingBody();
    table.define("type", Type.STRING, RELATIONSHIP, it -> ((Relationship) it.get(0)).type());
    table.define("startNode", Type.NODE, RELATIONSHIP, it -> ((Relationship) it.get(0)).source());
    table.define("endNode", Type.NODE, RELATIONSHIP, it -> ((Relationship) it.get(0)).target());
    table
        .define("properties", Type.MAP, WITH_PROPS, it -> props(it.get(0), it.environment()))
        .readingBody();
    table
        .define(
            "keys",
            Type.STRING.list(),
            WITH_PROPS,
            it -> List.copyOf(props(it.get(0), it.environment()).keySet()))
        .readingBody();
    table.define("{}", Type.MAP, List.of(WITH_PROPS, ANY), it -> it.get(1));
    table
        .define("{.*}", Type.MAP, List.of(WITH_PROPS, ANY), GraphFunctions::overlaid)
        .readingBody();
    table.define("length", Type.INTEGER, PATH, it -> (long) ((Path) it.get(0)).links().size());
    table.define("relationships", Type.RELATIONSHIP.list(), PATH, it -> ((Path) it.get(0)).links());
    table.define("nodes", Type.NODE.list(), PATH, GraphFunctions::nodes);
    table.define(Functions.PATH, Type.PATH, ANY, GraphFunctions::path).taking(1, Integer.MAX_VALUE);
  }

  /** The value of {@code subject.name}. */
  public static Object prop(Object subject, String name, Elements graph) {
    Object value =
        switch (subject) {
          case NodeValue node ->
              name.equals(Elements.ID) ? node.id() : graph.existing(node).prop(name);
          case Relationship link ->
              name.equals(Elements.KEY) ? link.key() : graph.props(link).get(name);
          case Map<?, ?> map -> map.get(name);
          case Temporal time -> TemporalFunctions.checked(() -> TemporalComponents.of(time, name));
          case CalendarDuration duration ->
              TemporalFunctions.checked(() -> TemporalComponents.of(duration, name));
          default -> Signature.require(Signature.WITH_PARTS, "reading a prop", subject);
        };
    return value == null ? NULL : value;
  }

  /** The props of a node or link, or a copy of a map. The caller may change the result. */
  public static Map<String, Object> props(Object subject, Environment environment) {
    if (subject instanceof NodeValue node) {
      return environment.graph().existing(node).props();
    } else if (subject instanceof Relationship link) {
      return environment.graph().props(link);
    }
    Map<?, ?> map = (Map<?, ?>) subject;
    environment.meter().allocate((long) Meter.ENTRY_BYTES * map.size());
    Map<String, Object> copy = new LinkedHashMap<>();
    map.forEach((key, value) -> copy.put((String) key, value));
    return copy;
  }

  private static Object id(Arguments it) {
    return it.get(0) instanceof NodeValue node ? node.id() : ((Relationship) it.get(0)).elementId();
  }

  private static Object labels(Arguments it) {
    String type = it.graph().existing((NodeValue) it.get(0)).type();
    return type.isEmpty() ? List.of() : List.of(type);
  }

  private static Object overlaid(Arguments it) {
    Map<String, Object> all = props(it.get(0), it.environment());
    all.putAll(props(it.get(1), it.environment()));
    return all;
  }

  private static Object nodes(Arguments it) {
    Path path = (Path) it.get(0);
    it.meter().allocateItems(path.links().size());
    return path.nodes();
  }

  private static Object path(Arguments it) {
    if (it.all().size() == 2 && it.get(1) instanceof LinkList whole) {
      return new Path((NodeValue) it.get(0), whole);
    }
    List<Relationship> links = new ArrayList<>();
    for (Object connection : it.all().subList(1, it.all().size())) {
      List<?> part = connection instanceof List<?> list ? list : List.of(connection);
      it.meter().allocateItems(part.size());
      part.forEach(link -> links.add((Relationship) link));
    }
    return new Path((NodeValue) it.get(0), links);
  }
}
