package org.branchgraph.core.transaction.session;

import static org.branchgraph.core.net.Exchange.CONTROL_SLOT;
import static org.branchgraph.core.runtime.Failure.Kind.CUT_OFF;
import static org.branchgraph.core.runtime.Failure.Kind.NO_REPLY;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.transaction.snapshot.Fallbacks;

/**
 * Compares this node's clock with another's for each new client. A machine may have been suspended
 * together with its clocks. A client that was connected before tells it so, but a new one has the
 * time only from here, and a Bolt driver sends none.
 */
public final class TimeChecks {
  private static final Method<Empty, Int64Value> NOW =
      new Method<>("gateway.now", Empty.parser(), Int64Value.parser());

  private static final long ANSWER_MILLIS = 500;
  private static final long STANDSTILL_MIN = Stamps.SECOND;

  private enum Verdict {
    RIGHT,
    BEHIND,
    UNANSWERED,
    CUT_OFF
  }

  private final Rpc rpc;
  private final Lane lane;
  private final Catalog catalog;
  private final Clock clock;
  private final Referrals referrals;
  private final Fallbacks fallbacks;
  private final Batcher<Done, Verdict> rounds;

  public TimeChecks(
      Rpc rpc, Catalog catalog, Clock clock, Referrals referrals, Fallbacks fallbacks) {
    this.fallbacks = fallbacks;
    this.rpc = rpc;
    this.catalog = catalog;
    this.clock = clock;
    this.referrals = referrals;
    lane = rpc.lane();
    rounds = new Batcher<>(lane, unused -> compare());
    rpc.serveSteps(
        NOW, (slot, unused) -> Promise.of(Int64Value.of(clock.isAgreed() ? clock.now() : 0)));
  }

  /** One client's. It begins at once, and is mostly over before the first request. */
  final class Check {
    private Promise<Verdict> verdict = rounds.submit(Done.DONE);
    private boolean passed;

    /** For a client that has no clock, and so cannot tell of a suspension since the last check. */
    void repeat() {
      passed = false;
      verdict = rounds.submit(Done.DONE);
    }

    /**
     * Waits until the clock is known to be right. False if this node is cut off, so that the age of
     * a weak snapshot is unknown.
     *
     * @param freshOnly the client has other nodes to ask
     */
    boolean passes(boolean freshOnly, Deadline deadline) {
      for (int tries = 0; !passed; tries++) {
        if (verdict.isDone() && verdict.await() != Verdict.RIGHT) {
          verdict = rounds.submit(Done.DONE);
        }
        switch (verdict.await(deadline, "another node to tell the time")) {
          case RIGHT -> passed = true;
          case BEHIND, UNANSWERED ->
              deadline.backOff(
                  tries, UNAVAILABLE.because("this node is not sure of the time; try again"));
          case CUT_OFF -> {
            if (freshOnly) {
              throw CUT_OFF.because("this node is cut off, and is not sure of the time");
            }
            return false;
          }
        }
      }
      return true;
    }
  }

  private Verdict compare() {
    Shard group = catalog.view().get(CatalogTable.CATALOG_GROUP, "0");
    List<Member> members = group == null ? List.of() : group.getMembersList();
    List<String> keepers = members.stream().map(Member::getNode).toList();
    Verdict first = ask(keepers);
    if (first != Verdict.UNANSWERED) {
      return first;
    }
    // A node that shares no shard has all that was committed on its own.
    List<String> partners = referrals.partners(catalog.view());
    Verdict second = partners.isEmpty() ? Verdict.RIGHT : ask(partners);
    return second == Verdict.UNANSWERED
            && (isCutOffFrom(keepers, partners) || fallbacks.cannotLearnTime())
        ? Verdict.CUT_OFF
        : second;
  }

  /** On the smaller side of a cut, it does not matter whether the others there answer. */
  private boolean isCutOffFrom(List<String> keepers, List<String> partners) {
    Set<String> all = new HashSet<>(keepers);
    all.addAll(partners);
    all.remove(rpc.self());
    return 2 * all.stream().filter(node -> !rpc.reaches(node)).count() > all.size();
  }

  /** Goes by the first that knows the time. */
  private Verdict ask(List<String> nodes) {
    Promise<Verdict> verdict = new Promise<>();
    List<String> others =
        nodes.stream().filter(node -> !node.equals(rpc.self()) && rpc.reaches(node)).toList();
    Deadline deadline = lane.deadline(ANSWER_MILLIS);
    Set<String> awaited = new HashSet<>(others);
    for (String node : others) {
      rpc.call(node, CONTROL_SLOT, NOW, Empty.getDefaultInstance(), deadline)
          .onDone(
              answer -> {
                judge(answer, verdict);
                awaited.remove(node);
                if (awaited.isEmpty()) {
                  verdict.complete(Verdict.UNANSWERED);
                }
              });
    }
    return !others.isEmpty() && verdict.endsBy(deadline) ? verdict.await() : Verdict.UNANSWERED;
  }

  private void judge(Promise<Int64Value> answer, Promise<Verdict> verdict) {
    Failure failure = answer.failure();
    if (failure != null && failure.kind() != NO_REPLY) {
      // That node has yet to be upgraded.
      verdict.complete(Verdict.RIGHT);
    } else if (failure == null && answer.await().getValue() > clock.now() + STANDSTILL_MIN) {
      clock.doubt();
      verdict.complete(Verdict.BEHIND);
    } else if (failure == null && answer.await().getValue() != 0) {
      verdict.complete(Verdict.RIGHT);
    }
  }
}
