package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** One run of the command line, in this process. */
record Cli(int exitCode, String out, String err) {
  static Cli run(Object... arguments) {
    var out = new StringWriter();
    var err = new StringWriter();
    String[] texts = Stream.of(arguments).map(String::valueOf).toArray(String[]::new);
    int code = Main.run(new PrintWriter(out), new PrintWriter(err), texts);
    return new Cli(code, out.toString(), err.toString());
  }

  /** Runs a command that must succeed, with {@code --json}, and returns its document. */
  static JsonNode json(Object... arguments) {
    Cli run = run(Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray());
    assertThat(run.exitCode()).as(run.err() + run.out()).isZero();
    return run.document();
  }

  JsonNode document() {
    try {
      return new ObjectMapper().readTree(out);
    } catch (JsonProcessingException e) {
      throw new AssertionError("not JSON: " + out, e);
    }
  }
}
