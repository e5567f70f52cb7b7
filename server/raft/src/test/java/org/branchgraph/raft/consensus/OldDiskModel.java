package org.branchgraph.raft.consensus;

import static org.branchgraph.raft.consensus.TestMember.require;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.core.log.Member;

/**
 * Visits every state, within bounds, of a group that changes its voters and in which one disk goes
 * back to any earlier state. Nobody remembers a counter, as after a power cut.
 *
 * <p>The rule under test is the real {@link Inquiry}. Raft is a model of it in which a message and
 * its answer are one step; {@link Search} covers the real one with a real network. Members are
 * numbers, and sets of them are bit masks.
 */
final class OldDiskModel {

  /** The parts of the protocol. The search must fail without any one of them. */
  enum Rule {
    FLOOR,
    SPENT_VOTE,
    ASK_EVERY_WITNESS,
    WAIT_FOR_STRANGERS,
    NEWEST_VOTERS,
    LEARNERS_SET_NO_FLOOR,
    COMMIT_FROM_THE_CHANGE_ON,
    MAJORITY_BEFORE_REPLACEMENT,
    TESTIMONY_NAMES_REPLACEMENT
  }

  record Bounds(
      int members, int founders, int elections, int proposals, int changes, int replacements) {}

  private static final int NOBODY = -1;
  private static final int FOUNDING_TERM = 1;
  private static final LogPoint NO_FLOOR = LogPoint.getDefaultInstance();

  /** The two sets differ during a replacement. */
  private record Config(int before, int after) {
    Config(int voters) {
      this(voters, voters);
    }

    int all() {
      return before | after;
    }
  }

  /** Every entry names the voters from it on. */
  private record Entry(int term, Config voters) {}

  private record Disk(int term, int vote, List<Entry> log) {
    Config voters() {
      return log.isEmpty() ? new Config(0) : log.getLast().voters();
    }

    LogPoint end() {
      int lastTerm = log.isEmpty() ? 0 : log.getLast().term();
      return LogPoint.newBuilder().setIndex(log.size()).setTerm(lastTerm).build();
    }
  }

  /**
   * @param granted not 0 while it stands
   * @param match not empty while it leads
   */
  private record Node(Disk disk, int granted, List<Integer> match) {
    Node(Disk disk) {
      this(disk, 0, List.of());
    }

    boolean leads() {
      return !match.isEmpty();
    }
  }

  /** What has become of the disk that goes back. */
  private sealed interface Fault {}

  private record NotYet() implements Fault {}

  private record Copied(int member, Disk copy) implements Fault {}

  /** The testimonies by member; null for one that has not answered. */
  private record Asking(int member, List<Testimony> answers) implements Fault {}

  private record Vouched(int member, LogPoint floor) implements Fault {}

  /** An entry, and the term in which it was committed. */
  private record Commit(Entry entry, int term) {}

  private record State(
      List<Node> nodes, Fault fault, List<Commit> commits, int ledTerms, Bounds left) {
    Disk disk(int member) {
      return nodes.get(member).disk();
    }

    State with(int member, Node node) {
      return new State(replaced(nodes, member, node), fault, commits, ledTerms, left);
    }

    State with(Fault next) {
      return new State(nodes, next, commits, ledTerms, left);
    }

    State spending(int elections, int proposals, int changes, int replacements) {
      Bounds rest =
          new Bounds(
              left.members(),
              left.founders(),
              left.elections() - elections,
              left.proposals() - proposals,
              left.changes() - changes,
              left.replacements() - replacements);
      return new State(nodes, fault, commits, ledTerms, rest);
    }

    boolean takesPart(int member) {
      return !(fault instanceof Asking asking && asking.member() == member);
    }

    LogPoint floor(int member) {
      return fault instanceof Vouched vouched && vouched.member() == member
          ? vouched.floor()
          : NO_FLOOR;
    }
  }

  private record Visit(State state, Visit previous, String step, int actor, int other) {}

  private final int size;
  private final int elections;
  private final Set<Rule> rules;
  private final List<Member> members;
  private final Set<State> seen = new HashSet<>();
  private final Set<List<?>> foundLive = new HashSet<>();
  private final Queue<Visit> queue = new ArrayDeque<>();

