package org.branchgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.transport.Certificates;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Several nodes in one process, and a record of the entries that their group has committed. */
@Execution(ExecutionMode.CONCURRENT)
abstract class ClusterFixture {
  static final int GROUP = 7;
  private static final long PATIENCE_SECONDS = 90;

  @TempDir Path folder;
  final List<TestNode> nodes = new ArrayList<>();
  final List<Member> founders = new ArrayList<>();
  final List<Integer> acknowledged = new ArrayList<>();
  final Random random = new Random(1);
  private final Queue<Throwable> errors = new ConcurrentLinkedQueue<>();
  private Certificates certificates;

  @BeforeEach
  void issueCertificates() throws IOException {
    Certificates.createAuthority(folder.resolve("authority"));
    Certificates.issue(folder.resolve("authority"), folder.resolve("node"));
    certificates = Certificates.load(folder.resolve("node"));
  }

  @AfterEach
  void stopNodes() {
    nodes.forEach(TestNode::stop);
    failOnError();
  }

  TestNode newNode(Checkpoints.Policy policy) throws IOException {
    TestNode node = new TestNode(folder.resolve("log-" + nodes.size()), certificates, errors);
    node.policy = policy;
    nodes.add(node);
    return node;
  }

  void found(int size) throws IOException {
    found(size, Checkpoints.Policy.DEFAULT);
  }

  void found(int size, Checkpoints.Policy policy) throws IOException {
    for (int i = 0; i < size; i++) {
      founders.add(newNode(policy).member(1));
    }
    for (TestNode node : nodes) {
      start(node);
    }
  }

  /** Starts the node as the founder that it was. */
  RecordingMachine start(TestNode node) throws IOException {
    node.start();
    return node.open(GROUP, node.member(1), founders);
  }

  static RecordingMachine journal(TestNode node) {
    return node.journals.get(GROUP);
  }

  Optional<TestNode> currentLeader() {
    return nodes.stream()
        .filter(node -> journal(node) != null && journal(node).term != 0)
        .findAny();
  }

  TestNode leader() {
    List<TestNode> found = new ArrayList<>();
    await("a leader", () -> currentLeader().map(found::add).orElse(false));
    return found.getFirst();
  }

  TestNode follower() {
    TestNode leader = leader();
    return nodes.stream().filter(node -> node.isUp() && node != leader).findFirst().orElseThrow();
  }

  byte[] randomEntry(int bytes) {
    byte[] entry = new byte[bytes];
    random.nextBytes(entry);
    return entry;
  }

  /** Commits so many random entries, several at a time, riding out changes of leader. */
  void write(int entries, int bytes) {
    for (int left = entries; left > 0; ) {
      List<byte[]> batch = new ArrayList<>();
      while (batch.size() < Math.min(left, ReplicatedLog.PROPOSALS_IN_FLIGHT_MAX)) {
        batch.add(randomEntry(bytes));
      }
      TestNode leader = leader();
      if (leader.lane.call(() -> commit(leader, batch))) {
        batch.forEach(entry -> acknowledged.add(Arrays.hashCode(entry)));
        left -= batch.size();
      }
      failOnError();
    }
  }

  private boolean commit(TestNode leader, List<byte[]> batch) {
    RecordingMachine journal = journal(leader);
    long term = journal.term;
    long target = journal.count + batch.size();
    batch.forEach(journal::propose);
    while (term != 0 && journal.term == term && journal.count < target && errors.isEmpty()) {
      leader.lane.sleep(1);
    }
    return term != 0 && journal.term == term;
  }

  /** Asks the leader until it agrees. */
  void change(Function<ReplicatedLog, Promise<Done>> change) {
    await(
        "a change",
        () -> {
          TestNode leader = leader();
          try {
            leader.lane.call(() -> change.apply(journal(leader).log).await());
            return true;
          } catch (Failure failure) {
            assertThat(failure.isTransient()).isTrue();
            return false;
          }
        });
  }

  /** The nodes come to hold the same entries, among them all that were acknowledged, in order. */
  void assertConverges(List<TestNode> expected) {
    write(1, 8);
    await(
        "equal counts",
        () -> expected.stream().allMatch(node -> journal(node).count == journal(leader()).count));
    List<Integer> contents = journal(leader()).contents();
    assertThat(contents).containsSubsequence(acknowledged);
    for (TestNode node : expected) {
      assertThat(node.outdated).isNull();
      assertThat(journal(node).contents()).isEqualTo(contents);
    }
  }

  void await(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
    while (!condition.getAsBoolean()) {
      failOnError();
      assertThat(deadline - System.nanoTime()).as("time left to wait for " + what).isPositive();
      LockSupport.parkNanos(2_000_000);
    }
  }

  private void failOnError() {
    if (!errors.isEmpty()) {
      throw new AssertionError("a node failed", errors.peek());
    }
  }
}
