package org.branchgraph.raft.consensus;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Voters;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.raft.consensus.FollowerProgress.State;
import org.jspecify.annotations.Nullable;

/** One term of leadership: replication, the commit index, read rounds and changes of voters. */
public final class RaftLeader implements Role {
  private static final int APPEND_BYTES = 256 << 10;
  private static final int ENTRY_OVERHEAD_BYTES = 32;

  /**
   * More would hold the follower's lane for long, and be slow to send if they are needed after all.
   */
  private static final int WAITING_ENTRIES_MAX = 6;

  private static final int WAITING_SMALL_ENTRIES_MAX = 64;
  private static final int SMALL_ENTRIES_BYTES = 64 << 10;

  /** After so long without an answer, a message is taken for lost, and a member for lagging. */
  private static final int RETRY_TICKS = 4;

  /** Longer than an election takes, so that a leader on a slow machine is not the first to go. */
  private static final int STEP_DOWN_TICKS = 2 * Raft.ELECTION_TICKS;

  private final Member self;
  private final Log log;
  private final Outbox outbox;
  private final long term;
  private final long firstIndex;
  private final FollowerProgress own;

  /** In the order in which a thrifty leader turns to them. */
  private final Map<Member, FollowerProgress> others = new LinkedHashMap<>();

  private Voters voters;

  /** Of the entry from which the voters' word counts: this term's first, or its last change. */
  private long votersIndex;

  private @Nullable Member learner;
  private long commit;
  private long round;
  private long confirmedRound;
  private boolean roundWanted;
  private boolean roundForAll;
  private boolean thrifty;
  private boolean announcesCommits = true;
  private boolean catchUpDue;

  /** Thrift holds back neither the entries up to here nor the news of their commit. */
  private long spreadIndex;

  /** For the next routine heartbeats: no entry after that one commits anything up to the stamp. */
  private long closedIndex;

  private long closed;
  private boolean asksForPromises;

  /** For how long the others have committed entries that its own disk lacks. */
  private int outrunTicks;

  RaftLeader(Member self, Log log, Outbox outbox, long commit) {
    this.self = self;
    this.log = log;
    this.outbox = outbox;
    this.commit = commit;
    term = log.term();
    firstIndex = log.lastIndex() + 1;
    votersIndex = firstIndex;
    own = new FollowerProgress(firstIndex);
    voters = log.votersAt(log.lastIndex());
    trackMembers();
    append(LogEntry.newBuilder());
  }

  public long term() {
    return term;
  }

  /** Of the entry with which this term began. Once that is committed, so is all before it. */
  public long firstIndex() {
    return firstIndex;
  }

  /** The entries up to here are committed, and on this member's own disk. */
  public long storedIndex() {
    return Math.min(commit, own.match);
  }

  /** Whether its disk lacks an entry that is committed, or that needs only its disk to be. */
  public boolean isHeldUpByOwnDisk() {
    return commit > own.match
        || quorumReached(each -> each.equals(own) ? log.lastIndex() : each.match) > commit;
  }

  /** Appends an entry, to be sent at the next {@link Raft#flush}, and returns its index. */
  public long append(LogEntry.Builder entry) {
    log.append(entry.setTerm(term).build());
    for (FollowerProgress progress : others.values()) {
      progress.waitingBytes += thrifty ? entry.getData().size() : 0;
    }
    return log.lastIndex();
  }

  /** Returns a round that, once it is confirmed, proves that this member led after this call. */
  public long requestProof() {
    roundWanted = true;
    return round + 1;
  }

  /** As {@link #requestProof}, but every member is asked, thrift or not. */
  public long requestRound() {
    roundForAll = true;
    return requestProof();
  }

  /** The last that was begun. */
  public long round() {
    return round;
  }

  public long confirmedRound() {
    return confirmedRound;
  }

  /**
   * A thrifty leader sends new entries and rounds at once only to as many followers as a majority
   * needs. The others get entries in batches, at the latest with the next heartbeat, which saves
   * most of their syncs. All learn of a commit with whatever they are sent next.
   */
  public void setThrifty(boolean value) {
    if (!value) {
      turnToAll();
    }
    thrifty = value;
    announcesCommits = !value;
  }

