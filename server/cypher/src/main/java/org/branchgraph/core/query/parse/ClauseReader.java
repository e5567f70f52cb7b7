package org.branchgraph.core.query.parse;

import static org.branchgraph.core.query.parse.TokenReader.at;
import static org.branchgraph.core.query.parse.TokenReader.name;
import static org.branchgraph.core.query.parse.TokenReader.refuse;
import static org.branchgraph.core.query.parse.TokenReader.unsupported;
import static org.branchgraph.core.query.value.Null.NULL;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Clause.Assignment;
import org.branchgraph.core.query.syntax.Clause.Change;
import org.branchgraph.core.query.syntax.Clause.Item;
import org.branchgraph.core.query.syntax.Clause.SortKey;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.IndexCommand;
import org.branchgraph.core.query.syntax.Parsed;
import org.branchgraph.core.query.syntax.PathPattern;
import org.branchgraph.core.query.syntax.Query;
import org.branchgraph.core.query.syntax.Statement;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.AddPropContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CallClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CreateClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.DeleteClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.FilterClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.FinishClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ForeachClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LimitContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.MatchClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.MergeActionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.MergeClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.NodeLabelsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.OrderByContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.OrderBySkipLimitClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.QueryWithLocalDefinitionsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RegularQueryContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RemoveClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RemoveItemContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RemoveLabelsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RemovePropContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ReturnBodyContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ReturnClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ReturnItemContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SetClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SetItemContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SetLabelsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SetPropContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SetPropsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SingleQueryContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SkipContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.StatementsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SubqueryClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SubqueryScopeContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.UnionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.UnwindClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.VariableContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.WhereClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.WithClauseContext;

/** Reads queries and their clauses. */
final class ClauseReader {
  private final ExpressionReader expressions = new ExpressionReader(this);
  private final PatternReader patterns = new PatternReader(expressions);

  PatternReader patterns() {
    return patterns;
  }

  Parsed statements(Statement.Mode mode, StatementsContext statements) {
    if (statements.statement().size() > 1) {
      throw at(statements.statement(1)).error("give one query at a time");
    }
    IndexCommand command = IndexCommandReader.read(statements.statement(0));
    if (command != null && mode != Statement.Mode.RUN) {
      throw new QueryError("a command on indexes has no plan");
    } else if (command != null) {
      return command;
    }
    refuse(statements.statement(0).command());
    return new Statement(mode, query(statements.statement(0).queryWithLocalDefinitions()));
  }

  Query query(QueryWithLocalDefinitionsContext query) {
    refuse(query.localDefinition(0));
    if (query.nextStatement().NEXT(0) != null) {
      throw at(query.nextStatement().NEXT(0).getSymbol()).error("NEXT is not supported; use WITH");
    }
    RegularQueryContext regular = query.nextStatement().regularQuery(0);
    refuse(regular.when());
    UnionContext union = regular.union();
    if (!union.ALL().isEmpty() && union.ALL().size() != union.UNION().size()) {
      throw at(union.UNION(0).getSymbol()).error("UNION and UNION ALL cannot be mixed");
    }
    List<List<Clause>> parts = new ArrayList<>();
    for (SingleQueryContext part : union.singleQuery()) {
      if (part.LCURLY() != null) {
        throw unsupported(part);
      }
      parts.add(clauses(part.clause()));
    }
    return new Query(parts, parts.size() > 1 && union.ALL().isEmpty());
  }

  private List<Clause> clauses(List<ClauseContext> clauses) {
    return clauses.stream().map(this::clause).toList();
  }

  private Clause clause(ClauseContext clause) {
    Position at = at(clause);
    return switch (clause.getChild(0)) {
      case MatchClauseContext it -> match(it);
      case UnwindClauseContext it ->
          new Clause.Unwind(expressions.read(it.expression()), name(it.variable()), at);
      case ReturnClauseContext it -> projection(it.returnBody(), true, Expr.TRUE, at);
      case WithClauseContext it -> projection(it.returnBody(), false, where(it.whereClause()), at);
      case FilterClauseContext it ->
          new Clause.Projection(
              false,
              false,
              true,
              List.of(),
              List.of(),
              null,
              null,
              expressions.read(it.expression()),
              at);
      case OrderBySkipLimitClauseContext it ->
          new Clause.Projection(
              false,
              false,
              true,
              List.of(),
              order(it.orderBy()),
              skip(it.skip()),
              limit(it.limit()),
              Expr.TRUE,
              at);
      case SubqueryClauseContext it -> call(it);
      case FinishClauseContext _ -> new Clause.Finish(at);
      case CreateClauseContext it -> new Clause.Create(patterns.list(it.patternList()), at);
      case MergeClauseContext it -> merge(it);
      case SetClauseContext it -> new Clause.Update(assignments(it), at);
      case RemoveClauseContext it ->
          new Clause.Update(it.removeItem().stream().flatMap(this::removal).toList(), at);
      case DeleteClauseContext it ->
          new Clause.Delete(it.DETACH() != null, expressions.readAll(it.expression()), at);
      case ForeachClauseContext it ->
          new Clause.Foreach(
              name(it.variable()), expressions.read(it.expression()), clauses(it.clause()), at);
      case CallClauseContext _ -> throw at.error("procedures are not supported");
      default -> throw unsupported(clause);
    };
  }

