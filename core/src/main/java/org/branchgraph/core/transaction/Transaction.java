package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.OUTCOME_UNKNOWN;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.Begin;
import org.branchgraph.api.CommitId;
import org.branchgraph.api.Edit;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Check;
import org.branchgraph.core.shard.Claim;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/** One open transaction, at the level of records: a snapshot, and the edits buffered over it. */
public final class Transaction {
  /** Whose it is. */
  enum Kind {
    /** A user's, which may write, so the collector must leave it what it reads. */
    WRITER,
    READER,
    SYSTEM
  }

  /** What {@link #commit(CommitId, boolean)} returns if it has to be called again. */
  static final long UNFINISHED = -1;

  private static final long DELETE_BYTES = 4 << 20;
  private static final int LARGE_DELETES_MAX = 3;

  private final Gateway gateway;
  private final BranchReader layers;
  private final Begin begin;
  private final Kind kind;
  private final Claim claim;
  private final Snapshot snapshot;
  private final List<Plan.Step> steps = new ArrayList<>(2);
  private final Set<String> swept = new HashSet<>();

  /** The first steps as they look on the snapshot, so that reads see them. */
  private @Nullable Plan preview;

  private int previewed;
  private int stepsSeen = Integer.MAX_VALUE;
  private @Nullable LargeDelete largeDelete;
  private int largeDeletes;
  private boolean holdsLost;
  private boolean sent;
  private long committedAt;
  private long token;
  private Deadline deadline;

  Transaction(Gateway gateway, Branch branch, Begin begin, Kind kind, Deadline deadline) {
    this.gateway = gateway;
    this.begin = begin;
    this.kind = kind;
    this.deadline = deadline;
    layers = new BranchReader(gateway, branch);
    // Each retry counts as a second of age, so that it does not give way again and again.
    claim =
        Claim.newBuilder()
            .setAge(gateway.clock().now() - Math.clamp(begin.getRetries(), 0, 60) * Stamps.SECOND)
            .setOwner(gateway.lane().random().nextLong())
            .setRetries(begin.getRetries() < 0 ? Integer.MAX_VALUE : begin.getRetries())
            .build();
    snapshot = openSnapshot(branch);
  }

  private Snapshot openSnapshot(Branch branch) {
    if (begin.getAt() != 0) {
      View view = gateway.views().at(branch, begin.getAt(), deadline);
      return new FixedSnapshot(gateway, branch, view);
    } else if (branch.getMirror()) {
      return new FixedSnapshot(gateway, branch, mirrorView(branch));
    }
    gateway.views().requireIssued(branch, begin.getAfter(), deadline);
    gateway.views().requireIssued(branch, begin.getOwnLast(), deadline);
    return begin.getStrong()
        ? new StrongSnapshot(layers, claim, after(), kind == Kind.SYSTEM).steady(begin.getSteady())
        : new WeakSnapshot(layers, begin);
  }

  private View mirrorView(Branch mirror) {
    View view = gateway.views().published(mirror);
    if (view.stamp() < begin.getAfter()) {
      view = gateway.views().latest(mirror, deadline);
    }
    if (view.stamp() < begin.getAfter()) {
      throw UNAVAILABLE.because("no sync has brought the mirror up to stamp " + begin.getAfter());
    }
    return view;
  }

  public Branch branch() {
    return layers.branch();
  }

  /** The stamp that it reads at so far; 0 before the first read. */
  public long snapshot() {
    return snapshot.stamp();
  }

  long snapshotAgeMillis() {
    return snapshot instanceof WeakSnapshot weak ? weak.ageMillis() : 0;
  }

