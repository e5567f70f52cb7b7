package org.branchgraph.core.query.parse;

import com.google.common.base.Ascii;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.antlr.v4.runtime.BaseErrorListener;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Recognizer;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.ATN;
import org.antlr.v4.runtime.atn.ATNConfig;
import org.antlr.v4.runtime.atn.ATNConfigSet;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.antlr.v4.runtime.dfa.DFA;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.syntax.Parsed;
import org.branchgraph.core.query.syntax.Statement;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Lexer;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser;

/** Runs the generated parser within limits on its stack, its time and its memory. */
public final class QueryParser {
  private static final int CHARS_MAX = 65_536;

  /** A list of digits has a token for each character, and some sixteen rules for every other. */
  private static final int BYTES_PER_CHAR = 1000;

  private static final int NESTING_MAX = 50;

  /** A level of nesting takes up to so many rules. This also bounds what nests without brackets. */
  private static final int RULE_DEPTH_MAX = 24 * NESTING_MAX;

  /** Of tokens passed while the parser looks ahead, which it does anew at each level of nesting. */
  private static final int STEPS_MAX = 1_000_000;

  /**
   * Of the grammar's states visited where the cache has no answer: about a second. A long query
   * visits some 100,000, but each CASE within another multiplies them.
   */
  private static final int CLOSURES_MAX = 5_000_000;

  private static final int PREDICTION_STATES_MAX = 5000;

  /** What the parser has learnt of the grammar. ANTLR's own cache would grow without end. */
  private record Predictions(DFA[] decisions, PredictionContextCache contexts) {
    static Predictions none() {
      ATN grammar = Cypher25Parser._ATN;
      DFA[] decisions = new DFA[grammar.getNumberOfDecisions()];
      Arrays.setAll(decisions, i -> new DFA(grammar.getDecisionState(i), i));
      return new Predictions(decisions, new PredictionContextCache());
    }

    int states() {
      return Arrays.stream(decisions).mapToInt(decision -> decision.states.size()).sum();
    }
  }

  /** A class of its own, so that the grammar is loaded by the worker that first parses. */
  private static final class Shared {
    static final AtomicReference<Predictions> PREDICTIONS =
        new AtomicReference<>(Predictions.none());
  }

  private QueryParser() {}

  /** The memory that parsing takes at most. Refuses a text that is too long. */
  public static long bytesFor(String text) {
    if (text.length() > CHARS_MAX) {
      throw new QueryError(
          "a query may have 65,536 characters, and this has "
              + text.length()
              + "; pass data as parameters");
    }
    return (long) BYTES_PER_CHAR * text.length();
  }

  public static Parsed parse(String text) {
    Cypher25Lexer lexer = new Cypher25Lexer(CharStreams.fromString(text));
    lexer.removeErrorListeners();
    lexer.addErrorListener(new Refusal());
    CommonTokenStream tokens = new CountedTokens(lexer);
    tokens.fill();
    limitNesting(tokens.getTokens());
    Statement.Mode mode = readMode(tokens);

    Predictions predictions = Objects.requireNonNull(Shared.PREDICTIONS.get());
    Cypher25Parser parser = new ShallowParser(tokens);
    parser.setInterpreter(new CountedPrediction(parser, predictions));
    parser.removeErrorListeners();
    parser.addErrorListener(new Refusal());
    try {
      int start = tokens.index();
      Cypher25Parser.StatementsContext tree = parser.statements();
      if (KeywordVariables.settle(tree)) {
        tree.children = null; // Only one tree is paid for.
        parser.reset();
        tokens.seek(start);
        tree = parser.statements();
      }
      return new ClauseReader().statements(mode, tree);
    } finally {
      if (predictions.states() > PREDICTION_STATES_MAX) {
        Shared.PREDICTIONS.compareAndSet(predictions, Predictions.none());
      }
    }
  }

  /** The grammar leaves these two words to its caller. */
  private static Statement.Mode readMode(CommonTokenStream tokens) {
    for (Statement.Mode mode : List.of(Statement.Mode.EXPLAIN, Statement.Mode.PROFILE)) {
      if (Ascii.equalsIgnoreCase(tokens.LT(1).getText(), mode.name())) {
        tokens.consume();
        return mode;
      }
    }
    return Statement.Mode.RUN;
  }

  private static void limitNesting(List<Token> tokens) {
    int depth = 0;
    for (Token token : tokens) {
      switch (token.getType()) {
        case Cypher25Lexer.LPAREN, Cypher25Lexer.LBRACKET, Cypher25Lexer.LCURLY -> depth++;
        case Cypher25Lexer.RPAREN, Cypher25Lexer.RBRACKET, Cypher25Lexer.RCURLY -> depth--;
        default -> {}
      }
      if (depth > NESTING_MAX) {
        throw tooDeep(token);
      }
    }
  }

  private static QueryError tooDeep(Token token) {
    return TokenReader.at(token).error("a query may nest " + NESTING_MAX + " deep at most");
  }

  private static QueryError tooComplex(Token token) {
    return TokenReader.at(token)
        .error("the query is too complex to parse; nest less, or pass data as parameters");
  }

  private static final class CountedPrediction extends ParserATNSimulator {
    private int closures;

    CountedPrediction(Cypher25Parser parser, Predictions predictions) {
      super(parser, parser.getATN(), predictions.decisions(), predictions.contexts());
    }

    @Override
    protected void closureCheckingStopState(
        ATNConfig config,
        ATNConfigSet configs,
        Set<ATNConfig> busy,
        boolean collectsPredicates,
        boolean fullContext,
        int depth,
        boolean passesEnd) {
      if (++closures > CLOSURES_MAX) {
        throw tooComplex(parser.getCurrentToken());
      }
      super.closureCheckingStopState(
          config, configs, busy, collectsPredicates, fullContext, depth, passesEnd);
    }
  }

  private static final class CountedTokens extends CommonTokenStream {
    private int steps;

    CountedTokens(Cypher25Lexer lexer) {
      super(lexer);
    }

    @Override
    public void consume() {
      if (++steps > STEPS_MAX) {
        throw tooComplex(LT(1));
      }
      super.consume();
    }
  }

  private static final class ShallowParser extends Cypher25Parser {
    private int depth;

    ShallowParser(CommonTokenStream tokens) {
      super(tokens);
    }

    @Override
    public void enterRule(ParserRuleContext rule, int state, int index) {
      if (++depth > RULE_DEPTH_MAX) {
        throw tooDeep(getCurrentToken());
      }
      super.enterRule(rule, state, index);
    }

    @Override
    public void exitRule() {
      depth--;
      super.exitRule();
    }
  }

  /** Stops at the first error. ANTLR's own message would list hundreds of keywords. */
  private static final class Refusal extends BaseErrorListener {
    @Override
    public void syntaxError(
        Recognizer<?, ?> recognizer,
        @Nullable Object offender,
        int line,
        int column,
        String message,
        @Nullable RecognitionException cause) {
      String reason = "this is not Cypher";
      if (offender instanceof Token token) {
        reason =
            token.getType() == Token.EOF
                ? "the query ends too soon"
                : QueryError.quote(token.getText()) + " is not expected here";
      }
      throw new Position(line, column + 1).error(reason);
    }
  }
}
