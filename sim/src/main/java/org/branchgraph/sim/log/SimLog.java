package org.branchgraph.sim.log;

import static org.branchgraph.core.log.Replication.FOUNDING_INDEX;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;
import static org.branchgraph.core.runtime.Invariants.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.branchgraph.sim.log.Entries.Entry;
import org.branchgraph.sim.world.SimProcess;
import org.branchgraph.sim.world.World;
import org.jspecify.annotations.Nullable;

/** One member: it follows, stands for election and drives its machine. {@link Leader} leads. */
final class SimLog implements ReplicatedLog {
  static final long TICK_MILLIS = 250;
  static final long ELECTION_MILLIS = 1000;

  final int group;
  final Member self;
  final Entries entries;
  final Lane lane;
  final World world;
  long committed;

  private final SimReplication cluster;
  private final SimProcess process;
  private final Store store;
  private final StateMachine machine;
  private @Nullable Leader leader;
  private @Nullable String leaderNode;
  private long heardMillis = -ELECTION_MILLIS;
  private long campaignMillis;
  private long applied;
  private @Nullable Snapshot incoming;
  private boolean destroyed;
  private boolean driveDue;

  /** What the machine was last told: the term that it leads in, or else 0 and who leads. */
  private long toldTerm;

  private @Nullable String toldLeader;

  SimLog(
      SimReplication cluster,
      SimProcess process,
      int group,
      Entries entries,
      Lane lane,
      StateMachine machine) {
    this.cluster = cluster;
    this.process = process;
    this.group = group;
    this.entries = entries;
    this.lane = lane;
    this.machine = machine;
    self = entries.owner;
    world = process.host().world();
    store = process.host().store();
  }

  void start() {
    long stored = machine.appliedIndex();
    if (entries.base() == 0 && stored != 0) {
      check(stored == FOUNDING_INDEX, "group " + group + " has no state without a log");
      cluster.gainedState(this);
      entries.term = 1;
      entries.reset(FOUNDING_INDEX, new Entry(1, List.copyOf(machine.founders()), null));
    }
    check(entries.base() == 0 || stored != 0, "group " + group + " has no log without its state");
    check(stored <= entries.last(), "the state of group " + group + " is not ahead of its log");
    applied = Math.max(stored, entries.base());
    committed = applied;
    boolean firstFounder = entries.term == 1 && entries.voters().indexOf(self) == 0;
    campaignMillis = world.millis() + (firstFounder ? 0 : patienceMillis());
    lane.schedule(world.random().nextLong(TICK_MILLIS), this::tick);
  }

  @Override
  public void propose(long term, byte[] entry) {
    if (leader != null && term == entries.term) {
      long waiting = entries.after(applied).stream().filter(e -> e.data() != null).count();
      check(waiting < PROPOSALS_IN_FLIGHT_MAX, "proposals in flight stay within the limit");
      leader.append(entries.voters(), entry);
    }
  }

  @Override
  public Promise<Done> confirmLead() {
    return asLeader(Leader::confirm);
  }

  @Override
  public List<Member> members() {
    return entries.voters();
  }

  @Override
  public List<Member> lagging() {
    return leader == null ? List.of() : leader.lagging();
  }

  @Override
  public Promise<Done> add(Member member) {
    return asLeader(leading -> leading.add(member));
  }

  @Override
  public Promise<Done> remove(Member member) {
    return asLeader(leading -> leading.remove(member));
  }

  @Override
  public Promise<Done> transferLeadership(Member member) {
    return asLeader(leading -> leading.handOver(member));
  }

  @Override
  public Promise<Done> destroy() {
    silence();
    return lane.offload(
        () -> {
          cluster.erase(this);
          return Done.DONE;
        });
  }

  private Promise<Done> asLeader(Function<Leader, Promise<Done>> action) {
    if (leader != null) {
      return action.apply(leader);
    }
    Promise<Done> refused = new Promise<>();
    refused.fail(WRONG_REPLICA.because("this member does not lead"));
    return refused;
  }

  void silence() {
    stepDown(entries.term);
    destroyed = true;
  }

  List<KeyRange> ranges() {
    return incoming != null
        ? incoming.ranges()
        : entries.base() == 0 ? List.of() : machine.ranges();
  }

  boolean isAlive() {
    return !destroyed && !process.ended().isDone();
  }

  boolean leads() {
    return leader != null;
  }

  private void tick() {
    if (destroyed) {
      return;
    }
    if (leader != null) {
      leader.tick();
    } else if (world.millis() >= campaignMillis) {
      leaderNode = null;
      driveSoon();
      campaign(false);
    }
    if (applied > entries.base() && incoming == null && world.chance(cluster.compactionChance())) {
      store.flush();
      entries.dropBefore(applied);
    }
    lane.schedule(TICK_MILLIS, this::tick);
  }

  /** Unless forced, members that still hear a leader refuse their votes. */
  void campaign(boolean forced) {
    if (!isAlive() || leader != null || incoming != null || !entries.voters().contains(self)) {
      return;
    }
    List<SimLog> supporters = new ArrayList<>();
    for (Member voter : entries.voters()) {
      SimLog other = cluster.find(group, voter);
      if (other != null && other.supports(this, forced)) {
        supporters.add(other);
      }
    }
    if (supporters.size() > entries.voters().size() / 2 && supporters.contains(this)) {
      long term = 1 + supporters.stream().mapToLong(log -> log.entries.term).max().orElseThrow();
      supporters.forEach(log -> log.stepDown(term));
      leader = new Leader(this);
      leader.append(entries.voters(), null);
    }
  }

