package org.branchgraph.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** What needs no waiting. The simulation's {@code AccountsTest} has the rest. */
class HeapBudgetTest {
  private static final long MIB = 1 << 20;

  private final HeapBudget budget = new HeapBudget(512 * MIB);

  @Test
  void theLargestRequestAndTheNodeItselfStayBelowTheAlarm() {
    for (long heap = 128 * MIB; heap <= 8192 * MIB; heap += 32 * MIB) {
      long limit = new HeapBudget(heap, 48 * MIB).accountLimit();
      assertThat(limit + 48 * MIB).isLessThanOrEqualTo(heap / 4 * 3);
      assertThat(limit == heap / 8 * 5).isEqualTo(heap >= 384 * MIB);
    }
  }

  @Test
  void whatCouldNeverFitIsToldToSplit() {
    Account account = budget.open();
    account.keep(200 * MIB);
    assertThatThrownBy(() -> account.forRequest().tryTake(150 * MIB)).hasMessageContaining("split");
  }

  @Test
  void aTransactionIsNotCrowdedOutByItsOwnParts() {
    Account transaction = budget.open();
    transaction.keep(100 * MIB);
    transaction.forRequest().keep(150 * MIB);
    assertThat(budget.heldBytes()).isGreaterThanOrEqualTo(250 * MIB);
  }

  @Test
  void whatARequestHoldsDoesNotCrowdOutItsTransactionOrItsOtherRequests() {
    Account transaction = budget.open();
    Account query = transaction.forRequest();
    query.keep(100 * MIB);
    transaction.keep(80 * MIB);
    assertThat(transaction.forRequest().tryTake(60 * MIB)).isTrue();
    assertThatThrownBy(() -> transaction.keep(90 * MIB)).hasMessageContaining("split");
    query.close();
    transaction.keep(90 * MIB);
  }

  @Test
  void oneThatIsCrowdedOutFitsOnceTheOthersHaveEnded() {
    Account first = budget.open();
    first.keep(100 * MIB);
    assertThatThrownBy(() -> budget.open().keep(100 * MIB)).hasMessageContaining("try again");
    first.close();
    budget.open().keep(100 * MIB);
    assertThat(budget.heldBytes()).isEqualTo(100 * MIB);
  }

  @Test
  void largeAccountsLeaveRoomForSmallOnes() {
    for (long size = 64 * MIB; size >= 8 << 10; size /= 8) {
      assertThat(budget.open().tryTake(size)).isTrue();
      while (budget.open().tryTake(size)) {
        assertThat(budget.isOver()).isFalse();
      }
    }
  }

  @Test
  void anAlarmStopsLargeWorkAndSparesSmallWork() {
    Account large = budget.open();
    Account small = budget.open();
    for (int page = 0; page < 100; page++) {
      try (Account request = large.forRequest()) {
        assertThat(request.tryCover(MIB)).isTrue();
      }
    }

    budget.raiseAlarm(64 * MIB);

    small.keep(MIB);
    assertThat(large.forRequest().tryCover(1)).isFalse();
    assertThatThrownBy(() -> large.keep(1)).hasMessageContaining("try again");
    assertThatThrownBy(() -> budget.open().keep(64 * MIB)).hasMessageContaining("try again");
    assertThat(budget.openForExtras().tryTake(1)).isFalse();
    budget.endAlarm();
    budget.open().keep(64 * MIB);
  }

  @Test
  void workThatHearsOfAnAlarmJustBeforeTheNextIsCreditedWithWhatItFrees() {
    budget.raiseAlarm(64 * MIB);
    HeapBudget.Alarm heard = budget.alarm();
    budget.raiseAlarm(4 * MIB);
    budget.noteStoppedBy(heard);

    assertThat(budget.lastToStopWork()).isSameAs(heard);
    budget.noteHiddenMemoryFreed();
    assertThat(heard.hasFreedHiddenMemory).isTrue();
    budget.endAlarm();
    assertThat(budget.lastToStopWork()).isNull();
  }

  @Test
  void aSmallTransactionDrawsOnce() {
    Account transaction = budget.open();
    transaction.tryTake(3000);
    long drawn = budget.heldBytes();
    transaction.keep(1000);
    assertThat(transaction.forRequest().tryTake(3000)).isTrue();
    assertThat(budget.heldBytes()).isEqualTo(drawn);
    transaction.close();
    assertThat(budget.heldBytes()).isZero();
  }
}
