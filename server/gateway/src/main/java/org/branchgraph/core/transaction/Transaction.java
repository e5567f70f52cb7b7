package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.OUTCOME_UNKNOWN;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Begin;
import org.branchgraph.api.CommitId;
import org.branchgraph.api.Edit;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Bag;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Attempt;
import org.branchgraph.core.shard.Claim;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.transaction.commit.Committer;
import org.branchgraph.core.transaction.plan.Checks;
import org.branchgraph.core.transaction.plan.Plan;
import org.branchgraph.core.transaction.plan.PropOperations;
import org.branchgraph.core.transaction.plan.RecordSource;
import org.branchgraph.core.transaction.plan.Weights;
import org.branchgraph.core.transaction.plan.Work;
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
  public static final long UNFINISHED = -1;

  private static final int LARGE_DELETES_MAX = 3;

  /** A strong snapshot remembers no more spans than this. */
  private static final int READ_SET_MAX = 200_000;

  private final Transactions transactions;
  private final SnapshotFactory snapshots;
  private final BranchReader layers;
  private final Begin begin;
  private Kind kind;
  private final long beganAt;
  private @Nullable Claim claim;
  private boolean checksId;
  private final Snapshot snapshot;
  private final List<Plan.Step> steps = new ArrayList<>(2);
  private @Nullable Rescues rescues;

  /** The first steps as they look on the snapshot, so that reads see them. */
  private @Nullable Plan preview;

  private int previewed;
  private long previewReadAt;
  private int stepsSeen = Integer.MAX_VALUE;
  private @Nullable LargeDelete largeDelete;
  private int largeDeletes;
  private int spansRead;

  private boolean sent;
  private long committedAt;
  private Caller author = Caller.SYSTEM;
  private long mirrorAgeMillis;
  private long ownLastAtCommit;
  private final Work work;

  /** Pays for what outlasts a request. */
  private Account lasting = Account.UNMETERED;

  private Account previewMemory = Account.UNMETERED;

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
    this.kind = kind;
    work = new Work(deadline);
    beganAt = kind == Kind.READER && !begin.getStrong() ? 0 : snapshots.clock().now();
    snapshot = openSnapshot(layers.branch());
  }

  private Claim claim() {
    if (claim == null) {
      // Each retry counts as a second of age, so that it does not give way again and again.
      claim =
          Claim.newBuilder()
              .setAge(beganAt - Math.clamp(begin.getRetries(), 0, 60) * Stamps.SECOND)
              .setOwner(deadline().lane().random().nextLong())
              .setRetries(begin.getRetries() < 0 ? Integer.MAX_VALUE : begin.getRetries())
              .build();
    }
    return claim;
  }

  private Snapshot openSnapshot(Branch branch) {
    if (SnapshotFactory.isFixed(branch, begin)) {
      return snapshots.fixed(layers, begin, deadline());
    }
    snapshots.views().requireIssued(branch, begin.getAfter(), deadline());
    snapshots.views().requireIssued(branch, begin.getOwnLast(), deadline());
    return begin.getStrong()
        ? snapshots.strong(layers, claim(), after(), kind == Kind.SYSTEM).steady(begin.getSteady())
        : snapshots.weak(layers, begin);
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
    return snapshot instanceof WeakSnapshot weak ? weak.ageMillis() : mirrorAgeMillis;
  }

  void setMirrorAge(long millis) {
    mirrorAgeMillis = millis;
  }

  /** One page of live records for each span, with this transaction's own writes. */
  public List<Page> read(List<Span> spans, int limit, boolean content) {
    if (spans.isEmpty()) {
      return List.of();
    }
    if (snapshot instanceof StrongSnapshot) {
      payForReadSet(spans);
    }
    List<Page> pages = snapshot.read(spans, limit, content, deadline());

    if (steps.isEmpty()) {
      return pages;
    }
    WriteSet writes = preview().writes();
    List<Page> edited = new ArrayList<>(pages.size());
    for (Page page : pages) {
      edited.add(writes.over(spans.get(edited.size()), page, stepsSeen));
    }
    return edited;
  }

  /**
   * What the edits depend on does not count as read: if it shapes an answer, that answer's own
   * spans have it. So nothing stops a strong snapshot from moving past a change to it.
   */
  private Plan preview() {
    if (previewReadAt != 0 && previewReadAt < snapshot.stamp()) {
      dropPreview();
    }
    if (preview == null) {
      previewMemory = lasting.forRequest();
      preview = Plan.preview(RecordSource.paidBy(work, this::readForPreview), work, previewMemory);
    }
    if (previewed < steps.size()) {
      preview.add(steps.subList(previewed, steps.size()));
      previewed = steps.size();
    }
    return preview;
  }

  private List<Page> readForPreview(List<Span> spans) {
    previewReadAt = snapshot.stamp();
    return readAtSnapshot(spans);
  }

  private void dropPreview() {
    preview = null;
    previewReadAt = 0;
    previewed = 0;
    previewMemory.close();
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

  boolean isStrong() {
    return begin.getStrong();
  }

  public Rescues rescues() {
    if (rescues == null) {
      rescues = new Rescues(transactions, this);
    }
    return rescues;
  }

  public void edit(Edit edit) {
    add(new Plan.UserEdit(edit));
  }

  /** Writes a record or tombstone as it is. */
  public void write(Version version) {
    add(new Plan.RawWrite(version));
  }

  public void add(Plan.Step step) {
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
    } else if (rescues != null) {
      rescues.requireUsable(steps);
    }
    Quarantine.requireInUse(layers.branch());
    dropPreview();
    Committer committer = transactions.committer(deadline());
    boolean nearLimit = false;
    Account account = deadline().account();
    long before = account.used();
    for (int retries = 0; ; retries++) {
      Basis basis = new Basis(retries);
      boolean planned = false;
      try {
        account.giveBack(account.used() - before);
        CommitRequest.Builder request = plan(id, basis, nearLimit);
        if (request == null) {
          account.giveBack(account.used() - before);
          account.resign();
          Deadline patience = deadline().within(deadline().millisLeft() * 3 / 4);
          Invariants.present(largeDelete, "a delete").staged().endsBy(patience);
          return UNFINISHED;
        }
        // The plan's own tables are garbage by now.
        account.giveBack(Math.min(account.used() - before, Weights.freedAfterPlanning(request)));
        sent = true;
        planned = true;
        return committer.commit(request, author);
      } catch (Failure failure) {
        if (failure.kind() == Failure.Kind.NEAR_LIMIT) {
          nearLimit = true;
          continue;
        }
        if (retries > 0 && !nearLimit && !planned && failure.isTransient() && deadline().passed()) {
          throw contended();
        }
        boolean basisOutdated =
            failure.kind() == CONFLICT || failure.kind() == Failure.Kind.EXPIRED;
        if (failure.isTransient()
            || failure.kind() == OUTCOME_UNKNOWN
            || (basisOutdated ? basis.isUnread() : planned)) {
          throw failure;
        }
        // An edit that failed because of a stale read deserves another run, not an error.
        if (snapshot instanceof StrongSnapshot strong) {
          strong.requireUnchanged(deadline());
        }
        // Nothing holds the horizon for the basis, so a slow commit can outlast a short retention.
        if (!basisOutdated) {
          throw failure;
        } else if (deadline().passed()) {
          throw contended();
        }
      }
    }
  }

  private static Failure contended() {
    return UNAVAILABLE.because("other commits kept changing these entities; try again");
  }

  /** Null while a large delete is being staged. */
  private CommitRequest.@Nullable Builder plan(CommitId id, Basis basis, boolean nearLimit) {
    Plan plan = Plan.binding(basis, work);
    if (PropOperations.areAmong(steps)) {
      plan.delegateTo(new PropOperations(steps, !nearLimit, work));
    }
    if (basis.retries > 0) {
      plan.dependOnLittle(steps);
    }
    plan.add(steps);
    CommitRequest.Builder request = request(id, plan, basis, nearLimit);
    if (!plan.writes().hasCleared()) {
      return request;
    }
    LargeDelete delete = largeDeleteFor(plan.writes());
    return delete.staged().isDone() ? delete.joinTo(request) : null;
  }

  /** Names the commit's author, who must still have the right to it when it reaches the shards. */
  public void actFor(Caller caller) {
    author = caller;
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

  private LargeDelete largeDeleteFor(WriteSet writes) {
    if (largeDelete != null && largeDelete.serves(writes)) {
      return largeDelete;
    } else if (++largeDeletes > LARGE_DELETES_MAX) {
      throw UNAVAILABLE.because("other commits kept changing what is to be deleted; try again");
    } else if (largeDelete != null) {
      largeDelete.close();
    }
    largeDelete = transactions.deleteInStage(branch(), writes);
    return largeDelete;
  }

  private CommitRequest.Builder request(CommitId id, Plan plan, Basis basis, boolean nearLimit) {
    RecordSource inherited = spans -> layers.inherited(spans, 0, false, deadline()).await();
    CommitRequest.Builder request = CommitRequest.newBuilder();
    // First, since it may read and write.
    Checks.add(request, plan, inherited, nearLimit, work);
    plan.addTo(request, inherited);
    request
        .setLayer(layers.id())
        .setId(id)
        .setAfter(Math.max(after(), Math.max(snapshot.stamp(), basis.stamp())))
        .setClaim(claim());
    if (checksId) {
      request.setIdPosition(Attempt.positionOf(id, layers.id()));
    }
    basis.addTo(request);
    if (snapshot instanceof StrongSnapshot strong && strong.stamp() != 0) {
      request.addReads(strong.reads());
    }
    return request;
  }

  /**
   * What one try's edits depend on. It is read afresh, so that it is never the user's conflict.
   * Most edits are blind, and need none.
   */
  private final class Basis implements RecordSource {
    private final int retries;
    private @Nullable StrongSnapshot reader;

    Basis(int retries) {
      this.retries = retries;
    }

    @Override
    public List<Page> read(List<Span> spans) {
      if (reader == null) {
        Claim queued = claim().toBuilder().setRetries(retries).build();
        reader = snapshots.strong(layers, queued, after(), false);
      }
      return reader.read(spans, 0, false, deadline());
    }

    @Override
    public void hold(long bytes) {
      work.hold(bytes);
    }

    @Override
    public List<Version> stored(List<ByteString> keys) {
      View view = View.of(layers.catalog().view(), branch(), stamp());
      RecordSource all = spans -> layers.reader().readStored(view, spans, 0, false, deadline());
      return all.readAll(Lists.transform(keys, Spans::of), Part.OUT).stream()
          .map(page -> Iterables.getFirst(Pages.versions(page), Version.getDefaultInstance()))
          .toList();
    }

    @Override
    public void narrow(Span read, List<Span> parts) {
      Invariants.present(reader, "a read").narrow(read, parts);
    }

    boolean isUnread() {
      return reader == null || reader.oldestStamp() == Long.MAX_VALUE;
    }

    long stamp() {
      return reader == null ? 0 : reader.stamp();
    }

    void addTo(CommitRequest.Builder request) {
      if (reader != null && reader.stamp() != 0) {
        request.addReads(reader.reads().toBuilder().setOfEdits(true));
      }
    }
  }

  /** A fork must stamp above the point that it was forked at, or it would not hide its parent. */
  private long after() {
    return Math.max(
        branch().getForkedAt(), Longs.max(begin.getAfter(), begin.getOwnLast(), ownLastAtCommit));
  }

  /** Whether reads show the snapshot with nothing added. */
  boolean isPlain() {
    return steps.isEmpty();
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

  /** A commit that was sent has ended its leases already. */
  void ended() {
    dropPreview();
    if (largeDelete != null) {
      largeDelete.close();
    }
    if (!sent && snapshot instanceof StrongSnapshot strong) {
      strong.releaseLeases();
    }
  }

  public long fixSnapshot() {
    if (snapshot.stamp() == 0) {
      snapshot.read(List.of(Spans.of(Keys.header(Keys.ROOT))), 0, false, deadline());
    }
    return snapshot.stamp();
  }

  public Deadline deadline() {
    return work.deadline();
  }

  public void setDeadline(Deadline next) {
    work.setDeadline(next);
  }

  public Work work() {
    return work;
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
    return snapshot.isBehindFence() || (rescues != null && !rescues.holdsAllItRead())
        ? 0
        : oldestStamp();
  }
}
