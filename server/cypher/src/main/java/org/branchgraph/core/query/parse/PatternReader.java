package org.branchgraph.core.query.parse;

import static org.branchgraph.core.query.parse.TokenReader.at;
import static org.branchgraph.core.query.parse.TokenReader.count;
import static org.branchgraph.core.query.parse.TokenReader.name;
import static org.branchgraph.core.query.parse.TokenReader.refuse;
import static org.branchgraph.core.query.parse.TokenReader.unsupported;
import static org.branchgraph.core.query.syntax.PathPattern.Repetition.UNBOUNDED;

import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.syntax.Direction;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.Labels;
import org.branchgraph.core.query.syntax.PathPattern;
import org.branchgraph.core.query.syntax.PathPattern.Connection;
import org.branchgraph.core.query.syntax.PathPattern.LinkPattern;
import org.branchgraph.core.query.syntax.PathPattern.NodePattern;
import org.branchgraph.core.query.syntax.PathPattern.Repetition;
import org.branchgraph.core.query.syntax.PathPattern.Selector;
import org.branchgraph.core.query.syntax.VariableNames;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.AllPathContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.AllShortestPathContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.AnyLabelContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LabelExpression2Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LabelExpression3Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LabelExpression4Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LabelExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LabelNameContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.NodePatternContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.NonNegativeIntegerSpecificationContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ParenthesizedLabelExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ParenthesizedPathContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PathLengthContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PathModeContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PathPatternPrefixContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PatternContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PatternListContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PropertiesContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.QuantifierContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RelationshipPatternContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShortestGroupContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShortestPathPatternContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SymbolicNameStringContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.VariableContext;

/** Reads patterns and label expressions. */
final class PatternReader {
  private final ExpressionReader expressions;
  private int unnamed;

  PatternReader(ExpressionReader expressions) {
    this.expressions = expressions;
  }

  List<PathPattern> list(PatternListContext list) {
    return list.pattern().stream().map(this::path).toList();
  }

  PathPattern path(PatternContext pattern) {
    String variable = variable(pattern.variable());
    ShortestPathPatternContext shortest = pattern.anonymousPattern().shortestPathPattern();
    if (shortest != null) {
      refuse(pattern.pathPatternPrefix());
      return shortest(variable, shortest);
    }
    return path(
        variable,
        selector(pattern.pathPatternPrefix()),
        pattern.anonymousPattern().patternElement());
  }

  PathPattern shortest(String variable, ShortestPathPatternContext shortest) {
    Selector selector = new Selector(1, shortest.ALL_SHORTEST_PATHS() != null, true);
    PathPattern path = path(variable, selector, shortest.patternElement());
    if (path.connections().size() != 1) {
      throw path.at().error("a shortest path is between two nodes, with one relationship pattern");
    }
    return path;
  }

  /** The rule's children are nodes, links, their quantifiers, and paths in parentheses. */
  PathPattern path(String variable, @Nullable Selector selector, ParserRuleContext elements) {
    List<NodePattern> nodes = new ArrayList<>();
    List<Connection> connections = new ArrayList<>();
    for (ParserRuleContext element : elements.getRuleContexts(ParserRuleContext.class)) {
      boolean afterNode = nodes.size() > connections.size();
      switch (element) {
        case NodePatternContext node when !afterNode -> nodes.add(node(node));
        case RelationshipPatternContext link -> connections.add(connection(link));
        case QuantifierContext quantifier when connections.getLast() instanceof LinkPattern link ->
            connections.set(connections.size() - 1, repeated(around(link), Expr.TRUE, quantifier));
        case ParenthesizedPathContext group -> {
          if (!afterNode) {
            nodes.add(anyNode(at(group)));
          }
          connections.add(group(group));
        }
        default ->
            throw at(element)
                .error(QueryError.quote(TokenReader.source(element)) + " is not expected here");
      }
    }
    if (nodes.size() == connections.size()) {
      nodes.add(anyNode(at(elements)));
    }
    return new PathPattern(variable, selector, nodes, connections, at(elements));
  }

  String variable(@Nullable VariableContext variable) {
    return variable == null ? VariableNames.hidden(++unnamed) : name(variable);
  }

