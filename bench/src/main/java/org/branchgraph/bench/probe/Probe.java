package org.branchgraph.bench.probe;

import java.time.Duration;
import java.util.Map;
import java.util.function.BiFunction;
import org.branchgraph.client.Database;

/** The probes. Each works on a fork of its own, checks its answers, and returns named figures. */
public enum Probe {
  COUNTER(CounterProbe::run),
  FORKS(ForkProbe::run),
  DEPTH(ReadProbes::depth),
  VERSIONS(ReadProbes::versions),
  SHAPES(ReadProbes::shapes);

  @SuppressWarnings("ImmutableEnumChecker") // References to static methods.
  private final BiFunction<Database, Duration, Map<String, Double>> body;

  Probe(BiFunction<Database, Duration, Map<String, Double>> body) {
    this.body = body;
  }

  /** Spends the period on each figure, after as long again to warm up. */
  public Map<String, Double> run(Database database, Duration period) {
    return body.apply(database, period);
  }
}
