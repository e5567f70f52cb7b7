package org.branchgraph.raft;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.PeerId;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/** A member as its lane sees it. */
final class RaftLog implements ReplicatedLog {
  private static final long DRAIN_MILLIS = 1000;
  private static final long HANDOVER_MILLIS = 2000;

  private final GroupMember member;
  private final Lane lane;
  private final Runnable erase;
  private @Nullable Promise<Done> destroyed;

  /**
   * @param erase stops the member and erases its log; slow
   */
  RaftLog(GroupMember member, Lane lane, Runnable erase) {
    this.member = member;
    this.lane = lane;
    this.erase = erase;
  }

  @Override
  public void propose(long term, byte[] entry) {
    if (!member.machine().released()) {
      member.proposals().propose(term, entry);
    }
  }

  @Override
  public List<Member> members() {
    return member.members();
  }

  @Override
  public List<Member> lagging() {
    List<Member> others = members().stream().filter(other -> !other.equals(member.self())).toList();
    return leads() ? member.followers().lagging(others) : List.of();
  }

  @Override
  public Promise<Done> add(Member added) {
    return members().contains(added)
        ? changeNothing()
        : change(done -> member.node().addPeer(PeerIds.of(added), done));
  }

  @Override
  public Promise<Done> remove(Member removed) {
    return members().contains(removed)
        ? change(done -> member.node().removePeer(PeerIds.of(removed), done))
        : changeNothing();
  }

  /** Succeeds only on a leader whose configuration is committed. There are never any learners. */
  private Promise<Done> changeNothing() {
    return change(done -> member.node().removeLearners(List.of(new PeerId()), done));
  }

  private Promise<Done> change(Consumer<Closure> request) {
    Promise<Done> result = new Promise<>();
    if (!leads()) {
      result.fail(refusal("this member does not lead"));
      return result;
    }
    try {
      request.accept(status -> lane.execute(() -> end(result, status)));
    } catch (IllegalArgumentException invalid) {
      result.fail(refusal(String.valueOf(invalid.getMessage())));
    }
    return result;
  }

  private void end(Promise<Done> result, Status status) {
    if (status.isOk()) {
      result.complete(Done.DONE);
    } else {
      result.fail(refusal(status.getErrorMsg()));
    }
  }

  @Override
  public Promise<Done> transferLeadership(Member successor) {
    return lane.start(
        () -> {
          if (!leads() || member.proposals().held()) {
            throw refusal("this member does not lead, or is handing over already");
          } else if (!members().contains(successor) || lagging().contains(successor)) {
            throw refusal(successor.getNode() + " is no voter, or lags");
          } else if (!successor.equals(member.self())) {
            handOver(PeerIds.of(successor));
          }
        });
  }

  /** The library refuses proposals during a handover, so it must have none left to refuse. */
  private void handOver(PeerId successor) {
    Promise<Done> hold = member.proposals().hold();
    try {
      hold.await(lane.deadline(DRAIN_MILLIS), "proposals to commit");
      Status status = member.node().transferLeadershipTo(successor);
      if (!status.isOk()) {
        throw refusal(status.getErrorMsg());
      }
    } catch (Failure failure) {
      member.proposals().resume(hold);
      throw failure;
    }
    Deadline deadline = lane.deadline(HANDOVER_MILLIS);
    for (int tries = 2; !successor.equals(member.node().getLeaderId()); tries++) {
      deadline.backOff(tries, refusal(successor.getEndpoint() + " did not take over"));
    }
  }

  @Override
  public Promise<Done> destroy() {
    if (destroyed == null) {
      Promise<Done> result = new Promise<>();
      destroyed = result;
      member.proposals().stop();
      member.release();
      member
          .host()
          .workers()
          .execute(
              () -> {
                erase.run();
                lane.execute(() -> result.complete(Done.DONE));
              });
    }
    return destroyed;
  }

  private boolean leads() {
    return member.proposals().term() != 0;
  }

  private Failure refusal(String reason) {
    return UNAVAILABLE.because("group " + member.group() + ": " + reason);
  }
}
