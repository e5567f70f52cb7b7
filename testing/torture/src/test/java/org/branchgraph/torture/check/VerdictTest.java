package org.branchgraph.torture.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.torture.check.Event.Census;
import org.branchgraph.torture.check.Event.Fault;
import org.branchgraph.torture.check.Event.Fork;
import org.branchgraph.torture.check.Event.Level;
import org.branchgraph.torture.check.Event.Outcome;
import org.branchgraph.torture.check.Event.Read;
import org.branchgraph.torture.check.Event.Standing;
import org.branchgraph.torture.check.Event.Txn;
import org.branchgraph.torture.check.Event.Write;
import org.branchgraph.torture.check.Step.Side;
import org.junit.jupiter.api.Test;

/** Small histories, each with one known flaw or with none. Stamps double as seconds. */
class VerdictTest {
  private static final long SECOND = 1_000_000_000L;
  private static final Duration CALL_MAX = Duration.ofMinutes(1);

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
    txn(2).by("other").at(Level.WEAK).readsAt(5, "x", 0).writes("x").commitsAt(12);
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
  void findsAWriteThatLosesToAnEarlierOne() {
    txn(1).writes("x").commitsAt(10);
    txn(2).by("other").beginsAt(11).writes("x").commitsAt(9);

    assertThat(broken()).containsExactly(Promise.STAMPS, Promise.WRITE_ORDER);
  }

  @Test
  void findsARefusalFromAnOldState() {
    txn(1).writes("g").commitsAt(10);
    txn(2).beginsAt(8).writes("a>g").endsAt(12, Outcome.REFUSED);
    history.add(new Event.Refusal(2, "g", false));
    assertThat(broken()).isEmpty();

    txn(3).beginsAt(11).writes("a>g").endsAt(12, Outcome.REFUSED);
    history.add(new Event.Refusal(3, "g", false));
    assertThat(broken()).containsExactly(Promise.REFUSALS);
  }

  @Test
  void findsARefusalThatShouldHaveBeenAConflict() {
    txn(1).writes("counter", "g").commitsAt(10);
    txn(2).beginsAt(5).readsAt(5, "counter", 0).writes("g").endsAt(12, Outcome.REFUSED);
    history.add(new Event.Refusal(2, "g", true));

    assertThat(broken()).containsExactly(Promise.REFUSALS);
  }

  @Test
  void findsAnAgeBelowTheLag() {
    txn(1).writes("x").commitsAt(10);
    txn(2).by("other").at(Level.WEAK).aged(1).readsAt(5, "x", 0).commitsAt(14);

    assertThat(broken()).containsExactly(Promise.SNAPSHOT_AGE);
  }

  @Test
  void findsAStaleStrongRead() {
    txn(1).writes("x").commitsAt(10);
    txn(2).readsAt(5, "x", 0).commitsAt(12);
    assertThat(broken()).containsExactly(Promise.FRESHNESS);
  }

  @Test
  void findsLagUnlessALostMajorityExcusesIt() {
    txn(1).writes("x").commitsAt(10);
    txn(2).by("other").at(Level.WEAK).aged(15).readsAt(5, "x", 0).commitsAt(20);
    history.add(new Fault("kill", 9 * SECOND, 30 * SECOND, false));
    assertThat(broken()).containsExactly(Promise.SNAPSHOT_AGE, Promise.LAG);
    history.add(new Fault("kill-all", 9 * SECOND, 30 * SECOND, true));
    assertThat(broken()).isEmpty();
  }

  @Test
  void findsLeaksAcrossAForkEitherWay() {
    history.add(new Fork("fork", "main", 5 * SECOND, 0, 5));
    txn(1).writes("x").commitsAt(10);
    txn(2).on("fork").writes("y").commitsAt(11);
    txn(3).on("fork").readsAt(20, "x", 1).commitsAt(20);
    txn(4).readsAt(20, "y", 2).commitsAt(20);
    assertThat(broken()).containsExactly(Promise.FORKS, Promise.SNAPSHOTS);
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
    assertThat(broken())
        .containsExactly(
            Promise.GARBAGE,
            Promise.COLLECTION,
            Promise.COLLECTION,
            Promise.COLLECTION,
            Promise.GARBAGE);
  }

