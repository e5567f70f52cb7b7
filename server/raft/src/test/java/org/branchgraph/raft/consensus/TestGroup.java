package org.branchgraph.raft.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.branchgraph.raft.consensus.TestMember.Letter;

/** The members a to e, for scripts. Raft's safety is checked after every message. */
class TestGroup {

  private static final int STEPS_MAX = 10_000;

  TestMember a;
  TestMember b;
  TestMember c;
  TestMember d;
  TestMember e;

  /** The others have no state. */
  void found(String founders) {
    a = new TestMember('a', founders);
    b = new TestMember('b', founders);
    c = new TestMember('c', founders);
    d = new TestMember('d', founders);
    e = new TestMember('e', founders);
  }

  /** With {@code a} as the leader, and nothing left to do. */
  void start(String founders) {
    found(founders);
    a.stand();
    settle(a, b, c, d, e);
    tick(2, a, b, c, d, e);
  }

  /** These members sync, talk and fetch snapshots until they are done. All else is lost. */
  void settle(TestMember... members) {
    settle(message -> true, members);
  }

  void settle(Predicate<Message> passes, TestMember... members) {
    for (int steps = 0; step(passes, List.of(members)); steps++) {
      TestMember.require(steps < STEPS_MAX, "messages come to an end");
    }
  }

  void tick(int ticks, TestMember... members) {
    for (int i = 0; i < ticks; i++) {
      for (TestMember member : members) {
        member.raft.tick(true);
        member.flush();
      }
      settle(members);
    }
  }

  /** It stands until it has won, and nobody hears from it after that. */
  void elect(TestMember candidate, TestMember... voters) {
    List<TestMember> all = new ArrayList<>(List.of(voters));
    all.add(candidate);
    for (int tries = 0; !candidate.leads(); tries++) {
      TestMember.require(tries < 3, "it wins");
      candidate.stand();
      settle(each -> each.hasVoteRequest() || each.hasVoteReply(), all.toArray(TestMember[]::new));
    }
  }

  /** Takes what the one has sent to the other off the wire. */
  static List<Letter> intercept(TestMember from, TestMember to) {
    List<Letter> letters = from.sent.stream().filter(each -> each.to().equals(to.self)).toList();
    from.sent.removeAll(letters);
    return letters;
  }

  void deliver(TestMember from, TestMember to) {
    intercept(from, to).forEach(letter -> deliver(letter, to));
  }

  void deliver(Letter letter, TestMember to) {
    to.receive(letter);
    for (TestMember other : List.of(a, b, c, d, e)) {
      if (other != to) {
        to.checkAgainst(other);
        other.checkAgainst(to);
      }
    }
  }

  private boolean step(Predicate<Message> passes, List<TestMember> members) {
    boolean busy = false;
    for (TestMember member : members) {
      busy |= member.needsSync() || !member.sent.isEmpty();
      member.sync();
      for (TestMember to : members) {
        intercept(member, to).stream()
            .filter(letter -> passes.test(letter.message()))
            .forEach(letter -> deliver(letter, to));
        if (to.wantsSnapshot && member.leads()) {
          to.restore(member.snapshot());
        }
      }
      member.sent.clear();
    }
    return busy;
  }
}
