package org.branchgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.branchgraph.core.log.Member;
import org.junit.jupiter.api.Test;

class ElectionsTest {
  private final Elections elections = new Elections();

  @Test
  void theLeaseIsVoidOnlyBetweenLosingTheLeaderAndHearingOne() {
    elections.settled("a:1");
    assertThat(elections.lost("b:1")).isFalse();
    assertThat(elections.lease().call(Elections::timeoutInScope)).isPositive();

    assertThat(elections.lost("a:1")).isTrue();
    assertThat(elections.lost("a:1")).isFalse();
    assertThat(elections.lease().call(Elections::timeoutInScope)).isZero();
    assertThat(Elections.timeoutInScope()).isPositive();
    assertThat(elections.fullLease().call(Elections::timeoutInScope)).isPositive();

    elections.settled("a:1");
    assertThat(elections.lease().call(Elections::timeoutInScope)).isPositive();
  }

  @Test
  void nobodyWaitsForTheFormerLeadersTurn() {
    Member a = PeerIds.member("a:1", 1);
    Member b = PeerIds.member("b:1", 1);
    Member c = PeerIds.member("c:1", 1);
    for (int group = 0; group < 6; group++) {
      assertThat(List.of(turn(group, b, a, c), turn(group, c, a, b)))
          .containsExactlyInAnyOrder(0L, 1L);
      assertThat(turn(group, a, b, c)).isEqualTo(2);
    }
  }

  private long turn(int group, Member self, Member... others) {
    elections.settled("a:1");
    elections.takeTurn(group, self, List.of(others));
    return elections.untilTurn() / Elections.TURN_MILLIS;
  }
}
