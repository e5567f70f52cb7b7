package org.branchgraph.torture.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.torture.check.Event.Census;
import org.branchgraph.torture.check.Event.Fault;
import org.branchgraph.torture.check.Event.Fork;
import org.branchgraph.torture.check.Event.Level;
import org.branchgraph.torture.check.Event.Outcome;
import org.branchgraph.torture.check.Event.Read;
import org.branchgraph.torture.check.Event.Standing;
import org.branchgraph.torture.check.Event.Txn;
import org.branchgraph.torture.check.Violation.Promise;
import org.junit.jupiter.api.Test;

/** Small histories, each with one known flaw or with none. Stamps double as seconds. */
class VerdictTest {
  private static final long SECOND = 1_000_000_000L;

  private final History history = new History();

  @Test
  void acceptsASerialHistoryWithAForkAndAMirror() {
    txn(1).writes("x", "y").commitsAt(10);
    txn(2).readsAt(10, "x", 1).writes("x").commitsAt(20);
    history.add(new Fork("fork", "main", 21 * SECOND, 0, 20));
    txn(3).readsAt(20, "x", 2).removes("y").commitsAt(30);
    txn(4).on("fork").readsAt(35, "y", 1).writes("x").commitsAt(40);
    txn(5).at(Level.MIRROR).readsAt(30, "y", 0).readsAt(30, "x", 2).commitsAt(50);
    assertThat(broken()).isEmpty();
  }

  @Test
  void findsALostUpdate() {
    txn(1).readsAt(5, "x", 0).writes("x").commitsAt(10);
    txn(2).beginsAt(5).readsAt(5, "x", 0).writes("x").commitsAt(20);
    assertThat(broken()).containsExactly(Promise.SERIALIZABILITY);
  }

  @Test
  void findsWriteSkew() {
    txn(1).readsAt(5, "x", 0).writes("y").commitsAt(10);
    txn(2).beginsAt(5).readsAt(5, "y", 0).writes("x").commitsAt(20);
    assertThat(verdict().violations())
        .singleElement()
        .asString()
        .contains("1 read x before 2 read y before 1");
  }

  @Test
  void findsACycleThroughAWeakWriter() {
    txn(1).at(Level.WEAK).writes("x", "y").commitsAt(10);
    txn(2).beginsAt(5).readsAt(5, "x", 0).writes("y").commitsAt(20);
    assertThat(broken()).containsExactly(Promise.SERIALIZABILITY);
  }

  @Test
  void letsWeakTransactionsLoseUpdates() {
    txn(1).at(Level.WEAK).readsAt(5, "x", 0).writes("x").commitsAt(10);
    txn(2).at(Level.WEAK).readsAt(5, "x", 0).writes("x").commitsAt(12);
    assertThat(broken()).isEmpty();
  }

  @Test
  void findsPartOfACommit() {
    txn(1).writes("x", "y").commitsAt(10);
    txn(2).at(Level.WEAK).readsAt(10, "x", 1).readsAt(10, "y", 0).commitsAt(12);
    assertThat(broken()).containsExactly(Promise.SNAPSHOTS);
  }

  @Test
  void findsALostCommit() {
    txn(1).writes("x").commitsAt(10);
    txn(2).readsAt(20, "x", 0).commitsAt(20);
    assertThat(broken()).containsExactly(Promise.SNAPSHOTS);
  }

  @Test
  void findsARefusedCommitThatTookEffect() {
    txn(1).writes("x").endsAt(10, Outcome.REFUSED);
    txn(2).readsAt(20, "x", 1).commitsAt(20);
    assertThat(broken()).containsExactly(Promise.OUTCOMES);
  }

  @Test
  void findsAnOutcomeThatStayedUnknown() {
    txn(1).writes("x").endsAt(10, Outcome.UNKNOWN);
    assertThat(broken()).containsExactly(Promise.OUTCOMES);
  }

  @Test
  void findsASharedStamp() {
    txn(1).writes("x").commitsAt(10);
    txn(2).writes("y").commitsAt(10);
    assertThat(broken()).containsExactly(Promise.STAMPS);
  }

  @Test
  void findsAClientsFallingStamps() {
    txn(1).writes("x").commitsAt(10);
    txn(2).beginsAt(11).writes("y").commitsAt(9);
    assertThat(broken()).containsExactly(Promise.STAMPS);
  }

  @Test
  void findsAStaleStrongRead() {
    txn(1).writes("x").commitsAt(10);
    txn(2).readsAt(5, "x", 0).commitsAt(12);
    assertThat(broken()).containsExactly(Promise.FRESHNESS);
  }

  @Test
  void findsLagUnlessAPartitionExcusesIt() {
    txn(1).writes("x").commitsAt(10);
    txn(2).at(Level.WEAK).readsAt(5, "x", 0).commitsAt(20);
    history.add(new Fault("kill", 9 * SECOND, 30 * SECOND, false));
    assertThat(broken()).containsExactly(Promise.LAG);
    history.add(new Fault("partition", 9 * SECOND, 30 * SECOND, true));
    assertThat(broken()).isEmpty();
  }

