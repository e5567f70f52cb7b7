package org.branchgraph.core.cluster.hosting;

import static org.branchgraph.core.runtime.Done.DONE;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;

import com.google.protobuf.Empty;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.Change;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.cluster.ShardIds;
import org.branchgraph.core.cluster.Willingness;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.Split;
import org.branchgraph.core.shard.StatusRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the groups that a site leads match the catalog: it carries out their changes, and hands
 * leadership to the preferred member. Every step may be repeated, also by a later leader.
 */
public final class Mover {
  /** Fails unless the node is serving, and is not about to stop. */
  public static final Method<Empty, Willingness> WILL_LEAD =
      new Method<>("cluster.will-lead", Empty.parser(), Willingness.parser());

  private static final Logger LOG = LoggerFactory.getLogger(Mover.class);

  /** The child serves nobody meanwhile. */
  private static final long BIRTH_MILLIS = 50;

  private static final long BIRTH_POLL_MILLIS = 2;
  private static final long ELECTION_MILLIS = 20;
  private static final long PERIOD_MILLIS = 500;
  private static final long ALL_PERIOD_MILLIS = 10_000;
  private static final long STEP_MILLIS = 5000;
  private static final long ASK_MILLIS = 500;
  private static final long FLUSH_MILLIS = 1000;

  /** How long a stand-in waits before it gives way, so that a flapping node is left alone. */
  private static final long SETTLE_MILLIS = 3000;

  private final Site site;
  private final Lane lane;
  private final Catalog catalog;
  private final Clock clock;
  private final LongPredicate hasLeaseAt;

  /** The change that each group had, if any, when its present step began. */
  private final Map<Integer, Optional<Change>> stepsUnder = new HashMap<>();

  private final Map<Integer, Deadline> handOverAt = new HashMap<>();

  /** Led here as the catalog wants, when that was last looked at. */
  private final Set<Integer> inOrder = new HashSet<>();

  private boolean draining;

  public Mover(Site site, CatalogService service, Clock clock, LongPredicate hasLeaseAt) {
    this.hasLeaseAt = hasLeaseAt;
    this.clock = clock;
    this.site = site;
    lane = site.lane();
    catalog = service.on(lane);
    service.watch(
        List.of(GroupChanges.TABLE, CatalogTable.SHARDS, CatalogTable.CATALOG_GROUP),
        () -> lane.execute(this::noteChanges));
  }

  public Lane lane() {
    return lane;
  }

  public void start() {
    lane.execute(() -> lane.every(PERIOD_MILLIS, this::inspect));
    lane.execute(() -> lane.every(ALL_PERIOD_MILLIS, this::inspectAll));
  }

  /** Returns once this site leads nothing that another node could lead. */
  public Done drain(long millis) {
    draining = true;
    inOrder.clear();
    Deadline deadline = lane.deadline(millis);
    List<Promise<Done>> handOvers =
        site.led().stream().map(group -> lane.start(() -> stepDown(group, deadline))).toList();
    handOvers.forEach(Promise::settle);
    return DONE;
  }

  /** Waits for a successor to catch up, unless the whole group is stopping. */
  private void stepDown(int group, Deadline deadline) {
    List<Member> members = site.log(group).members();
    for (int tries = 0; site.led().contains(group); tries++) {
      Failure failure = lane.start(() -> handOver(group, members)).settle();
      if (failure == null || members.stream().allMatch(member -> willingness(member) == null)) {
        return;
      }
      deadline.backOff(tries, failure);
    }
  }

  /** A change may wait for a leader that is being elected here: of a child, or after a move. */
  private void noteChanges() {
    inspectAll();
    String self = site.rpc().self();
    CatalogView view = catalog.view();
    if (view.rows(GroupChanges.TABLE, "").values().stream()
        .anyMatch(
            change ->
                change.getPartsCount() > 0
                    && view.shard(change.getGroup()) instanceof Shard shard
                    && shard.getMembers(0).getNode().equals(self))) {
      for (long millis = ELECTION_MILLIS; millis < PERIOD_MILLIS; millis *= 2) {
        lane.schedule(millis, this::inspect);
      }
    }
  }

