package org.branchgraph.raft.consensus;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.raft.consensus.Progress.State;
import org.jspecify.annotations.Nullable;

/** One term of leadership: replication, the commit index, read rounds and changes of voters. */
public final class Leader implements Role {
  private static final int APPEND_BYTES = 256 << 10;
  private static final int ENTRY_OVERHEAD_BYTES = 32;

  /**
   * More would hold the follower's lane for long, and be slow to send if they are needed after all.
   */
  private static final int WAITING_ENTRIES_MAX = 6;

  /** After so long without an answer, a message is taken for lost, and a member for lagging. */
  private static final int RETRY_TICKS = 4;

  /** Longer than an election takes, so that a leader on a slow machine is not the first to go. */
  private static final int STEP_DOWN_TICKS = 2 * Raft.ELECTION_TICKS;

  private final Member self;
  private final Log log;
  private final Outbox outbox;
  private final long term;
  private final long firstIndex;
  private final Progress own;
  private final Map<Member, Progress> others = new LinkedHashMap<>();
  private List<Member> voters;
  private @Nullable Member learner;
  private long commit;
  private long round;
  private long confirmedRound;
  private boolean roundWanted;
  private boolean thrifty;

  /** For how long the others have committed entries that its own disk lacks. */
  private int outrunTicks;

