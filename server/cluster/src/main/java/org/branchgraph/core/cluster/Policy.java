package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.time.Duration;
import java.util.List;
import org.branchgraph.core.runtime.Stamps;

/** Makes and checks the {@link Rules} that a cluster is founded with. */
public final class Policy {
  private static final Duration RETENTION_MAX = Duration.ofDays(3650);
  private static final int FIRST_SHARDS_MAX = Stamps.ISSUERS / 4;

  private static final int FORK_SHARDS_PER_NODE_MAX = 4;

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

  /** One for each lane that serves clients, up to a few, so that they share the forks' work. */
  public static int forkShards(int founders, int lanes) {
    return Math.min(
        founders * Math.clamp(lanes - 1L, 1, FORK_SHARDS_PER_NODE_MAX), FIRST_SHARDS_MAX);
  }

  static void check(Rules rules, int founders) {
    int replicas = rules.getReplicas();
    if (replicas != 1 && replicas != 3 && replicas != 5) {
      throw INVALID_ARGUMENT.because("replicas must be 1, 3 or 5, not " + replicas);
    }
    if (founders > 0 && founders < replicas) {
      throw INVALID_ARGUMENT.because(
          "%s replicas need as many nodes, but the cluster would start with %s"
              .formatted(replicas, founders));
    }
    checkRetention(rules.getRetentionMillis());
    if (rules.getSplitBytes() <= 0 || rules.getAbsentAfterMillis() <= 0) {
      throw INVALID_ARGUMENT.because("split_bytes and absent_after_millis must be positive");
    }
    for (int shards : List.of(rules.getMainShards(), rules.getForkShards(), founders)) {
      if (shards < 0 || shards > FIRST_SHARDS_MAX) {
        throw INVALID_ARGUMENT.because(
            "founders, main_shards and fork_shards may each be at most " + FIRST_SHARDS_MAX);
      }
    }
  }

  public static void checkRetention(long millis) {
    if (millis <= 0 || millis > RETENTION_MAX.toMillis()) {
      throw INVALID_ARGUMENT.because("retention must be longer than zero, and at most ten years");
    }
  }
}
