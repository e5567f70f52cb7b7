package org.branchgraph.core.query.parse;

import static org.branchgraph.core.query.parse.TokenReader.at;
import static org.branchgraph.core.query.parse.TokenReader.name;
import static org.branchgraph.core.query.parse.TokenReader.refuse;
import static org.branchgraph.core.query.parse.TokenReader.unsupported;
import static org.branchgraph.core.query.syntax.Expr.call;
import static org.branchgraph.core.query.value.Null.NULL;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.function.Aggregates;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.Expr.Literal;
import org.branchgraph.core.query.syntax.Expr.Use;
import org.branchgraph.core.query.syntax.Expr.Variable;
import org.branchgraph.core.query.syntax.Labels;
import org.branchgraph.core.query.syntax.PathPattern;
import org.branchgraph.core.query.syntax.Query;
import org.branchgraph.core.query.syntax.VariableNames;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.BooleanLiteralContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CaseAlternativeContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CaseExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CollectExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ComparisonExpression6Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CountExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CountStarContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ExistsExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression10Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression11Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression2Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression3Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression4Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression5Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression6Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression7Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression8Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression9Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ExtendedCaseAlternativeContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ExtendedCaseExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ExtendedWhenContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.FunctionInvocationContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.FunctionNameContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.IndexPostfixContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.KeywordLiteralContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LabelComparisonContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ListComprehensionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ListItemsPredicateContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ListLiteralContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.MapContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.MapProjectionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.MapProjectionElementContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.MatchModeContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.NullComparisonContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.NumberLiteralContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ParameterContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ParenthesizedExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PatternComprehensionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PatternExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PatternListContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PostFixContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PropertyPostfixContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.QueryWithLocalDefinitionsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RangePostfixContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ReduceExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShortestPathPatternContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.StringAndListComparisonContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.StringLiteralContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.TrimFunctionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.VariableContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.WhenAdvancedComparisonContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.WhenEqualsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.WhenSimpleComparisonContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.WhereClauseContext;

/** Reads expressions. The grammar numbers their rules by precedence, with 1 for the tightest. */
final class ExpressionReader {
  /**
   * Of operators, calls and subqueries within each other. It bounds every recursion over a tree.
   */
  private static final int DEPTH_MAX = 250;

  private final ClauseReader clauses;

  /** Of the deepest expression that has been read within the present one. */
  private int height;

  ExpressionReader(ClauseReader clauses) {
    this.clauses = clauses;
  }

  static Variable variable(VariableContext variable) {
    return new Variable(name(variable), at(variable));
  }

  Expr condition(@Nullable ExpressionContext condition) {
    return condition == null ? Expr.TRUE : read(condition);
  }

  List<Expr> readAll(List<? extends ParserRuleContext> rules) {
    List<Expr> all = new ArrayList<>();
    for (ParserRuleContext rule : rules) {
      all.add(read(rule));
    }
    return all;
  }

  Expr read(ParserRuleContext outermost) {
    ParserRuleContext rule = outermost;
    while (rule.getChildCount() == 1
        && rule.getChild(0) instanceof ParserRuleContext only
        && !isLeaf(rule)) {
      rule = only;
    }
    int siblings = height;
    height = 0;
    Expr expr = operation(rule);
    deepen(1, rule);
    height = Math.max(siblings, height);
    return expr;
  }

  private static boolean isLeaf(ParserRuleContext rule) {
    return rule instanceof VariableContext || rule instanceof PatternExpressionContext;
  }

  /** Call it once the operands are read, and before they are put on top of each other. */
  private void deepen(int levels, ParserRuleContext rule) {
    height += levels;
    if (height > DEPTH_MAX) {
      throw at(rule).error("an expression may be " + DEPTH_MAX + " operators deep at most");
    }
  }

  private Expr operation(ParserRuleContext rule) {
    Position at = at(rule);
    return switch (rule) {
      case ExpressionContext it -> new Expr.Junction(false, readAll(it.expression11()), at);
      case Expression10Context it -> new Expr.Junction(true, readAll(it.expression9()), at);
      case Expression11Context _,
          Expression6Context _,
          Expression5Context _,
          Expression4Context _ ->
          leftToRight(rule);
      case Expression9Context it -> negated(it);
      case Expression8Context it -> comparisons(it);
      case Expression7Context it -> predicate(read(it.expression6()), it.comparisonExpression6());
      case Expression3Context it ->
          call(it.MINUS() != null ? "unary -" : "unary +", at, read(it.expression2()));
      case Expression2Context it -> postfixes(it);
      default -> atom(rule);
    };
  }

