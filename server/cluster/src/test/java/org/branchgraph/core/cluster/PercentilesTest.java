package org.branchgraph.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.branchgraph.api.Latency;
import org.branchgraph.core.cluster.status.Percentiles;
import org.junit.jupiter.api.Test;

class PercentilesTest {
  @Test
  void addsUpTheBucketsOfSeveralNodes() {
    Latency latency =
        Percentiles.of(List.of(timing(5, 10, 20), timing(1, 2, 30), timing(1, 2, 50)));
    assertThat(latency.getSamples()).isEqualTo(100);
    assertThat(latency.getP50Millis()).isEqualTo(1.625);
    assertThat(latency.getP99Millis()).isEqualTo(9.75);
  }

  @Test
  void givesTheLowerBoundOfTheOpenBucket() {
    Latency latency = Percentiles.of(List.of(timing(10_000, Double.POSITIVE_INFINITY, 1)));
    assertThat(latency.getP99Millis()).isEqualTo(10_000);
  }

  @Test
  void isEmptyWithoutSamples() {
    assertThat(Percentiles.of(List.of())).isEqualTo(Latency.getDefaultInstance());
  }

  private static Timing timing(double from, double to, long count) {
    return Timing.newBuilder().setFromMillis(from).setToMillis(to).setCount(count).build();
  }
}
