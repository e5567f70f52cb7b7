package org.branchgraph.sim.campaign;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.branchgraph.api.Anchors;
import org.branchgraph.api.Edit;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Link;
import org.branchgraph.sim.campaign.Recorded.Level;
import org.branchgraph.sim.campaign.Recorded.Reading;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.model.Query;

/**
 * All that clients did, and its judge. The commits of each branch are replayed on the model in the
 * order of their stamps. That gives the branch's true state at every stamp, and every answer that
 * any client got must agree with it.
 */
final class History {
  static final long WEAK_LAG_MILLIS = 5000;
  static final long CLOCK_ERROR_MILLIS = 50;

  /** Less what the collector and merges write, whose commits are not recorded here. */
  static final Query<Graph> EVERYTHING =
      Query.everything(id -> !Garbage.owns(id) && !Studies.owns(id));

  /** A fork of the present is asked for at some time; one of the past needs no freshness. */
  record Fork(SimBranch branch, int parent, long askedMillis, long answeredMillis) {
    long stamp() {
      return branch.info().getForkedAt();
    }
  }

  /**
   * What a mirror or a restore showed, as of a stamp of its source, after a copy that began at some
   * time.
   */
  record Reflection(int source, long stamp, Graph graph, long syncBeganMillis) {}

  final List<Recorded> transactions = new ArrayList<>();
  final List<Fork> forks = new ArrayList<>();
  final List<Reflection> reflections = new ArrayList<>();

  private final Map<Integer, NavigableMap<Long, Graph>> states = new HashMap<>();
  private final Map<Integer, List<Recorded>> commits = new HashMap<>();

  /** Settles what is in doubt. Asking about any other commit must only repeat its outcome. */
  void resolve(Predicate<Recorded> sample) {
    for (Recorded tx : transactions) {
      if (tx.inDoubt) {
        tx.stamp = tx.resolve();
      }
      if (tx.commitSent && !tx.edits.isEmpty() && (tx.inDoubt || sample.test(tx))) {
        assertThat(tx.resolve()).as("the outcome of %s", tx).isEqualTo(tx.stamp);
      }
    }
  }

  void judge(int main, Graph first, boolean fewShards, Predicate<Recorded> ranConnected) {
    replay(main, 0, first);
    for (Fork fork : forks) {
      requireHolds(fork, fork.parent(), fork.stamp(), acknowledgedBefore(fork.askedMillis()));
      requireNoLaterCommitIn(fork);
      replay(fork.branch().id(), fork.stamp(), stateAt(fork.parent(), fork.stamp()));
    }
    for (Recorded tx : transactions) {
      checkSnapshot(tx, tx.snapshot);
      if (tx.confirmed != 0) {
        checkConfirmedStamp(tx);
      }
      checkFreshness(tx, fewShards, ranConnected.test(tx));
      checkOrderOfOwnCommits(tx);
      checkOrderOfWrites(tx);
      checkRefusal(tx);
      checkAgainstTheClock(tx);
    }
    for (Reflection seen : reflections) {
      requireHolds(
          "a copy", seen.source(), seen.stamp(), acknowledgedBefore(seen.syncBeganMillis()));
      assertThat(seen.graph()).as("a copy").isEqualTo(stateAt(seen.source(), seen.stamp()));
    }
  }

  private void requireNoLaterCommitIn(Fork fork) {
    assertThat(commits.get(fork.parent()))
        .as("commits that began after the fork at %d, and leak into it", fork.stamp())
        .noneMatch(tx -> tx.beganMillis > fork.answeredMillis() && tx.stamp <= fork.stamp());
  }

  /** Before its fork point, a branch reads as it does there. */
  private Graph stateAt(int branch, long stamp) {
    return states.get(branch).floorEntry(stamp).getValue();
  }

  private void replay(int branch, long forkedAt, Graph inherited) {
    List<Recorded> ordered =
        transactions.stream()
            .filter(tx -> tx.branch.id() == branch && tx.wrote())
            .sorted(comparingLong(tx -> tx.stamp))
            .toList();
    commits.put(branch, ordered);
    NavigableMap<Long, Graph> line = new TreeMap<>(Map.of(0L, inherited));
    states.put(branch, line);
    for (Recorded tx : ordered) {
      assertThat(tx.stamp)
          .as("the stamp of %s", tx)
          .isGreaterThan(Math.max(forkedAt, line.lastKey()));
      line.put(tx.stamp, replay(tx, line.lastEntry().getValue().copy()));
    }
  }

