package org.branchgraph.bench.probe;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.branchgraph.local.ClusterSpec;

/** The probes. Each works on fresh clusters, checks its answers, and returns named figures. */
public enum Probe {
  COUNTER(setting -> CounterProbe.run(setting.database(), setting.period())),
  RESERVOIR(setting -> ReservoirProbe.run(setting.database(), setting.period())),
  FORKS(setting -> ForkProbe.run(setting.database(), setting.period())),
  DEPTH(setting -> ReadProbes.depth(setting.database(), setting.period())),
  VERSIONS(setting -> ReadProbes.versions(setting.database(), setting.period())),
  SHAPES(setting -> ReadProbes.shapes(setting.database(), setting.period())),
  PASS(PassProbe::run),
  SWEEP(SweepProbe::chains),
  RING(SweepProbe::ring),
  HUB(SweepProbe::hub),
  SYNC(SyncProbe::run);

  @SuppressWarnings("ImmutableEnumChecker") // They hold no state.
  private final Function<Setting, Map<String, Double>> body;

  Probe(Function<Setting, Map<String, Double>> body) {
    this.body = body;
  }

  /** The clusters that it needs, each a variant of the given one. */
  public List<ClusterSpec> clusters(ClusterSpec spec) {
    return switch (this) {
      case PASS, SWEEP, RING, HUB ->
          List.of(spec.withRetention(PassProbe.RETENTION.toSeconds() + "s"));
      case SYNC -> List.of(spec, spec);
      default -> List.of(spec);
    };
  }

  public Map<String, Double> run(Setting setting) {
    return body.apply(setting);
  }
}
