package org.branchgraph.bench.probe;

import java.time.Duration;
import java.util.List;
import org.branchgraph.client.Database;

/**
 * What a probe runs on.
 *
 * @param clusters fresh ones, as many as the probe asks for
 * @param period the time to spend on a figure, after as long again to warm up
 * @param scale the share of its usual size that a long job has
 */
public record Setting(List<Database> clusters, Duration period, double scale) {
  Database database() {
    return clusters.getFirst();
  }

  int scaled(int count) {
    return Math.max(1, (int) (count * scale));
  }
}
