package org.branchgraph.core.shard;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_SHARD;

import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.branchgraph.api.CommitId;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.NoBranch;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pacer;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.cache.AnswerCache;
import org.branchgraph.core.shard.cache.RecentPast;
import org.branchgraph.core.shard.cache.ReplicaRows;
import org.branchgraph.core.shard.cache.RowCache;
import org.branchgraph.core.shard.leader.Ceilings;
import org.branchgraph.core.shard.leader.Proposer;
import org.branchgraph.core.shard.leader.ShardLeader;
import org.branchgraph.core.shard.leader.WaitingDecisions;
import org.branchgraph.core.shard.load.Deposits;
import org.branchgraph.core.shard.load.ReplicaLoads;
import org.branchgraph.core.shard.read.EraCheck;
import org.branchgraph.core.shard.read.LeaseCheck;
import org.branchgraph.core.shard.read.ReplicaReads;
import org.branchgraph.core.shard.read.ReplicaRecords;
import org.branchgraph.core.shard.read.TypeIndex;
import org.branchgraph.core.shard.read.TypeLists;
import org.branchgraph.core.shard.read.Watches;
import org.branchgraph.core.shard.state.ChangedPositions;
import org.branchgraph.core.shard.state.Journal;
import org.branchgraph.core.shard.state.Locks;
import org.branchgraph.core.shard.state.MetaKeys;
import org.branchgraph.core.shard.state.ReadWriteSet;
import org.branchgraph.core.shard.state.ShardState;
import org.branchgraph.core.shard.witness.Notices;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/** This node's copy of one shard. It lives on one lane. */
public final class Replica implements StateMachine {
  private static final long REPLAY_MILLIS = 4000;
  private static final long LAST_ENTRY_MILLIS = 200;
  private static final long START_POLL_MILLIS = 2;
  private static final long SHORT_SEARCH_MAX = 30 * Stamps.SECOND;

  private final Lane lane;
  private final Pacer pacer;
  private final Store store;
  private final Locks locks = new Locks();
  private final ShardState state;
  private final ReplicaRows rows;
  private final AnswerCache answers;
  private final Headroom headroom;
  private final LongConsumer tokenCheck;
  private final Notices notices;
  private final ReplicaLoads loads;
  private final WaitingDecisions decisions;
  private final EraCheck eraCheck;
  private final LeaseCheck lease;
  private final TypeIndex types;
  private final Watches watches;
  private final int id;
  private final Clock clock;
  private final Replicas.Listener listener;

  private final Journal journal;

  /** Apart, so that a search of hours does not hold up the others. */
  private final Batcher<Journal.Search, ListMultimap<Journal.Search, Decision>> shortSearches;

  private final Batcher<Journal.Search, ListMultimap<Journal.Search, Decision>> longSearches;
  private final ReplicaReads reads;
  private final ReplicaRecords records;
  private final Load load = new Load();
  private @Nullable ReplicatedLog log;
  private @Nullable ShardLeader leader;
  private @Nullable String leadingNode;

  /** The term in which it is elected but does not lead yet; else 0. */
  private long electedFor;

  private final long openedNanos;
  private Runnable elected = () -> {};
  private Consumer<@Nullable String> followed = node -> {};
  private int restores;

  private final StampLeads leads = new StampLeads();

  Replica(
      int id,
      Lane lane,
      Pacer pacer,
      Store store,
      Clock clock,
      Replicas.Listener listener,
      RowCache cache,
      RecentPast past,
      TypeLists typeLists,
      Headroom headroom,
      ClusterVersion spoken,
      EraCheck eraCheck,
      LeaseCheck lease,
      LongConsumer tokenCheck,
      Notices notices,
      Deposits deposits,
      WaitingDecisions decisions) {
    this.decisions = decisions;
    this.id = id;
    this.lane = lane;
    this.pacer = pacer;
    this.store = store;
    this.clock = clock;
    this.listener = listener;
    this.headroom = headroom;
    this.tokenCheck = tokenCheck;
    this.notices = notices;
    this.eraCheck = eraCheck;
    this.lease = lease;
    openedNanos = lane.nanos();
    rows = new ReplicaRows(this, lane, store, cache, past);
    answers = new AnswerCache(cache);
    MetaKeys keys = new MetaKeys(id);
    Journal stored = new Journal(store, keys);
    journal = stored;
    Function<List<Journal.Search>, ListMultimap<Journal.Search, Decision>> search =
        asked -> lane.offload(() -> stored.outcomes(asked)).await();
    shortSearches = new Batcher<>(lane, search);
    longSearches = new Batcher<>(lane, search);
    state =
        new ShardState(store, keys, locks, spoken, () -> log == null ? 0 : log.closedOutsideLog());
    state.onUserCommit = pacer::noteRequest;
    records = new ReplicaRecords(store, rows, state);
    types = new TypeIndex(this, lane, records, typeLists);
    watches = new Watches(this, lane, records, types);
    reads = new ReplicaReads(this, lane, records, locks, types, watches, eraCheck);
    loads = new ReplicaLoads(id, state, deposits);
    state.load();
    loads.reopen();
  }

