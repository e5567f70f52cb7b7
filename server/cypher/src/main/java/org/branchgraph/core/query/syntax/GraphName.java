package org.branchgraph.core.query.syntax;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.value.Elements;
import org.jspecify.annotations.Nullable;

/** A label, link type or prop that a query reads. */
public record GraphName(Kind kind, String name) {
  /** What is named. */
  public enum Kind {
    LABEL,
    LINK_TYPE,
    PROP
  }

  /** Those that it reads and does not write. The keys of maps are no props. */
  public static Set<GraphName> readBy(Query query) {
    Reader reader = new Reader();
    VariableNames.visitParts(query, reader::declare);
    VariableNames.visitParts(query, reader::note);
    reader.read.removeAll(reader.written);
    return reader.read;
  }

  private static final class Reader {
    final Set<GraphName> read = new LinkedHashSet<>();
    final Set<GraphName> written = new HashSet<>();

    /** For each variable that holds nodes or links, or lists of them: what their types are. */
    private final Map<String, Kind> elements = new HashMap<>();

    void declare(Object part) {
      switch (part) {
        case PathPattern.Element it -> elements.put(it.variable(), kindOf(it));
        case Clause.Projection it -> it.items().forEach(item -> alias(item.name(), item.value()));
        case Clause.Unwind it -> alias(it.variable(), it.list());
        case Clause.Foreach it -> alias(it.variable(), it.list());
        case Expr.Let it -> alias(it.variable(), it.value());
        case Expr.Comprehension it -> alias(it.variable(), it.list());
        case Expr.Quantified it -> alias(it.variable(), it.list());
        case Expr.Reduce it -> alias(it.variable(), it.list());
        default -> {}
      }
    }

    private void alias(String variable, Expr value) {
      if (kindOf(value) instanceof Kind kind) {
        elements.put(variable, kind);
      }
    }

    private static Kind kindOf(PathPattern.Element element) {
      return element instanceof PathPattern.NodePattern ? Kind.LABEL : Kind.LINK_TYPE;
    }

    private @Nullable Kind kindOf(Expr value) {
      if (!(value instanceof Expr.Call call)) {
        return value instanceof Expr.Variable variable ? elements.get(variable.name()) : null;
      }
      return switch (call.name()) {
        case "nodes", "startnode", "endnode" -> Kind.LABEL;
        case "relationships" -> Kind.LINK_TYPE;
        case "collect", "head", "last" ->
            call.arguments().size() == 1 ? kindOf(call.arguments().getFirst()) : null;
        default -> null;
      };
    }

    void note(Object part) {
      switch (part) {
        case PathPattern.Element it -> add(it, read);
        case Expr.Property it when kindOf(it.subject()) != null -> addProp(it.key(), read);
        case Expr.HasLabels it when kindOf(it.subject()) instanceof Kind kind ->
            add(kind, it.labels(), read);
        case Clause.Create it -> it.paths().forEach(this::addWritten);
        case Clause.Merge it -> addWritten(it.path());
        case Clause.Assignment it
            when it.name() instanceof Expr.Literal(String name, Position _) -> {
          if (it.change() == Clause.Change.PROP) {
            addProp(name, written);
          } else if (it.change() == Clause.Change.ADD_LABEL) {
            written.add(new GraphName(Kind.LABEL, name));
          }
        }
        default -> {}
      }
    }

    private void addWritten(PathPattern path) {
      path.elements().forEach(element -> add(element, written));
    }

    private static void add(PathPattern.Element element, Set<GraphName> names) {
      add(kindOf(element), element.labels(), names);
      if (element.props() instanceof Expr.MapOf map) {
        map.keys().forEach(key -> addProp(key, names));
      }
    }

    private static void addProp(String name, Set<GraphName> names) {
      if (!name.equals(Elements.ID) && !name.equals(Elements.KEY)) {
        names.add(new GraphName(Kind.PROP, name));
      }
    }

    private static void add(Kind kind, @Nullable Labels labels, Set<GraphName> names) {
      switch (labels) {
        case Labels.Named(String name) -> names.add(new GraphName(kind, name));
        case Labels.Not(Labels operand) -> add(kind, operand, names);
        case Labels.All(List<Labels> operands) -> operands.forEach(it -> add(kind, it, names));
        case Labels.Any(List<Labels> operands) -> operands.forEach(it -> add(kind, it, names));
        case null, default -> {}
      }
    }
  }
}
