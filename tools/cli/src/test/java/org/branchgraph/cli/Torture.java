package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.Stream;

/** A run of {@code torture} that must pass. */
final class Torture {
  private Torture() {}

  static JsonNode counts(String... arguments) {
    return report(arguments).get("counts");
  }

  static JsonNode report(String... arguments) {
    Cli run =
        Cli.run(Stream.concat(Stream.of("torture", "--json"), Stream.of(arguments)).toArray());
    assertThat(run.exitCode()).as(run.err() + run.out()).isZero();
    return run.document();
  }
}