  void start(
      Function<Replica, ReplicatedLog> opener,
      Runnable whenElected,
      Consumer<@Nullable String> whenFollowing) {
    followed = whenFollowing;
    elected = whenElected;
    log = opener.apply(this);
    lease.noteClosedBeforeOpening(Math.max(state.closed(), log.closedOnDisk()));
  }

  public int id() {
    return id;
  }

  public Pacer pacer() {
    return pacer;
  }

  public Lane lane() {
    return lane;
  }

  public Store store() {
    return store;
  }

  public ShardState state() {
    return state;
  }

  public Watches watches() {
    return watches;
  }

  public AnswerCache answers() {
    return answers;
  }

  /** False until a new member has its snapshot; it then holds no position. */
  public boolean hasState() {
    return appliedIndex() > 0;
  }

  /** Its present range. The members are those that founded it. */
  public Shard shard() {
    return state.progress().getShard();
  }

  public ReplicatedLog log() {
    return Invariants.present(log, "an open log");
  }

  public boolean isLeader() {
    return leader != null;
  }

  /** Waits until the member has been told to take over. */
  public void handOver(Member successor) {
    Proposer proposer = requireLeader().proposer;
    proposer.yielding(
        () -> {
          // The log takes no entry during the transfer. Without this one the successor only starts
          // later.
          proposer.nextEntry().endsBy(lane.deadline(LAST_ENTRY_MILLIS));
          log().transferLeadership(successor).await();
        });
  }

  public Horizon horizon() {
    return state.progress().getHorizon();
  }

  /** The journal lists all that this shard has committed above this stamp. */
  public long journaledAbove() {
    return Math.max(horizon().getJournal(), state.progress().getLoadedAt());
  }

  public long era() {
    return state.progress().getEra();
  }

  /** No commit of an earlier era lies above it. */
  public long eraStart() {
    return state.progress().getEraStart();
  }

  public long lastCommit() {
    return state.progress().getLastCommit();
  }

  /** Its last commit of an earlier era. */
  public long inherited() {
    return state.progress().getInherited();
  }

  public long inheritedEra() {
    return state.progress().getInheritedEra();
  }

  public Load load() {
    return load;
  }

  public ReplicaStatus status(int layer) {
    ReplicaStatus.Builder status =
        ReplicaStatus.newBuilder()
            .setShard(shard())
            .setSafe(state.safe(layer))
            .setEra(era())
            .setEraStart(eraStart())
            .setSent(state.progress().getSent())
            .setAppliedIndex(appliedIndex());
    eraCheck.describeHold(state.progress(), status);
    if (leader != null) {
      status.setTerm(leader.proposer.term()).setClock(leader.proposer.now());
    } else if (leadingNode != null) {
      status.setLeader(leadingNode);
    }
    return status.build();
  }

  public EraCheck eraCheck() {
    return eraCheck;
  }

  public LeaseCheck lease() {
    return lease;
  }

  public ReplicaReads reads() {
    return reads;
  }

  /**
   * Waits until the store holds every version of the span up to the stamp. Whoever then scans it
   * off the lane must call this again afterwards, to be sure that the replica was still there.
   */
  public void awaitReadable(int layer, Span span, long stamp, boolean pinned) {

    reads.awaitSettled(layer, List.of(span), stamp);
    reads.requireReadable(layer, List.of(span), stamp, pinned);
  }