  OldDiskModel(Bounds bounds, Set<Rule> rules) {
    this.rules = rules;
    size = bounds.members();
    elections = bounds.elections();
    members = IntStream.range(0, size).mapToObj(each -> TestMember.member('a' + each)).toList();
    Entry founding = new Entry(FOUNDING_TERM, new Config((1 << bounds.founders()) - 1));
    List<Node> nodes =
        IntStream.range(0, size)
            .mapToObj(
                each ->
                    each < bounds.founders()
                        ? new Disk(FOUNDING_TERM, NOBODY, List.of(founding))
                        : new Disk(0, NOBODY, List.of()))
            .map(Node::new)
            .toList();
    List<Commit> commits = List.of(new Commit(founding, FOUNDING_TERM));
    queue.add(new Visit(new State(nodes, new NotYet(), commits, 0, bounds), null, "", 0, 0));
  }

  /** Returns the number of states. */
  int run() {
    for (Visit visit = queue.poll(); visit != null; visit = queue.poll()) {
      for (int member = 0; member < size; member++) {
        int actor = member;
        explore(visit, "is copied", actor, NOBODY, state -> copy(state, actor));
        explore(visit, "goes back", actor, NOBODY, state -> goBack(state, actor));
        explore(visit, "is vouched for", actor, NOBODY, state -> conclude(state, actor));
        explore(visit, "stands", actor, NOBODY, state -> stand(state, actor));
        explore(visit, "proposes", actor, NOBODY, state -> propose(state, actor));
        for (int each = 0; each < size; each++) {
          int other = each;
          explore(visit, "adds or removes", actor, other, state -> change(state, actor, other));
          explore(visit, "replaces", actor, other, state -> replace(state, actor, other));
          if (other != actor) {
            explore(visit, "hears", actor, other, state -> hear(state, actor, other));
            explore(visit, "votes for", actor, other, state -> vote(state, actor, other));
            explore(visit, "appends from", actor, other, state -> append(state, actor, other));
          }
        }
      }
    }
    return seen.size();
  }

  /** A step that is not possible returns the same state. */
  @SuppressWarnings("ReferenceEquality")
  private void explore(Visit from, String name, int actor, int other, Function<State, State> step) {
    try {
      State next = step.apply(from.state());
      if (next != from.state() && seen.add(next)) {
        checkSafety(next);
        checkLiveness(next);
        queue.add(new Visit(next, from, name, actor, other));
      }
    } catch (AssertionError e) {
      throw new AssertionError(
          e.getMessage() + story(new Visit(null, from, name, actor, other)), e);
    }
  }

  private static State copy(State state, int member) {
    return state.fault() instanceof NotYet
        ? state.with(new Copied(member, state.disk(member)))
        : state;
  }

  /** A sole voter holds the only copy of what it commits, so nothing could mend its disk. */
  private State goBack(State state, int member) {
    if (!(state.fault() instanceof Copied copied)
        || copied.member() != member
        || state.disk(member).log().stream()
            .anyMatch(entry -> entry.voters().all() == 1 << member)) {
      return state;
    }
    State restored = state.with(member, new Node(copied.copy()));
    List<Testimony> none = Stream.<Testimony>generate(() -> null).limit(size).toList();
    return restored.with(new Asking(member, replaced(none, member, testimony(restored, member))));
  }

  private State hear(State state, int member, int witness) {
    return state.fault() instanceof Asking(int asker, List<Testimony> answers)
            && asker == member
            && answers.get(witness) == null
        ? state.with(new Asking(member, replaced(answers, witness, testimony(state, witness))))
        : state;
  }

  /** No second fault keeps a witness from answering in time. */
  private State conclude(State state, int member) {
    if (!(state.fault() instanceof Asking asking) || asking.member() != member) {
      return state;
    }
    Inquiry inquiry = inquiry(member, asking.answers());
    boolean enough =
        inquiry.hasQuorum()
            && (!rules.contains(Rule.ASK_EVERY_WITNESS)
                || inquiry.witnesses().stream().allMatch(inquiry::hasHeard));
    // One that is up leads, stands or greets within the time for which the member waits.
    IntPredicate aboutToWrite =
        each ->
            asking.answers().get(each) == null
                && mayStand(state, each)
                && has(contenders(state, each), member);
    boolean waits = rules.contains(Rule.WAIT_FOR_STRANGERS) && inquiry.mayMissStranger();
    if (!enough || (waits && mask(aboutToWrite) != 0)) {
      return state;
    }
    Disk disk = state.disk(member);
    int term = (int) inquiry.term();
    boolean unspent = term > disk.term() || disk.vote() == NOBODY;
    if (rules.contains(Rule.SPENT_VOTE) && unspent && term > disk.end().getTerm()) {
      disk = new Disk(term, member, disk.log());
    }
    LogPoint floor = inquiry.floor().toBuilder().clearVoters().clearReplacement().build();
    return state
        .with(member, new Node(disk))
        .with(new Vouched(member, rules.contains(Rule.FLOOR) ? floor : NO_FLOOR));
  }