  /** Serializability: at its stamp, a strong transaction would read what it did read. */
  private static Graph replay(Recorded tx, Graph graph) {
    assertThat(graph.meets(tx.edits)).as("the conditions of %s hold at its stamp", tx).isTrue();
    for (int done = 0; done <= tx.edits.size(); done++) {
      for (Reading reading : tx.readings) {
        if (tx.level.isStrong() && reading.editsBefore() == done) {
          requireAnswer(tx, reading, graph, "its commit");
        }
      }
      if (done < tx.edits.size()) {
        Edit edit = tx.edits.get(done);
        assertThat(graph.apply(edit)).as("%s committed %s", tx, edit).isNull();
      }
    }
    return graph;
  }

  /** Atomic visibility and fork exactness: committed or not, it read one true snapshot. */
  private void checkSnapshot(Recorded tx, long snapshot) {
    for (Reading reading : tx.readings) {
      if (reading.editsBefore() == 0) {
        requireAnswer(tx, reading, stateAt(tx.branch.id(), snapshot), "its snapshot");
      }
    }
  }

  /** Later reads may have moved the snapshot past the stamp that was confirmed. */
  private void checkConfirmedStamp(Recorded tx) {
    requireHolds(tx, tx.branch.id(), tx.confirmed, acknowledgedBefore(tx.beganMillis));
    if (tx.confirmed > tx.snapshot) {
      checkSnapshot(tx, tx.confirmed);
    }
  }

  private void checkFreshness(Recorded tx, boolean fewShards, boolean connected) {
    if (tx.snapshot == 0) {
      return;
    }
    int branch = tx.branch.id();
    if (tx.level == Level.STEADY && fewShards && connected) {
      requireHolds(tx, branch, tx.snapshot, acknowledgedBefore(tx.beganMillis));
    } else if (tx.level.isStrong()) {
      requireSees(tx, acknowledgedBefore(tx.beganMillis));
    } else if (tx.level == Level.WEAK && (connected || tx.snapshotAgeMillis <= WEAK_LAG_MILLIS)) {
      // Only a cut excuses a stale snapshot, and then its age must say so.
      requireHolds(tx, branch, tx.snapshot, acknowledgedBefore(tx.beganMillis - WEAK_LAG_MILLIS));
      requireHolds(tx, branch, tx.snapshot, earlierOwn(tx));
    }
  }

  /**
   * A commit is refused only on a state that the branch was in while the transaction ran, and in
   * which its strong reads still held.
   */
  private void checkRefusal(Recorded tx) {
    if (tx.refusal == null) {
      return;
    }
    Set<String> named = tx.edits.stream().flatMap(History::entitiesOf).collect(toSet());
    long from = tx.level.isStrong() ? tx.snapshot : 0;
    long until = Long.MAX_VALUE;
    for (Recorded commit : commits.get(tx.branch.id())) {
      if (commit.edits.stream().flatMap(History::entitiesOf).anyMatch(named::contains)) {
        from =
            commit.acknowledgedMillis < tx.beganMillis && bounds(commit, tx)
                ? Math.max(from, commit.stamp)
                : from;
        until =
            commit.beganMillis > tx.refusedMillis && bounds(commit, tx)
                ? Math.min(until, commit.stamp)
                : until;
      }
    }
    NavigableMap<Long, Graph> line = states.get(tx.branch.id());
    assertThat(line.subMap(line.floorKey(from), Math.max(from, until)).values())
        .as("the states in which %s may have been refused with %s", tx, tx.refusal)
        .anyMatch(state -> refuses(state, tx) && readsHoldIn(state, tx));
  }

  /** A failed condition is ordered with every commit on its entity, whatever that changed. */
  private boolean bounds(Recorded commit, Recorded refused) {
    Set<String> required =
        refused.edits.stream().filter(Edit::hasRequire).map(Anchors::of).collect(toSet());
    return (refused.refusal == ErrorCode.CONDITION_FAILED
            && commit.edits.stream().map(Anchors::of).anyMatch(required::contains))
        || decides(commit, refused);
  }

  private boolean decides(Recorded commit, Recorded refused) {
    int branch = commit.branch.id();
    return refuses(stateAt(branch, commit.stamp - 1), refused)
        != refuses(stateAt(branch, commit.stamp), refused);
  }

  /** Its edits are checked side by side, so any of them may be the one that is reported. */
  private static boolean refuses(Graph state, Recorded tx) {
    if (tx.refusal == ErrorCode.CONDITION_FAILED) {
      return !state.meets(tx.edits);
    }
    Graph graph = state.copy();
    return tx.edits.stream().anyMatch(edit -> graph.apply(edit) != null);
  }

