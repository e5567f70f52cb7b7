package org.branchgraph.core.transaction.snapshot;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Resumption;
import org.branchgraph.core.catalog.Resumptions;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StatusRequest;
import org.branchgraph.core.shard.route.Router;

/** Finds the newest stamp at which this side of a partition can serve a branch. */
public final class Fallbacks {
  /** Asking all shards of a huge branch each time would make one failure cost nodes squared. */
  private static final int SHARDS_SAMPLED = 32;

  private static final int NAMED_MAX = 16;
  private static final long POLL_MILLIS = 200;
  private static final long KEPT_MILLIS = 700;
  private static final long INTERRUPTION_MILLIS = 60_000;

  /**
   * What the replicas within reach offer.
   *
   * @param stamp the newest that they serve; 0 if there is none
   * @param cutOff the network is why there is no newer one
   * @param leavesOutShards some shards within reach are known not to serve it
   */
  record Offer(long stamp, boolean cutOff, boolean leavesOutShards) {
    Offer(long stamp, boolean cutOff) {
      this(stamp, cutOff, false);
    }
  }

  /** What one shard's replicas said a moment ago. */
  record Poll(List<ReplicaStatus> answers, boolean cutOff) {
    long stamp() {
      return answers.stream()
          .mapToLong(each -> each.getHeldAbove() == 0 ? each.getSafe() : each.getHeldAbove())
          .max()
          .orElse(0);
    }
  }

  /**
   * How a partition runs through a branch's own shards.
   *
   * @param beyond the client addresses of some replicas of the shards whose majority is out of
   *     reach
   * @param leavesShards the majority of some other shard is within reach
   */
  public record Cut(List<String> beyond, boolean leavesShards) {
    public static final Cut NONE = new Cut(List.of(), true);
  }

  /** Tells clients apart as well as a node can. Without a lease, their last commits stand still. */
  record Reader(int layer, long ownLast) {}

  private final Rpc rpc;
  private final Router router;
  private final Catalog catalog;
  private final Clock clock;
  private final LeaderProbes leaderProbes;
  private final Map<Integer, Promise<Poll>> recentPolls = new LinkedHashMap<>();
  private final Map<Integer, Promise<Integer>> laggards = new LinkedHashMap<>();
  private final Set<Reader> interrupted = new LinkedHashSet<>();

  public Fallbacks(Rpc rpc, Router router, Catalog catalog, Clock clock) {
    this.clock = clock;
    leaderProbes = new LeaderProbes(router);
    this.rpc = rpc;
    this.router = router;
    this.catalog = catalog;
  }

  /**
   * Its stamp serves the spans, and probably the rest of the layer. If they are cut off, it serves
   * all of the layer that is within reach, since a snapshot cannot drop below what it has shown.
   *
   * @param recent if the spans' own shards are below this stamp, a cut elsewhere in the layer may
   *     be what holds them back, through a prepare that cannot be decided
   */
  Offer offerFor(int layer, List<Span> spans, long recent, Deadline deadline) {
    List<Promise<Poll>> required = pollOwners(layer, spans);
    List<Promise<Poll>> sampled =
        new ArrayList<>(pollAll(catalog.view().firstShardsOf(layer, SHARDS_SAMPLED)));
    long stamp = Long.MAX_VALUE;
    boolean cutOff = false;
    for (Promise<Poll> poll : required) {
      Poll offer = poll.await(deadline, "a replica");
      cutOff |= isCutOff(offer, layer);
      stamp = Math.min(stamp, offer.stamp());
    }
    if (cutOff && sampled.size() == SHARDS_SAMPLED) {
      sampled.add(poll(laggardOf(layer).await(deadline, "a replica")));
    }
    boolean heldBack = stamp < recent;
    for (Promise<Poll> poll : sampled) {
      Poll offer = poll.await(deadline, "a replica");
      cutOff |= heldBack && isCutOff(offer, layer);
      stamp = offer.stamp() == 0 ? stamp : Math.min(stamp, offer.stamp());
    }
    return new Offer(stamp, cutOff);
  }

  /**
   * As {@link #offerFor}, for spans whose leader lacks only its lease. It may have taken commits
   * long after other shards lost their majority, so those do not hold the stamp back.
   *
   * @param wanted nor does any other shard hold it below this
   */
  Offer offerWithoutLease(
      int layer, List<Span> spans, long recent, long wanted, Deadline deadline) {
    Offer forAll = offerFor(layer, spans, recent, deadline);
    if (!forAll.cutOff()) {
      return forAll;
    }
    List<Shard> withMajority =
        catalog.view().firstShardsOf(layer, SHARDS_SAMPLED).stream()
            .filter(shard -> !lacksMajority(shard))
            .toList();
    long common =
        stampsOf(pollAll(withMajority), deadline).filter(each -> each != 0).min().orElse(0);
    long served = stampsOf(pollOwners(layer, spans), deadline).min().orElse(0);
    long stamp = Math.min(served, Math.max(common, wanted));
    return stamp > forAll.stamp() ? new Offer(stamp, true, true) : forAll;
  }