  private void inspectAll() {
    inOrder.clear();
    inspect();
  }

  private void inspect() {
    List<Integer> led = site.led();
    handOverAt.keySet().retainAll(led);
    inOrder.retainAll(led);
    for (int group : led) {
      Optional<Change> begunUnder = stepsUnder.get(group);
      if (begunUnder != null && !begunUnder.equals(changeOf(group))) {
        // A joiner that answers and never catches up would hold up every later change.
        site.log(group).giveUpAdding();
      } else if (begunUnder == null && !inOrder.contains(group)) {
        stepsUnder.put(group, changeOf(group));
        lane.start(() -> tend(group)).onDone(unused -> stepsUnder.remove(group));
      }
    }
  }

  private Optional<Change> changeOf(int group) {
    return Optional.ofNullable(GroupChanges.of(catalog.view(), group));
  }

  private void tend(int id) {
    while (site.led().contains(id)) {
      Shard group = PlacedGroups.get(catalog.view(), id);
      Change change = GroupChanges.of(catalog.view(), id);
      stepsUnder.put(id, Optional.ofNullable(change));
      if (group == null) {
        return;
      } else if (draining) {
        handOver(id, group.getMembersList());
        return;
      } else if (id != CatalogMachine.GROUP && !hasLeaseAt.test(lane.nanos())) {
        yieldToLeaseHolder(id);
        return;
      } else if (group.getUnconfirmed() || group.getStartsEmpty()) {
        confirm(group);
        return;
      } else if (group.getSheds()) {
        shed(group);
      } else if (stray(id) instanceof Member stray && !mustStay(group, stray)) {
        removeStray(id);
      } else if (isUnlistedGroup(group, change)) {
        // The listed members may be another group, which to add would overwrite.
        return;
      } else if (change != null) {
        carryOut(group, change);
      } else if (missing(id) != null) {
        readmit(id);
      } else {
        yieldToPreferred(group);
        return;
      }
    }
  }

  /**
   * For a shard that has started empty, or a row that 0.3.2 left in doubt and that proves right.
   */
  private void confirm(Shard group) {
    ReplicatedLog log = site.log(group.getId());
    log.confirmLead().await();
    if (Set.copyOf(log.members()).equals(Set.copyOf(group.getMembersList()))) {
      catalog.change(
          lane.deadline(STEP_MILLIS),
          update -> {
            if (Objects.equals(group, update.shard(group.getId()))) {
              PlacedGroups.put(update, group.toBuilder().clearUnconfirmed().clearStartsEmpty());
            }
          });
    }
  }

  /** Splits off what is another shard's by now. No row lists that part, so it is set aside. */
  private void shed(Shard group) {
    Deadline deadline = lane.deadline(STEP_MILLIS);
    if (end(group) > group.getTo()) {
      int unused = catalog.update(deadline, ShardIds::take);
      splitOff(group, Shard.newBuilder().setId(unused).setFrom(group.getTo()).build(), deadline);
    }
    site.log(group.getId()).confirmLead().await();
    catalog.change(
        deadline,
        update -> {
          if (Objects.equals(group, update.shard(group.getId()))) {
            PlacedGroups.put(update, group.toBuilder().clearSheds());
          }
        });
  }

  /** A voter that the catalog does not list: one whose joining was cancelled too late. */
  private @Nullable Member stray(int id) {
    CatalogView view = catalog.view();
    List<Member> listed =
        GroupChanges.running(PlacedGroups.require(view, id), GroupChanges.of(view, id));
    return site.log(id).members().stream()
        .filter(member -> !listed.contains(member))
        .findFirst()
        .orElse(null);
  }

  /** It is no stray if the catalog has gone back in time, and is about to be corrected. */
  private boolean mustStay(Shard group, Member unlisted) {
    CatalogView view = catalog.view();
    return ClusterVersion.isInForce(ClusterVersion.SINCE_0_5_0, view)
        && group.getId() != CatalogMachine.GROUP
        && view.get(CatalogTable.NODES, unlisted.getNode()) != null
        && GroupChanges.mayHaveForgottenMove(view, group, site.log(group.getId()).members());
  }

