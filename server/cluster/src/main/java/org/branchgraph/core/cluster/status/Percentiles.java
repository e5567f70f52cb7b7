package org.branchgraph.core.cluster.status;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.branchgraph.api.Latency;
import org.branchgraph.core.cluster.Timing;

/** Estimates percentiles from the buckets of any number of histograms with the same bounds. */
public final class Percentiles {
  private Percentiles() {}

  public static Latency of(List<Timing> timings) {
    Map<Timing, Long> counts = new TreeMap<>(Comparator.comparingDouble(Timing::getFromMillis));
    timings.forEach(timing -> counts.merge(timing, timing.getCount(), Long::sum));
    long samples = timings.stream().mapToLong(Timing::getCount).sum();
    return Latency.newBuilder()
        .setSamples(samples)
        .setP50Millis(at(counts, samples * 0.5))
        .setP99Millis(at(counts, samples * 0.99))
        .build();
  }

  private static double at(Map<Timing, Long> counts, double rank) {
    double left = rank;
    for (Map.Entry<Timing, Long> bucket : counts.entrySet()) {
      if (left <= bucket.getValue()) {
        double from = bucket.getKey().getFromMillis();
        double to = bucket.getKey().getToMillis();
        return Double.isInfinite(to) ? from : from + (to - from) * left / bucket.getValue();
      }
      left -= bucket.getValue();
    }
    return 0;
  }
}