  private static boolean readsHoldIn(Graph state, Recorded tx) {
    return !tx.level.isStrong()
        || tx.readings.stream()
            .filter(reading -> reading.editsBefore() == 0)
            .allMatch(reading -> reading.answer().equals(reading.query().expect().apply(state)));
  }

  private static Stream<String> entitiesOf(Edit edit) {
    Link link = edit.hasLink() ? edit.getLink() : edit.getUnlink();
    return Stream.of(Anchors.of(edit), link.getTarget()).filter(id -> !id.isEmpty());
  }

  /** Whatever the clocks say, a write comes after the acknowledged writes of its record. */
  private void checkOrderOfWrites(Recorded tx) {
    if (tx.wrote()) {
      Set<List<String>> written = recordsOf(tx).collect(toSet());
      requireHolds(
          tx,
          tx.branch.id(),
          tx.stamp,
          acknowledgedBefore(tx.beganMillis)
              .and(commit -> recordsOf(commit).anyMatch(written::contains)));
    }
  }

  /** Those that it writes blindly. Any other write rests on a read. */
  private static Stream<List<String>> recordsOf(Recorded tx) {
    return tx.edits.stream()
        .flatMap(
            edit -> {
              Link link = edit.hasLink() ? edit.getLink() : edit.getUnlink();
              String id = Anchors.of(edit);
              return switch (edit.getKindCase()) {
                case SET ->
                    edit.getSet().getPropsList().stream()
                        .map(prop -> List.of(id, "prop", prop.getName()));
                case SET_CONTENT -> Stream.of(List.of(id, "content"));
                case KEEP, RELEASE -> Stream.of(List.of(id, "kept"));
                case LINK, UNLINK ->
                    Stream.of(List.of(id, link.getType(), link.getTarget(), link.getKey()));
                default -> Stream.empty();
              };
            });
  }

  /** While the clocks agree, all stamps are in the order of time, and an age covers its lag. */
  private void checkAgainstTheClock(Recorded tx) {
    long began = tx.beganMillis - CLOCK_ERROR_MILLIS;
    if (tx.wrote()) {
      requireHolds(tx, tx.branch.id(), tx.stamp, acknowledgedBefore(began));
    }
    if (tx.snapshot != 0 && tx.level != Level.PAST) {
      requireHolds(
          tx, tx.branch.id(), tx.snapshot, acknowledgedBefore(began - tx.snapshotAgeMillis));
    }
  }

  private void checkOrderOfOwnCommits(Recorded tx) {
    if (tx.wrote()) {
      requireHolds(tx, tx.branch.id(), tx.stamp, earlierOwn(tx));
    }
  }

  /** A snapshot that moves forward passes only the commits that change what it has read. */
  private void requireSees(Recorded tx, Predicate<Recorded> due) {
    requireHolds(tx, tx.branch.id(), tx.snapshot, due.and(commit -> changesAnswer(commit, tx)));
  }

  private boolean changesAnswer(Recorded commit, Recorded reader) {
    Graph before = stateAt(commit.branch.id(), commit.stamp - 1);
    Graph after = stateAt(commit.branch.id(), commit.stamp);
    return reader.readings.stream()
        .filter(reading -> reading.editsBefore() == 0)
        .map(reading -> reading.query().expect())
        .anyMatch(answer -> !answer.apply(before).equals(answer.apply(after)));
  }

  private void requireHolds(Object who, int branch, long stamp, Predicate<Recorded> due) {
    for (Recorded commit : commits.get(branch).reversed()) {
      if (commit.stamp <= stamp) {
        return;
      }
      if (due.test(commit)) {
        throw new AssertionError(
            "%s at %d misses %s, acknowledged at %d ms"
                .formatted(who, stamp, commit, commit.acknowledgedMillis));
      }
    }
  }

  private static Predicate<Recorded> acknowledgedBefore(long millis) {
    return commit -> commit.acknowledgedMillis < millis;
  }

  private static Predicate<Recorded> earlierOwn(Recorded tx) {
    return acknowledgedBefore(tx.beganMillis).and(commit -> commit.user == tx.user);
  }

  private static void requireAnswer(Recorded tx, Reading reading, Graph graph, String when) {
    assertThat(reading.answer())
        .as("%s in %s, as of %s", reading.query().name(), tx, when)
        .isEqualTo(reading.query().expect().apply(graph));
  }
}