  private boolean isUnlistedGroup(Shard group, @Nullable Change change) {
    List<Member> listed = GroupChanges.running(group, change);
    List<Member> voters = site.log(group.getId()).members();
    return 2 * voters.stream().filter(listed::contains).count() < voters.size();
  }

  private void removeStray(int id) {
    Member suspect = stray(id);
    catalog.refresh(lane.deadline(STEP_MILLIS));
    if (suspect != null && Objects.equals(suspect, stray(id))) {
      remove(PlacedGroups.require(catalog.view(), id), suspect);
    }
  }

  /**
   * A listed member that is no voter: below version 3 it made way for a joiner that was given up.
   */
  private @Nullable Member missing(int id) {
    CatalogView view = catalog.view();
    List<Member> voters = site.log(id).members();
    return PlacedGroups.require(view, id).getMembersList().stream()
        .filter(member -> !voters.contains(member) && !NodeRoster.isLost(view, member))
        .findFirst()
        .orElse(null);
  }

  private void readmit(int id) {
    catalog.refresh(lane.deadline(STEP_MILLIS));
    Member member = missing(id);
    if (member != null && GroupChanges.of(catalog.view(), id) == null) {
      site.log(id).add(member).await();
    }
  }

  private void carryOut(Shard group, Change change) {
    if (change.getChild() != 0) {
      split(group, change);
    } else if (change.hasJoining() && change.hasLeaving()) {
      replace(site.log(group.getId()), change.getLeaving(), change.getJoining()).await();
    } else if (change.hasJoining()) {
      site.log(group.getId()).add(change.getJoining()).await();
    } else {
      remove(group, change.getLeaving());
    }
    catalog.change(
        lane.deadline(STEP_MILLIS), update -> GroupChanges.advance(update, change, clock.now()));
  }

  /** The catalog then decides which of the two is removed, by advancing or cancelling the move. */
  private Promise<Done> replace(ReplicatedLog log, Member leaving, Member joining) {
    return ClusterVersion.isInForce(ClusterVersion.SINCE_0_5_0, catalog.view())
        ? log.beginReplacing(leaving, joining)
        : log.addInPlaceOf(joining, leaving);
  }

  private void split(Shard group, Change change) {
    flushAhead(group);
    // The child cannot be reached until the catalog has its row, so make sure that it is up.
    Deadline deadline = lane.deadline(STEP_MILLIS);
    if (!Objects.equals(change, GroupChanges.of(catalog.refresh(deadline), group.getId()))) {
      throw UNAVAILABLE.because("the split is done, or a revival has called it off");
    }
    // All cuts follow each other at once: commits on two parts would make each wait for them.
    long end = end(group);
    try {
      for (Shard child : GroupChanges.childrenOf(group, change)) {
        if (child.getFrom() < end) {
          splitOff(group, child, deadline);
          end = child.getFrom();
        }
      }
    } catch (Failure failure) {
      long reached = end(group);
      if (reached < group.getTo() && reached > change.getSplitAt()) {
        // Those that are made must not stay out of reach for as long as the next cut fails.
        awaitBirths(group, reached);
        catalog.change(
            lane.deadline(STEP_MILLIS),
            update -> GroupChanges.listChildren(update, change, reached, clock.now()));
      }
      throw failure;
    }
    awaitBirths(group, change.getSplitAt());
  }

  /** Of its positions, by the splits that the replica here has applied. */
  private long end(Shard group) {
    return site.led().contains(group.getId()) && site.range(group.getId()) instanceof Shard range
        ? range.getTo()
        : group.getTo();
  }

  private void splitOff(Shard parent, Shard child, Deadline deadline) {
    AdminCommand split =
        AdminCommand.newBuilder().setSplit(Split.newBuilder().setChild(child)).build();
    site.rpc()
        .call(site.rpc().self(), parent.getId(), ShardCalls.ADMIN_COMMAND, split, deadline)
        .await();
    LOG.info("Split shard {} off shard {}", child.getId(), parent.getId());
  }

