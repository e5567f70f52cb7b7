package org.branchgraph.bench;

import java.util.function.Consumer;

/** Takes a run's lines of progress. */
@FunctionalInterface
public interface Progress extends Consumer<String> {
  /** Is given the figures so far whenever a phase has ended. */
  default void phaseEnded(Result sofar) {}
}
