package org.branchgraph.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Ticker;
import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** One call's way from node to node: where to try next, how long to wait, and when to give up. */
final class Attempts {
  /** A refusal that took this long suggests a node without a majority, not a busy one. */
  static final long SLOW = MILLISECONDS.toNanos(500);

  /** Too little time for another attempt. */
  private static final long RESERVE = MILLISECONDS.toNanos(150);

  /** A node whose disk hangs still answers pings. After so long, it is taken for such a one. */
  private static final long STALLED = SECONDS.toNanos(30);

  /** A call with so many times as long can afford to give up a node that was only slow. */
  private static final int STALLS_PER_TIMEOUT = 10;

  /** So many partners each get one call in so many. See journal/design/takeover.md. */
  private static final int STANDBYS = 2;

  private static final int CALLS_PER_STANDBY = 1024;

  /** So many times as many calls open the connection, without using it. */
  private static final int TIMES_TO_CONNECT = 4;

  /** A cold one gets so many times as much, which has its code compiled within a minute. */
  private static final int TIMES_WHILE_COLD = 64;

  private final Nodes nodes;

  /** The one pool that connects to lanes: a second connection to a lane would halve its batches. */
  private final Nodes lanes;

  private final Ticker clock;
  private final long deadline;
  private List<Node> failedNodes = List.of();
  private List<Session> sentOn = List.of();
  private @Nullable FreshSearch search;
  private @Nullable Node last;
  private @Nullable String refusal;
  private long startedAt = System.nanoTime();
  private int failures;
  private int slowFailures;
  private boolean outlastsCrashes;

  Attempts(Nodes nodes, Nodes lanes, Ticker clock, long timeoutNanos) {
    this.nodes = nodes;
    this.lanes = lanes;
    this.clock = clock;
    deadline = clock.read() + timeoutNanos;
  }

  long deadline() {
    return deadline;
  }

  /** Whether no node has failed or refused it so far. */
  boolean isFirst() {
    return failures == 0 && search == null;
  }

  /** For {@link Call#patience}. It grows when all nodes seem to be slow. */
  int patience() {
    boolean usual = slowFailures < 2 || (search != null && !search.isExhausted());
    return usual ? 1 : 1 << Math.min(slowFailures, 5);
  }

  Node next(String hint) {
    Node node = next(hint, 0);
    last = node;
    return node;
  }

  /** With the lane of the hinted node to use, or 0 for any. */
  Node next(String hint, int lane) {
    startedAt = System.nanoTime();
    if (search != null) {
      return search.next();
    }
    Node onLane = lane == 0 || !failedNodes.isEmpty() ? null : lanes.onLane(hint, lane);
    Node node;
    if (onLane == null) {
      node = nodes.choose(hint, failedNodes);
    } else {
      // The node's other connections may be idle, and would take as long again to notice its fault.
      node = onLane.isHealthy() ? onLane : nodes.choose(hint, List.of(nodes.named(hint)));
    }
    if (node.address().equals(hint)) {
      nodes.noteUse(node);
      return node;
    }
    Node standby = lane == 0 ? null : lanes.onLane(node.address(), lane);
    return standby != null && standby.isResponsive() && standby.isHealthy() ? standby : node;
  }

  /**
   * As {@link #next}, but now and then a partner of the hinted node. That keeps the connections,
   * the code and the caches of a successor warm.
   */
  Node nextOrStandby(String hint, int lane) {
    int draw = ThreadLocalRandom.current().nextInt(CALLS_PER_STANDBY);
    boolean due =
        draw < STANDBYS * TIMES_WHILE_COLD && failures == 0 && search == null && !hint.isEmpty();
    Node partner = due && nodes.knows(hint) ? nodes.healthyPartner(hint, draw % STANDBYS) : null;
    Node standby = partner == null || lane == 0 ? partner : lanes.onLane(partner.address(), lane);
    if (standby != null
        && (draw < STANDBYS * TIMES_TO_CONNECT || standby.isCold())
        && standby.isHealthy()
        && standby.session().isGreeted()
        && (draw < STANDBYS || standby.isCold())) {
      startsNow();
      return standby;
    }
    return next(hint, lane);
  }

  /** For an attempt that has waited in the client since its node was chosen. */
  void startsNow() {
    startedAt = System.nanoTime();
  }

  /** As {@link #next}, for light work that has no best node. */
  Node nextInUse() {
    Node inUse = nodes.inUse();
    if (inUse == null) {
      return next("");
    }
    return failures == 0 && search == null && inUse.isHealthy() ? inUse : next(inUse.address());
  }

  /**
   * The deadline of an attempt that could be repeated. The first two leave time for other nodes,
   * since a broken link spoils both of its ends.
   */
  long attemptDeadline() {
    if (!mayMove()) {
      return deadline;
    }
    long early = failures == 0 ? share(1, 4) : share(1, 2);
    return deadline - early > RESERVE ? early : deadline;
  }