  private boolean supports(SimLog candidate, boolean forced) {
    String node = candidate.self.getNode();
    boolean led = leader != null || world.millis() - heardMillis < ELECTION_MILLIS;
    return process.isRunning()
        && world.network().reaches(node, self.getNode())
        && world.network().reaches(self.getNode(), node)
        && entries.base() > 0
        && !entries.isAheadOf(candidate.entries)
        && (!led || (forced && (leader == null || entries.voters().size() == 2)));
  }

  void stepDown(long term) {
    entries.term = term;
    leaderNode = null;
    campaignMillis = world.millis() + patienceMillis();
    Leader deposed = leader;
    leader = null;
    if (deposed != null) {
      lane.execute(deposed::abandonChange);
    }
    driveSoon();
  }

  private long patienceMillis() {
    return ELECTION_MILLIS + world.random().nextLong(ELECTION_MILLIS / 4);
  }

  void send(Member to, Consumer<SimLog> message) {
    Runnable post =
        () -> world.network().carry(self.getNode(), to.getNode(), () -> deliver(to, message));
    long syncMillis = cluster.syncMillis(self.getNode());
    if (syncMillis == 0) {
      post.run();
    } else {
      lane.schedule(syncMillis, post);
    }
  }

  private void deliver(Member to, Consumer<SimLog> message) {
    SimLog receiver = cluster.find(group, to);
    if (receiver != null) {
      receiver.lane.execute(
          () -> {
            if (receiver.isAlive()) {
              message.accept(receiver);
            }
          });
    }
  }

  void appended(Member from, long term, long previous, Entry joint, List<Entry> sent, long commit) {
    if (!heardFrom(from, term) || incoming != null) {
      answer(from, false, committed);
    } else if (entries.accept(previous, joint.term(), sent)) {
      commit(Math.min(commit, previous + sent.size()));
      answer(from, true, previous + sent.size());
    } else {
      answer(from, false, committed);
    }
  }

  void offered(Member from, long term, Snapshot snapshot) {
    boolean hasItsEntry =
        snapshot.index() <= committed
            || (snapshot.index() <= entries.last()
                && entries.at(snapshot.index()).term() == snapshot.entry().term());
    if (heardFrom(from, term)
        && incoming == null
        && !hasItsEntry
        && !cluster.isTaken(this, snapshot.ranges())) {
      incoming = snapshot;
      tellRole();
      machine.restoring();
      lane.schedule(world.random().nextLong(200), () -> install(from, snapshot));
    }
  }

  private void install(Member from, Snapshot snapshot) {
    if (destroyed) {
      return;
    }
    if (entries.base() == 0) {
      cluster.gainedState(this);
    }
    store.write(snapshot.replacement());
    store.flush();
    entries.reset(snapshot.index(), snapshot.entry());
    applied = snapshot.index();
    committed = applied;
    incoming = null;
    machine.restored();
    answer(from, false, committed);
  }

  Snapshot snapshot() {
    return Snapshot.of(applied, entries.at(applied), store, machine.ranges());
  }

  private boolean heardFrom(Member sender, long term) {
    if (term < entries.term) {
      return false;
    }
    if (!sender.getNode().equals(leaderNode) || term > entries.term) {
      stepDown(term);
      leaderNode = sender.getNode();
    }
    heardMillis = world.millis();
    campaignMillis = heardMillis + patienceMillis();
    return true;
  }

  /** Either the log matches the leader's up to the index, or the leader should go on from there. */
  private void answer(Member to, boolean matches, long index) {
    long term = entries.term;
    send(to, log -> log.answered(self, term, matches, index));
  }

  private void answered(Member from, long term, boolean matches, long index) {
    if (term > entries.term) {
      stepDown(term);
    } else if (leader != null && term == entries.term) {
      leader.answered(from, matches, index);
    }
  }

  void commit(long index) {
    if (index > committed) {
      committed = index;
      driveSoon();
    }
  }

  private void driveSoon() {
    if (!driveDue) {
      driveDue = true;
      lane.execute(this::drive);
    }
  }

  /** Applies one entry in a task, so that other work runs between entries. */
  private void drive() {
    driveDue = false;
    if (destroyed || incoming != null) {
      return;
    }
    tellRole();
    if (applied < committed && !destroyed) {
      byte[] data = entries.at(++applied).data();
      if (data != null) {
        machine.apply(applied, data);
      }
      driveSoon();
    }
  }

  private void tellRole() {
    boolean leading = leader != null && entries.at(applied).term() == entries.term;
    if (leading && toldTerm == 0) {
      toldTerm = entries.term;
      machine.lead(toldTerm);
    } else if (toldTerm == 0
        ? !Objects.equals(toldLeader, leaderNode)
        : !leading || toldTerm != entries.term) {
      toldTerm = 0;
      toldLeader = leaderNode;
      machine.follow(leaderNode);
    }
  }
}