  /**
   * The sorted hashes of at least the layer's entities that commits (not rewrites) have changed
   * above the stamp. Null if they are more than so many, or if the journal does not reach back that
   * far or has more than so many bytes to read. Waits.
   */
  public long @Nullable [] changedHashes(int layer, long since, int most, long bytesMax) {
    int before = restores;
    Optional<long[]> hashes =
        lane.offload(
                () ->
                    journal.bytesAbove(since) > bytesMax
                        ? Optional.<long[]>empty()
                        : journal.changedHashes(layer, since, most))
            .await();
    boolean complete = since >= Math.max(shard().getBornAt(), journaledAbove());
    return complete && hasState() && before == restores ? hashes.orElse(null) : null;
  }

  /**
   * Where the entries that closed above one stamp and up to another wrote, or the first of them if
   * that is over so many positions. The journal must reach back that far. Waits.
   */
  public ChangedPositions changes(long after, long until, int positionsMax) {
    return lane.offload(() -> journal.changes(after, until, positionsMax)).await();
  }

  public ChangedPositions changesInBackground(long after, long until, int positionsMax) {
    return pacer.run(lane, () -> journal.changes(after, until, positionsMax));
  }

  /** The decisions of the commits from that stamp on that have this id. Waits. */
  public List<Decision> committedUnder(CommitId id, long since) {
    Journal.Search search = new Journal.Search(id, since);
    boolean recent = since > state.closed() - SHORT_SEARCH_MAX;
    return (recent ? shortSearches : longSearches).submit(search).await().get(search);
  }

  /** Waits. */
  Moment moment(MomentRequest request) {
    if (state.progress().getClosed() <= request.getTime() + Journal.AHEAD_MAX) {
      // Entries that were made by then may not have been applied here yet.
      requireLeader().proposer.nextEntry().await();
    }
    int before = restores;
    Shard shard = shard();
    Moment.Builder moment = lane.offload(() -> journal.moment(request)).await();
    requireSameState(before, shard);
    return moment.setStatus(status(request.getLayer())).build();
  }

  /** On a leader, waits until the store has the commits whose decisions it has heard. */
  public void applyDecisions() {
    if (leader != null && !state.prepares.all().isEmpty()) {
      leader.proposer.nextEntry().settle();
    }
  }

  /** Whether the store itself lacks records of the layer that were committed above the stamp. */
  public boolean isDraining(int layer, long since) {
    return state.stages.committed(layer).stream().anyMatch(each -> each.stage().getStamp() > since);
  }

