package org.branchgraph.bench.probe;

import java.time.Duration;
import org.HdrHistogram.Histogram;

/** The times of one call, repeated. */
record Timing(Histogram nanos) {
  static Timing of(Duration period, Runnable call) {
    repeat(period, call);
    return new Timing(repeat(period, call));
  }

  private static Histogram repeat(Duration period, Runnable call) {
    Histogram nanos = new Histogram(3);
    long end = System.nanoTime() + period.toNanos();
    do {
      long start = System.nanoTime();
      call.run();
      nanos.recordValue(System.nanoTime() - start);
    } while (System.nanoTime() < end);
    return nanos;
  }

  double millisAt(double percentile) {
    return (double) nanos.getValueAtPercentile(percentile) / 1e6;
  }

  double medianMillis() {
    return millisAt(50);
  }
}
