package org.branchgraph.core.query.syntax;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.core.query.error.Position;
import org.jspecify.annotations.Nullable;

/** A clause. One without a {@code WHERE} has {@link Expr#TRUE} in its place. */
public sealed interface Clause {
  Position at();

  record Match(boolean optional, List<PathPattern> paths, Expr where, Position at)
      implements Clause {}

  record Unwind(Expr list, String variable, Position at) implements Clause {}

  /** {@code RETURN} or {@code WITH}. */
  record Projection(
      boolean returns,
      boolean distinct,
      boolean star,
      List<Item> items,
      List<SortKey> order,
      @Nullable Expr skip,
      @Nullable Expr limit,
      Expr where,
      Position at)
      implements Clause {
    /** Its items, after those that a star stands for among these variables. */
    public List<Item> allItems(Set<String> variables) {
      Stream<Item> starred =
          variables.stream()
              .filter(name -> star && !VariableNames.isHidden(name))
              .sorted()
              .map(name -> new Item(new Expr.Variable(name, at), name));
      return Stream.concat(starred, items.stream()).toList();
    }
  }

  /**
   * {@code CALL { ... }}.
   *
   * @param imports absent if it has no scope in parentheses, and imports by a leading {@code WITH}
   */
  record Call(
      boolean optional,
      boolean importsAll,
      @Nullable List<Expr.Variable> imports,
      Query query,
      Position at)
      implements Clause {
    /** Whether this part of its query sees all outer variables in its first clause. */
    public boolean importsByWith(List<Clause> part) {
      return imports == null && part.getFirst() instanceof Projection first && !first.returns();
    }
  }

  record Finish(Position at) implements Clause {}

  record Create(List<PathPattern> paths, Position at) implements Clause {}

  record Merge(PathPattern path, List<Assignment> onCreate, List<Assignment> onMatch, Position at)
      implements Clause {}

  /** {@code SET} or {@code REMOVE}. */
  record Update(List<Assignment> assignments, Position at) implements Clause {}

  record Delete(boolean detach, List<Expr> targets, Position at) implements Clause {}

  record Foreach(String variable, Expr list, List<Clause> body, Position at) implements Clause {}

  record Item(Expr value, String name) {}

  record SortKey(Expr value, boolean descending) {}

  /** A change to a node or link. */
  record Assignment(Change change, Expr subject, Expr name, Expr value) {}

  enum Change {
    /** Sets the prop of that name. Null removes it. */
    PROP,
    /** Sets the props that the value has. */
    ADD_PROPS,
    /** Also removes all others. */
    REPLACE_PROPS,
    ADD_LABEL,
    REMOVE_LABEL
  }

  /** Whether no clause may follow it. */
  default boolean ends() {
    return this instanceof Finish
        || (this instanceof Projection projection && projection.returns());
  }

  default boolean writes() {
    return switch (this) {
      case Match _, Unwind _, Projection _, Finish _ -> false;
      case Create _, Merge _, Update _, Delete _, Foreach _ -> true;
      case Call call -> call.query().writes();
    };
  }
}
