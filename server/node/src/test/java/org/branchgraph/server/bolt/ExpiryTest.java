package org.branchgraph.server.bolt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.branchgraph.api.Begin;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Query;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a driver gets when its snapshot expires, as when a sweep outruns it. */
class ExpiryTest {
  private static final Problem EXPIRED = Problem.newBuilder().setCode(ErrorCode.EXPIRED).build();

  private final AtomicInteger expiries = new AtomicInteger(1);
  private final ScriptedFrontend node =
      new ScriptedFrontend(_ -> expiries.getAndDecrement() > 0 ? EXPIRED : null);

  ExpiryTest() throws IOException {}

  @AfterEach
  void stop() {
    node.stop();
  }

  @Test
  void aTransactionGetsAnErrorThatDriversRepeat() {
    BoltTransaction transaction = begin(0);
    assertThat(assertThrows(BoltFailure.class, () -> transaction.run(Query.newBuilder())).code)
        .startsWith("Neo.TransientError.");
  }

  @Test
  void aReadOfThePastGetsAFinalOne() {
    BoltTransaction transaction = begin(7);
    assertThat(assertThrows(BoltFailure.class, () -> transaction.runAlone(Query.newBuilder())).code)
        .startsWith("Neo.ClientError.");
  }

  @Test
  void theNodeRepeatsALoneQueryThreeTimes() throws IOException {
    expiries.set(3);
    assertThat(begin(0).runAlone(Query.newBuilder()).columns).containsExactly("level");
  }

  @Test
  void butNotFour() {
    expiries.set(4);
    BoltTransaction transaction = begin(0);
    assertThrows(BoltFailure.class, () -> transaction.runAlone(Query.newBuilder()));
  }

  private BoltTransaction begin(long at) {
    return node.begin(Begin.newBuilder().setStrong(true).setAt(at));
  }
}