  /** One page of live records for each span, with this transaction's own writes. */
  public List<Page> read(List<Span> spans, int limit, boolean content) {
    if (previewed < steps.size()) {
      if (preview == null) {
        preview = new Plan(wanted -> readUnswept(wanted, 0, false), false, DELETE_BYTES);
      }
      preview.add(steps.subList(previewed, steps.size()));
      previewed = steps.size();
    }
    List<Page> pages = spans.isEmpty() ? List.of() : readUnswept(spans, limit, content);
    if (preview == null) {
      return pages;
    }
    List<Page> edited = new ArrayList<>(pages.size());
    for (Page page : pages) {
      edited.add(preview.over(spans.get(edited.size()), page, stepsSeen));
    }
    return edited;
  }

  /** From now on, reads see no more than this many of the first edits. */
  void showEdits(int count) {
    stepsSeen = count;
  }

  private List<Page> readUnswept(List<Span> spans, int limit, boolean content) {
    List<Page> pages = snapshot.read(spans, limit, content, deadline);
    return swept.isEmpty()
        ? pages
        : pages.stream().map(page -> Pages.retain(page, this::isUnswept)).toList();
  }

  private boolean isUnswept(PageCursor record) {
    ByteString key = record.key();
    return !swept.contains(Keys.entity(key))
        && (Keys.part(key) != Part.IN || !swept.contains(Keys.link(key).getSource()));
  }

  /** The collector has taken the entity since the snapshot, with its links: show it no more. */
  void hide(String id) {
    swept.add(id);
  }

  public void edit(Edit edit) {
    add(new Plan.UserEdit(edit));
  }

  /** Writes a record or tombstone as it is. */
  public void write(Version version) {
    add(new Plan.RawWrite(version));
  }

  private void add(Plan.Step step) {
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
    if (committedAt == 0) {
      committedAt = commit(gateway.transactions().nextCommitId(), false);
    }
    return committedAt;
  }

  /**
   * @param resumable whether the caller asks again while a large delete is being staged
   */
  long commit(CommitId id, boolean resumable) {
    if (steps.isEmpty()) {
      return fixSnapshot();
    } else if (!holdsWhatItReads() && kind != Kind.SYSTEM) {
      throw UNAVAILABLE.because(
          "this transaction read while its node was cut off, so it cannot write; run it again");
    }
    Committer committer = new Committer(gateway, deadline);
    boolean nearLimit = false;
    for (int retries = 0; ; retries++) {
      // What the edits depend on is read afresh, so that it is never the user's conflict.
      Claim queued = claim.toBuilder().setRetries(retries).build();
      StrongSnapshot basis = new StrongSnapshot(layers, queued, after(), false);
      try {
        Plan plan = new Plan(spans -> basis.read(spans, 0, false, deadline), true, DELETE_BYTES);
        if (PropOperations.areAmong(steps)) {
          plan.delegateTo(new PropOperations(steps, !nearLimit));
        }
        plan.add(steps);
        if (plan.isEmpty()) {
          requireReadsHold(basis.stamp());
          return basis.stamp();
        }
        CommitRequest.Builder request = request(id, plan, basis, nearLimit);
        if (!plan.cleared().isEmpty()) {
          LargeDelete delete = largeDeleteFor(plan);
          if (!delete.staged().isDone()) {
            awaitStaging(delete, resumable);
            if (resumable) {
              return UNFINISHED;
            }
            continue;
          }
          delete.joinTo(request);
        }
        sent = true;
        return committer.commit(request);
      } catch (Failure failure) {
        if (failure.kind() == Failure.Kind.NEAR_LIMIT) {
          nearLimit = true;
          continue;
        }
        boolean blind = basis.oldestStamp() == Long.MAX_VALUE;
        if (blind || failure.isTransient() || failure.kind() == OUTCOME_UNKNOWN) {
          throw failure;
        }
        // An edit that failed because of a stale read deserves another run, not an error.
        requireReadsHold(Math.max(basis.stamp(), gateway.clock().now()));
        // Nothing holds the horizon for the basis, so a slow commit can outlast a short retention.
        if (failure.kind() != CONFLICT && failure.kind() != Failure.Kind.EXPIRED) {
          throw failure;
        } else if (deadline.passed()) {
          throw UNAVAILABLE.because("other commits kept changing these entities; try again");
        }
      }
    }
  }

