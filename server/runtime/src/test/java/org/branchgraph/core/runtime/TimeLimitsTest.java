package org.branchgraph.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class TimeLimitsTest {
  @Test
  void aWaitForALeaseMustAllowForTheClock() {
    assertThat(withLeaseWait(604_001).leaseWait()).isEqualTo(604_001);
    assertThatThrownBy(() -> withLeaseWait(604_000)).hasMessageContaining("outwaits a lease");
  }

  private static TimeLimits withLeaseWait(long millis) {
    return new TimeLimits(700, 250, 250, 60_000, 600_000, millis, 70_000, 150_000, 900_000);
  }
}
