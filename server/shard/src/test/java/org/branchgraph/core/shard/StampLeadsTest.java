package org.branchgraph.core.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.core.runtime.Stamps.SECOND;

import org.junit.jupiter.api.Test;

class StampLeadsTest {
  @Test
  void onlyLeadsFromTheStampOnCount() {
    StampLeads leads = new StampLeads();
    leads.note(10, SECOND);
    leads.note(20, 5 * SECOND);
    leads.note(30, SECOND);
    leads.note(40, 2 * SECOND);

    assertThat(leads.greatestFrom(5)).isEqualTo(5 * SECOND);
    assertThat(leads.greatestFrom(20)).isEqualTo(5 * SECOND);
    assertThat(leads.greatestFrom(21)).isEqualTo(2 * SECOND);
    assertThat(leads.greatestFrom(41)).isZero();
  }
}