  Expr where(@Nullable WhereClauseContext where) {
    return where == null ? Expr.TRUE : expressions.read(where.expression());
  }

  private Clause match(MatchClauseContext match) {
    refuse(match.matchMode());
    refuse(match.searchClause());
    refuse(match.hint(0));
    return new Clause.Match(
        match.OPTIONAL() != null,
        patterns.list(match.patternList()),
        where(match.whereClause()),
        at(match));
  }

  private Clause projection(ReturnBodyContext body, boolean returns, Expr where, Position at) {
    refuse(body.groupBy());
    List<Item> items = new ArrayList<>();
    for (ReturnItemContext item : body.returnItems().returnItem()) {
      Expr value = expressions.read(item.expression());
      if (item.variable() != null) {
        items.add(new Item(value, name(item.variable())));
      } else if (value instanceof Expr.Variable variable) {
        items.add(new Item(value, variable.name()));
      } else if (returns) {
        items.add(new Item(value, TokenReader.source(item)));
      } else {
        throw at(item).error("an expression in WITH needs a name; add AS");
      }
    }
    boolean star = body.returnItems().TIMES() != null;
    return new Clause.Projection(
        returns,
        body.DISTINCT() != null,
        star,
        items,
        order(body.orderBy()),
        skip(body.skip()),
        limit(body.limit()),
        where,
        at);
  }

  private List<SortKey> order(@Nullable OrderByContext order) {
    return order == null
        ? List.of()
        : order.orderItem().stream()
            .map(key -> new SortKey(expressions.read(key.expression()), key.descToken() != null))
            .toList();
  }

  private @Nullable Expr skip(@Nullable SkipContext skip) {
    return skip == null ? null : expressions.read(skip.expression());
  }

  private @Nullable Expr limit(@Nullable LimitContext limit) {
    return limit == null ? null : expressions.read(limit.expression());
  }

  private Clause call(SubqueryClauseContext call) {
    refuse(call.subqueryInTransactionsParameters());
    SubqueryScopeContext scope = call.subqueryScope();
    return new Clause.Call(
        call.OPTIONAL() != null,
        scope != null && scope.TIMES() != null,
        scope == null ? null : scope.variable().stream().map(ExpressionReader::variable).toList(),
        query(call.queryWithLocalDefinitions()),
        at(call));
  }

  private Clause merge(MergeClauseContext merge) {
    PathPattern path = patterns.path(merge.pattern());
    List<Assignment> onCreate = new ArrayList<>();
    List<Assignment> onMatch = new ArrayList<>();
    for (MergeActionContext action : merge.mergeAction()) {
      (action.CREATE() != null ? onCreate : onMatch).addAll(assignments(action.setClause()));
    }
    return new Clause.Merge(path, onCreate, onMatch, at(merge));
  }

  private List<Assignment> assignments(SetClauseContext set) {
    return set.setItem().stream().flatMap(this::assignment).toList();
  }

  private Stream<Assignment> assignment(SetItemContext item) {
    return switch (item) {
      case SetPropContext it -> prop(it.expression2(), expressions.read(it.expression()));
      case AddPropContext it -> props(Change.ADD_PROPS, it.variable(), it.expression());
      case SetPropsContext it -> props(Change.REPLACE_PROPS, it.variable(), it.expression());
      case SetLabelsContext it -> labels(Change.ADD_LABEL, it.variable(), it.nodeLabels());
      default -> throw unsupported(item);
    };
  }

  private Stream<Assignment> removal(RemoveItemContext item) {
    return switch (item) {
      case RemovePropContext it -> prop(it.expression2(), new Expr.Literal(NULL, at(it)));
      case RemoveLabelsContext it -> labels(Change.REMOVE_LABEL, it.variable(), it.nodeLabels());
      default -> throw unsupported(item);
    };
  }

  private Stream<Assignment> prop(ParserRuleContext target, Expr value) {
    return Stream.of(
        switch (expressions.read(target)) {
          case Expr.Property it ->
              new Assignment(Change.PROP, it.subject(), new Expr.Literal(it.key(), it.at()), value);
          case Expr.Call it when it.name().equals("[]") ->
              new Assignment(
                  Change.PROP, it.arguments().getFirst(), it.arguments().getLast(), value);
          default -> throw at(target).error("a prop is expected here, such as n.name");
        });
  }

  private Stream<Assignment> props(Change change, VariableContext subject, ExpressionContext map) {
    return Stream.of(
        new Assignment(
            change,
            ExpressionReader.variable(subject),
            new Expr.Literal(NULL, at(subject)),
            expressions.read(map)));
  }

  private Stream<Assignment> labels(
      Change change, VariableContext subject, NodeLabelsContext labels) {
    refuse(labels.dynamicLabelType(0));
    return labels.labelType().stream()
        .map(label -> new Expr.Literal(PatternReader.label(label.symbolicNameString()), at(label)))
        .map(label -> new Assignment(change, ExpressionReader.variable(subject), label, Expr.TRUE));
  }
}
