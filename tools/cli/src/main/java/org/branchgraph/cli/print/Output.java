package org.branchgraph.cli.print;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.base.Suppliers;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * Every command's {@code @Mixin}: the result goes to standard output, progress to standard error.
 */
public final class Output {
  /** It takes long to make, and most commands print no JSON. */
  private static final Supplier<ObjectMapper> MAPPER =
      Suppliers.memoize(
          () -> new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE));

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--json", description = "Print the result as one JSON document.")
  private boolean json;

  public boolean isJson() {
    return json;
  }

  /**
   * Prints the command's result; call it once.
   *
   * @param document a record, map or Jackson tree for {@code --json}; record components become
   *     snake_case
   * @param text the same for a person
   */
  public void result(Object document, String text) {
    out().println(Printable.lines(json ? toJson(document) : text.stripTrailing()));
  }

  /** Says what is going on, without disturbing the result. */
  public void progress(String message) {
    err().println(Printable.lines(message));
  }

  /** Standard output, for a result too large to build in memory. */
  public PrintWriter out() {
    return command.commandLine().getOut();
  }

  /** Of standard output. {@code System.console()} would need standard input to be one too. */
  public static boolean isTerminal() throws IOException {
    return Files.readSymbolicLink(Path.of("/proc/self/fd/1"))
        .toString()
        .matches("/dev/(pts/|tty|console).*");
  }

  public PrintWriter err() {
    return command.commandLine().getErr();
  }

  public static String toJson(Object document) {
    return toJson(document, ObjectMapper::writerWithDefaultPrettyPrinter);
  }

  public static String toJsonLine(Object document) {
    return Printable.lines(toJson(document, ObjectMapper::writer));
  }

  private static String toJson(Object document, Function<ObjectMapper, ObjectWriter> writer) {
    ObjectMapper mapper = MAPPER.get();
    JsonNode tree = mapper.valueToTree(document);
    StampTexts.addTo(tree);
    try {
      return writer.apply(mapper).writeValueAsString(tree);
    } catch (JsonProcessingException e) {
      throw new IllegalStateException("cannot write " + document.getClass() + " as JSON", e);
    }
  }
}