  private State stand(State state, int member) {
    Disk disk = state.disk(member);
    // All founders are alike, so the first of them begins.
    if (state.left().elections() == 0
        || (state.left().elections() == elections && member != 0)
        || !state.takesPart(member)
        || !mayStand(state, member)
        || isBehind(disk.end(), state.floor(member))) {
      return state;
    }
    Node candidate =
        new Node(new Disk(disk.term() + 1, member, disk.log()), 1 << member, List.of());
    return count(state.spending(1, 0, 0, 0).with(member, candidate), member);
  }

  private State vote(State state, int voter, int candidate) {
    Node standing = state.nodes().get(candidate);
    Disk its = standing.disk();
    Disk own = state.disk(voter);
    if (standing.granted() == 0
        || !has(its.voters().all(), voter)
        || !state.takesPart(voter)
        || its.term() < own.term()
        || (its.term() == own.term() && own.vote() != NOBODY)) {
      return state;
    } else if (isBehind(its.end(), own.end()) || isBehind(its.end(), state.floor(voter))) {
      return its.term() == own.term()
          ? state
          : state.with(voter, new Node(new Disk(its.term(), NOBODY, own.log())));
    }
    return count(
        state
            .with(voter, new Node(new Disk(its.term(), candidate, own.log())))
            .with(candidate, new Node(its, standing.granted() | 1 << voter, List.of())),
        candidate);
  }

  private State count(State state, int candidate) {
    Node node = state.nodes().get(candidate);
    Disk disk = node.disk();
    if (!isQuorum(node.granted(), disk.voters())) {
      return state;
    }
    require(!has(state.ledTerms(), disk.term()), "one leader for a term");
    List<Integer> match = IntStream.range(0, size).mapToObj(unused -> 0).toList();
    int led = state.ledTerms() | 1 << disk.term();
    State elected = new State(state.nodes(), state.fault(), state.commits(), led, state.left());
    return extend(elected.with(candidate, new Node(disk, 0, match)), candidate, disk.voters());
  }

  private State propose(State state, int leader) {
    return state.nodes().get(leader).leads() && state.left().proposals() > 0
        ? extend(state.spending(0, 1, 0, 0), leader, state.disk(leader).voters())
        : state;
  }

  /** In a replacement, a change of any other member begins by keeping both. */
  private State change(State state, int leader, int changed) {
    Config now = state.disk(leader).voters();
    int pair = now.before() ^ now.after();
    int voters = pair == 0 || has(pair, changed) ? now.all() ^ 1 << changed : now.all();
    return mayChange(state, leader) && state.left().changes() > 0 && voters != 0
        ? extend(state.spending(0, 0, 1, 0), leader, new Config(voters))
        : state;
  }

  /** By the first member that is no voter. */
  private State replace(State state, int leader, int leaving) {
    Config now = state.disk(leader).voters();
    int joining = Integer.numberOfTrailingZeros(~now.all());
    Config joint = new Config(now.all(), now.all() ^ 1 << leaving ^ 1 << joining);
    return mayChange(state, leader)
            && state.left().replacements() > 0
            && now.before() == now.after()
            && has(now.all(), leaving)
            && joining < size
        ? extend(state.spending(0, 0, 0, 1), leader, joint)
        : state;
  }

  private static boolean mayChange(State state, int leader) {
    Disk disk = state.disk(leader);
    return state.nodes().get(leader).leads() && sharedWithCommits(state, disk) >= votersIndex(disk);
  }

