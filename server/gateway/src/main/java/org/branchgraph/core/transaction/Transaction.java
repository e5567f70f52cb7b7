package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.branchgraph.api.Begin;
import org.branchgraph.api.CommitId;
import org.branchgraph.api.Edit;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Bag;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.Claim;
import org.branchgraph.core.shard.CommitAttempt;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.index.PropSearch;
import org.branchgraph.core.transaction.commit.CommitTerms;
import org.branchgraph.core.transaction.commit.Committer;
import org.branchgraph.core.transaction.plan.RecordSource;
import org.branchgraph.core.transaction.plan.RequestBudget;
import org.branchgraph.core.transaction.plan.Weights;
import org.branchgraph.core.transaction.plan.WritePlan;
import org.branchgraph.core.transaction.plan.WriteSet;
import org.branchgraph.core.transaction.snapshot.FixedSnapshot;
import org.branchgraph.core.transaction.snapshot.Snapshot;
import org.branchgraph.core.transaction.snapshot.SnapshotFactory;
import org.branchgraph.core.transaction.snapshot.StrongSnapshot;
import org.branchgraph.core.transaction.snapshot.WeakSnapshot;
import org.branchgraph.core.view.BranchReader;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/** One open transaction, at the level of records: a snapshot, and the edits buffered over it. */
public final class Transaction extends Bag.Member {
  /** Whose it is. */
  public enum Kind {
    /** A user's, which may write, so the collector must leave it what it reads. */
    WRITER,
    READER,
    SYSTEM
  }

  /** What {@link #commit(CommitId, boolean)} returns if it has to be called again. */
  public static final long UNFINISHED = Committer.UNFINISHED;

  /** A strong snapshot remembers no more spans than this. */
  private static final int READ_SET_MAX = 200_000;

  private final Transactions transactions;
  private final SnapshotFactory snapshots;
  private final BranchReader layers;
  private final Begin begin;
  private Kind kind;
  private final long beganAt;
  private final long returnsBefore;
  private @Nullable Claim claim;
  private boolean checksId;
  private final Snapshot snapshot;
  private final List<WritePlan.Step> steps = new ArrayList<>(2);
  private @Nullable CollectorReadBarrier readBarrier;

  private @Nullable Preview preview;
  private @Nullable Overlay overlay;
  private @Nullable CommitPlanner commits;
  private int stepsSeen = Integer.MAX_VALUE;
  private int spansRead;
  private long committedAt;
  private Caller author = Caller.SYSTEM;
  private String message;
  private long otherAgeMillis;
  private long ownLastAtCommit;
  private final RequestBudget requestBudget;

  /** Pays for what outlasts a request. */
  private Account lasting = Account.UNMETERED;

  Transaction(
      Transactions transactions,
      SnapshotFactory snapshots,
      BranchReader layers,
      Begin begin,
      Kind kind,
      Deadline deadline) {
    this.transactions = transactions;
    this.snapshots = snapshots;
    this.layers = layers;
    this.begin = begin;
    message = Limits.checkMessage(begin.getMessage());
    this.kind = kind;
    requestBudget = new RequestBudget(deadline);
    beganAt = kind == Kind.READER && !begin.getStrong() ? 0 : snapshots.clock().now();
    returnsBefore = transactions.returns();
    snapshot = openSnapshot(layers.branch());
  }

  private Claim claim() {
    if (claim == null) {
      claim = CommitTerms.claim(begin, beganAt, deadline().lane().random());
    }
    return claim;
  }

  private Snapshot openSnapshot(Branch branch) {
    if (kind == Kind.SYSTEM && readsThePast()) {
      return snapshots.leased(layers, begin.getAt());
    } else if (SnapshotFactory.isFixed(branch, begin)) {
      return snapshots.fixed(layers, begin, deadline());
    }
    if (!begin.getStrong()) {
      return snapshots.weak(layers, begin);
    }
    // A node of an earlier release could not resume it.
    boolean onDemand =
        begin.getStampOnDemand()
            && ClusterVersion.isInForce(ClusterVersion.SINCE_0_5_0, layers.catalog().view());
    // A steady stamp needs all shards, and a reader that may conflict is better than none.
    boolean steady =
        begin.getSteady()
            && !(layers.isWide() && snapshots.fallbacks().lacksMajorities(layers.id(), deadline()));
    StrongSnapshot strong =
        snapshots
            .strong(layers, claim(), after(), kind == Kind.SYSTEM)
            .steady(steady)
            .claiming(!begin.getSkipsQueues())
            .showingStamp(kind != Kind.SYSTEM && !onDemand);
    if (!begin.getResumes().isEmpty()) {
      strong.resume(begin.getResumes(), deadline());
    }
    return strong;
  }

  public BranchReader layers() {
    return layers;
  }

