package org.branchgraph.core.query.check;

import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.branchgraph.core.query.syntax.Direction;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.Labels;
import org.branchgraph.core.query.syntax.PathPattern;
import org.branchgraph.core.query.syntax.PathPattern.Element;
import org.branchgraph.core.query.syntax.PathPattern.LinkPattern;
import org.branchgraph.core.query.syntax.PathPattern.NodePattern;
import org.branchgraph.core.query.syntax.PathPattern.Repetition;
import org.branchgraph.core.query.syntax.VariableNames;
import org.branchgraph.core.query.value.Kind;
import org.branchgraph.core.query.value.Type;

/** Checks the patterns of one clause, and gives the scope after it. */
final class PatternChecker {
  /** Planning takes cubic time in this. */
  private static final int NODES_MAX = 100;

  private final ExpressionChecker expressions;
  private final Set<String> links = new HashSet<>();
  private Scope scope;

  PatternChecker(ExpressionChecker expressions, Scope scope) {
    this.expressions = expressions;
    this.scope = scope;
  }

  Scope match(List<PathPattern> paths) {
    requireFewNodes(paths);
    for (PathPattern path : paths) {
      path.elements().forEach(this::bind);
      path.repetitions().forEach(this::bind);
      scope = scope.declaring(path.variable(), Type.PATH, path.at());
    }
    for (PathPattern path : paths) {
      path.elements().forEach(element -> conditions(element, scope));
      for (Repetition repetition : path.repetitions()) {
        Scope inner = scope;
        for (Element element : repetition.body().elements()) {
          inner = inner.with(element.variable(), typeOf(element));
        }
        for (Element element : repetition.body().elements()) {
          conditions(element, inner);
        }
        expressions.condition(repetition.where(), inner);
      }
    }
    return scope;
  }

  private static void requireFewNodes(List<PathPattern> paths) {
    int nodes = 0;
    for (PathPattern path : paths) {
      nodes +=
          path.nodes().size()
              + path.repetitions().stream()
                  .mapToInt(each -> each.body().connections().size() - 1)
                  .sum();
      if (nodes > NODES_MAX) {
        throw path.at().error("a clause may match " + NODES_MAX + " nodes at most");
      }
    }
  }

  private void bind(Element element) {
    bind(element, typeOf(element));
  }

  /** Only a list of links can be given beforehand. */
  private void bind(Repetition repetition) {
    Scope before = scope;
    for (Element element : repetition.body().elements()) {
      if (element instanceof NodePattern || repetition.body().connections().size() > 1) {
        before.declaring(element.variable(), Type.LIST, element.at());
      }
      bind(element, typeOf(element).list());
    }
  }

  private void bind(Element element, Type type) {
    String name = element.variable();
    if (element instanceof LinkPattern && !links.add(name)) {
      throw element
          .at()
          .error(
              "the relationship "
                  + VariableNames.quote(name)
                  + " cannot stand twice in one pattern");
    } else if (scope.has(name)) {
      Set<Kind> wanted = EnumSet.of(Objects.requireNonNull(type.kind()));
      scope.typeOf(name, element.at()).require(wanted, "this place in a pattern", element.at());
    }
    scope = scope.with(name, type);
  }

  private static Type typeOf(Element element) {
    return element instanceof NodePattern ? Type.NODE : Type.RELATIONSHIP;
  }

  private void conditions(Element element, Scope visible) {
    refuseParameter(element);
    if (element.props() != null) {
      expressions.typeOf(element.props(), visible);
    }
    expressions.condition(element.where(), visible);
  }

  private static void refuseParameter(Element element) {
    if (element.props() instanceof Expr.Parameter parameter) {
      throw parameter
          .at()
          .error("only CREATE takes a parameter for all props; write {name: $map.name}");
    }
  }

  Scope merge(PathPattern path) {
    requireFewNodes(List.of(path));
    path.elements().forEach(PatternChecker::refuseParameter);
    return create(List.of(path), false);
  }

  Scope create(List<PathPattern> paths, boolean needsDirections) {
    for (PathPattern path : paths) {
      if (path.selector() != null || !path.repetitions().isEmpty()) {
        throw path.at().error("only a path of a fixed length can be created");
      }
      for (Element element : path.elements()) {
        if (element instanceof LinkPattern link) {
          requireCreatable(link, needsDirections);
          declare(link);
        } else if (scope.has(element.variable())
            && element.labels() == null
            && element.props() == null
            && !path.connections().isEmpty()) {
          bind(element);
        } else {
          declare(element);
        }
      }
      scope = scope.declaring(path.variable(), Type.PATH, path.at());
    }
    return scope;
  }

  private static void requireCreatable(LinkPattern link, boolean needsDirection) {
    if (!(link.labels() instanceof Labels.Named)) {
      throw link.at().error("a new relationship needs exactly one type");
    } else if (needsDirection && link.direction() == Direction.BOTH) {
      throw link.at().error("a new relationship needs one direction");
    }
  }

  private void declare(Element element) {
    Scope after = scope.declaring(element.variable(), typeOf(element), element.at());
    if (element.labels() instanceof Labels.All) {
      throw element.at().error(QueryChecker.ONE_LABEL);
    } else if (element.labels() != null && !(element.labels() instanceof Labels.Named)) {
      throw element.at().error("a new node takes a label, and no expression of labels");
    } else if (!element.where().equals(Expr.TRUE)) {
      throw element.at().error("WHERE is not allowed in a pattern that is created");
    } else if (element.props() != null) {
      expressions.typeOf(element.props(), scope);
    }
    scope = after;
  }
}
