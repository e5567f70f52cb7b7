package org.branchgraph.core.query.syntax;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.Predicate;
import org.branchgraph.core.query.error.Position;

/** An expression. */
public sealed interface Expr {
  Expr TRUE = new Literal(true, Position.START);

  /** {@code branch()}. As a parameter, it travels with the fragments that run on other nodes. */
  Parameter BRANCH = new Parameter(VariableNames.hidden("branch"), Position.START);

  Position at();

  record Literal(Object value, Position at) implements Expr {}

  record Parameter(String name, Position at) implements Expr {}

  record Variable(String name, Position at) implements Expr {}

  record Property(Expr subject, String key, Position at) implements Expr {}

  /** Of a function, an aggregate or an operator. Names are in lower case. */
  record Call(String name, boolean distinct, List<Expr> arguments, Position at) implements Expr {}

  /** {@code AND} if it needs all of its operands, and otherwise {@code OR}. */
  record Junction(boolean all, List<Expr> operands, Position at) implements Expr {}

  record ListOf(List<Expr> items, Position at) implements Expr {}

  record MapOf(List<String> keys, List<Expr> values, Position at) implements Expr {}

  record Case(List<Expr> conditions, List<Expr> results, Expr otherwise, Position at)
      implements Expr {}

  /** Evaluates once what the body needs several times, as the subject of a {@code CASE}. */
  record Let(String variable, Expr value, Expr body, Position at) implements Expr {}

  record HasLabels(Expr subject, Labels labels, Position at) implements Expr {}

  /** {@code [x IN list WHERE condition | result]}. */
  record Comprehension(String variable, Expr list, Expr condition, Expr result, Position at)
      implements Expr {}

  /** {@code all(x IN list WHERE condition)} and its kin. */
  record Quantified(Quantifier quantifier, String variable, Expr list, Expr condition, Position at)
      implements Expr {}

  record Reduce(
      String accumulator, Expr initial, String variable, Expr list, Expr step, Position at)
      implements Expr {}

  record Subquery(Use use, Query query, Position at) implements Expr {}

  enum Quantifier {
    ALL,
    ANY,
    NONE,
    SINGLE
  }

  /** What is made of a subquery's rows. */
  enum Use {
    EXISTS,
    /** As {@link #EXISTS}, for a bare pattern. It is only a condition, and declares nothing. */
    PATTERN,
    COUNT,
    COLLECT
  }

  static Call call(String name, Position at, Expr... arguments) {
    return new Call(name, false, List.of(arguments), at);
  }

  /** The expressions directly within it. It does not look into a subquery. */
  default List<Expr> children() {
    return switch (this) {
      case Literal _, Parameter _, Variable _, Subquery _ -> List.of();
      case Property it -> List.of(it.subject());
      case Call it -> it.arguments();
      case Junction it -> it.operands();
      case ListOf it -> it.items();
      case MapOf it -> it.values();
      case Case it ->
          Lists.newArrayList(
              Iterables.concat(it.conditions(), it.results(), List.of(it.otherwise())));
      case Let it -> List.of(it.value(), it.body());
      case HasLabels it -> List.of(it.subject());
      case Comprehension it -> List.of(it.list(), it.condition(), it.result());
      case Quantified it -> List.of(it.list(), it.condition());
      case Reduce it -> List.of(it.initial(), it.list(), it.step());
    };
  }

  /** Whether it, or one of its descendants, passes the test. */
  default boolean contains(Predicate<Expr> test) {
    if (test.test(this)) {
      return true;
    }
    for (Expr child : children()) {
      if (child.contains(test)) {
        return true;
      }
    }
    return false;
  }
}