  private State extend(State state, int leader, Config voters) {
    Node node = state.nodes().get(leader);
    Disk disk = node.disk();
    List<Entry> log =
        Stream.concat(disk.log().stream(), Stream.of(new Entry(disk.term(), voters))).toList();
    Node longer = new Node(new Disk(disk.term(), disk.vote(), log), 0, node.match());
    return acknowledge(state.with(leader, longer), leader, leader, log.size());
  }

  /** One entry at a time. Any member may be a learner, once the leader has committed an entry. */
  private State append(State state, int follower, int leader) {
    Disk its = state.disk(leader);
    Disk own = state.disk(follower);
    if (!state.nodes().get(leader).leads()
        || !(has(its.voters().all(), follower) || sharedWithCommits(state, its) >= first(its))
        || !state.takesPart(follower)
        || its.term() < own.term()) {
      return state;
    }
    int shared = shared(own.log(), its.log());
    if (shared == its.log().size()) {
      return state;
    }
    int vote = its.term() == own.term() ? own.vote() : NOBODY;
    Disk next = new Disk(its.term(), vote, List.copyOf(its.log().subList(0, shared + 1)));
    State appended = state.with(follower, new Node(next));
    if (state.fault() instanceof Vouched(int member, LogPoint floor)
        && member == follower
        && !isBehind(next.end(), floor)) {
      appended = appended.with(new Vouched(member, NO_FLOOR));
    }
    return acknowledge(appended, leader, follower, shared + 1);
  }

  private State acknowledge(State state, int leader, int member, int index) {
    Node node = state.nodes().get(leader);
    Disk disk = node.disk();
    List<Integer> match = replaced(node.match(), member, Math.max(index, node.match().get(member)));
    int lowest = rules.contains(Rule.COMMIT_FROM_THE_CHANGE_ON) ? votersIndex(disk) : first(disk);
    int stored =
        IntStream.rangeClosed(lowest, disk.log().size())
            .filter(at -> isQuorum(mask(each -> match.get(each) >= at), disk.voters()))
            .max()
            .orElse(0);
    int known = state.commits().size();
    require(sharedWithCommits(state, disk) >= Math.min(stored, known), "a committed entry stays");
    List<Commit> commits = state.commits();
    if (stored > known) {
      Stream<Commit> more =
          disk.log().subList(known, stored).stream().map(entry -> new Commit(entry, disk.term()));
      commits = Stream.concat(commits.stream(), more).toList();
    }
    List<Node> nodes = replaced(state.nodes(), leader, new Node(disk, 0, match));
    return new State(nodes, state.fault(), commits, state.ledTerms(), state.left());
  }

  private static void checkSafety(State state) {
    for (Node node : state.nodes()) {
      int held = sharedWithCommits(state, node.disk());
      require(
          !node.leads()
              || held == state.commits().size()
              || state.commits().get(held).term() > node.disk().term(),
          "leader completeness");
    }
  }

  /**
   * With sound disks, after a power cut: whichever members return, if they are a majority of the
   * committed voters and of all that may follow those, they elect a leader.
   */
  private void checkLiveness(State state) {
    List<List<Entry>> logs = state.nodes().stream().map(node -> node.disk().log()).toList();
    if (!(state.fault() instanceof NotYet) || !foundLive.add(List.of(logs, state.commits()))) {
      return;
    }
    int committed = state.commits().size();
    List<Entry> pending =
        Stream.concat(
                Stream.of(state.commits().getLast().entry()),
                logs.stream().flatMap(log -> log.stream().skip(committed)))
            .toList();
    for (int set = 0; set < 1 << size; set++) {
      int up = set;
      if (pending.stream()
          .flatMap(entry -> Stream.of(entry.voters().before(), entry.voters().after()))
          .allMatch(voters -> isMajority(up, voters))) {
        require(mask(each -> has(up, each) && wins(state, each, up)) != 0, "a majority goes on");
      }
    }
  }