  public Branch branch() {
    return layers.branch();
  }

  /** The stamp that it reads at so far; 0 before the first read. */
  public long snapshot() {
    return snapshot.stamp();
  }

  public long snapshotAgeMillis() {
    return snapshot instanceof WeakSnapshot weak
        ? Math.max(weak.ageMillis(), otherAgeMillis)
        : otherAgeMillis;
  }

  /** For what it shows without a weak snapshot of its own: a mirror, or other branches. */
  public void noteAge(long millis) {
    otherAgeMillis = Math.max(otherAgeMillis, millis);
  }

  /** Its client's terms, such as freshness, for a reader of another branch. */
  public Begin.Builder termsForAnotherBranch() {
    return begin.toBuilder().clearAfter().clearResumes().clearHeldBack().clearStampOnDemand();
  }

  /** One page of live records for each span, with this transaction's own writes. */
  public List<Page> read(List<Span> spans, int limit, boolean content) {
    if (spans.isEmpty()) {
      return List.of();
    }
    if (snapshot instanceof StrongSnapshot) {
      payForReadSet(spans);
    }
    return withEdits(spans, snapshot.read(spans, limit, content, deadline()));
  }

  /** The snapshot's pages as this transaction's own writes leave them. */
  public List<Page> withEdits(List<Span> spans, List<Page> pages) {

    if (steps.isEmpty()) {
      return overlay == null ? pages : overlay.over(spans, pages);
    }
    WriteSet writes = preview().writesOf(steps);
    List<Page> edited = new ArrayList<>(pages.size());
    for (Page page : pages) {
      edited.add(writes.over(spans.get(edited.size()), page, stepsSeen));
    }
    return edited;
  }

  private Preview preview() {
    if (preview != null && preview.isOutdated()) {
      dropPreview();
    }
    if (preview == null) {
      preview = new Preview(snapshot, this::readAtSnapshot, requestBudget, lasting.forRequest());
    }
    return preview;
  }

  private void dropPreview() {
    if (preview != null) {
      preview.close();
      preview = null;
    }
  }

  /** Only for a transaction at a stamp, which has no edits. */
  public void show(Overlay records) {
    overlay = records;
  }

  /** Spares its reads the collector's flags. Call it before the first. */
  public void forgoWrites() {
    kind = Kind.READER;
  }

  /** From now on, reads see no more than this many of the first edits. */
  public void showEdits(int count) {
    stepsSeen = count;
  }

  private void payForReadSet(List<Span> spans) {
    long weight = 0;
    for (Span span : spans) {
      weight += Weights.ofSpan(span);
    }
    if (spansRead < READ_SET_MAX) {
      lasting.keep(weight);
      spansRead += spans.size();
    }
  }

  public boolean readsThePast() {
    return begin.getAt() != 0;
  }

  /** Whether it is weak, and its client would turn to a node on another side of a cut. */
  public boolean mayReadElsewhere() {
    return snapshot instanceof WeakSnapshot && (begin.getFreshOnly() || begin.getHasOtherNodes());
  }

  public boolean isStrong() {
    return begin.getStrong();
  }

  public CollectorReadBarrier readBarrier() {
    if (readBarrier == null) {
      readBarrier = new CollectorReadBarrier(transactions, this);
    }
    return readBarrier;
  }

  public void edit(Edit edit) {
    add(new WritePlan.UserEdit(edit));
  }

  /** Writes a record or tombstone as it is. */
  public void write(Version version) {
    add(new WritePlan.RawWrite(version));
  }

  public void add(WritePlan.Step step) {
    if (snapshot instanceof FixedSnapshot) {
      throw INVALID_ARGUMENT.because(
          branch().getMirror()
              ? "'" + branch().getName() + "' is a read-only mirror; fork it, and edit the fork"
              : "a transaction at a stamp is read-only; fork at that stamp, and edit the fork");
    }
    steps.add(step);
  }

  /** Returns the commit's stamp, or the snapshot's if nothing was written. */
  public long commit() {
    while (committedAt == 0) {
      long stamp = commit(transactions.nextCommitId());
      if (stamp != UNFINISHED) {
        committedAt = stamp;
      } else if (deadline().millisLeft() < Deadline.LONGEST_PAUSE_MILLIS) {
        throw UNAVAILABLE.because("deleting so many links takes longer than the timeout");
      }
    }
    return committedAt;
  }