  /** Whether one of the spans' shards is cut off from the catalog, but not from its majority. */
  boolean lacksOnlyLease(int layer, List<Span> spans, Deadline deadline) {
    return pollOwners(layer, spans).stream()
        .map(poll -> poll.await(deadline, "a replica"))
        .filter(Poll::cutOff)
        .flatMap(poll -> poll.answers().stream())
        .anyMatch(status -> !status.getLeader().isEmpty() && !lacksMajority(status.getShard()));
  }

  /** Its next runs need a stamp that all shards serve, however old. */
  void noteInterruption(Reader reader) {
    if (interrupted.add(reader)) {
      rpc.lane().schedule(INTERRUPTION_MILLIS, () -> interrupted.remove(reader));
    }
  }

  boolean wasInterrupted(Reader reader) {
    return interrupted.contains(reader);
  }

  private List<Promise<Poll>> pollOwners(int layer, List<Span> spans) {
    Set<Integer> owners = new LinkedHashSet<>();
    spans.forEach(span -> owners.add(router.map().shardAt(span.position(layer)).getId()));
    return owners.stream().map(this::poll).toList();
  }

  private static LongStream stampsOf(List<Promise<Poll>> polls, Deadline deadline) {
    return polls.stream().mapToLong(poll -> poll.await(deadline, "a replica").stamp());
  }

  /** As {@link #offerFor}, for reads that may go to any shard of the layer. */
  Offer offerForAll(int layer, Deadline deadline) {
    List<Promise<Poll>> polls =
        new ArrayList<>(pollAll(catalog.view().firstShardsOf(layer, SHARDS_SAMPLED)));
    if (polls.size() == SHARDS_SAMPLED) {
      polls.add(poll(laggardOf(layer).await(deadline, "a replica")));
    }
    List<Poll> served =
        polls.stream()
            .map(poll -> poll.await(deadline, "a replica"))
            .filter(poll -> poll.stamp() != 0)
            .toList();
    return new Offer(
        served.stream().mapToLong(Poll::stamp).min().orElse(0),
        served.stream().anyMatch(poll -> isCutOff(poll, layer)));
  }

  private boolean isCutOff(Poll poll, int layer) {
    return poll.cutOff()
        || cannotLearnTime()
        || poll.answers().stream()
            .filter(ReplicaStatus::getHeldLong)
            .findAny()
            .filter(held -> cannotBeCompared(layer, held.getEra()))
            .isPresent();
  }

  /** Nodes that start on a small side of a cut are too few to set their clocks. */
  public boolean cannotLearnTime() {
    if (clock.isAgreed()) {
      return false;
    }
    List<String> nodes =
        catalog.view().rows(CatalogTable.NODES, "").values().stream()
            .filter(node -> !node.getAbsent())
            .map(NodeRow::getAddress)
            .toList();
    return 2 * nodes.stream().filter(rpc::reaches).count() <= Math.min(Clock.PANEL, nodes.size());
  }

  /**
   * Whether the comparison after a full stop lacks the catalog or one of the layer's shards, for a
   * node that is out of reach. If not it is only slow, however long it has taken.
   */
  private boolean cannotBeCompared(int layer, long era) {
    CatalogView view = catalog.view();
    if (!catalog.isInReach()
        && (!(view.get(CatalogTable.CATALOG_GROUP, "0") instanceof Shard group)
            || lacksMember(group))) {
      return true;
    }
    Set<Integer> awaited =
        Resumptions.last(view) instanceof Resumption last && last.getEra() == era
            ? Set.copyOf(last.getAwaitedList())
            : Set.of();
    return view.shardsOf(layer).stream()
        .anyMatch(
            shard -> awaited.contains(shard.getId()) ? lacksMember(shard) : lacksMajority(shard));
  }

  /**
   * The shard within reach that is furthest behind. Shards that are cut off stand still, so the
   * answer is kept for as long as samples would take to ask as many.
   */
  private Promise<Integer> laggardOf(int layer) {
    Promise<Integer> laggard = laggards.get(layer);
    if (laggard == null) {
      List<Shard> shards = catalog.view().shardsOf(layer);
      laggard = rpc.lane().spawn(() -> furthestBehind(shards));
      laggards.put(layer, laggard);
      rpc.lane()
          .schedule(KEPT_MILLIS * shards.size() / SHARDS_SAMPLED, () -> laggards.remove(layer));
    }
    return laggard;
  }

