package org.branchgraph.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.runtime.Lane;

/** This node's member of one group: its parts, and their life from opening to stop. */
final class GroupMember {
  private final Host host;
  private final Post post;
  private final Member self;
  private final EntryLog entries;
  private final Machine machine;
  private final Library library;
  private final Votes votes;
  private final Proposals proposals;
  private final Applier applier;
  private final Followers followers;
  private final Elections elections = new Elections();
  private final ElectionTimer electionTimer;
  private final Inbound inbound = new Inbound(this);
  private final Vouching vouching = new Vouching(this);
  private final Snapshots snapshots = new Snapshots(this);
  private final CompletableFuture<Void> started = new CompletableFuture<>();
  private CompletableFuture<Void> replayed = CompletableFuture.completedFuture(null);
  private volatile List<Member> others = List.of();
  private volatile boolean silent;

  GroupMember(
      Host host,
      Post post,
      Member self,
      EntryLog entries,
      Lane lane,
      StateMachine stateMachine,
      Runnable flushDue) {
    this.host = host;
    this.post = post;
    this.self = self;
    this.entries = entries;
    electionTimer = new ElectionTimer(host, elections);
    machine = new Machine(lane, stateMachine);
    library = new Library(group(), self);
    votes = new Votes(entries.ledger(), host);
    proposals = new Proposals(node(), lane, entries, host.alarm());
    applier = new Applier(this, stateMachine.appliedIndex());
    followers = new Followers(this, flushDue);
    refreshMembers();
  }

  /**
   * Replays the log, and joins the group once the others have vouched for this member.
   *
   * @param first whether to campaign at once, as the preferred leader of a new group
   */
  void start(boolean first) {
    replayed = CompletableFuture.runAsync(host.alarm().guard(applier::replay), host.workers());
    replayed.runAfterBothAsync(
        vouching.vouched(), host.alarm().guard(() -> join(first)), host.workers());
    vouching.greet();
  }

  private void join(boolean first) {
    elections.settled("");
    if (!host.alarm().silenced() && library.start(this)) {
      started.complete(null);
      if (first) {
        campaignIn(Opening.FOUNDING_TERM);
      }
    }
  }

  /** From now on the state machine gets no calls. */
  void release() {
    machine.release();
    applier.release();
  }

  /** Slow. */
  void stop() {
    release();
    replayed.join();
    library.stop(host.workers());
  }

  /** From now on it sends and receives nothing: its ledger is about to be erased. */
  void silence() {
    silent = true;
  }

  boolean isSilent() {
    return silent;
  }

  boolean isRunning() {
    return started.isDone() && !machine.released();
  }

  /** Runs the task on a worker, once this member takes part. */
  void whenStarted(Runnable task) {
    started.thenRunAsync(host.alarm().guard(task), host.workers());
  }

  /** Gives up the term, and stands for election again. */
  void campaignAfter(long term) {
    whenStarted(
        () -> {
          campaignIn(term + 1);
          campaignIn(term + 1);
        });
  }

  /** Moves up to the term, or, as a follower that is in it already, campaigns for the next. */
  private void campaignIn(long term) {
    TimeoutNowRequest request =
        TimeoutNowRequest.newBuilder()
            .setGroupId("")
            .setServerId("")
            .setPeerId("")
            .setTerm(term)
            .build();
    try {
      node().handleTimeoutNowRequest(request, Library.replyTo(reply -> {}));
    } catch (IllegalStateException e) {
      if (isRunning()) {
        throw e;
      }
    }
  }

  void tick() {
    refreshMembers();
    vouching.tick();
    followers.tick();
  }

  List<Member> members() {
    return started.isDone()
        ? PeerIds.members(node().getCurrentConf().getPeers())
        : entries.members();
  }

  /** The other voters, as of a moment ago. Takes no lock. */
  List<Member> others() {
    return others;
  }

  /** Whether another member will soon want entries that a checkpoint would drop. */
  boolean isAnyMemberBehind() {
    return vouching.isAnyMemberAbsent()
        || (node().isLeader(false) && !followers.lagging(others).isEmpty());
  }

  private void refreshMembers() {
    others = members().stream().filter(member -> !member.equals(self)).toList();
    elections.takeTurn(group(), self, others);
  }

  int group() {
    return entries.ledger().group();
  }

  Member self() {
    return self;
  }

  Host host() {
    return host;
  }

  Post post() {
    return post;
  }

  NodeImpl node() {
    return library.node();
  }

  EntryLog entries() {
    return entries;
  }

  Machine machine() {
    return machine;
  }

  Votes votes() {
    return votes;
  }

  Proposals proposals() {
    return proposals;
  }

  Applier applier() {
    return applier;
  }

  Followers followers() {
    return followers;
  }

  Elections elections() {
    return elections;
  }

  ElectionTimer electionTimer() {
    return electionTimer;
  }

  Inbound inbound() {
    return inbound;
  }

  Vouching vouching() {
    return vouching;
  }

  Snapshots snapshots() {
    return snapshots;
  }
}
