package org.branchgraph.testing;

import java.util.List;

/** The failures of a test's seeds. A {@link KnownIssue} must name every one of them. */
public final class SeedFailures extends AssertionError {
  private static final long serialVersionUID = 1;
  private static final int FAILURES_SHOWN = 20;
  private static final int CHARACTERS_SHOWN = 400;

  private final transient List<? extends Throwable> failures;

  public SeedFailures(List<? extends Throwable> failures, int seeds) {
    super(summary(failures, seeds), failures.get(0));
    this.failures = failures;
  }

  List<? extends Throwable> failures() {
    return failures;
  }

  /** What follows is mostly a history or a graph, in which any words may occur. */
  static String beginningOf(Throwable failure) {
    String line = String.valueOf(failure.getMessage()).replaceAll("\\s+", " ");
    return line.substring(0, Math.min(CHARACTERS_SHOWN, line.length()));
  }

  private static String summary(List<? extends Throwable> failures, int seeds) {
    StringBuilder text = new StringBuilder();
    text.append(
        "%s of %s seeds failed; replay one with -Dsim.seed=N".formatted(failures.size(), seeds));
    failures.stream()
        .limit(FAILURES_SHOWN)
        .forEach(failure -> text.append("\n  ").append(beginningOf(failure)));
    return text.toString();
  }
}
