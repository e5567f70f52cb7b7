package org.branchgraph.raft.consensus;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Voters;

/** A member whose disk and messages move only when they are told to. Its name is one letter. */
final class TestMember implements Outbox {

  record Letter(Member from, Member to, Message message) {}

  /** The committed entries, which stand for the state, and the term in which it was taken. */
  record Snapshot(List<LogEntry> entries, long term) {}

  /** An entry, and the first term in which this member knew it to be committed. */
  record Commit(LogEntry entry, long term) {}

  final Member self;
  final transient List<Letter> sent = new ArrayList<>();
  MemoryLog log;
  Raft raft;
  transient boolean wantsSnapshot;

  /** Over all its lives. */
  final Set<Long> ledTerms = new TreeSet<>();

  final List<Commit> commits = new ArrayList<>();

  private final Set<Letter> unsynced = new LinkedHashSet<>();
  private MemoryLog durable;

  /** One that is no founder starts with no state. */
  TestMember(char name, String founders) {
    self = member(name);
    log = new MemoryLog(List.of());
    if (founders.indexOf(name) >= 0) {
      log.reset(List.of(LogEntry.newBuilder().setTerm(1).addAllVoters(members(founders)).build()));
      log.saveVote(1, null);
    }
    durable = log.copy();
    restart();
  }

  static Member member(int name) {
    return Member.newBuilder().setNode(Character.toString(name)).build();
  }

  static List<Member> members(String names) {
    return names.chars().mapToObj(TestMember::member).toList();
  }

  /** Loses all that was not synced. */
  void restart() {
    log = durable.copy();
    unsynced.clear();
    raft = new Raft(0, self, log, this, 0, 0);
  }

  RaftLeader leader() {
    return raft.leading();
  }

  boolean leads() {
    return leader() != null;
  }

  boolean needsSync() {
    return !unsynced.isEmpty() || hasUnsyncedWrites();
  }

  boolean hasUnsyncedWrites() {
    return log.term() != durable.term()
        || !Objects.equals(log.vote(), durable.vote())
        || !log.entries.equals(durable.entries);
  }

  void sync() {
    beginSync().run();
  }

  /** Makes the writes so far durable, and returns the news of that. */
  Runnable beginSync() {
    durable = log.copy();
    List<Letter> due = List.copyOf(unsynced);
    unsynced.clear();
    return () -> {
      for (Letter letter : due) {
        if (letter.to().equals(self)) {
          receive(letter);
        } else {
          sent.add(letter);
        }
      }
    };
  }

  void receive(Letter letter) {
    raft.step(letter.from(), letter.message());
    flush();
  }

  /** Without a pre-vote, which only ever holds a member back. */
  void stand() {
    Message.Builder order = Message.newBuilder().setTimeoutNow(Signal.getDefaultInstance());
    receive(new Letter(self, self, order.setTerm(log.term()).build()));
  }

  long propose(int bytes) {
    long index =
        leader().append(LogEntry.newBuilder().setData(ByteString.copyFrom(new byte[bytes])));
    flush();
    return index;
  }

  void changeVoters(List<Member> voters) {
    changeVoters(Voters.of(voters));
  }

  void changeVoters(Voters voters) {
    leader().changeVoters(voters);
    flush();
  }

  long requestRound() {
    long round = leader().requestRound();
    flush();
    return round;
  }

  /** Drops the committed entries. */
  Snapshot compact() {
    log.compact(raft.commit());
    return snapshot();
  }

  Snapshot snapshot() {
    return new Snapshot(List.copyOf(log.entries.subList(0, (int) raft.commit())), log.term());
  }

  void restore(Snapshot snapshot) {
    wantsSnapshot = false;
    LogPoint.Builder point =
        LogPoint.newBuilder()
            .setIndex(snapshot.entries().size())
            .setTerm(snapshot.entries().getLast().getTerm());
    if (raft.beginRestore(point.build(), snapshot.term())) {
      log.reset(snapshot.entries());
      durable = log.copy();
      raft.endRestore();
    }
    flush();
  }

  /** Ends a step. */
  void flush() {
    raft.flush();
    if (leads()) {
      ledTerms.add(log.term());
    }
    for (int i = 0; i < raft.commit(); i++) {
      if (i == commits.size()) {
        commits.add(new Commit(log.entries.get(i), log.term()));
      }
      require(commits.get(i).entry().equals(log.entries.get(i)), "a committed entry stays");
    }
  }

  /** Raft's safety, as far as it concerns the two. */
  void checkAgainst(TestMember other) {
    require(ledTerms.stream().noneMatch(other.ledTerms::contains), "one leader for a term");
    boolean parted = false;
    for (int i = 0; i < Math.min(log.lastIndex(), other.log.lastIndex()); i++) {
      LogEntry entry = log.entries.get(i);
      parted |= !entry.equals(other.log.entries.get(i));
      require(!parted || entry.getTerm() != other.log.entries.get(i).getTerm(), "log matching");
    }
    for (int i = 0; i < other.commits.size(); i++) {
      Commit commit = other.commits.get(i);
      require(
          i >= commits.size() || commits.get(i).entry().equals(commit.entry()),
          "equal applied entries");
      require(
          !leads()
              || log.term() < commit.term()
              || (i < log.lastIndex() && log.entries.get(i).equals(commit.entry())),
          "leader completeness");
    }
  }

  static void require(boolean condition, String rule) {
    if (!condition) {
      throw new AssertionError("broken: " + rule);
    }
  }

  @Override
  public void send(Member to, Message message) {
    sent.add(new Letter(self, to, message));
  }

  @Override
  public void sendWhenDurable(Member to, Message message) {
    unsynced.add(new Letter(self, to, message));
  }

  @Override
  public boolean awaitsSync() {
    return !unsynced.isEmpty();
  }

  @Override
  public void fetchSnapshot(Member leader) {
    wantsSnapshot = true;
  }
}