  private boolean wins(State state, int candidate, int up) {
    LogPoint offered = state.disk(candidate).end();
    List<Testimony> answers =
        IntStream.range(0, size)
            .mapToObj(each -> has(up, each) ? testimony(state, each) : null)
            .toList();
    IntPredicate grants =
        voter -> {
          Inquiry inquiry = inquiry(voter, answers);
          boolean vouched =
              rules.contains(Rule.NEWEST_VOTERS)
                  ? inquiry.hasQuorum()
                  : state.disk(voter).log().isEmpty() || isQuorum(up, state.disk(voter).voters());
          return vouched
              && !isBehind(offered, inquiry.floor())
              && !isBehind(offered, state.disk(voter).end());
        };
    int votes = mask(each -> has(up, each) && grants.test(each));
    return mayStand(state, candidate)
        && has(votes, candidate)
        && isQuorum(votes, state.disk(candidate).voters());
  }

  private Inquiry inquiry(int member, List<Testimony> answers) {
    Inquiry inquiry = new Inquiry(members.get(member), answers.get(member));
    for (int witness = 0; witness < size; witness++) {
      if (answers.get(witness) != null) {
        inquiry.hear(members.get(witness), answers.get(witness));
      }
    }
    return inquiry;
  }

  private Testimony testimony(State state, int member) {
    Disk disk = state.disk(member);
    int learner = rules.contains(Rule.LEARNERS_SET_NO_FLOOR) ? 0 : 1 << member;
    Config voters = disk.voters();
    LogPoint.Builder last = disk.end().toBuilder().addAllVoters(named(voters.all()));
    if (voters.before() != voters.after() && rules.contains(Rule.TESTIMONY_NAMES_REPLACEMENT)) {
      last.getReplacementBuilder()
          .setLeaving(named(voters.before() & ~voters.after()).getFirst())
          .setJoining(named(voters.after() & ~voters.before()).getFirst());
    }
    return Testimony.newBuilder()
        .setTerm(disk.term())
        .setLast(last)
        .addAllContenders(named(contenders(state, member) | learner))
        .build();
  }

  private List<Member> named(int set) {
    return IntStream.range(0, size).filter(each -> has(set, each)).mapToObj(members::get).toList();
  }

  private static boolean mayStand(State state, int member) {
    return has(contenders(state, member), member);
  }

  /** A member learns at once that a removal is committed, which leaves it the fewest. */
  private static int contenders(State state, int member) {
    Disk disk = state.disk(member);
    return disk.log().stream()
        .skip(Math.max(0, sharedWithCommits(state, disk) - 1))
        .mapToInt(entry -> entry.voters().all())
        .reduce(0, (one, other) -> one | other);
  }

  /** The index of the leader's first entry. */
  private static int first(Disk leader) {
    return 1 + (int) leader.log().stream().filter(entry -> entry.term() < leader.term()).count();
  }

  /** That of its first entry or its last change, whichever is later. */
  private static int votersIndex(Disk leader) {
    int index = leader.log().size();
    while (index > first(leader) && leader.log().get(index - 2).voters().equals(leader.voters())) {
      index--;
    }
    return index;
  }

  private static int sharedWithCommits(State state, Disk disk) {
    return shared(disk.log(), state.commits().stream().map(Commit::entry).toList());
  }

  private static int shared(List<Entry> one, List<Entry> other) {
    int shared = 0;
    while (shared < Math.min(one.size(), other.size())
        && one.get(shared).equals(other.get(shared))) {
      shared++;
    }
    return shared;
  }

  private static boolean isBehind(LogPoint one, LogPoint other) {
    return Inquiry.RECENCY.compare(one, other) < 0;
  }

  private boolean isQuorum(int set, Config voters) {
    return (isMajority(set, voters.before()) || !rules.contains(Rule.MAJORITY_BEFORE_REPLACEMENT))
        && isMajority(set, voters.after());
  }

  private static boolean isMajority(int set, int voters) {
    return 2 * Integer.bitCount(set & voters) > Integer.bitCount(voters);
  }

  private static boolean has(int set, int member) {
    return (set >> member & 1) != 0;
  }

  private int mask(IntPredicate included) {
    return IntStream.range(0, size).filter(included).map(each -> 1 << each).sum();
  }

  private static <T> List<T> replaced(List<T> list, int index, T value) {
    List<T> copy = new ArrayList<>(list);
    copy.set(index, value);
    return copy;
  }

  private static String story(Visit visit) {
    return visit.previous() == null
        ? ", after:"
        : "%s%n%c %s %c"
            .formatted(
                story(visit.previous()),
                'a' + visit.actor(),
                visit.step(),
                visit.other() == NOBODY ? ' ' : 'a' + visit.other());
  }
}
