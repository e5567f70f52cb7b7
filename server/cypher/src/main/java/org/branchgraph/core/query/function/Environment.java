package org.branchgraph.core.query.function;

import java.time.Instant;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.branchgraph.core.query.value.Elements;
import org.branchgraph.core.query.value.Meter;

/**
 * What a running query can use.
 *
 * @param now when it began
 * @param transactionTime when the first query of its transaction did
 */
public record Environment(
    Elements graph,
    Meter meter,
    RandomGenerator random,
    Regexes regexes,
    Supplier<Instant> now,
    Supplier<Instant> transactionTime) {
  /** At the same times, for a part of the query that has a graph and a meter of its own. */
  public Environment on(Elements otherGraph, Meter otherMeter) {
    return new Environment(otherGraph, otherMeter, random, new Regexes(), now, transactionTime);
  }
}
