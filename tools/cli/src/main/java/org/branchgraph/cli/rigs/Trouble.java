package org.branchgraph.cli.rigs;

import java.io.IOException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.branchgraph.bench.Scratch;
import org.branchgraph.cli.print.Output;

/** Keeps temporary clusters' logs when a run on them goes wrong. */
final class Trouble {
  private Trouble() {}

  static <T> T keepingLogs(Scratch scratch, Output output, Supplier<T> run, Predicate<T> passed)
      throws IOException {
    boolean wentWell = false;
    try {
      T result = run.get();
      wentWell = passed.test(result);
      return result;
    } finally {
      if (!wentWell) {
        scratch.saveLogs().ifPresent(logs -> output.progress("The nodes' logs are in " + logs));
      }
    }
  }
}
