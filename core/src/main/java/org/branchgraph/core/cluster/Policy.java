package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.time.Duration;

/** Makes and checks the {@link Rules} that a cluster is founded with. */
public final class Policy {
  private Policy() {}

  public static Rules.Builder defaults() {
    return Rules.newBuilder()
        .setReplicas(3)
        .setRetentionMillis(Duration.ofHours(24).toMillis())
        .setSplitBytes(8L << 30)
        .setSplitLoad(2000)
        .setAbsentAfterMillis(60_000)
        .setBalance(true);
  }

  static void check(Rules rules, int founders) {
    int replicas = rules.getReplicas();
    if (replicas != 1 && replicas != 3 && replicas != 5) {
      throw INVALID_ARGUMENT.because("replicas must be 1, 3 or 5, not " + replicas);
    }
    if (founders > 0 && founders < replicas) {
      throw INVALID_ARGUMENT.because(
          "%d replicas need as many nodes, but the cluster would start with %d"
              .formatted(replicas, founders));
    }
    if (rules.getRetentionMillis() <= 0) {
      throw INVALID_ARGUMENT.because("retention must be longer than zero");
    }
  }
}
