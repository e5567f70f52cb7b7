package org.branchgraph.core.query.parse;

import static org.branchgraph.core.query.parse.TokenReader.at;
import static org.branchgraph.core.query.parse.TokenReader.name;
import static org.branchgraph.core.query.parse.TokenReader.refuse;

import java.util.List;
import java.util.regex.Pattern;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.syntax.IndexCommand;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Lexer;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CommandNameExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CreateIndexContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.StatementContext;

/** Reads {@code CREATE INDEX}, {@code DROP INDEX} and {@code SHOW INDEXES}. */
final class IndexCommandReader {
  private static final Pattern SHOW = Pattern.compile("(?i)show(all|range)?index(es)?");

  private IndexCommandReader() {}

  /** Null if the statement is none of these. */
  static @Nullable IndexCommand read(StatementContext statement) {
    var command = statement.command();
    if (command == null) {
      boolean shows = statement.getStart().getType() == Cypher25Lexer.SHOW;
      return shows && SHOW.matcher(statement.getText()).matches() ? new IndexCommand.Show() : null;
    }
    refuse(command.useClause());
    var create = command.createCommand();
    if (create != null && create.createIndex() != null && create.REPLACE() == null) {
      return create(create.createIndex());
    }
    var drop = command.dropCommand() == null ? null : command.dropCommand().dropIndex();
    return drop == null
        ? null
        : new IndexCommand.Drop(indexName(drop.commandNameExpression()), drop.IF() != null);
  }

  private static IndexCommand create(CreateIndexContext kind) {
    var index = kind.createIndex_();
    if (index == null || kind.TEXT() != null || kind.POINT() != null) {
      throw at(kind)
          .error("there is one kind of index, for equality and ranges; write CREATE INDEX");
    } else if (index.commandRelPattern() != null) {
      throw at(index.commandRelPattern()).error("only the properties of nodes can be indexed");
    }
    refuse(index.commandOptions());
    var list = index.propertyList();
    var enclosed = list.enclosedPropertyList();
    for (var variable : enclosed == null ? List.of(list.variable()) : enclosed.variable()) {
      if (!name(variable).equals(name(index.commandNodePattern().variable()))) {
        throw at(variable).error(QueryError.quote(name(variable)) + " is not defined");
      }
    }
    String type = name(index.commandNodePattern().labelType().symbolicNameString());
    List<String> props =
        (enclosed == null ? List.of(list.property()) : enclosed.property())
            .stream().map(prop -> name(prop.propertyKeyName())).distinct().toList();
    String name =
        index.commandNameExpression() == null
            ? type + "_" + String.join("_", props)
            : indexName(index.commandNameExpression());
    return new IndexCommand.Create(name, type, props, index.IF() != null);
  }

  private static String indexName(CommandNameExpressionContext rule) {
    refuse(rule.parameter());
    return name(rule);
  }
}
