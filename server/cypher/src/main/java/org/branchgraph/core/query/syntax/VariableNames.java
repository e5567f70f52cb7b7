package org.branchgraph.core.query.syntax;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Counts how often parts of a tree mention each variable, be it to declare it or to use it. */
public final class VariableNames {
  /** Stands for all variables, where a {@code *} passes them on. */
  public static final String ALL = hidden("*");

  private static final char HIDDEN = '\0';

  private final Multiset<String> mentions = LinkedHashMultiset.create();

  private VariableNames() {}

  /** A name that no query can spell. */
  public static String hidden(Object suffix) {
    return HIDDEN + suffix.toString();
  }

  public static boolean isHidden(String name) {
    return !name.isEmpty() && name.charAt(0) == HIDDEN;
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
    if (expr instanceof Expr.Variable variable) {
      mentions.add(variable.name());
    } else if (expr instanceof Expr.Subquery subquery) {
      add(subquery.query());
    } else if (expr != null) {
      for (Expr child : expr.children()) {
        add(child);
      }
    }
  }

  private void add(Query query) {
    query.parts().forEach(part -> part.forEach(this::add));
  }

  private void add(Clause clause) {
    switch (clause) {
      case Clause.Match it -> {
        it.paths().forEach(this::add);
        add(it.where());
      }
      case Clause.Unwind it -> add(it.list());
      case Clause.Projection it -> {
        mentions.add(ALL, it.star() ? 1 : 0);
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
    List.of(assignment.subject(), assignment.name(), assignment.value()).forEach(this::add);
  }

  private void add(PathPattern path) {
    mentions.add(path.variable());
    for (PathPattern.Element element : path.elements()) {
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
