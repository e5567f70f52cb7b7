package org.branchgraph.core.query.resolve;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.syntax.PathPattern;
import org.branchgraph.core.query.syntax.PathPattern.Connection;
import org.branchgraph.core.query.syntax.PathPattern.Element;
import org.branchgraph.core.query.syntax.PathPattern.LinkPattern;
import org.branchgraph.core.query.syntax.PathPattern.NodePattern;
import org.branchgraph.core.query.syntax.PathPattern.Repetition;

/** Resolves the patterns of one clause, and declares their new variables. */
final class PatternResolver {
  private final UniqueNames names;
  private Bindings bindings;

  PatternResolver(UniqueNames names, Bindings before) {
    this.names = names;
    bindings = before;
  }

  Bindings after() {
    return bindings;
  }

  /** Each condition sees all of the clause's variables. */
  List<PathPattern> match(List<PathPattern> paths) {
    paths.forEach(this::declareAll);
    return paths.stream().map(path -> resolve(path, _ -> bindings)).toList();
  }

  /** The props of an element see only what is made before it. */
  PathPattern create(PathPattern path) {
    IdentityHashMap<Element, Bindings> seen = new IdentityHashMap<>();
    for (Element element : path.elements()) {
      seen.put(element, bindings);
      declare(element.variable(), element.at());
    }
    declareAll(path);
    return resolve(path, element -> seen.getOrDefault(element, bindings));
  }

  private void declareAll(PathPattern path) {
    path.elements().forEach(element -> declare(element.variable(), element.at()));
    path.repetitions().forEach(repetition -> declareAll(repetition.body()));
    declare(path.variable(), path.at());
  }

  private void declare(String spelling, Position at) {
    if (bindings.reservesGrouped()
        && bindings.grouped().containsKey(spelling)
        && !bindings.visible().containsKey(spelling)) {
      throw at.error(
          "the variable "
              + QueryError.quote(spelling)
              + " is gone after the grouping; make it a column, or give this one another name");
    }
    bindings = names.declare(spelling, bindings);
  }

  private PathPattern resolve(PathPattern path, Function<Element, Bindings> seenBy) {
    return new PathPattern(
        bindings.variable(path.variable(), path.at()),
        path.selector(),
        path.nodes().stream().map(node -> node(node, seenBy.apply(node))).toList(),
        path.connections().stream().map(each -> connection(each, seenBy)).toList(),
        path.at());
  }

  private NodePattern node(NodePattern node, Bindings seen) {
    var expressions = new ExpressionResolver(names, seen);
    return new NodePattern(
        bindings.variable(node.variable(), node.at()),
        node.labels(),
        expressions.ifPresent(node.props()),
        expressions.resolve(node.where()),
        node.at());
  }

  private Connection connection(Connection connection, Function<Element, Bindings> seenBy) {
    return switch (connection) {
      case LinkPattern it -> {
        var expressions = new ExpressionResolver(names, seenBy.apply(it));
        yield new LinkPattern(
            bindings.variable(it.variable(), it.at()),
            it.direction(),
            it.labels(),
            expressions.ifPresent(it.props()),
            expressions.resolve(it.where()),
            it.at());
      }
      case Repetition it ->
          new Repetition(
              resolve(it.body(), seenBy),
              new ExpressionResolver(names, bindings).resolve(it.where()),
              it.min(),
              it.max(),
              it.at());
    };
  }
}
