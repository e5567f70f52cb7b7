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
import org.branchgraph.api.Anchors;
import org.branchgraph.api.Edit;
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
      checkSnapshot(tx);
      checkFreshness(tx, fewShards, ranConnected.test(tx));
      checkOrderOfOwnCommits(tx);
      checkFailedCondition(tx);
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
  private void checkSnapshot(Recorded tx) {
    for (Reading reading : tx.readings) {
      if (reading.editsBefore() == 0) {
        requireAnswer(tx, reading, stateAt(tx.branch.id(), tx.snapshot), "its snapshot");
      }
    }
  }

  private void checkFreshness(Recorded tx, boolean fewShards, boolean connected) {
    if (tx.snapshot == 0) {
      return;
    }
    int branch = tx.branch.id();
    if (tx.level == Level.STEADY && fewShards) {
      requireHolds(tx, branch, tx.snapshot, acknowledgedBefore(tx.beganMillis));
    } else if (tx.level.isStrong()) {
      requireSees(tx, acknowledgedBefore(tx.beganMillis));
    } else if (tx.level == Level.WEAK && (connected || tx.snapshotAgeMillis <= WEAK_LAG_MILLIS)) {
      // Only a cut excuses a stale snapshot, and then its age must say so.
      requireHolds(tx, branch, tx.snapshot, acknowledgedBefore(tx.beganMillis - WEAK_LAG_MILLIS));
      requireHolds(tx, branch, tx.snapshot, earlierOwn(tx));
    }
  }

  /** A condition fails only on a state that the branch was in while the transaction ran. */
  private void checkFailedCondition(Recorded tx) {
    if (tx.unmetMillis == 0) {
      return;
    }
    Set<String> named =
        tx.edits.stream().filter(Edit::hasRequire).map(Anchors::of).collect(toSet());
    long from = 0;
    long until = Long.MAX_VALUE;
    for (Recorded commit : commits.get(tx.branch.id())) {
      if (commit.edits.stream().map(Anchors::of).anyMatch(named::contains)) {
        from = commit.acknowledgedMillis < tx.beganMillis ? commit.stamp : from;
        until = commit.beganMillis > tx.unmetMillis ? Math.min(until, commit.stamp) : until;
      }
    }
    assertThat(states.get(tx.branch.id()).subMap(from, until).values())
        .as("the states in which a condition of %s may have failed", tx)
        .anyMatch(state -> !state.meets(tx.edits));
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