  /** The deadline of a unary attempt that could be repeated. */
  long unaryDeadline() {
    boolean hasTimeToSpare = deadline - clock.read() > STALLS_PER_TIMEOUT * STALLED;
    return mayMove() && hasTimeToSpare ? startedAt + STALLED : deadline;
  }

  /** Keeps a job's later pages from a node that has sat on this one. */
  void avoidIfStalled(Node node) {
    if (System.nanoTime() - startedAt > STALLED - SLOW) {
      nodes.named(node.address()).shun(STALLS_PER_TIMEOUT * STALLED);
    }
  }

  /** Whether an attempt may be given up early for another node's sake. */
  boolean mayMove() {
    return search == null && nodes.count() > failedNodes.size() + 1 && failures < 2;
  }

  /** Whether a node besides the one just chosen might have a fresh snapshot. */
  boolean wantsFresh() {
    return search == null ? nodes.hasChoice() : !search.isExhausted();
  }

  /** Whether every node that might have had a fresh snapshot has said that it is cut off. */
  boolean foundNoneFresh() {
    return search != null && search.isExhausted();
  }

  /** See {@link FreshSearch#hasOtherRefusers}. */
  boolean hasOtherRefusers() {
    return search != null && search.hasOtherRefusers();
  }

  /** Notes that the node is cut off from the replicas with these addresses. */
  void cutOff(Node node, List<String> unreached, boolean lacksReplica) {
    // One that has just committed is cut off from this shard only, and still the best for its own.
    if (!node.isWorking(System.nanoTime() - SLOW)) {
      node.shun();
    }
    if (search == null) {
      search = new FreshSearch(nodes, node, unreached, lacksReplica);
    } else {
      search.cutOff(node, lacksReplica);
    }
  }

  /** As {@link #cutOff}, for the node that {@link #next(String)} gave last. */
  void lastIsCutOff(List<String> unreached) {
    cutOff(Objects.requireNonNull(last), unreached, false);
  }

  /** The moment at which this share of the remaining time is over. */
  long share(int numerator, int denominator) {
    long now = System.nanoTime();
    return now + (deadline - now) / denominator * numerator;
  }

  /** Notes a failed attempt, and returns whether there is time for another. */
  boolean failed(Node node) {
    long now = System.nanoTime();
    failures++;
    Node failedNode = nodes.named(node.address());
    failedNodes = new ArrayList<>(failedNodes);
    failedNodes.remove(failedNode);
    failedNodes.add(failedNode);
    if (now - startedAt > SLOW) {
      // The others would have to pass a busy node's work on to it.
      if (!node.isWorking(now - SLOW)) {
        node.shun();
        failedNode.shun();
      }
      slowFailures++;
    }
    return hasTimeLeft();
  }

  /** Notes a node that is well but lacks the call, and returns whether another is to be asked. */
  boolean passOver(Node node) {
    Node lacking = nodes.named(node.address());
    if (failedNodes.contains(lacking)) {
      return false;
    }
    failedNodes = ImmutableList.<Node>builder().addAll(failedNodes).add(lacking).build();
    return failedNodes.size() < nodes.count() && hasTimeLeft();
  }

  private boolean hasTimeLeft() {
    return deadline - clock.read() > RESERVE;
  }

  /** For a call of bounded size, which crashes are not blamed on. */
  void outlastCrashes() {
    outlastsCrashes = true;
  }

  void sentOn(Session session) {
    if (sentOn.isEmpty()) {
      sentOn = List.of(session);
    } else if (!sentOn.contains(session)) {
      sentOn = ImmutableList.<Session>builder().addAll(sentOn).add(session).build();
    }
  }

  /**
   * Present if the call must go no further. One node that dies under it is bad luck. After two, the
   * call may be the cause.
   */
  @Nullable UnavailableException harm() {
    if (slowFailures < 2 || outlastsCrashes) {
      return null;
    }
    List<String> ended =
        sentOn.stream()
            .filter(each -> each.isGreeted() && each.isLost() && !each.isDraining())
            .map(each -> each.node().address())
            .distinct()
            .toList();
    return ended.size() < 2
        ? null
        : new UnavailableException(
            "two nodes stopped while they served this call ("
                + String.join(", ", ended)
                + "), so it was sent to no other; see their logs before you try again");
  }

  /** Keeps the reason for a failed attempt, if the node itself gave one. */
  void noteRefusal(Node node, BranchgraphException error) {
    if (!(error instanceof NodeLostException)) {
      refusal = node.address() + " answered: " + error.getMessage();
    }
  }

  /** The last failure may be a dead node's, while a live one has said what is wrong. */
  BranchgraphException explained(BranchgraphException error) {
    return refusal != null && error instanceof NodeLostException lost ? lost.after(refusal) : error;
  }

  /** Has the same node tried again after a pause, and returns whether there is time for that. */
  boolean postponed() {
    failures += 2;
    return hasTimeLeft();
  }

  /** Completes when the next attempt may start. The first change of node is immediate. */
  CompletableFuture<Boolean> pause() {
    return failures <= 1 ? CompletableFuture.completedFuture(true) : Futures.backoff(failures);
  }
}
