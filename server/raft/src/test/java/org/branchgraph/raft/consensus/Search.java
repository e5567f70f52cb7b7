package org.branchgraph.raft.consensus;

import static org.branchgraph.raft.consensus.TestMember.require;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Voters;
import org.branchgraph.raft.consensus.TestMember.Letter;
import org.branchgraph.raft.consensus.TestMember.Snapshot;

/**
 * Visits every state that the members a, b and c can reach within bounds, breadth first, and checks
 * Raft's safety in each.
 *
 * <p>A message that was sent can arrive at any time, any number of times, or never, until its
 * recipient is in a later term. A member's step is worked out once for each of its states and
 * inputs, by playing its inputs again from the start.
 */
final class Search {

  private static final String NAMES = "abc";

  /** What happens to a member by itself. Each is allowed so many times in all. */
  enum Event {
    ELECTION,
    PROPOSAL,
    CRASH,
    CHANGE,
    /** Of the given voter, by the first member that is none. */
    REPLACEMENT,
    READ,
    COMPACTION
  }

  private sealed interface Input {}

  private record Happen(Event event, Member changed) implements Input {}

  private record Sync() implements Input {}

  private record Receive(Letter letter) implements Input {}

  private record Restore(Member to, Snapshot snapshot) implements Input {}

  /** One state of one member, which is never changed, and a way to it. */
  private static final class Local {
    final TestMember member;
    final List<Input> inputs;
    final Map<Integer, Step> steps = new HashMap<>();
    final Set<Local> checkedAgainst = new HashSet<>();

    Local(TestMember member, List<Input> inputs) {
      this.member = member;
      this.inputs = inputs;
    }
  }

  private record Step(Local next, BitSet sent) {}

  /** A round that a leader asked for when so many entries were committed anywhere. */
  private record Read(int member, long term, long round, int committed) {}

  private record State(List<Local> members, BitSet network, List<Integer> left, List<Read> reads) {}

  private record Visit(State state, Visit previous, int member, int input) {}

  private final String founders;
  private final boolean slowDisks;
  private final List<Input> inputs = new ArrayList<>();
  private final Map<Input, Integer> numbers = new HashMap<>();
  private final Map<Object, Local> locals = new HashMap<>();

  /** By the rest of the state, the networks that it was seen with. None includes another. */
  private final Map<List<?>, List<BitSet>> seen = new HashMap<>();

  private final Queue<Visit> queue = new ArrayDeque<>();
  private final int ownInputs;

  /** Unless crashes are allowed, a sync follows each write at once. */
  Search(String founders, Map<Event, Integer> bounds) {
    this.founders = founders;
    slowDisks = bounds.containsKey(Event.CRASH);
    number(new Sync());
    for (Event event : bounds.keySet().stream().sorted().toList()) {
      TestMember.members(event == Event.CHANGE || event == Event.REPLACEMENT ? NAMES : "a")
          .forEach(changed -> number(new Happen(event, changed)));
    }
    ownInputs = inputs.size();
    List<Local> members =
        NAMES.chars().mapToObj(name -> intern(play((char) name, List.of()), List.of())).toList();
    List<Integer> left =
        Stream.of(Event.values()).map(each -> bounds.getOrDefault(each, 0)).toList();
    queue.add(new Visit(new State(members, new BitSet(), left, List.of()), null, 0, 0));
  }

  /** Returns the number of states. */
  int run() {
    int visited = 0;
    for (Visit visit = queue.poll(); visit != null; visit = queue.poll()) {
      State state = visit.state();
      if (visit.previous() != null && !networksSeenWith(state).contains(state.network())) {
        continue;
      }
      visited++;
      // If all three are founders, it makes no difference which of them begins.
      int actors = visit.previous() == null && founders.equals(NAMES) ? 1 : NAMES.length();
      for (int member = 0; member < actors; member++) {
        for (int input = 0; input < ownInputs; input++) {
          if (isPossible(state, state.members().get(member).member, inputs.get(input))) {
            explore(visit, member, input);
          }
        }
      }
      for (int input : state.network().stream().toArray()) {
        explore(visit, recipient(input), input);
      }
    }
    return visited;
  }