  /** While a large delete is being staged, it returns {@link #UNFINISHED} and is called again. */
  public long commit(CommitId id) {
    if (steps.isEmpty()) {
      return fixSnapshot();
    } else if (!holdsWhatItReads() && kind != Kind.SYSTEM) {
      throw UNAVAILABLE.because(
          "this transaction read while its node was cut off, so it cannot write; run it again");
    } else if (readBarrier != null) {
      readBarrier.requireUsable(steps);
    }
    Quarantine.requireInUse(layers.branch());
    dropPreview();
    if (commits == null) {
      commits = new CommitPlanner(transactions, snapshots, layers, snapshot, steps, requestBudget);
    }
    CommitRequest.Builder shell =
        CommitRequest.newBuilder()
            .setLayer(layers.id())
            .setId(id)
            .setAfter(after())
            .setMessage(message)
            .setClaim(claim());
    if (checksId) {
      shell.setIdPosition(CommitAttempt.positionOf(id, layers.id()));
    }
    boolean hasRead = kind == Kind.WRITER && snapshot.stamp() != 0;
    return commits.run(shell.build(), author, hasRead ? this::requireHeld : view -> {});
  }

  /** The collector does not wait for the transactions of a node that was given up. */
  private void requireHeld(CatalogView view) {
    if (transactions.wasGivenUpSince(returnsBefore, view)) {
      throw UNAVAILABLE.because(
          "this transaction ended while its node was cut off, so it cannot write; run it again");
    }
  }

  private long after() {
    return CommitTerms.after(branch(), begin, ownLastAtCommit);
  }

  /** Names the commit's author, who must still have the right to it when it reaches the shards. */
  public void actFor(Caller caller) {
    author = caller;
  }

  /** For the log. */
  public void setMessage(String text) {
    message = text;
  }

  /** Has the commit refused if another has its id. */
  public void checkId() {
    checksId = true;
  }

  /** Has it commit above a commit that its client made while it was open. */
  public void follow(long ownLast) {
    if (ownLast != begin.getOwnLast()) {
      snapshots.views().requireIssued(branch(), ownLast, deadline());
      ownLastAtCommit = ownLast;
    }
  }

  /** From now on a weak snapshot stays where it is. */
  public void pinSnapshot() {
    if (snapshot instanceof WeakSnapshot weak) {
      weak.pin();
    }
  }

  /** Whether reads show the snapshot with nothing added. */
  public boolean isPlain() {
    return steps.isEmpty() && overlay == null;
  }

  /** The snapshot, if it is a weak one and reads show it with nothing added. */
  public @Nullable WeakSnapshot plainWeakSnapshot() {
    return snapshot instanceof WeakSnapshot weak && isPlain() ? weak : null;
  }

  /** Reads without moving the snapshot, or counting at the commit. */
  public List<Page> readAtSnapshot(List<Span> spans) {
    return snapshot instanceof StrongSnapshot
        ? layers
            .reader()
            .read(
                View.of(layers.catalog().view(), branch(), snapshot()), spans, 0, false, deadline())
        : snapshot.read(spans, 0, false, deadline());
  }

  /**
   * Lets a search of an index ask the snapshot's layers. Unless that gives up, the snapshot then
   * stays where it is, since what was found may be incomplete at any other stamp.
   */
  public <T> Optional<T> search(PropSearch search, Function<View, Optional<T>> ask) {
    View view = wholeView();
    if (isAheadOfCut() || (overlay != null && overlay.all() == null)) {
      return Optional.empty();
    } else if (snapshot instanceof StrongSnapshot strong) {
      strong.noteSearch(search);
    }
    Optional<T> found = ask.apply(view);
    requireStillKept();
    found.ifPresent(unused -> pinSnapshot());
    return found;
  }

  /** For after reading a {@link #wholeView}. */
  public void requireStillKept() {
    if (snapshot instanceof FixedSnapshot fixed) {
      fixed.requireStillKept();
    }
  }

  /** The snapshot's layers, for a reader that goes to all of their shards by a way of its own. */
  public View wholeView() {
    lookForCut();
    holdStill();
    snapshots.views().checkMirrors(branch(), snapshot(), deadline());
    return snapshot instanceof FixedSnapshot fixed
        ? fixed.wholeView(deadline())
        : View.of(layers.catalog().view(), branch(), snapshot());
  }

  /** See {@link WeakSnapshot#confineToOneEntity}. */
  public void confineToOneEntity() {
    if (snapshot instanceof WeakSnapshot weak) {
      weak.confineToOneEntity();
    }
  }

  /** See {@link WeakSnapshot#beginWithIds}. */
  public void beginWithIds() {
    if (snapshot instanceof WeakSnapshot weak) {
      weak.beginWithIds();
    }
  }

  /** See {@link WeakSnapshot#lookForCut}. */
  public void lookForCut() {
    if (snapshot instanceof WeakSnapshot weak) {
      weak.lookForCut();
    }
  }

  /** Whether a {@link #wholeView} is of no use, and only ordinary reads can find an older one. */
  public boolean isAheadOfCut() {
    return snapshot instanceof WeakSnapshot weak && weak.isAheadOfCut();
  }