  Leader(Member self, Log log, Outbox outbox, long commit) {
    this.self = self;
    this.log = log;
    this.outbox = outbox;
    this.commit = commit;
    term = log.term();
    firstIndex = log.lastIndex() + 1;
    own = new Progress(firstIndex);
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

  /** Appends an entry, to be sent at the next {@link Raft#flush}, and returns its index. */
  public long append(LogEntry.Builder entry) {
    log.append(entry.setTerm(term).build());
    return log.lastIndex();
  }

  /** Returns a round that, once it is confirmed, proves that this member led after this call. */
  public long requestRound() {
    roundWanted = true;
    return round + 1;
  }

  public long confirmedRound() {
    return confirmedRound;
  }

  /**
   * A thrifty leader sends new entries at once only to as many followers as a commit needs. The
   * others get them in batches, at the latest with the next tick, which saves most of their syncs.
   * Any other leader also tells followers of each commit at once, since their reads need it.
   */
  public void setThrifty(boolean value) {
    thrifty = value;
  }

  /** Replicates to a member that is no voter, until another is named or none. */
  public void setLearner(@Nullable Member member) {
    learner = member;
    trackMembers();
  }

  /** Whether the last change of voters is committed, and known to be the last. */
  public boolean mayChangeVoters() {
    return commit >= firstIndex && log.votersAt(commit).equals(voters);
  }

  /** The new voters must differ by one member. */
  public void changeVoters(List<Member> changed) {
    Invariants.check(mayChangeVoters(), "one change of voters at a time");
    append(LogEntry.newBuilder().addAllVoters(changed));
    voters = changed;
    trackMembers();
    // The round under way may have waited only for the member that has left.
    confirmedRound = Math.max(confirmedRound, majority(each -> each.round));
  }

  /** Whether the member does not answer, or is more than a moment behind. */
  public boolean lags(Member member) {
    Progress progress = others.get(member);
    return progress == null
        ? !member.equals(self)
        : progress.match == 0
            || progress.behindTicks >= RETRY_TICKS
            || progress.silentTicks >= Raft.ELECTION_TICKS;
  }

  public boolean hasLaggard() {
    return others.keySet().stream().anyMatch(this::lags);
  }

  /** For how many ticks the member has not answered. */
  public int silentTicks(Member member) {
    Progress progress = others.get(member);
    return progress == null ? Integer.MAX_VALUE : progress.silentTicks;
  }

  /** Has the member stand for election, if it has every entry and all of them are committed. */
  public boolean handOver(Member successor) {
    Progress progress = others.get(successor);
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
    boolean heard = -majority(each -> -each.silentTicks) < STEP_DOWN_TICKS;
    boolean outrun = Math.min(outrunTicks, own.stalledTicks) >= STEP_DOWN_TICKS;
    // Members answer heartbeats without their disks, and may keep a better leader from being
    // elected.
    boolean stuck = -majority(each -> -each.stalledTicks) >= Raft.PATIENCE_TICKS_MAX;
    return heard && !outrun && !stuck && !isRemoved();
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
          progress.tick(log.lastIndex());
          replicate(member, progress);
          if (progress.stalledTicks > 0 && progress.stalledTicks % RETRY_TICKS == 0) {
            probe(member, progress);
          }
        });
    if (heartbeat) {
      sendHeartbeats();
    }
  }

  void flush() {
    if (own.next <= log.lastIndex()) {
      own.next = log.lastIndex() + 1;
      AppendReply.Builder stored = AppendReply.newBuilder().setIndex(log.lastIndex());
      outbox.sendWhenDurable(self, message().setAppendReply(stored).build());
    }
    others.forEach(
        (member, progress) -> {
          if (!mayWait(member, progress)) {
            replicate(member, progress);
          }
          if (!thrifty && progress.announced < Math.min(commit, progress.match)) {
            sendHeartbeat(member, progress);
          }
        });
    // One round at a time, so that rounds grow with the load.
    if (roundWanted && confirmedRound == round) {
      roundWanted = false;
      own.round = ++round;
      confirmedRound = majority(each -> each.round);
      sendHeartbeats();
    }
  }

  void onAppendReply(Member from, AppendReply reply) {
    Progress progress = heardFrom(from);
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
    long stored = majority(each -> each.match);
    // An earlier term's entry on a majority can still be replaced.
    if (stored >= firstIndex) {
      commit = Math.max(commit, stored);
    }
  }

  void onHeartbeatReply(Member from, HeartbeatReply reply) {
    boolean returned = silentTicks(from) >= RETRY_TICKS;
    Progress progress = heardFrom(from);
    if (progress != null) {
      progress.round = Math.max(progress.round, reply.getRound());
      confirmedRound = Math.max(confirmedRound, majority(each -> each.round));
      if (returned && progress.match < log.lastIndex()) {
        probe(from, progress);
      }
    }
  }

  private @Nullable Progress heardFrom(Member member) {
    Progress progress = progressOf(member);
    if (progress != null) {
      progress.silentTicks = 0;
    }
    return progress;
  }

  /** Whether enough other followers are further on. One that stalls is so overtaken. */
  private boolean mayWait(Member member, Progress progress) {
    if (!thrifty
        || !voters.contains(member)
        || log.lastIndex() - progress.next >= WAITING_ENTRIES_MAX) {
      return false;
    }
    int ahead = 0;
    boolean before = true;
    for (Member voter : voters) {
      Progress other = others.get(voter);
      before &= !voter.equals(member);
      if (other != null && other.match + (before ? 1 : 0) > progress.match) {
        ahead++;
      }
    }
    return ahead >= voters.size() / 2;
  }

  private void replicate(Member member, Progress progress) {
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
      outbox.send(member, message().setAppend(append).build());
    }
  }

  /** Asks, without sending entries, whether the member has all that it was sent. */
  private void probe(Member member, Progress progress) {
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

  private void sendHeartbeats() {
    others.forEach(this::sendHeartbeat);
  }

  private void sendHeartbeat(Member member, Progress progress) {
    progress.announced = Math.min(commit, progress.match);
    Heartbeat.Builder heartbeat =
        Heartbeat.newBuilder()
            .setCommit(progress.announced)
            .setRound(confirmedRound < round ? round : 0);
    outbox.send(member, message().setHeartbeat(heartbeat).build());
  }

  private void trackMembers() {
    others
        .keySet()
        .removeIf(member -> !voters.contains(member) && !Objects.equals(member, learner));
    for (Member member : voters) {
      track(member);
    }
    if (learner != null) {
      track(learner);
    }
  }

  private void track(Member member) {
    if (!member.equals(self)) {
      others.computeIfAbsent(member, unused -> new Progress(Math.max(firstIndex, log.lastIndex())));
    }
  }

  /** The highest value that a majority of the voters has reached. */
  private long majority(ToLongFunction<Progress> value) {
    long[] values = new long[voters.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = value.applyAsLong(Invariants.present(progressOf(voters.get(i)), "a voter"));
    }
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }

  private @Nullable Progress progressOf(Member member) {
    return member.equals(self) ? own : others.get(member);
  }

  private Message.Builder message() {
    return Message.newBuilder().setTerm(term);
  }
}
