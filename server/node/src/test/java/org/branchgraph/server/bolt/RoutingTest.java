package org.branchgraph.server.bolt;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.branchgraph.api.Begin;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Problem;
import org.branchgraph.core.transaction.session.Surroundings;
import org.branchgraph.core.transaction.snapshot.Fallbacks;
import org.branchgraph.server.Address;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** The test plays a driver that reaches both sides of a cut, unless it says otherwise. */
class RoutingTest {
  private static final String NEAR = "127.0.0.1:7400";
  private static final String FAR = "127.0.0.1:7410";
  private static final Terms WEAK_READ = terms(false, true);
  private static final Terms WEAK_WRITE = terms(false, false);
  private static final Terms STRONG_READ = terms(true, true);
  private static final Surroundings LACKS_ALL = side(false, false, FAR);
  private static final Surroundings LACKS_SOME = side(false, true, FAR);

  private long nanos;
  private final Ticker ticker =
      new Ticker() {
        @Override
        public long read() {
          return nanos;
        }
      };
  private final DriverSearches node = new DriverSearches(ticker);
  private final Routing near = connect(node);
  private final Routing far = connect(new DriverSearches(ticker));

  @Test
  void aDriverThatHasLostTheOthersMayReadAnOldSnapshotForAWhile() {
    near.table(STRONG_READ, LACKS_ALL, List.of());
    assertThat(nodesFor("READ", near.table(STRONG_READ, LACKS_ALL, List.of())))
        .isEqualTo(only(NEAR));
    assertThat(connect(node).hasUntriedNodes(WEAK_READ, LACKS_ALL)).isFalse();
    assertThat(near.hasUntriedNodes(WEAK_READ, side(false, false, FAR, "127.0.0.1:7420"))).isTrue();
    pass(61);
    assertThat(near.hasUntriedNodes(WEAK_READ, LACKS_ALL)).isTrue();
  }

  @Test
  void aNodeWithNoneOfTheBranchSendsAllWorkOnAtOnce() {
    Map<String, ?> table = near.table(STRONG_READ, LACKS_ALL, List.of());
    assertThat(nodesFor("READ", table)).isEqualTo(nodesFor("WRITE", table)).isEqualTo(only(FAR));
  }

  @Test
  void aNodeWithAllOfItKeepsTheDriverThoughItLacksTheCatalog() {
    var holdsAll = new Surroundings(false, true, List.of(), List.of(FAR), Fallbacks.Cut.NONE);
    assertThat(nodesFor("WRITE", near.table(STRONG_READ, holdsAll, List.of())))
        .isEqualTo(only(NEAR));
    near.requireWorthWaiting(STRONG_READ, holdsAll);
  }

  @Test
  void aDriverThatComesBackForItsOtherAccessModeHasLostNothing() {
    refuse(WEAK_READ);
    assertThat(nodesFor("WRITE", near.table(STRONG_READ, LACKS_SOME, List.of())))
        .isEqualTo(only(NEAR));
    pass(7);
    refuse(WEAK_WRITE);
    assertThat(nodesFor("WRITE", near.table(STRONG_READ, LACKS_SOME, List.of())))
        .isEqualTo(only(FAR));
    assertThat(near.hasUntriedNodes(WEAK_WRITE, LACKS_SOME)).isTrue();
  }

  @Test
  void norHasOneThatAsksForTheDefaultDatabase() {
    near.table(STRONG_READ, LACKS_ALL, List.of());
    near.tableOfDefault(STRONG_READ, LACKS_ALL, List.of());
    assertThat(near.hasUntriedNodes(WEAK_READ, LACKS_ALL)).isTrue();
  }

  @Test
  void norOneWhoseSearchHasExpired() {
    pass((Long) requireNonNull(near.table(STRONG_READ, LACKS_ALL, List.of()).get("ttl")) - 1);
    near.table(STRONG_READ, LACKS_ALL, List.of());
    assertThat(near.hasUntriedNodes(WEAK_READ, LACKS_ALL)).isTrue();
  }