  private Expr atom(ParserRuleContext rule) {
    Position at = at(rule);
    return switch (rule) {
      case VariableContext it -> variable(it);
      case ParameterContext it -> new Expr.Parameter(name(it.parameterName()), at);
      case NumberLiteralContext it -> new Literal(TokenReader.number(it), at);
      case StringLiteralContext it -> new Literal(TokenReader.string(it), at);
      case BooleanLiteralContext it -> new Literal(it.TRUE() != null, at);
      case KeywordLiteralContext it when it.NULL() != null -> new Literal(NULL, at);
      case KeywordLiteralContext it ->
          new Literal(it.NAN() != null ? Double.NaN : Double.POSITIVE_INFINITY, at);
      case ListLiteralContext it -> new Expr.ListOf(readAll(it.expression()), at);
      case MapContext it ->
          new Expr.MapOf(
              it.propertyKeyName().stream().map(TokenReader::name).toList(),
              readAll(it.expression()),
              at);
      case MapProjectionContext it -> projection(it);
      case ParenthesizedExpressionContext it -> read(it.expression());
      case CaseExpressionContext it -> searchedCase(it);
      case ExtendedCaseExpressionContext it -> simpleCase(it);
      case CountStarContext _ -> call("count", at, Expr.TRUE);
      case FunctionInvocationContext it -> function(it);
      case TrimFunctionContext it -> trim(it);
      case ListComprehensionContext it ->
          new Expr.Comprehension(
              name(it.variable()),
              read(it.expression(0)),
              condition(it.whereExp),
              it.barExp == null ? variable(it.variable()) : read(it.barExp),
              at);
      case ListItemsPredicateContext it when it.whereExp != null ->
          new Expr.Quantified(
              Expr.Quantifier.valueOf(it.getStart().getText().toUpperCase(Locale.ROOT)),
              name(it.variable()),
              read(it.inExp),
              read(it.whereExp),
              at);
      case ReduceExpressionContext it ->
          new Expr.Reduce(
              name(it.variable(0)),
              read(it.expression(0)),
              name(it.variable(1)),
              read(it.expression(1)),
              read(it.expression(2)),
              at);
      default -> subquery(rule);
    };
  }

  private Expr subquery(ParserRuleContext rule) {
    Position at = at(rule);
    PatternReader patterns = clauses.patterns();
    return switch (rule) {
      case PatternExpressionContext it -> {
        PathPattern path = patterns.path(patterns.variable(null), null, it.pathPatternNonEmpty());
        yield new Expr.Subquery(
            Use.PATTERN, Query.of(new Clause.Match(false, List.of(path), Expr.TRUE, at)), at);
      }
      case PatternComprehensionContext it ->
          collect(
              patterns.path(patterns.variable(it.variable()), null, it.pathPatternNonEmpty()),
              condition(it.whereExp),
              read(it.barExp));
      case ShortestPathPatternContext it -> {
        PathPattern path = patterns.shortest(patterns.variable(null), it);
        Expr all = collect(path, Expr.TRUE, new Variable(path.variable(), at));
        yield it.ALL_SHORTEST_PATHS() != null ? all : call("head", at, all);
      }
      case ExistsExpressionContext _ -> new Expr.Subquery(Use.EXISTS, queryIn(rule), at);
      case CountExpressionContext _ -> new Expr.Subquery(Use.COUNT, queryIn(rule), at);
      case CollectExpressionContext _ -> new Expr.Subquery(Use.COLLECT, queryIn(rule), at);
      default -> throw unsupported(rule);
    };
  }

  /** Braces hold a whole query, or just what follows a {@code MATCH}. */
  private Query queryIn(ParserRuleContext braces) {
    refuse(braces.getRuleContext(MatchModeContext.class, 0));
    PatternListContext paths = braces.getRuleContext(PatternListContext.class, 0);
    return paths == null
        ? clauses.query(braces.getRuleContext(QueryWithLocalDefinitionsContext.class, 0))
        : Query.of(
            new Clause.Match(
                false,
                clauses.patterns().list(paths),
                clauses.where(braces.getRuleContext(WhereClauseContext.class, 0)),
                at(paths)));
  }