  private static boolean isPossible(State state, TestMember member, Input input) {
    if (!(input instanceof Happen(Event event, Member changed))) {
      return member.needsSync();
    }
    RaftLeader leader = member.leader();
    return state.left().get(event.ordinal()) > 0
        && switch (event) {
          case ELECTION -> leader == null;
          case CRASH -> true;
          case PROPOSAL -> leader != null;
          case CHANGE ->
              leader != null
                  && leader.mayChangeVoters()
                  && !toggled(member, changed).all().isEmpty();
          case REPLACEMENT ->
              leader != null
                  && leader.mayChangeVoters()
                  && !leader.voters().isJoint()
                  && leader.voters().contains(changed)
                  && leader.voters().all().size() < NAMES.length();
          case READ -> leader != null && member.raft.commit() >= leader.firstIndex();
          case COMPACTION -> member.raft.commit() > member.log.baseIndex();
        };
  }

  private void explore(Visit from, int member, int input) {
    try {
      State next = after(from.state(), member, input);
      if (next != from.state() && isNew(next)) {
        check(next, next.members().get(member));
        queue.add(new Visit(next, from, member, input));
      }
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(e.getMessage() + story(new Visit(null, from, member, input)), e);
    }
  }

  /** Whatever can happen with fewer messages under way can also happen with more. */
  private boolean isNew(State state) {
    List<BitSet> networks = networksSeenWith(state);
    if (networks.stream().anyMatch(known -> includes(known, state.network()))) {
      return false;
    }
    networks.removeIf(known -> includes(state.network(), known));
    return networks.add(state.network());
  }

  private List<BitSet> networksSeenWith(State state) {
    return seen.computeIfAbsent(
        List.of(state.members(), state.left(), state.reads()), unused -> new ArrayList<>());
  }

  private static boolean includes(BitSet all, BitSet some) {
    BitSet others = (BitSet) some.clone();
    others.andNot(all);
    return others.isEmpty();
  }

  private State after(State state, int member, int input) {
    Local before = state.members().get(member);
    Step step = step(before, input);
    if (step.next() == before) {
      return state;
    }
    List<Local> members = new ArrayList<>(state.members());
    members.set(member, step.next());
    List<Integer> left = state.left();
    List<Read> reads = state.reads();
    if (inputs.get(input) instanceof Happen(Event event, _)) {
      left = new ArrayList<>(left);
      left.set(event.ordinal(), left.get(event.ordinal()) - 1);
      if (event == Event.READ) {
        reads = new ArrayList<>(reads);
        reads.add(read(state, member));
      }
    }
    BitSet network = (BitSet) state.network().clone();
    network.or(step.sent());
    return new State(List.copyOf(members), settled(network, members), left, reads);
  }

  private Read read(State state, int member) {
    Local local = state.members().get(member);
    TestMember reader = play(NAMES.charAt(member), local.inputs);
    int committed =
        state.members().stream().mapToInt(each -> each.member.commits.size()).max().orElseThrow();
    return new Read(member, reader.log.term(), reader.requestRound(), committed);
  }

  /** An answer that changes nothing in its sender might as well have been sent already. */
  private BitSet settled(BitSet network, List<Local> members) {
    for (int known = -1; known != network.cardinality(); ) {
      known = network.cardinality();
      for (int input = network.nextSetBit(0); input >= 0; input = network.nextSetBit(input + 1)) {
        Local recipient = members.get(recipient(input));
        Step step = step(recipient, input);
        if (step.next() == recipient) {
          network.or(step.sent());
        }
      }
    }
    for (int input = network.nextSetBit(0); input >= 0; input = network.nextSetBit(input + 1)) {
      TestMember recipient = members.get(recipient(input)).member;
      if (inputs.get(input) instanceof Receive(Letter letter)
          && letter.message().getTerm() < recipient.log.term()
          && !recipient.hasUnsyncedWrites()) {
        network.clear(input);
      }
    }
    return network;
  }

