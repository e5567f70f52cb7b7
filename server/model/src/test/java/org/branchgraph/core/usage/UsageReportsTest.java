package org.branchgraph.core.usage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.branchgraph.api.Activity;
import org.branchgraph.api.UsageReport;
import org.junit.jupiter.api.Test;

class UsageReportsTest {
  @Test
  void oneJobsSlowRequestsDoNotCrowdOutThoseOfOthers() {
    UsageReport.Builder night = UsageReport.newBuilder();
    for (int i = 1; i <= 500; i++) {
      night.addSlowestBuilder().setUser("admin").setOperation("PutChunk").setSeconds(i);
      night.addSlowestBuilder().setUser("olga").setOperation("commit").setSeconds(i / 1000.0);
    }
    List<UsageReport> kept = List.of(UsageReports.period(List.of(night.build())));

    assertThat(UsageReports.sum(kept).getSlowestList())
        .hasSize(20)
        .allMatch(request -> request.getSeconds() > 480);
    assertThat(UsageReports.sum(kept, each -> each.getUser().equals("olga")).getSlowestList())
        .extracting(Activity::getSeconds)
        .hasSize(20)
        .allMatch(seconds -> seconds > 0.48);
  }
}