  @Test
  void findsAStallAndANodeThatStopsServingWeakReads() {
    txn(1).beginsAt(0).writes("x").endsAt(100, Outcome.REFUSED);
    history.add(new Event.MustServe(List.of("client"), 0, 100 * SECOND));
    assertThat(broken()).containsExactly(Promise.TIMEOUTS, Promise.PARTITION_READS);
  }

  @Test
  void failsAClusterThatRefusesEverything() {
    txn(1).writes("x").endsAt(10, Outcome.REFUSED);
    var least = Map.of(Verdict.Evidence.STRONG_COMMITS, 1L);
    assertThat(
            Verdict.of(history, new Verdict.Demands(CALL_MAX, least, Set.of(Promise.MERGES)))
                .violations())
        .extracting(Violation::promise)
        .containsExactly(Promise.PROGRESS, Promise.PROGRESS);
  }

  @Test
  void excusesOnlyTheClientThatIsCutOffAndOnlyMeanwhile() {
    txn(1).writes("x").commitsAt(10);
    txn(2).at(Level.WEAK).aged(15).readsAt(5, "y", 0).commitsAt(20);
    history.add(new Event.CutOff("other", 9 * SECOND, 30 * SECOND));
    history.add(new Event.CutOff("client", 9 * SECOND, 13 * SECOND));
    assertThat(broken()).containsExactly(Promise.SNAPSHOT_AGE, Promise.LAG, Promise.OWN_COMMITS);
    history.add(new Event.CutOff("client", 14 * SECOND, 30 * SECOND));
    assertThat(broken()).isEmpty();
  }

  @Test
  void findsAnAgeThatHidesLagOrAMissingCommitOfTheClient() {
    history.add(new Fault("kill-all", 0, 30 * SECOND, true));
    txn(1).writes("x").commitsAt(10);
    txn(2).at(Level.WEAK).aged(5).readsAt(5, "x", 0).commitsAt(12);
    txn(3).by("other").at(Level.WEAK).aged(5).readsAt(5, "x", 0).commitsAt(20);
    assertThat(broken()).containsExactly(Promise.SNAPSHOT_AGE, Promise.SNAPSHOT_AGE);
  }

  @Test
  void findsACommitAndAStrongReadWithoutAMajority() {
    history.add(new Event.NoMajority(List.of("client"), 10 * SECOND, 20 * SECOND));
    txn(1).beginsAt(9).writes("x").commitsAt(11);
    txn(2).by("other").writes("y").commitsAt(12);
    txn(3).writes("y").endsAt(13, Outcome.REFUSED);
    txn(4).at(Level.WEAK).readsAt(11, "x", 1).commitsAt(14);
    assertThat(broken()).isEmpty();
    txn(5).at(Level.WEAK).writes("y").commitsAt(15);
    txn(6).readsAt(15, "x", 1).commitsAt(16);
    assertThat(broken()).containsExactly(Promise.MAJORITY, Promise.MAJORITY);
  }

  @Test
  void findsAPipelinedReadOutOfTurn() {
    txn(1).pipelined().readsAt(5, "x", 0).writes("x").readsAt(5, "x", 1).commitsAt(10);
    assertThat(broken()).isEmpty();
    txn(2).pipelined().readsAt(10, "x", 2).writes("x").commitsAt(20);
    txn(3).pipelined().removes("x").readsAt(20, "x", 2).commitsAt(30);
    assertThat(broken()).containsExactly(Promise.PIPELINING, Promise.PIPELINING);
  }

  @Test
  void findsADeletedBranchThatAnswers() {
    history.add(new Event.StaleCall("fork", "tag", "NOT_FOUND"));
    history.add(new Event.StaleCall("fork", "tag", "UNAVAILABLE"));
    assertThat(broken()).isEmpty();
    history.add(new Event.StaleCall("fork", "tag", ""));
    history.add(new Event.StaleCall("fork", "tag", "ALREADY_EXISTS"));
    assertThat(broken()).containsExactly(Promise.DELETED_BRANCHES, Promise.DELETED_BRANCHES);
  }