  /** The stamp up to which the store itself has all that was committed, prepares aside. */
  public long drainedUntil() {
    return state.stages.committed(0).stream()
        .mapToLong(each -> each.stage().getStamp() - 1)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** About how much has been removed from the store since {@link #reclaiming}. */
  public long freedBytes() {
    return state.freed.bytes();
  }

  /** The ranges of the stages that have ended since the last call. */
  public List<KeyRange> takeEndedStages() {
    return state.stages.takeEnded();
  }

  /** Since it opened, whether it led or followed. */
  public long commitsApplied() {
    return state.commitsApplied;
  }

  public void reclaiming() {
    state.freed.reclaiming();
  }

  @Override
  public long appliedIndex() {
    return state.progress().getAppliedIndex();
  }

  @Override
  public Clock clock() {
    return clock;
  }

  @Override
  public boolean probesLeader() {
    return state.progress().getVersion() >= ClusterVersion.SINCE_0_6_0;
  }

  @Override
  public void beforeHeartbeat() {
    if (leader != null && probesLeader()) {
      leader.proposer.beforeHeartbeat();
    }
  }

  @Override
  public List<Member> founders() {
    return shard().getMembersList();
  }

  @Override
  public boolean canApply(ByteString entry) {
    return loads.hasRowsFor(entry);
  }

  @Override
  public Promise<Boolean> fetchMissing() {
    return loads.fetchMissing();
  }

  @Override
  public void apply(long index, ByteString bytes) {
    ShardLeader leading = leader;
    Entry entry =
        leading == null ? Protos.parseShared(Entry.parser(), bytes) : leading.proposer.oldest();
    if (Journal.isAhead(entry)) {
      leads.note(entry.getClosed(), entry.getAhead());
    }
    Batch batch = new Batch();
    boolean concernsLoads = loads.closeFor(entry);
    List<Shard> children = state.apply(index, entry, batch);
    eraCheck.noteApplied(state.progress());
    if (log != null && log.hadAtOpening(index)) {
      lease.noteClosedBeforeOpening(entry.getClosed());
    }
    store.write(batch);
    Fiber.countRecords(batch.changes().size());
    rows.written(batch, entry);
    types.written(batch);
    watches.written(batch);
    if (concernsLoads && loads.reopen()) {
      forgetDerived();
    }

    if (leading != null) {
      leading.proposer.oldestApplied();
      leading.drain();
    }
    children.forEach(listener::born);
  }

  public ReplicaLoads loads() {
    return loads;
  }

  /** For when the store has changed behind the replica's back. */
  private void forgetDerived() {
    restores++;
    rows.forget();
    answers.forget();
  }

  @Override
  public void lead(long term) {
    follow(null);
    electedFor = term;
    takeOffice(term, Ceilings.inherited(state.progress(), log()));
  }

  private void takeOffice(long term, long ceiling) {
    if (electedFor != term) {
      return;
    } else if (Ceilings.wouldStartAhead(clock, ceiling)) {
      lane.schedule(START_POLL_MILLIS, () -> takeOffice(term, ceiling));
      return;
    }
    electedFor = 0;
    locks.forgetDecisions();
    Proposer proposer = new Proposer(lane, clock, log(), state, eraCheck, decisions, term, ceiling);
    leader =
        new ShardLeader(
            this, lane, records, locks, watches, headroom, tokenCheck, notices, proposer);
    lane.execute(elected);
  }

  @Override
  public void follow(@Nullable String node) {
    ShardLeader former = leader;
    leader = null;
    electedFor = 0;
    leadingNode = node;
    followed.accept(node);
    if (former != null) {
      former.proposer.end();
    }
  }

  @Override
  public List<KeyRange> ranges() {
    return hasState() ? ShardState.ranges(shard()) : List.of(KeyRange.ofGroup(id));
  }

  @Override
  public void restoring() {
    loads.close();
    forgetDerived();
    follow(leadingNode);
    state.forget();
  }

  @Override
  public void restored() {
    forgetDerived();
    state.load();
    loads.reopen();
  }

  /**
   * A crash takes the store back to its last flush. Until the log has had time to bring it forward,
   * weak reads must wait for it rather than drop back that far.
   */
  boolean isReplaying() {
    return lane.nanos() - openedNanos < REPLAY_MILLIS * 1_000_000
        && (!clock.isAgreed() || state.closed() < clock.now() - REPLAY_MILLIS * Stamps.MILLISECOND);
  }

  /** See {@link LayerPages#ahead}. */
  public long aheadAt(long stamp) {
    return leads.greatestFrom(stamp);
  }

  public @Nullable ShardLeader leader() {
    return leader;
  }

  public ShardLeader requireLeader() {
    if (leader == null) {
      throw WRONG_REPLICA.because("this replica of shard " + id + " does not lead");
    }
    return leader;
  }

  public boolean holds(long position) {
    return ShardState.holds(shard(), position);
  }

  public void requireHolds(long position) {
    if (!holds(position)) {
      throw misdirected();
    }
  }

  public void requireHolds(ReadWriteSet footprint) {
    if (!footprint.liesWithin(shard().getFrom(), shard().getTo())) {
      throw misdirected();
    }
  }

  private Failure misdirected() {
    return hasState()
        ? WRONG_SHARD.because("shard " + id + " has been split")
        : WRONG_REPLICA.because("this replica of shard " + id + " is catching up");
  }

  public int restores() {
    return restores;
  }

  /** Whatever was read since is void if a snapshot or a split has come between. */
  public void requireSameState(int restoresBefore, Shard before) {
    if (restores != restoresBefore || shard().getTo() != before.getTo()) {
      throw misdirected();
    }
  }

  public void requireLive(int layer) {
    if (state.layer(layer).getLife() != LayerState.Life.LIVE) {
      throw NoBranch.anyMore();
    }
  }

  public void requireRetained(long stamp) {
    if (stamp < horizon().getReads()) {
      throw EXPIRED.because("stamp " + stamp + " is past retention; read at a later one");
    }
  }
}
