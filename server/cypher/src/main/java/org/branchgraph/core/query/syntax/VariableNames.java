package org.branchgraph.core.query.syntax;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.branchgraph.core.query.error.QueryError;
import org.jspecify.annotations.Nullable;

/** Counts how often parts of a tree mention each variable, be it to declare it or to use it. */
public final class VariableNames {

  private static final char HIDDEN = '\0';
  private static final String LOCAL = "'";

  private final Multiset<String> mentions = LinkedHashMultiset.create();

  private final Consumer<Object> visitor;

  private VariableNames() {
    this(_ -> {});
  }

  private VariableNames(Consumer<Object> visitor) {
    this.visitor = visitor;
  }

  /** A name that no query can spell. */
  public static String hidden(Object suffix) {
    return HIDDEN + suffix.toString();
  }

  public static boolean isHidden(String name) {
    return !name.isEmpty() && name.charAt(0) == HIDDEN;
  }

  /** The name of a variable after so many others of that spelling. */
  public static String numbered(String spelling, int earlier) {
    return earlier == 0 && spelling.lastIndexOf(HIDDEN) <= 0
        ? spelling
        : spelling + HIDDEN + earlier;
  }

  /** The name of a loop's variable, which differs from that of the one that it hides. */
  public static String local(String spelling, @Nullable String around) {
    String first = spelling + HIDDEN + LOCAL;
    return around != null && around.startsWith(first) ? around + LOCAL : first;
  }

  /** As the query has it. */
  public static String spelling(String name) {
    return name.lastIndexOf(HIDDEN) > 0 ? name.substring(0, name.lastIndexOf(HIDDEN)) : name;
  }

  public static String quote(String name) {
    return QueryError.quote(spelling(name));
  }

  /** Visits the expression and all within it, in its subqueries too. */
  public static void visit(Expr expr, Consumer<Expr> visitor) {
    new VariableNames(
            part -> {
              if (part instanceof Expr inner) {
                visitor.accept(inner);
              }
            })
        .add(expr);
  }

  /** Visits its clauses, assignments, expressions, and the nodes and links of its patterns. */
  static void visitParts(Query query, Consumer<Object> visitor) {
    new VariableNames(visitor).add(query);
  }

  public static Multiset<String> in(Expr expr) {
    VariableNames names = new VariableNames();
    names.add(expr);
    return names.mentions;
  }

  public static Multiset<String> in(PathPattern.Repetition repetition) {
    VariableNames names = new VariableNames();
    names.add(repetition);
    return names.mentions;
  }

  public static Multiset<String> in(List<Clause> clauses) {
    VariableNames names = new VariableNames();
    clauses.forEach(names::add);
    return names.mentions;
  }

  private void add(@Nullable Expr expr) {
    if (expr == null) {
      return;
    }
    visitor.accept(expr);
    if (expr instanceof Expr.Variable variable) {
      mentions.add(variable.name());
    } else if (expr instanceof Expr.Subquery subquery) {
      add(subquery.query());
    } else {
      for (Expr child : expr.children()) {
        add(child);
      }
    }
  }

  private void add(Query query) {
    query.parts().forEach(part -> part.forEach(this::add));
  }

  private void add(Clause clause) {
    visitor.accept(clause);
    switch (clause) {
      case Clause.Match it -> {
        it.paths().forEach(this::add);
        add(it.where());
      }
      case Clause.Unwind it -> add(it.list());
      case Clause.Projection it -> {
        it.items().forEach(item -> add(item.value()));
        it.order().forEach(key -> add(key.value()));
        add(it.where());
      }
      case Clause.Call it -> {
        Objects.requireNonNullElse(it.imports(), List.<Expr.Variable>of()).forEach(this::add);
        add(it.query());
      }
      case Clause.Finish _ -> {}
      case Clause.Create it -> it.paths().forEach(this::add);
      case Clause.Merge it -> {
        add(it.path());
        Iterables.concat(it.onCreate(), it.onMatch()).forEach(this::add);
      }
      case Clause.Update it -> it.assignments().forEach(this::add);
      case Clause.Delete it -> it.targets().forEach(this::add);
      case Clause.Foreach it -> {
        add(it.list());
        it.body().forEach(this::add);
      }
    }
  }

  private void add(Clause.Assignment assignment) {
    visitor.accept(assignment);
    List.of(assignment.subject(), assignment.name(), assignment.value()).forEach(this::add);
  }

  private void add(PathPattern path) {
    mentions.add(path.variable());
    for (PathPattern.Element element : path.elements()) {
      visitor.accept(element);
      mentions.add(element.variable());
      add(element.props());
      add(element.where());
    }
    path.repetitions().forEach(this::add);
  }

  private void add(PathPattern.Repetition repetition) {
    add(repetition.body());
    add(repetition.where());
  }
}
