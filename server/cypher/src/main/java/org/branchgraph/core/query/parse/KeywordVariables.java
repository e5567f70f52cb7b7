package org.branchgraph.core.query.parse;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.branchgraph.core.query.error.QueryError;
import org.neo4j.cypher.internal.parser.v25.Cypher25Lexer;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.BooleanLiteralContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression9Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.FunctionInvocationContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.KeywordLiteralContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ReturnBodyContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.VariableContext;

/**
 * The grammar lets a variable have a keyword's name, and then reads the keyword wherever either
 * would fit. This finds those places.
 */
final class KeywordVariables {
  private final Set<String> variables = new HashSet<>();

  /** Keywords that a query can do without, or spell otherwise. */
  private final List<Token> yielding = new ArrayList<>();

  private final List<Token> reserved = new ArrayList<>();

  private KeywordVariables() {}

  /** Makes such tokens plain names, or refuses. True if the query must be parsed again. */
  static boolean settle(ParseTree query) {
    KeywordVariables found = new KeywordVariables();
    found.visit(query);
    for (Token token : found.reserved) {
      if (found.variables.contains(token.getText())) {
        throw TokenReader.at(token)
            .error(
                QueryError.quote(token.getText())
                    + " is a keyword and also a variable; rename the variable, or put it in backticks");
      }
    }
    found.yielding.removeIf(
        token ->
            !found.variables.contains(token.getText())
                && !found.variables.contains("`" + token.getText() + "`"));
    found.yielding.forEach(token -> ((CommonToken) token).setType(Cypher25Lexer.IDENTIFIER));
    return !found.yielding.isEmpty();
  }

  private void visit(ParseTree tree) {
    if (tree instanceof VariableContext) {
      variables.add(tree.getText());
    } else if (tree instanceof TerminalNode word) {
      note(word.getSymbol(), word.getParent());
    } else {
      for (int i = 0; i < tree.getChildCount(); i++) {
        visit(tree.getChild(i));
      }
    }
  }

  private void note(Token token, ParseTree rule) {
    boolean beginsExpression =
        rule instanceof KeywordLiteralContext
            || rule instanceof BooleanLiteralContext
            || rule instanceof Expression9Context
            || rule instanceof ReturnBodyContext
            || rule instanceof FunctionInvocationContext;
    if (beginsExpression) {
      switch (token.getType()) {
        case Cypher25Lexer.INF, Cypher25Lexer.INFINITY, Cypher25Lexer.NAN, Cypher25Lexer.ALL ->
            yielding.add(token);
        default -> reserved.add(token);
      }
    }
  }
}
