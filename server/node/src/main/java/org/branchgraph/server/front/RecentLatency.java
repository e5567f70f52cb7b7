package org.branchgraph.server.front;

import com.google.common.collect.EvictingQueue;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.branchgraph.core.cluster.Timing;
import org.branchgraph.core.cluster.Timings;
import org.branchgraph.core.runtime.Lane;

/**
 * The last ten seconds of the histogram that Prometheus gets, for the cluster's status. Requests
 * pay nothing more for it. It lives on one lane.
 */
final class RecentLatency implements Supplier<Timings> {
  private static final long STEP_MILLIS = 2000;
  private static final int STEPS = 5;

  private final Histogram requestSeconds;
  private final Queue<List<HistogramDataPointSnapshot>> past = EvictingQueue.create(STEPS);

  RecentLatency(Histogram requestSeconds, Lane lane) {
    this.requestSeconds = requestSeconds;
    past.add(List.of());
    lane.execute(() -> lane.every(STEP_MILLIS, () -> past.add(totals())));
  }

  @Override
  public Timings get() {
    Timings.Builder timings = Timings.newBuilder();
    for (HistogramDataPointSnapshot now : totals()) {
      switch (now.getLabels().getValue(0)) {
        case "commit" -> timings.addAllCommits(growth(now));
        case "get", "links" -> timings.addAllReads(growth(now));
        default -> {} // Scans and traversals take as long as their results are large.
      }
    }
    return timings.build();
  }

  private List<HistogramDataPointSnapshot> totals() {
    return requestSeconds.collect().getDataPoints();
  }

  private List<Timing> growth(HistogramDataPointSnapshot now) {
    ClassicHistogramBuckets buckets = now.getClassicBuckets();
    Timing[] growth = new Timing[buckets.size()];
    for (int i = 0; i < growth.length; i++) {
      growth[i] =
          Timing.newBuilder()
              .setFromMillis(i == 0 ? 0 : buckets.getUpperBound(i - 1) * 1000)
              .setToMillis(buckets.getUpperBound(i) * 1000)
              .setCount(buckets.getCount(i) - countBefore(now, i))
              .build();
    }
    return Stream.of(growth).filter(timing -> timing.getCount() > 0).toList();
  }

  private long countBefore(HistogramDataPointSnapshot now, int bucket) {
    return past.element().stream()
        .filter(then -> then.getLabels().equals(now.getLabels()))
        .mapToLong(then -> then.getClassicBuckets().getCount(bucket))
        .sum();
  }
}