  private static Expr collect(PathPattern path, Expr where, Expr result) {
    Position at = path.at();
    List<Clause.Item> items = List.of(new Clause.Item(result, VariableNames.hidden("item")));
    if (result.contains(Aggregates::isAggregate)) {
      throw result.at().error("an aggregate is not allowed here");
    }
    return new Expr.Subquery(
        Use.COLLECT,
        Query.of(
            new Clause.Match(false, List.of(path), where, at),
            new Clause.Projection(true, false, false, items, List.of(), null, null, Expr.TRUE, at)),
        at);
  }

  private Expr leftToRight(ParserRuleContext rule) {
    List<Expr> operands = readAll(rule.getRuleContexts(ParserRuleContext.class));
    deepen(operands.size() - 2, rule);
    Expr result = operands.getFirst();
    for (int i = 1; i < operands.size(); i++) {
      result = binary(operatorBefore(i, rule), result, operands.get(i));
    }
    return result;
  }

  private static Token operatorBefore(int operand, ParserRuleContext rule) {
    return ((TerminalNode) rule.getChild(2 * operand - 1)).getSymbol();
  }

  private static Expr binary(Token operator, Expr left, Expr right) {
    String name = operator.getText().toLowerCase(Locale.ROOT);
    return call(name.equals("!=") ? "<>" : name, at(operator), left, right);
  }

  private Expr negated(Expression9Context rule) {
    Expr result = read(rule.expression8());
    deepen(rule.NOT().size(), rule);
    for (TerminalNode not : rule.NOT()) {
      result = call("not", at(not.getSymbol()), result);
    }
    return result;
  }

  /** {@code a < b < c} means {@code a < b AND b < c}, with {@code b} evaluated once. */
  private Expr comparisons(Expression8Context rule) {
    List<Expr> operands = readAll(rule.expression7());
    deepen(operands.size() - 2, rule);
    List<Expr> tests = new ArrayList<>();
    Expr left = operands.getFirst();
    for (int i = 1; i < operands.size(); i++) {
      Expr right =
          i == operands.size() - 1
              ? operands.get(i)
              : new Variable(VariableNames.hidden("operand" + i), at(rule));
      tests.add(binary(operatorBefore(i, rule), left, right));
      left = right;
    }
    Expr result = tests.size() == 1 ? tests.getFirst() : new Expr.Junction(true, tests, at(rule));
    for (int i = operands.size() - 2; i > 0; i--) {
      result = new Expr.Let(VariableNames.hidden("operand" + i), operands.get(i), result, at(rule));
    }
    return result;
  }

  private Expr predicate(Expr subject, ComparisonExpression6Context test) {
    Position at = at(test);
    return switch (test) {
      case StringAndListComparisonContext it ->
          call(
              it.getStart().getText().toLowerCase(Locale.ROOT) + (it.WITH() == null ? "" : " with"),
              at,
              subject,
              read(it.expression6()));
      case NullComparisonContext it ->
          call(it.NOT() == null ? "is null" : "is not null", at, subject);
      case LabelComparisonContext it -> {
        Labels labels = PatternReader.anyOf(it.labelExpression4());
        yield new Expr.HasLabels(subject, it.NOT() == null ? labels : new Labels.Not(labels), at);
      }
      default -> throw unsupported(test);
    };
  }

  private Expr postfixes(Expression2Context rule) {
    Expr result = read(rule.expression1());
    for (PostFixContext postfix : rule.postFix()) {
      Position at = at(postfix);
      result =
          switch (postfix) {
            case PropertyPostfixContext it ->
                new Expr.Property(result, name(it.property().propertyKeyName()), at);
            case IndexPostfixContext it -> call("[]", at, result, read(it.expression()));
            case RangePostfixContext it ->
                call(
                    "[..]",
                    at,
                    result,
                    it.fromExp == null ? new Literal(0L, at) : read(it.fromExp),
                    it.toExp == null ? new Literal(Long.MAX_VALUE, at) : read(it.toExp));
            default -> throw unsupported(postfix);
          };
      deepen(1, postfix);
    }
    return result;
  }