  @Test
  void findsLeaksAcrossAForkEitherWay() {
    history.add(new Fork("fork", "main", 5 * SECOND, 0, 5));
    txn(1).writes("x").commitsAt(10);
    txn(2).on("fork").writes("y").commitsAt(11);
    txn(3).on("fork").readsAt(20, "x", 1).commitsAt(20);
    txn(4).readsAt(20, "y", 2).commitsAt(20);
    assertThat(broken()).containsExactly(Promise.FORKS, Promise.FORKS);
  }

  @Test
  void findsAForkAndASyncThatMissAnAcknowledgedCommit() {
    txn(1).writes("x").commitsAt(10);
    history.add(new Fork("fork", "main", 11 * SECOND, 0, 9));
    history.add(new Event.Sync("main", 11 * SECOND, 12 * SECOND, 9));
    assertThat(broken()).containsExactly(Promise.FRESHNESS, Promise.FRESHNESS);
  }

  @Test
  void findsAMirrorBetweenSnapshotsOrBehindItsSync() {
    txn(1).writes("x", "y").commitsAt(10);
    history.add(new Event.Sync("main", 11 * SECOND, 12 * SECOND, 10));
    txn(2).at(Level.MIRROR).readsAt(10, "x", 1).readsAt(10, "y", 0).commitsAt(20);
    txn(3).at(Level.MIRROR).readsAt(5, "x", 0).commitsAt(20);
    assertThat(broken()).containsExactly(Promise.MIRRORS, Promise.MIRRORS);
  }

  @Test
  void findsADanglingLink() {
    history.add(new Event.Dependency("a>g", "g"));
    txn(1).writes("g", "a>g").commitsAt(10);
    txn(2).removes("g").commitsAt(20);
    assertThat(broken()).containsExactly(Promise.LINKS);
  }

  @Test
  void judgesEachCensusByItsStanding() {
    history.add(new Census("gone", Standing.GARBAGE, 0, 8));
    history.add(new Census("not yet", Standing.GARBAGE, 8, 8));
    assertThat(broken()).isEmpty();
    history.add(new Census("torn", Standing.GARBAGE, 3, 8));
    history.add(new Census("swept alive", Standing.REACHABLE, 0, 8));
    history.add(new Census("swept in hand", Standing.HELD, 7, 8));
    history.add(new Census("swept early", Standing.YOUNG, 0, 8));
    history.add(new Census("never swept", Standing.OVERDUE, 8, 8));
    assertThat(broken()).hasSize(5).containsOnly(Promise.COLLECTION);
  }

  @Test
  void findsAStallAndANodeThatStopsServingWeakReads() {
    txn(1).beginsAt(0).writes("x").endsAt(100, Outcome.REFUSED);
    history.add(new Event.MustServe(List.of("client"), 0, 100 * SECOND));
    assertThat(broken()).containsExactly(Promise.AVAILABILITY, Promise.AVAILABILITY);
  }

  @Test
  void failsAClusterThatRefusesEverything() {
    txn(1).writes("x").endsAt(10, Outcome.REFUSED);
    var least = Map.of(Verdict.Evidence.STRONG_COMMITS, 1L);
    assertThat(Verdict.of(history, Duration.ofMinutes(1), least).violations())
        .extracting(Violation::promise)
        .containsExactly(Promise.PROGRESS);
  }

  private Verdict verdict() {
    return Verdict.of(history, Duration.ofMinutes(1), Map.of());
  }

  private List<Promise> broken() {
    return verdict().violations().stream().map(Violation::promise).toList();
  }

  private Script txn(long id) {
    return new Script(id);
  }

  private final class Script {
    private final long id;
    private final List<Read> reads = new ArrayList<>();
    private final Map<String, Long> writes = new HashMap<>();
    private String branch = "main";
    private Level level = Level.STRONG;
    private long began = -1;
    private long snapshot;

    Script(long id) {
      this.id = id;
    }

    Script on(String name) {
      branch = name;
      return this;
    }

    Script at(Level chosen) {
      level = chosen;
      return this;
    }

    Script beginsAt(long second) {
      began = second;
      return this;
    }

    Script readsAt(long stamp, String cell, long value) {
      snapshot = stamp;
      reads.add(new Read(cell, value));
      return this;
    }

    Script writes(String... cells) {
      Arrays.stream(cells).forEach(cell -> writes.put(cell, id));
      return this;
    }

    Script removes(String cell) {
      writes.put(cell, 0L);
      return this;
    }

    void commitsAt(long stamp) {
      endsAt(stamp, Outcome.COMMITTED);
    }

    void endsAt(long stamp, Outcome outcome) {
      long from = (began < 0 ? stamp - 1 : began) * SECOND;
      long to = Math.max(from, stamp * SECOND);
      history.add(
          new Txn(
              id, "client", branch, level, from, to, to - from, 0, snapshot, reads, writes, outcome,
              stamp));
    }
  }
}
