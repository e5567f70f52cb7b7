package org.branchgraph.cli.query;

import java.io.Console;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.branchgraph.api.TextFiles;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.ClientOptions;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.common.LastCluster;
import org.branchgraph.cli.print.Printable;
import org.branchgraph.cli.print.Props;
import org.branchgraph.client.BranchgraphException;
import org.branchgraph.client.Database;
import org.branchgraph.client.OutcomeUnknownException;
import org.branchgraph.client.QueryResult;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.Parser;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "shell",
    description = "Run Cypher queries from a prompt, or from a script on standard input.")
public final class ShellCommand extends ClientCommand {
  private static final String HELP =
      """
      A query ends with a semicolon, and is one transaction. Ctrl-C stops it.
        :use BRANCH        go to a branch, or read all that match a glob
        :at WHEN           read at a stamp, a tag or a time; :at alone returns to now
        :param NAME=VALUE  set $NAME; the value is JSON, or else text
        :exit              leave, as Ctrl-D does""";

  @Mixin private QueryOptions options;

  private final Map<String, @Nullable Object> parameters = new HashMap<>();
  private boolean leaving;

  @Override
  public void checkOptions() {
    if (output.isJson()) {
      throw new Failure("the shell prints tables; use `query --json` for a document");
    }
    parameters.putAll(options.parameters());
  }

  @Override
  public Database connect(ClientOptions client) throws IOException {
    return client.connectFor(options);
  }

  @Override
  public void run(Database db) throws IOException {
    Console console = System.console();
    if (console != null && console.isTerminal()) {
      converse();
    } else {
      runScript(db);
    }
  }

  /** Stops at the first error, since later statements may rest on that one. */
  private void runScript(Database db) throws IOException {
    Statements statements = Statements.of(TextFiles.read(System.in, "the script"));
    statements.whole().forEach(statement -> execute(db, statement));
    if (!statements.rest().isEmpty()) {
      execute(db, statements.rest());
    }
  }

  private void converse() throws IOException {
    try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
      LineReader reader =
          LineReaderBuilder.builder()
              .terminal(terminal)
              .parser(ShellCommand::awaitSemicolon)
              .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
              .variable(LineReader.SECONDARY_PROMPT_PATTERN, "%P > ")
              .variable(
                  LineReader.HISTORY_FILE,
                  Files.createDirectories(LastCluster.stateDir()).resolve("shell-history"))
              .build();
      output.progress("End a query with a semicolon. :help lists the commands.");
      Database db = connectAgain();
      while (!leaving) {
        try {
          String prompt = options.branch + (options.when == null ? "" : "@" + options.when);
          String typed = reader.readLine(Printable.line(prompt) + "> ");
          if (!answer(db, terminal, typed)) {
            db = connectAgain();
          }
        } catch (UserInterruptException e) {
          // Ctrl-C at the prompt drops the line.
        } catch (EndOfFileException e) {
          leaving = true;
        }
      }
      db.close();
    }
  }

  private static ParsedLine awaitSemicolon(String text, int cursor, Parser.ParseContext context) {
    if (context == Parser.ParseContext.ACCEPT_LINE && !Statements.of(text).rest().isEmpty()) {
      throw new EOFError(-1, -1, "the query has no semicolon yet");
    }
    return new DefaultParser().parse(text, cursor, Parser.ParseContext.COMPLETE);
  }

  /** Returns false if Ctrl-C has closed the connection, which ends the query on its node too. */
  private boolean answer(Database db, Terminal terminal, String typed) {
    var interrupted = new AtomicBoolean();
    terminal.handle(
        Terminal.Signal.INT,
        signal -> {
          interrupted.set(true);
          db.close();
        });
    try {
      Statements.of(typed).whole().forEach(statement -> execute(db, statement));
    } catch (BranchgraphException | Failure e) {
      output.progress(
          interrupted.get() && !(e instanceof OutcomeUnknownException)
              ? "Stopped."
              : "error: " + e.getMessage());
    } finally {
      terminal.handle(Terminal.Signal.INT, Terminal.SignalHandler.SIG_IGN);
    }
    return !interrupted.get();
  }

  /** Here quotes and brackets are the user's own, who may well have written Cypher for JSON. */
  public static Map<String, @Nullable Object> parameter(String argument) {
    String assignment = argument.replaceFirst("\\s*=\\s*", "=");
    Map<String, @Nullable Object> parameter = Props.parse(List.of(assignment));
    String value = assignment.substring(assignment.indexOf('=') + 1);
    if (parameter.containsValue(value) && value.matches("[>\\[{'\"].*")) {
      throw new Failure(
          value + " is not JSON; write :param NAME=VALUE on one line, with text in double quotes");
    }
    return parameter;
  }

  private void execute(Database db, String statement) {
    if (leaving) {
      return;
    }
    if (!statement.startsWith(":")) {
      try (QueryResult result = options.run(db, statement, parameters)) {
        QueryPrinter.print(result, output);
      }
      return;
    }
    String[] words = statement.split("\\s+", 2);
    String argument = words.length > 1 ? words[1] : "";
    switch (words[0]) {
      case ":use" -> options.use(db, argument);
      case ":at" -> options.when = argument.isEmpty() ? null : argument;
      case ":param" -> parameters.putAll(parameter(argument));
      case ":help" -> output.progress(HELP);
      case ":exit", ":quit" -> leaving = true;
      default -> throw new Failure(words[0] + " is no command; :help lists them");
    }
  }
}