  @Test
  void findsAMergeThatForgetsItsBaseAlsoAfterARestore() {
    List<Step> putBack =
        List.of(new Step.Forked("a", "main"), edit("a", 1), merge("a", "main"), edit("a", 0));
    study(putBack, merge("a", "main"), new Step.Seen("main", Map.of()));
    assertThat(broken()).isEmpty();
    Step stale = new Step.Seen("main", Map.of("e|v", 1L));
    study(putBack, merge("a", "main"), stale);
    study(putBack, new Step.Restored(Map.of(), Map.of()), merge("a", "main"), stale);
    assertThat(broken()).containsExactly(Promise.MERGES, Promise.RESTORES);
  }

  @Test
  void findsAHiddenAndAnInventedConflict() {
    List<Step> forked = List.of(new Step.Forked("a", "main"), edit("a", 1));
    study(forked, edit("main", 2), conflict("a", "main"));
    study(forked, edit("main", 1), merge("a", "main"));
    assertThat(broken()).isEmpty();
    study(forked, edit("main", 2), merge("a", "main"));
    study(forked, conflict("a", "main"));
    assertThat(broken()).containsExactly(Promise.MERGES, Promise.MERGES);
  }

  @Test
  void expectsAConflictWhereTwoBasesDiffer() {
    List<Step> crissCross =
        List.of(
            edit("a", 1),
            new Step.Edited("b", Map.of("other|v", 1L)),
            merge("a", "c"),
            merge("b", "c"),
            merge("b", "a"),
            edit("a", 2));
    study(crissCross, conflict("a", "c"));
    assertThat(broken()).isEmpty();
  }

  @Test
  void findsAMergeThatPrefersTheOtherSide() {
    List<Step> clash = List.of(new Step.Forked("a", "main"), edit("a", 1), edit("main", 2));
    Step forSource = new Step.Merged("a", "main", Side.SOURCE, Set.of("e"), true);
    Step forTarget = new Step.Merged("a", "main", Side.TARGET, Set.of("e"), true);
    Step sourceWon = new Step.Seen("main", Map.of("e|v", 1L));
    Step targetWon = new Step.Seen("main", Map.of("e|v", 2L));
    study(clash, forSource, sourceWon);
    study(clash, forTarget, targetWon);
    assertThat(broken()).isEmpty();
    study(clash, forSource, targetWon);
    study(clash, forTarget, sourceWon);
    assertThat(broken()).containsExactly(Promise.MERGES, Promise.MERGES);
  }

  private void study(List<Step> first, Step... rest) {
    history.add(new Event.Study("study", Stream.concat(first.stream(), Stream.of(rest)).toList()));
  }

  private static Step edit(String branch, long value) {
    return new Step.Edited(branch, Map.of("e|v", value));
  }

  private static Step merge(String source, String target) {
    return new Step.Merged(source, target, Side.NEITHER, Set.of(), true);
  }

  private static Step conflict(String source, String target) {
    return new Step.Merged(source, target, Side.NEITHER, Set.of("e"), false);
  }

  private Verdict verdict() {
    return Verdict.of(history, new Verdict.Demands(CALL_MAX, Map.of(), Set.of()));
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
    private final List<Write> writes = new ArrayList<>();
    private String client = "client";
    private boolean pipelined;
    private String branch = "main";
    private Level level = Level.STRONG;
    private long began = -1;
    private long snapshot;
    private long age = 5;

    Script(long id) {
      this.id = id;
    }

    Script by(String name) {
      client = name;
      return this;
    }

    Script aged(long seconds) {
      age = seconds;
      return this;
    }

    Script pipelined() {
      pipelined = true;
      return this;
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
      reads.add(new Read(cell, value, writes.size()));
      return this;
    }

    Script writes(String... cells) {
      Arrays.stream(cells).forEach(cell -> writes.add(new Write(cell, id)));
      return this;
    }

    Script removes(String cell) {
      writes.add(new Write(cell, 0));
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
              id,
              client,
              branch,
              level,
              pipelined,
              from,
              to,
              to - from,
              0,
              snapshot,
              age * SECOND,
              reads,
              writes,
              outcome,
              stamp));
    }
  }
}
