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
  /** Keywords that a query can do without, or spell otherwise. */
  private static final Set<Integer> YIELDING =
      Set.of(Cypher25Lexer.INF, Cypher25Lexer.INFINITY, Cypher25Lexer.NAN, Cypher25Lexer.ALL);

  /** As written, up to the token at hand. */
  private final Set<String> variables = new HashSet<>();

  private final List<Token> yielding = new ArrayList<>();

  private KeywordVariables() {}

  /** Makes such tokens plain names, or refuses. True if the query must be parsed again. */
  static boolean settle(ParseTree query) {
    KeywordVariables found = new KeywordVariables();
    found.visit(query);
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
    if (!beginsExpression) {
      return;
    }
    String word = token.getText();
    boolean yields = YIELDING.contains(token.getType());
    if (yields && (variables.contains(word) || variables.contains("`" + word + "`"))) {
      yielding.add(token);
    } else if (variables.contains(word)) {
      throw TokenReader.at(token)
          .error(
              QueryError.quote(word)
                  + " is a keyword and also a variable; rename the variable, or put it in backticks");
    }
  }
}