  private Expr projection(MapProjectionContext rule) {
    Variable subject = variable(rule.variable());
    List<String> keys = new ArrayList<>();
    List<Expr> values = new ArrayList<>();
    boolean all = false;
    for (MapProjectionElementContext element : rule.mapProjectionElement()) {
      if (element.TIMES() != null) {
        all = true;
      } else if (element.property() != null) {
        keys.add(name(element.property().propertyKeyName()));
        values.add(new Expr.Property(subject, keys.getLast(), at(element)));
      } else if (element.variable() != null) {
        keys.add(name(element.variable()));
        values.add(variable(element.variable()));
      } else {
        keys.add(name(element.propertyKeyName()));
        values.add(read(element.expression()));
      }
    }
    return call(all ? "{.*}" : "{}", at(rule), subject, new Expr.MapOf(keys, values, at(rule)));
  }

  private Expr searchedCase(CaseExpressionContext rule) {
    List<CaseAlternativeContext> arms = rule.caseAlternative();
    return new Expr.Case(
        readAll(Lists.transform(arms, arm -> arm.expression(0))),
        readAll(Lists.transform(arms, arm -> arm.expression(1))),
        rule.ELSE() == null ? new Literal(NULL, at(rule)) : read(rule.expression()),
        at(rule));
  }

  private Expr simpleCase(ExtendedCaseExpressionContext rule) {
    Position at = at(rule);
    Variable subject = new Variable(VariableNames.hidden("case"), at);
    List<Expr> conditions = new ArrayList<>();
    List<Expr> results = new ArrayList<>();
    for (ExtendedCaseAlternativeContext arm : rule.extendedCaseAlternative()) {
      conditions.add(
          new Expr.Junction(
              false,
              arm.extendedWhen().stream().map(when -> when(subject, when)).toList(),
              at(arm)));
      results.add(read(arm.expression()));
    }
    Expr otherwise = rule.elseExp == null ? new Literal(NULL, at) : read(rule.elseExp);
    Expr value = read(rule.expression(0));
    deepen(3, rule);
    return new Expr.Let(
        subject.name(), value, new Expr.Case(conditions, results, otherwise, at), at);
  }

  private Expr when(Expr subject, ExtendedWhenContext when) {
    return switch (when) {
      case WhenEqualsContext it -> call("=", at(it), subject, read(it.expression()));
      case WhenSimpleComparisonContext it -> binary(it.getStart(), subject, read(it.expression7()));
      case WhenAdvancedComparisonContext it -> predicate(subject, it.comparisonExpression6());
      default -> throw unsupported(when);
    };
  }

  private Expr function(FunctionInvocationContext rule) {
    FunctionNameContext function = rule.functionName();
    String name =
        (function.namespace().getText() + name(function.symbolicNameString()))
            .toLowerCase(Locale.ROOT);
    List<Expr> arguments = readAll(rule.functionArgument());
    if (name.equals("exists") && arguments.size() == 1) {
      return exists(arguments.getFirst(), at(rule));
    } else if (name.equals("branch") && arguments.isEmpty() && rule.DISTINCT() == null) {
      return new Expr.Parameter(Expr.BRANCH.name(), at(rule));
    }
    return new Expr.Call(name, rule.DISTINCT() != null, arguments, at(rule));
  }

  private static Expr exists(Expr subject, Position at) {
    return switch (subject) {
      case Expr.Subquery test when test.use() == Use.PATTERN || test.use() == Use.EXISTS ->
          new Expr.Junction(true, List.of(test), at);
      case Expr.Property _, Variable _, Expr.Parameter _ -> call("is not null", at, subject);
      case Expr.Call lookup when lookup.name().equals("[]") -> call("is not null", at, subject);
      default ->
          throw at.error(
              "exists() takes a prop or one pattern; leave it out around a condition, or use IS NOT NULL");
    };
  }

  private Expr trim(TrimFunctionContext rule) {
    refuse(rule.trimCharacterString);
    return call(
        rule.LEADING() != null ? "ltrim" : rule.TRAILING() != null ? "rtrim" : "trim",
        at(rule),
        read(rule.trimSource));
  }
}
