package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.branchgraph.api.Revival;
import org.branchgraph.api.RevivalList;
import org.junit.jupiter.api.Test;

class ReviveCommandTest {
  @Test
  void reportsWhatWasDoneWhereThePlanDiffered() {
    RevivalList plan = list(revived(1, 5), revived(2, 20));
    RevivalList reply = list(revived(1, 10), blocked(2), revived(3, 30));

    assertThat(ReviveCommand.outcome(plan, reply)).isEqualTo(reply);
  }

  @Test
  void hidesNoLossThatTheReplyToARetryLeavesOut() {
    RevivalList plan = list(revived(1, 10), blocked(2));

    assertThat(ReviveCommand.outcome(plan, list(blocked(2)))).isEqualTo(plan);
  }

  private static Revival revived(int shard, long kept) {
    return Revival.newBuilder().setShard(shard).setSurvivor("node-0").setKeptStamp(kept).build();
  }

  private static Revival blocked(int shard) {
    return Revival.newBuilder().setShard(shard).setObstacle("node-0 does not answer").build();
  }

  private static RevivalList list(Revival... revivals) {
    return RevivalList.newBuilder().addAllRevivals(List.of(revivals)).build();
  }
}