  @Test
  void norOneThatHasWorkedHereSince() {
    near.table(STRONG_READ, LACKS_ALL, List.of());
    near.noteBegin(WEAK_READ);
    near.table(STRONG_READ, LACKS_ALL, List.of());
    assertThat(near.hasUntriedNodes(WEAK_READ, LACKS_ALL)).isTrue();
  }

  @Test
  void aBusyNodeStaysInTheTable() {
    assertThat(BoltFailure.of(Problem.newBuilder().setCode(ErrorCode.UNAVAILABLE).build()).code)
        .startsWith("Neo.TransientError.")
        .isNotEqualTo(BoltFailure.USE_ANOTHER_NODE);
  }

  @Test
  void strongWorkThatFollowsASearchToAMinorityIsSentBack() {
    Executable waits = () -> far.requireWorthWaiting(STRONG_READ, side(true, true, NEAR));
    assertThat(assertThrows(BoltFailure.class, waits).code).isEqualTo(BoltFailure.CUT_OFF);
    pass(7);
    assertThat(assertThrows(BoltFailure.class, waits).code).isEqualTo(BoltFailure.USE_ANOTHER_NODE);
  }

  @Test
  void aDriverThatTheOtherSideHasTurnedAwayIsServedHere() {
    beTurnedAwayByTheOtherSide();

    // Bolt does not say why it came back, and to refuse it too would leave it no node.
    assertThat(near.hasUntriedNodes(WEAK_READ, LACKS_SOME)).isFalse();
    assertThatNoException().isThrownBy(() -> near.requireMayReadStale(WEAK_READ, LACKS_SOME));
  }

  @Test
  @KnownIssue(
      cause =
          "a driver drops a node that refuses strong work, and that counts as tried for weak work",
      failsWith = "an old snapshot is still refused")
  void aRefusalOfStrongWorkDoesNotEndTheSearchForAFreshSnapshot() {
    beTurnedAwayByTheOtherSide();

    assertThat(near.hasUntriedNodes(WEAK_READ, LACKS_SOME))
        .as("an old snapshot is still refused")
        .isTrue();
  }

  private void beTurnedAwayByTheOtherSide() {
    refuse(WEAK_READ);
    assertThat(nodesFor("READ", near.table(STRONG_READ, LACKS_SOME, List.of())))
        .isEqualTo(only(FAR));

    // Once the error empties the driver's table, it asks for another.
    for (int second = 0; second < 30; second++, pass(1)) {
      if (far.refuseUnconfirmed(STRONG_READ, side(true, true, NEAR))
          .code
          .equals(BoltFailure.USE_ANOTHER_NODE)) {
        near.table(STRONG_READ, LACKS_SOME, List.of());
        break;
      }
    }
  }

  private void refuse(Terms terms) {
    near.noteBegin(terms);
    assertThrows(BoltFailure.class, () -> near.requireMayReadStale(terms, LACKS_SOME));
  }

  private void pass(long seconds) {
    nanos += Duration.ofSeconds(seconds).toNanos();
  }

  private static Routing connect(DriverSearches node) {
    Routing routing = ScriptedFrontend.routing(node);
    routing.noteHello(Map.of("routing", Map.of()));
    return routing;
  }

  private static Terms terms(boolean strong, boolean readOnly) {
    return new Terms(
        "main",
        BranchInfo.getDefaultInstance(),
        new Bookmarks(Map.of()),
        Begin.newBuilder().setStrong(strong).build(),
        readOnly,
        Optional.empty());
  }

  private static Surroundings side(boolean lacksCatalog, boolean hasShards, String... others) {
    var cut = new Fallbacks.Cut(List.of(others), hasShards);
    return new Surroundings(false, lacksCatalog, List.of(), cut.beyond(), cut);
  }

  private static List<String> only(String node) {
    return List.of(Address.parse(node).forBolt());
  }

  private static Object nodesFor(String role, Map<String, ?> table) {
    return ((List<?>) requireNonNull(table.get("servers")))
        .stream()
            .map(servers -> (Map<?, ?>) servers)
            .filter(servers -> role.equals(servers.get("role")))
            .findAny()
            .map(servers -> servers.get("addresses"))
            .orElseThrow();
  }
}