  /**
   * Once the catalog lists the child, a replica that has not applied the split cannot be revived.
   * So the followers get a moment for that first.
   */
  private void awaitBirths(Shard parent, long end) {
    Deadline patience = lane.deadline(BIRTH_MILLIS);
    StatusRequest question = StatusRequest.getDefaultInstance();
    for (Member member : parent.getMembersList()) {
      while (!patience.passed()) {
        var status =
            site.rpc()
                .call(member.getNode(), parent.getId(), ShardCalls.STATUS, question, patience);
        if (status.settle() != null || status.await().getShard().getTo() <= end) {
          break;
        }
        lane.sleep(BIRTH_POLL_MILLIS);
      }
    }
  }

  /** A child serves nothing until its members have flushed, so leave them little to flush. */
  private void flushAhead(Shard group) {
    Deadline deadline = lane.deadline(FLUSH_MILLIS);
    Empty empty = Empty.getDefaultInstance();
    group.getMembersList().stream()
        .map(
            each ->
                site.rpc()
                    .call(each.getNode(), Exchange.CONTROL_SLOT, Hosting.FLUSH, empty, deadline))
        .toList()
        .forEach(Promise::settle);
  }

  /** A leader that must go leaves its removal to its successor. */
  private void remove(Shard group, Member leaving) {
    ReplicatedLog log = site.log(group.getId());
    boolean replacedHere = group.getMembersList().stream().anyMatch(this::isHere);
    if (isHere(leaving) && !replacedHere && !log.lagging().contains(leaving)) {
      handOver(group.getId(), group.getMembersList());
      throw WRONG_REPLICA.because("the next leader goes on");
    }
    log.remove(leaving).await();
  }

  private void yieldToPreferred(Shard group) {
    int id = group.getId();
    Member preferred = group.getMembers(0);
    if (isHere(preferred)) {
      // Should the placement controller choose another, there is no reason to wait.
      handOverAt.put(id, lane.deadline(0));
      inOrder.add(id);
    } else if (site.log(id).lagging().contains(preferred)) {
      handOverAt.remove(id);
    } else if (handOverAt.computeIfAbsent(id, unused -> lane.deadline(SETTLE_MILLIS)).passed()) {
      handOverAt.remove(id);
      Willingness answer = willingness(preferred);
      if (answer != null && !answer.getWarming()) {
        site.handOver(id, preferred);
      }
    }
  }

  /**
   * This node takes no commits. After a start, its lease is usually a moment away. Its copy of the
   * catalog may be old, so only the log knows the voters.
   */
  private void yieldToLeaseHolder(int id) {
    if (handOverAt.computeIfAbsent(id, unused -> lane.deadline(SETTLE_MILLIS)).passed()) {
      handOverAt.remove(id);
      site.log(id).members().stream()
          .filter(member -> !isHere(member) && !site.log(id).lagging().contains(member))
          .filter(member -> willingness(member) instanceof Willingness it && !it.getWarming())
          .findFirst()
          .ifPresent(member -> site.handOver(id, member));
    }
  }

  /** To the first other candidate that is caught up and willing, and if possible warm. */
  private void handOver(int group, List<Member> candidates) {
    ReplicatedLog log = site.log(group);
    List<Member> others = candidates.stream().filter(member -> !isHere(member)).toList();
    Member successor = null;
    for (Member member : others) {
      Willingness answer = log.lagging().contains(member) ? null : willingness(member);
      if (answer != null) {
        successor = member;
        if (!answer.getWarming()) {
          break;
        }
      }
    }
    if (successor != null) {
      site.handOver(group, successor);
    } else if (!others.isEmpty()) {
      throw UNAVAILABLE.because("no other member can lead " + PlacedGroups.name(group));
    }
  }

  /** Null if the member will not lead. */
  private @Nullable Willingness willingness(Member member) {
    Empty empty = Empty.getDefaultInstance();
    Deadline deadline = lane.deadline(ASK_MILLIS);
    Promise<Willingness> answer =
        site.rpc().call(member.getNode(), Exchange.CONTROL_SLOT, WILL_LEAD, empty, deadline);
    return answer.settle() == null ? answer.await() : null;
  }

  private boolean isHere(Member member) {
    return member.getNode().equals(site.rpc().self());
  }
}