  /** Lets the shards refuse the commit if they know that token to be revoked. */
  void actFor(long token) {
    this.token = token;
  }

  private LargeDelete largeDeleteFor(Plan plan) {
    if (largeDelete != null && largeDelete.serves(plan)) {
      return largeDelete;
    } else if (++largeDeletes > LARGE_DELETES_MAX) {
      throw UNAVAILABLE.because("other commits kept changing what is to be deleted; try again");
    } else if (largeDelete != null) {
      largeDelete.close();
    }
    largeDelete = new LargeDelete(gateway, branch(), plan);
    return largeDelete;
  }

  private void awaitStaging(LargeDelete delete, boolean resumable) {
    if (!delete.staged().endsBy(deadline.within(deadline.millisLeft() * 3 / 4)) && !resumable) {
      throw UNAVAILABLE.because(
          "deleting so many links takes longer; allow a longer timeout, or upgrade the client");
    }
  }

  private void requireReadsHold(long stamp) {
    if (snapshot instanceof StrongSnapshot strong) {
      strong.requireUnchangedUntil(stamp, deadline);
    }
  }

  private CommitRequest.Builder request(
      CommitId id, Plan plan, StrongSnapshot basis, boolean nearLimit) {
    RecordSource inherited = spans -> layers.inherited(spans, 0, false, deadline).await();
    // First, since it may read and write.
    List<Check> checks = Checks.of(plan, inherited, nearLimit);
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setLayer(branch().getId())
            .setId(id)
            .setToken(token)
            .setAfter(Math.max(after(), Math.max(snapshot.stamp(), basis.stamp())))
            .setClaim(claim)
            .addAllChecks(checks)
            .addAllOperations(plan.operations(inherited))
            .addAllWrites(plan.writes());
    if (basis.stamp() != 0) {
      request.addReads(basis.reads());
    }
    if (snapshot instanceof StrongSnapshot strong && strong.stamp() != 0) {
      request.addReads(strong.reads());
    }
    return request;
  }

  /** A fork must stamp above the point that it was forked at, or it would not hide its parent. */
  private long after() {
    return Math.max(branch().getForkedAt(), Math.max(begin.getAfter(), begin.getOwnLast()));
  }

  /** The snapshot, if it is a weak one and reads show it with nothing added or hidden. */
  @Nullable WeakSnapshot plainWeakSnapshot() {
    return snapshot instanceof WeakSnapshot weak && steps.isEmpty() && swept.isEmpty()
        ? weak
        : null;
  }

  /** Reads without moving the snapshot, or counting at the commit. */
  List<Page> readAtSnapshot(List<Span> spans) {
    return snapshot instanceof StrongSnapshot
        ? gateway
            .reader()
            .read(
                View.of(gateway.catalog().view(), branch(), snapshot()), spans, 0, false, deadline)
        : snapshot.read(spans, 0, false, deadline);
  }

  /** A commit that was sent has ended its leases already. */
  void ended() {
    if (largeDelete != null) {
      largeDelete.close();
    }
    if (!sent && snapshot instanceof StrongSnapshot strong) {
      strong.releaseLeases();
    }
  }

  long fixSnapshot() {
    if (snapshot.stamp() == 0) {
      snapshot.read(List.of(Spans.of(Keys.header(Keys.ROOT))), 0, false, deadline);
    }
    return snapshot.stamp();
  }

  boolean pagesProps() {
    return begin.getPagesProps();
  }

  Deadline deadline() {
    return deadline;
  }

  void setDeadline(Deadline next) {
    deadline = next;
  }

  long oldestStamp() {
    return snapshot.oldestStamp();
  }

  boolean holdsWhatItReads() {
    return kind == Kind.WRITER
        && !holdsLost
        && !snapshot.isBehindFence()
        && !(snapshot instanceof FixedSnapshot);
  }

  void loseHolds() {
    holdsLost = true;
  }
}