  /** From now on, no read of a strong snapshot meets a conflict. */
  public void holdStill() {
    fixSnapshot();
    if (snapshot instanceof StrongSnapshot strong) {
      strong.freeze(deadline());
    }
  }

  /** Has all of a {@link #wholeView} count as read. False if the snapshot has left it since. */
  public boolean countAsRead(View view) {
    if (view.stamp() != snapshot()) {
      return false;
    } else if (snapshot instanceof StrongSnapshot strong) {
      strong.noteAllRead();
    }
    pinSnapshot();
    return true;
  }

  /** The entities that its edits name. Null if it has more than so many edits. */
  public @Nullable List<String> editedEntities(int editsMax) {
    if (overlay != null) {
      return overlay.entities(editsMax);
    }
    return steps.size() > editsMax
        ? null
        : steps.stream().flatMap(CollectorReadBarrier::namedBy).distinct().toList();
  }

  /** Whether its edits leave all entities and links in place. */
  public boolean editsOnlyProps() {
    return (overlay == null || overlay.hasOnlyProps())
        && steps.stream()
            .allMatch(
                step ->
                    step instanceof WritePlan.UserEdit(Edit edit)
                        && (edit.hasSet() || edit.hasAdd()));
  }

  /**
   * The live records of the edits that its reads see, for a search by this prop. A search may pass
   * over a sum without reading its entity, so what was added to counts as read here.
   */
  public Page ownRecords(String prop) {
    Set<Span> operands = new LinkedHashSet<>();
    for (WritePlan.Step step : steps) {
      if (isStrong()
          && step instanceof WritePlan.UserEdit(Edit edit)
          && edit.hasAdd()
          && edit.getAdd().getPropsList().stream().anyMatch(each -> each.getName().equals(prop))) {
        operands.add(Spans.of(Keys.prop(edit.getAdd().getId(), prop)));
      }
    }
    Iterables.partition(operands, RecordSource.SPANS_PER_READ)
        .forEach(some -> read(some, 0, false));
    return steps.isEmpty()
        ? overlay == null ? Pages.EMPTY : overlay.live()
        : preview().writesOf(steps).over(Spans.all(), Pages.EMPTY, stepsSeen);
  }

  /** A commit that was sent has ended its leases already. */
  void ended() {
    dropPreview();
    if (commits != null) {
      commits.close();
    }
    if ((commits == null || !commits.hasSent()) && snapshot instanceof StrongSnapshot strong) {
      strong.releaseLeases();
    }
  }

  public long fixSnapshot() {
    if (snapshot.stamp() == 0) {
      snapshot.read(List.of(Spans.of(Keys.header(Keys.ROOT))), 0, false, deadline());
    }
    return snapshot.stamp();
  }

  /** See {@link StrongSnapshot#mayTrail}. */
  public boolean snapshotMayTrail() {
    return snapshot instanceof StrongSnapshot strong && strong.mayTrail();
  }

  /** See {@link StrongSnapshot#tryToConfirmStamp}. Once the commit has begun, it is too late. */
  public void tryToConfirmSnapshot() {
    if (commits == null && snapshot instanceof StrongSnapshot strong && strong.mayTrail()) {
      strong.tryToConfirmStamp(deadline());
    }
  }

  /** See {@link StrongSnapshot#readSet}. */
  public ByteString readSet() {
    return snapshot instanceof StrongSnapshot strong ? strong.readSet() : ByteString.EMPTY;
  }

  /** For a client that asks for the stamp itself, and may read or fork at it. */
  public void fixSnapshotForAllShards() {
    if (snapshot instanceof StrongSnapshot strong) {
      strong.showingStamp(true);
      fixSnapshot();
      strong.confirmStamp(deadline());
    } else {
      fixSnapshot();
    }
  }

  public Deadline deadline() {
    return requestBudget.deadline();
  }

  public void setDeadline(Deadline next) {
    requestBudget.setDeadline(next);
  }

  public RequestBudget requestBudget() {
    return requestBudget;
  }

  public void keepOn(Account account) {
    lasting = account;
  }

  long oldestStamp() {
    return snapshot.oldestStamp();
  }

  public boolean holdsWhatItReads() {
    return kind == Kind.WRITER && !snapshot.isBehindFence() && !(snapshot instanceof FixedSnapshot);
  }

  /** It may have read, without a pardon, what was flagged after this stamp. */
  long unpardonedSince() {
    if (kind != Kind.WRITER || snapshot instanceof FixedSnapshot) {
      return Long.MAX_VALUE;
    }
    return snapshot.isBehindFence() || (readBarrier != null && !readBarrier.holdsAllItRead())
        ? 0
        : oldestStamp();
  }
}