  private static @Nullable Selector selector(@Nullable PathPatternPrefixContext prefix) {
    if (prefix == null) {
      return null;
    }
    PathModeContext mode = prefix.getRuleContext(PathModeContext.class, 0);
    if (mode != null && mode.TRAIL() == null) {
      throw unsupported(mode);
    } else if (prefix instanceof AllPathContext) {
      return null;
    }
    var number = prefix.getRuleContext(NonNegativeIntegerSpecificationContext.class, 0);
    refuse(number == null ? null : number.parameter());
    int count = number == null ? 1 : count(number.getStart());
    if (count == 0) {
      throw at(prefix).error("the number of paths must be at least 1");
    }
    return new Selector(
        count,
        prefix instanceof AllShortestPathContext || prefix instanceof ShortestGroupContext,
        false);
  }

  private NodePattern node(NodePatternContext node) {
    return new NodePattern(
        variable(node.variable()),
        labels(node.labelExpression()),
        props(node.properties()),
        expressions.condition(node.expression()),
        at(node));
  }

  private NodePattern anyNode(Position at) {
    return new NodePattern(variable(null), null, null, Expr.TRUE, at);
  }

  private Connection connection(RelationshipPatternContext pattern) {
    boolean in = pattern.leftArrow() != null;
    boolean out = pattern.rightArrow() != null;
    LinkPattern link =
        new LinkPattern(
            variable(pattern.variable()),
            in == out ? Direction.BOTH : in ? Direction.IN : Direction.OUT,
            labels(pattern.labelExpression()),
            props(pattern.properties()),
            expressions.condition(pattern.expression()),
            at(pattern));
    PathLengthContext length = pattern.pathLength();
    if (length == null) {
      return link;
    }
    int min =
        length.single != null ? count(length.single) : length.from != null ? count(length.from) : 1;
    int max = length.single != null ? min : length.to != null ? count(length.to) : UNBOUNDED;
    return new Repetition(around(link), Expr.TRUE, min, max, link.at());
  }

  private PathPattern around(LinkPattern link) {
    return new PathPattern(
        variable(null),
        null,
        List.of(anyNode(link.at()), anyNode(link.at())),
        List.of(link),
        link.at());
  }

  private Repetition group(ParenthesizedPathContext group) {
    if (group.quantifier() == null) {
      throw at(group).error("a path in parentheses needs a quantifier, such as + or {1,3}");
    }
    refuse(group.pattern().variable());
    PathPattern body = path(group.pattern());
    if (body.selector() != null || body.connections().isEmpty() || !body.repetitions().isEmpty()) {
      throw at(group).error("a quantified path must have a fixed length of at least 1");
    }
    return repeated(body, expressions.condition(group.expression()), group.quantifier());
  }

  private static Repetition repeated(PathPattern body, Expr where, QuantifierContext times) {
    int min = times.PLUS() != null ? 1 : times.from != null ? count(times.from) : 0;
    int max = times.to != null ? count(times.to) : UNBOUNDED;
    if (times.LCURLY() != null && times.COMMA() == null) {
      min = count(times.UNSIGNED_DECIMAL_INTEGER(0).getSymbol());
      max = min;
    }
    if (min > max) {
      throw at(times).error("the lower bound of a quantifier is above its upper bound");
    }
    return new Repetition(body, where, min, max, body.at());
  }

  private @Nullable Expr props(@Nullable PropertiesContext props) {
    return props == null
        ? null
        : expressions.read(props.getRuleContext(ParserRuleContext.class, 0));
  }

  private static @Nullable Labels labels(@Nullable LabelExpressionContext labels) {
    return labels == null ? null : anyOf(labels.labelExpression4());
  }

  static Labels anyOf(LabelExpression4Context any) {
    List<Labels> operands = any.labelExpression3().stream().map(PatternReader::allOf).toList();
    return operands.size() == 1 ? operands.getFirst() : new Labels.Any(operands);
  }

  private static Labels allOf(LabelExpression3Context all) {
    List<Labels> operands =
        all.labelExpression2().stream().map(PatternReader::negated).distinct().toList();
    return operands.size() == 1 ? operands.getFirst() : new Labels.All(operands);
  }

  private static Labels negated(LabelExpression2Context negated) {
    Labels operand =
        switch (negated.labelExpression1()) {
          case LabelNameContext it -> new Labels.Named(label(it.symbolicNameString()));
          case AnyLabelContext _ -> new Labels.Wildcard();
          case ParenthesizedLabelExpressionContext it -> anyOf(it.labelExpression4());
          default -> throw unsupported(negated);
        };
    return negated.EXCLAMATION_MARK().size() % 2 == 0 ? operand : new Labels.Not(operand);
  }

  static String label(SymbolicNameStringContext label) {
    String name = name(label);
    if (name.isEmpty()) {
      throw at(label).error("a label cannot be empty; :!% matches what has none");
    }
    return name;
  }
}