  private int furthestBehind(List<Shard> shards) {
    List<Long> stamps =
        Promise.awaitAll(pollAll(shards)).stream()
            .map(poll -> poll.stamp() == 0 ? Long.MAX_VALUE : poll.stamp())
            .toList();
    return shards.get(stamps.indexOf(Collections.min(stamps))).getId();
  }

  private List<Promise<Poll>> pollAll(List<Shard> shards) {
    return shards.stream().map(shard -> poll(shard.getId())).toList();
  }

  /** The client addresses of some replicas that were just wanted, and are out of reach. */
  public List<String> unreached() {
    return recentPolls.keySet().stream()
        .flatMap(shard -> router.members(shard).stream())
        .filter(node -> !rpc.reaches(node))
        .distinct()
        .map(catalog.view()::clientAddress)
        .filter(Objects::nonNull)
        .limit(NAMED_MAX)
        .toList();
  }

  public Cut cutThrough(int layer) {
    CatalogView map = catalog.view();
    List<Shard> shards = map.shardsOf(layer);
    List<Shard> suspects = shards.stream().filter(this::lacksMajority).toList();
    List<Poll> polls = Promise.awaitAll(pollAll(suspects));
    List<String> beyond =
        IntStream.range(0, suspects.size())
            .filter(i -> isCutOff(polls.get(i), layer))
            .mapToObj(suspects::get)
            .flatMap(this::unreached)
            .distinct()
            .map(map::clientAddress)
            .filter(Objects::nonNull)
            .limit(NAMED_MAX)
            .toList();
    return new Cut(beyond, suspects.size() < shards.size());
  }

  /** Whether one of the layer's first shards has its majority out of reach, also by detours. */
  public boolean lacksMajorities(int layer, Deadline deadline) {
    List<Integer> suspects =
        catalog.view().firstShardsOf(layer, SHARDS_SAMPLED).stream()
            .filter(this::lacksMajority)
            .map(Shard::getId)
            .toList();
    return !leaderProbes.reachAll(suspects, deadline);
  }

  private boolean lacksMajority(Shard shard) {
    return 2 * unreached(shard).count() > shard.getMembersCount();
  }

  private boolean lacksMember(Shard shard) {
    return unreached(shard).findAny().isPresent();
  }

  /** Whether some shard of the layer has no replica within reach. */
  boolean lacksReplicas(int layer) {
    return catalog.view().shardsOf(layer).stream()
        .anyMatch(
            shard ->
                shard.getMembersList().stream().noneMatch(member -> rpc.reaches(member.getNode())));
  }

  private Stream<String> unreached(Shard shard) {
    return shard.getMembersList().stream().map(Member::getNode).filter(node -> !rpc.reaches(node));
  }

  Promise<Poll> poll(int shard) {
    Promise<Poll> poll = recentPolls.get(shard);
    if (poll == null) {
      poll = rpc.lane().spawn(() -> ask(shard));
      recentPolls.put(shard, poll);
      rpc.lane().schedule(KEPT_MILLIS, () -> recentPolls.remove(shard));
    }
    return poll;
  }

  /** A replica that can be reached but does not answer is only slow, and proves no partition. */
  private Poll ask(int shard) {
    Deadline deadline = rpc.lane().deadline(POLL_MILLIS);
    StatusRequest request = StatusRequest.getDefaultInstance();
    Map<String, Promise<ReplicaStatus>> replies = new LinkedHashMap<>();
    for (String node : router.members(shard)) {
      replies.put(node, router.send(node, shard, ShardCalls.STATUS, request, deadline));
    }
    List<ReplicaStatus> answers = new ArrayList<>();
    boolean cutOff = true;
    for (Map.Entry<String, Promise<ReplicaStatus>> reply : replies.entrySet()) {
      if (reply.getValue().settle() == null) {
        ReplicaStatus status = reply.getValue().await();
        answers.add(status);
        cutOff &= status.getCutOff();
      } else {
        cutOff &= !rpc.reaches(reply.getKey());
      }
    }
    // After a boot, one voter beyond the cut is enough to keep the shard without a leader.
    boolean waiting =
        !replies.keySet().stream().allMatch(rpc::reaches)
            && answers.stream().anyMatch(ReplicaStatus::getAwaitsVoter)
            && answers.stream().allMatch(status -> status.getLeader().isEmpty());
    return new Poll(answers, cutOff || waiting);
  }
}