  /** Ends thrift, except that followers still learn of a commit with what they are sent next. */
  public void turnToAll() {
    if (thrifty && confirmedRound < round) {
      others.forEach(this::sendHeartbeat);
    }
    thrifty = false;
  }

  /** Has every follower get the entries so far at once, and then hear of their commit at once. */
  public void spread() {
    spreadIndex = log.lastIndex();
  }

  /** Has the heartbeats of the next tick ask for promises, and tell of a closed stamp. */
  public void askForPromises(long index, long stamp) {
    asksForPromises = true;
    closedIndex = index;
    closed = stamp;
  }

  /** The highest stamp that all other voters have promised. */
  public long promisedByOthers() {
    long lowest = Long.MAX_VALUE;
    for (Member voter : voters.all()) {
      FollowerProgress progress = others.get(voter);
      lowest = progress == null ? lowest : Math.min(lowest, progress.promised);
    }
    return lowest;
  }

  /** Those of the followers that thrift has turned to that still owe the entry or the round. */
  public List<Member> owing(long index, long wantedRound) {
    return others.entrySet().stream()
        .filter(each -> each.getValue().match < index || each.getValue().round < wantedRound)
        .filter(each -> each.getValue().prompt)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Thrift turns to the followers in this order, and to those that lag last. */
  public void rankFollowers(Comparator<Member> order) {
    for (Member member :
        others.keySet().stream()
            .sorted(Comparator.comparing(this::lags).thenComparing(order))
            .toList()) {
      others.put(member, Invariants.present(others.remove(member), "a follower"));
    }
    choosePrompt();
  }

  /** The entries up to here have been sent to all followers that are keeping up. */
  public long sentIndex() {
    long sent = log.lastIndex();
    for (FollowerProgress progress : others.values()) {
      sent = progress.hasRoom() ? Math.min(sent, progress.next - 1) : sent;
    }
    return sent;
  }

  /** Replicates to a member that is no voter, until another is named or none. */
  public void setLearner(@Nullable Member member) {
    learner = member;
    trackMembers();
  }

  /** As this term has left them, whatever has become of the log since. */
  public Voters voters() {
    return voters;
  }

  /** Whether the last change of voters is committed, and known to be the last. */
  public boolean mayChangeVoters() {
    return commit >= votersIndex;
  }

  /** The new voters must be one step from the present ones: see {@link Voters}. */
  public void changeVoters(Voters changed) {
    Invariants.check(mayChangeVoters(), "one change of voters at a time");
    votersIndex = append(VoterFields.entry(changed));
    voters = changed;
    trackMembers();
    spread();
    // The round under way may have waited only for the member that has left.
    confirmedRound = Math.max(confirmedRound, quorumReached(each -> each.round));
  }

  /** Whether the member does not answer, or is more than a moment behind. */
  public boolean lags(Member member) {
    FollowerProgress progress = others.get(member);
    return progress == null
        ? !member.equals(self)
        : progress.match == 0
            || progress.behindTicks >= RETRY_TICKS
            || progress.silentTicks >= Raft.ELECTION_TICKS;
  }

  /** Whether every member is a voter that has all entries, and nothing is under way. */
  public boolean isSettled() {
    return learner == null
        && voters.contains(self)
        && !voters.isJoint()
        && Math.min(commit, own.match) == log.lastIndex()
        && !roundWanted
        && confirmedRound == round
        && others.values().stream()
            .allMatch(each -> each.match == commit && each.silentTicks < RETRY_TICKS);
  }

  /** After a time without ticks: for how many each member has in fact not answered. */
  public void noteSilence(ToIntFunction<Member> ticks) {
    others.forEach((member, progress) -> progress.silentTicks = ticks.applyAsInt(member));
  }

  public boolean hasLaggingLearner() {
    return learner != null && lags(learner);
  }

  /** For how many ticks the member has not answered. */
  public int silentTicks(Member member) {
    FollowerProgress progress = others.get(member);
    return progress == null ? Integer.MAX_VALUE : progress.silentTicks;
  }

  public boolean hasAnswered(Member member, long wantedRound) {
    FollowerProgress progress = progressOf(member);
    return progress != null && progress.round >= wantedRound;
  }

  /** Has the member stand for election, if it has every entry and all of them are committed. */
  public boolean handOver(Member successor) {
    FollowerProgress progress = others.get(successor);
    if (progress == null || Math.min(progress.match, commit) < log.lastIndex()) {
      return false;
    }
    outbox.send(successor, message().setTimeoutNow(Signal.getDefaultInstance()).build());
    return true;
  }

  public long commit() {
    return commit;
  }

  /**
   * False once it should step down. Disks that are all slow are no reason: a successor has them.
   */
  boolean isFit() {
    boolean heard = -quorumReached(each -> -each.silentTicks) < STEP_DOWN_TICKS;
    boolean outrun = Math.min(outrunTicks, own.stalledTicks) >= STEP_DOWN_TICKS;
    // Members answer heartbeats without their disks, and may keep a better leader from being
    // elected.
    boolean stuck = -quorumReached(each -> -each.stalledTicks) >= Raft.PATIENCE_TICKS_MAX;
    return heard && !outrun && !stuck && !holdsUp() && !isRemoved();
  }

  /** Whether commits wait for its slow disk, for want of a voter that a successor may reach. */
  private boolean holdsUp() {
    return own.behindTicks >= Raft.ELECTION_TICKS
        && voters.all().stream()
            .anyMatch(voter -> !voter.equals(self) && silentTicks(voter) >= Raft.ELECTION_TICKS)
        && voters.isQuorum(voter -> !lags(voter));
  }

  boolean isRemoved() {
    return !voters.contains(self) && mayChangeVoters();
  }

  void tick(boolean heartbeat) {
    own.tick(log.lastIndex());
    own.silentTicks = 0;
    outrunTicks = commit >= firstIndex && commit > own.match ? outrunTicks + 1 : 0;
    others.forEach(
        (member, progress) -> {
          progress.tick(
              mayWait(member, progress) && progress.hasRoom()
                  ? progress.next - 1
                  : log.lastIndex());
          if (progress.stalledTicks > 0 && progress.stalledTicks % RETRY_TICKS == 0) {
            probe(member, progress);
          }
        });
    if (heartbeat) {
      catchUpDue = true;
      sendHeartbeats();
      asksForPromises = false;
    }
  }

  /** Call it after a tick: the entries that thrift holds back wait for another heartbeat. */
  public void putOffCatchUp() {
    catchUpDue = false;
  }

  public void sendHeartbeats() {
    others.forEach(this::sendHeartbeat);
  }

  void flush() {
    if (own.next <= log.lastIndex()) {
      own.next = log.lastIndex() + 1;
      AppendReply.Builder stored = AppendReply.newBuilder().setIndex(log.lastIndex());
      outbox.sendWhenDurable(self, message().setAppendReply(stored).build());
    }
    // One round at a time, so that rounds grow with the load.
    if (roundWanted && confirmedRound == round) {
      beginRound();
    }
    others.forEach(
        (member, progress) -> {
          if (!mayWait(member, progress)) {
            replicate(member, progress);
          }
          long known = Math.min(commit, progress.match);
          if (progress.announced < (announcesCommits ? known : Math.min(known, spreadIndex))) {
            sendHeartbeat(member, progress);
          }
        });
    catchUpDue = false;
  }

  private void beginRound() {
    own.round = ++round;
    // First, so that a sole voter's learner is asked too.
    others.forEach(
        (member, progress) -> {
          if (!thrifty || roundForAll || progress.prompt) {
            sendHeartbeat(member, progress);
          }
        });
    roundWanted = false;
    roundForAll = false;
    confirmedRound = quorumReached(each -> each.round);
  }

  void onAppendReply(Member from, AppendReply reply) {
    FollowerProgress progress = heardFrom(from);
    if (progress == null) {
      return;
    } else if (reply.getRejected()) {
      if (progress.awaits(reply.getIndex())) {
        progress.restart(State.PROBING, Math.max(progress.match, reply.getHint()) + 1);
        probe(from, progress);
      }
      return;
    }
    progress.accepted(reply.getIndex());
    long stored = quorumReached(each -> each.match);
    // An earlier term's entry on a majority can still be replaced. And a new voter counts only
    // once it knows that it is one, or it could not stand for an entry that another disk forgot.
    if (stored >= votersIndex) {
      commit = Math.max(commit, stored);
    }
  }

  void onHeartbeatReply(Member from, HeartbeatReply reply) {
    boolean returned = silentTicks(from) >= RETRY_TICKS;
    FollowerProgress progress = heardFrom(from);
    if (progress != null) {
      progress.round = Math.max(progress.round, reply.getRound());
      progress.promised = Math.max(progress.promised, reply.getPromised());
      confirmedRound = Math.max(confirmedRound, quorumReached(each -> each.round));
      if (returned && progress.match < log.lastIndex()) {
        probe(from, progress);
      }
    }
  }

  private @Nullable FollowerProgress heardFrom(Member member) {
    FollowerProgress progress = progressOf(member);
    if (progress != null) {
      progress.silentTicks = 0;
    }
    return progress;
  }

  private boolean mayWait(Member member, FollowerProgress progress) {
    return thrifty
        && !catchUpDue
        && progress.next > spreadIndex
        && log.lastIndex() - progress.next
            < (progress.waitingBytes < SMALL_ENTRIES_BYTES
                ? WAITING_SMALL_ENTRIES_MAX
                : WAITING_ENTRIES_MAX)
        && voters.contains(member)
        && !progress.prompt;
  }

  private void choosePrompt() {
    Set<Member> earlier = new HashSet<>(List.of(self));
    others.forEach(
        (member, progress) -> {
          progress.prompt = voters.contains(member) && !voters.isQuorum(earlier::contains);
          earlier.add(member);
        });
  }

  private void replicate(Member member, FollowerProgress progress) {
    while (progress.hasRoom() && progress.next <= log.lastIndex()) {
      if (progress.next <= log.baseIndex()) {
        probe(member, progress);
        return;
      }
      Append.Builder append = appendAfter(progress.next - 1);
      int bytes = 0;
      long index = progress.next;
      for (; index <= log.lastIndex() && bytes < APPEND_BYTES; index++) {
        LogEntry entry = log.entry(index);
        append.addEntries(entry);
        bytes += ENTRY_OVERHEAD_BYTES + entry.getData().size();
      }
      progress.sent(index - 1, bytes);
      if (!announcesCommits) {
        progress.announced = Math.max(progress.announced, Math.min(commit, index - 1));
      }
      outbox.send(member, message().setAppend(append).build());
    }
  }

  /** Asks, without sending entries, whether the member has all that it was sent. */
  private void probe(Member member, FollowerProgress progress) {
    if (progress.next <= log.baseIndex()) {
      progress.restart(State.NEEDS_SNAPSHOT, progress.next);
      outbox.send(member, message().setSnapshotOffer(Signal.getDefaultInstance()).build());
    } else {
      outbox.send(member, message().setAppend(appendAfter(progress.next - 1)).build());
    }
  }

  private Append.Builder appendAfter(long index) {
    return Append.newBuilder()
        .setPreviousIndex(index)
        .setPreviousTerm(log.termAt(index))
        .setCommit(commit);
  }

  private void sendHeartbeat(Member member, FollowerProgress progress) {
    long known = Math.min(commit, progress.match);
    progress.announced = Math.max(progress.announced, known);
    LeaderHeartbeat.Builder heartbeat =
        LeaderHeartbeat.newBuilder().setCommit(known).setRound(confirmedRound < round ? round : 0);
    if (asksForPromises) {
      heartbeat.setClosed(known >= closedIndex ? closed : 0);
    }
    outbox.send(member, message().setHeartbeat(heartbeat).build());
  }

  private void trackMembers() {
    others
        .keySet()
        .removeIf(member -> !voters.contains(member) && !Objects.equals(member, learner));
    for (Member member : voters.all()) {
      track(member);
    }
    if (learner != null) {
      track(learner);
    }
    choosePrompt();
  }

  private void track(Member member) {
    if (!member.equals(self)) {
      others.computeIfAbsent(
          member, unused -> new FollowerProgress(Math.max(firstIndex, log.lastIndex())));
    }
  }

  private long quorumReached(ToLongFunction<FollowerProgress> value) {
    return voters.reached(
        voter -> value.applyAsLong(Invariants.present(progressOf(voter), "a voter")));
  }

  private @Nullable FollowerProgress progressOf(Member member) {
    return member.equals(self) ? own : others.get(member);
  }

  private Message.Builder message() {
    return Message.newBuilder().setTerm(term);
  }
}