  private static void check(State state, Local changed) {
    for (Local other : state.members()) {
      if (other != changed && changed.checkedAgainst.add(other)) {
        changed.member.checkAgainst(other.member);
        other.member.checkAgainst(changed.member);
      }
    }
    for (Read read : state.reads()) {
      TestMember reader = state.members().get(read.member()).member;
      if (reader.leads()
          && reader.log.term() == read.term()
          && reader.leader().confirmedRound() >= read.round()) {
        require(reader.raft.commit() >= read.committed(), "a read sees all earlier commits");
      }
    }
  }

  private Step step(Local local, int input) {
    Step step = local.steps.get(input);
    if (step == null) {
      TestMember member = play(local.member.self.getNode().charAt(0), local.inputs);
      member.sent.clear();
      apply(member, inputs.get(input));
      BitSet sent = new BitSet();
      member.sent.forEach(letter -> sent.set(number(new Receive(letter))));
      if (inputs.get(input) instanceof Happen(Event event, _) && event == Event.COMPACTION) {
        TestMember.members(NAMES).stream()
            .filter(to -> !to.equals(member.self))
            .forEach(to -> sent.set(number(new Restore(to, member.snapshot()))));
      }
      List<Input> way = Stream.concat(local.inputs.stream(), Stream.of(inputs.get(input))).toList();
      step = new Step(intern(member, way), sent);
      local.steps.put(input, step);
    }
    return step;
  }

  private Local intern(TestMember member, List<Input> way) {
    return locals.computeIfAbsent(Fingerprint.of(member), unused -> new Local(member, way));
  }

  private TestMember play(char name, List<Input> way) {
    TestMember member = new TestMember(name, founders);
    member.flush();
    way.forEach(input -> apply(member, input));
    return member;
  }

  private void apply(TestMember member, Input input) {
    switch (input) {
      case Sync() -> member.sync();
      case Receive(Letter letter) -> member.receive(letter);
      case Restore(_, Snapshot snapshot) -> member.restore(snapshot);
      case Happen(Event event, Member changed) -> {
        switch (event) {
          case ELECTION -> member.stand();
          case PROPOSAL -> member.propose(1);
          case CRASH -> member.restart();
          case CHANGE -> member.changeVoters(toggled(member, changed));
          case REPLACEMENT -> member.changeVoters(replacing(member.raft.voters(), changed));
          case READ -> member.requestRound();
          case COMPACTION -> member.compact();
        }
      }
    }
    while (member.needsSync() && !(slowDisks && member.hasUnsyncedWrites())) {
      member.sync();
    }
  }

  /** In a replacement, a change of any other member begins by keeping both. */
  private static Voters toggled(TestMember member, Member changed) {
    Voters voters = member.raft.voters();
    return Voters.of(
        TestMember.members(NAMES).stream()
            .filter(
                each -> voters.contains(each) != (each.equals(changed) && voters.mayRemove(each)))
            .toList());
  }

  private static Voters replacing(Voters voters, Member leaving) {
    Member joining =
        TestMember.members(NAMES).stream()
            .filter(each -> !voters.contains(each))
            .findFirst()
            .orElseThrow();
    return voters.replacing(leaving, joining);
  }

  private int number(Input input) {
    return numbers.computeIfAbsent(
        input,
        unused -> {
          inputs.add(input);
          return inputs.size() - 1;
        });
  }

  private int recipient(int input) {
    Member to =
        inputs.get(input) instanceof Receive(Letter letter)
            ? letter.to()
            : ((Restore) inputs.get(input)).to();
    return NAMES.indexOf(to.getNode());
  }

  private String story(Visit visit) {
    return visit.previous() == null
        ? ", after:"
        : "%s%n%s: %s"
            .formatted(
                story(visit.previous()),
                NAMES.charAt(visit.member()),
                inputs.get(visit.input()).toString().replaceAll("\\s+", " "));
  }
}
