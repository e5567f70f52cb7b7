package org.branchgraph.core.commits;

import static java.util.Objects.requireNonNullElse;
import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.LogPage;
import org.branchgraph.api.LogRequest;
import org.branchgraph.api.Origins;
import org.branchgraph.core.access.Tokens;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Published;
import org.branchgraph.core.catalog.PublishedStamps;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.catalog.WallTimes;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.JobGate;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.CommitsQuery;
import org.branchgraph.core.shard.IndexedCommit;
import org.branchgraph.core.shard.IndexedCommits;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;

/** Answers one call about a branch's own commits. */
public final class BranchLog {
  static final int LIMIT_MAX = 1000;

  private static final int LIMIT_DEFAULT = 100;
  private static final int PAGE_BYTES = 512 << 10;

  /** Less than a client waits before it asks another node too. */
  private static final long FOLLOW_MILLIS = 500;

  private static final long POLL_MILLIS = 50;
  private static final long POLL_MILLIS_PER_SHARD = 2;

  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final Views views;
  private final ViewReader reader;
  private final HeapBudget heap;
  private final Branch branch;
  private final Deadline deadline;

  private BranchLog(
      Catalog catalog,
      Clock clock,
      Router router,
      Views views,
      ViewReader reader,
      HeapBudget heap,
      Branch branch,
      Deadline deadline) {
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    this.views = views;
    this.reader = reader;
    this.heap = heap;
    this.branch = branch;
    this.deadline = deadline;
  }

  /**
   * A commit that a branch holds.
   *
   * @param shownBy the branch itself, or the parent from which a rebase has brought it
   */
  public record Found(CommitInfo commit, Branch shownBy) {}

  /** Opens logs on one lane. */
  public record Factory(
      Catalog catalog,
      Clock clock,
      Router router,
      Views views,
      ViewReader reader,
      HeapBudget heap) {
    BranchLog of(Branch branch, Deadline deadline) {
      return new BranchLog(catalog, clock, router, views, reader, heap, branch, deadline);
    }

    /** The commit with this stamp that the branch has made or inherits, without its changes. */
    public Found commit(Branch branch, long stamp, Deadline deadline) {
      return find(branch, stamp, deadline, log -> log.commit(stamp, false));
    }

    Found find(Branch branch, long stamp, Deadline deadline, Function<BranchLog, CommitInfo> read) {
      List<Branch> candidates = new ArrayList<>(List.of(branch));
      candidates.addAll(Rebases.broughtFrom(catalog.view(), branch, stamp));
      List<Failure> refusals = new ArrayList<>();
      for (Branch each : candidates) {
        try {
          return new Found(read.apply(ofMaker(each, stamp, deadline)), each);
        } catch (Failure failure) {
          // A mirror calls a stamp invalid that no sync has brought.
          if (!EnumSet.of(NOT_FOUND, EXPIRED, INVALID_ARGUMENT).contains(failure.kind())) {
            throw failure;
          }
          refusals.add(failure);
        }
      }
      throw refusals.getFirst();
    }

    /** The first page of the log of whichever branch had the stamp {@code until} as its own. */
    public LogPage newest(Branch branch, long since, long until, int limit, Deadline deadline) {
      LogRequest request = LogRequest.newBuilder().setSince(since).setLimit(limit).build();
      return ofMaker(branch, until, deadline).read(request, until);
    }

    BranchLog ofMaker(Branch heir, long stamp, Deadline deadline) {

      Branch holder = Rebases.holderOf(catalog.view(), heir, stamp);
      views.at(holder, stamp, deadline);
      CatalogView catalogView = catalog.view();
      Branch maker = Snapshots.branch(catalogView, holder.getId());
      while (maker.getParent() != 0 && stamp <= maker.getForkedAt()) {
        maker = Snapshots.branch(catalogView, maker.getParent());
      }
      return of(maker, deadline);
    }
  }

  CommitInfo commit(long stamp, boolean withChanges) {
    LogRequest request = LogRequest.newBuilder().setSince(stamp - 1).setFollow(withChanges).build();
    List<CommitInfo> found = read(request, stamp).getCommitsList();
    if (found.isEmpty()) {
      throw NOT_FOUND.because(
          "the branch has no commit with the stamp " + stamp + "; its log lists them");
    } else if (branch.getMirror()
        && PublishedStamps.lastUpTo(catalog.view(), row(), stamp - 1) == 0) {
      throw EXPIRED.because(
          "the mirror no longer has the snapshot before this sync; `diff` compares with an earlier one");
    }
    return found.getFirst();
  }

  LogPage list(LogRequest request) {
    long until =
        request.getUntil() == 0
            ? views.latest(branch, deadline).stamp()
            : views.at(branch, request.getUntil(), deadline).stamp();
    views.requireLiveAt(
        branch, until, request.getId().isEmpty() ? Keys.ROOT : request.getId(), deadline);
    CatalogView catalogView = catalog.view();
    Branch named = Rebases.namedAt(catalogView, branch, until);
    boolean beginsEarlier =
        request.getSince() != 0
            && Rebases.namedAfter(catalogView, named, request.getSince()).size() > 1;
    LogPage page = of(named).withCopiedMerges(request, until);
    if (page.hasRest() || named.getRebasedAt() == 0) {
      return page;
    }
    long earlier = named.getRebasedAt() - 1;
    return beginsEarlier
        ? page.toBuilder().setRest(request.toBuilder().setUntil(earlier)).build()
        : page.toBuilder().setEarlierUntil(earlier).build();
  }

  private LogPage withCopiedMerges(LogRequest request, long until) {
    LogPage page = read(request, until);
    Branch copy = copyOfBackup();
    if (!request.getId().isEmpty()
        || !(branch.getMirror() || branch.getRestoredAt() != 0 || copy != null)) {
      return page;
    }
    LogRequest fixed = request.toBuilder().setUntil(until).setLimit(limitOf(request)).build();
    View view = Snapshots.view(catalog.view(), row(), until);
    long own = MergeNotes.ownAfter(copy == null ? row() : copy);
    long copied =
        branch.getMirror()
            ? until
            : Math.max(branch.getRestoredAt(), copy == null ? 0 : branch.getForkedAt());
    return MergeNotes.addCopied(page, fixed, own, copied, view, reader, deadline);
  }

  /** A branch that was restored alone is a fork of its copy, whose merges are its own. */
  private @Nullable Branch copyOfBackup() {
    return catalog.view().branch(branch.getParent()) instanceof Branch parent
            && parent.getMirror()
            && Origins.isRestoring(parent.getName().split("/", 2)[0])
        ? parent
        : null;
  }

  private static int limitOf(LogRequest request) {
    long limit = Integer.toUnsignedLong(request.getLimit());
    return limit == 0 ? LIMIT_DEFAULT : (int) Math.min(limit, LIMIT_MAX);
  }

  /** A page ends where a rebase gave the name to another branch. */
  private LogPage readForward(LogRequest request, long until) {
    List<Branch> line = Rebases.namedAfter(catalog.view(), branch, request.getSince());
    return of(line.getFirst())
        .read(request, line.size() == 1 ? until : line.get(1).getRebasedAt() - 1);
  }

  private BranchLog of(Branch other) {
    return new BranchLog(catalog, clock, router, views, reader, heap, other, deadline);
  }

  LogPage follow(LogRequest request, JobGate pages) {
    if (request.getSince() == 0 || request.getUntil() != 0 || !request.getId().isEmpty()) {
      throw INVALID_ARGUMENT.because(
          "to follow a log, give a start, and neither an end nor an entity");
    } else if (!branch.getMirror()) {
      views.requirePast(request.getSince());
    }
    LogPage page = awaitCommits(request, pages);
    long reached = page.getRest().getSince();
    if (reached > request.getSince()) {
      views.requireLiveAt(branch, reached, Keys.ROOT, deadline);
    }
    return page;
  }

  private LogPage awaitCommits(LogRequest request, JobGate pages) {
    Deadline enough = deadline.halfWithin(FOLLOW_MILLIS);
    long pause =
        POLL_MILLIS + POLL_MILLIS_PER_SHARD * catalog.view().shardsOf(branch.getId()).size();
    for (LogRequest rest = request; ; ) {
      // Unlike a barrier, a read at the clock adds nothing to the shards' logs.
      long until = branch.getMirror() ? views.published(row()).stamp() : clock.now();
      LogRequest next = rest;
      LogPage page = pages.pass(branch.getId(), deadline, () -> readForward(next, until));
      if (page.getCommitsCount() > 0) {
        return page;
      }
      rest = page.getRest();
      router.lane().sleep(Math.clamp(enough.millisLeft(), 1, pause));
      if (enough.passed()) {
        return page;
      }
    }
  }

  private LogPage read(LogRequest request, long until) {
    views.requireWhole(branch, until, deadline);
    long asked = Longs.max(request.getSince(), branch.getForkedAt(), branch.getIdFreeSince());
    long since = Math.max(asked, keptSince());
    CommitsQuery.Builder query =
        CommitsQuery.newBuilder()
            .setLayer(branch.getId())
            .setSince(since)
            .setUntil(until)
            .setOldestFirst(request.getFollow())
            .setWithKeys(request.getFollow())
            .setBytes(PAGE_BYTES)
            .setLimit(limitOf(request));
    IndexedCommits found =
        since >= until
            ? none(since)
            : RebaseCommit.amongThose(branch, query, asStored -> find(request, asStored));
    long forgotten = Math.max(found.getForgottenUntil(), keptSince());
    if (request.getSince() != 0 && asked < forgotten) {
      throw EXPIRED.because(
          "the log is kept only above stamp %s, and may lack commits since %s; `diff` compares with a tag"
              .formatted(forgotten, request.getSince()));
    }
    List<IndexedCommit> commits =
        found.getCommitsList().stream()
            .filter(each -> each.getStamp() > forgotten)
            .filter(each -> !each.getMessage().equals(Limits.UPLOAD_MESSAGE))
            .toList();
    List<CommitInfo> described = describe(commits, request);
    LogPage.Builder page = LogPage.newBuilder();
    if (request.getFollow()) {
      page.addAllCommits(
          new CommitChanges(catalog, router, views, reader, heap, branch, deadline)
              .addTo(described, commits));
      boolean cut = page.getCommitsCount() < commits.size();
      long reached = cut ? page.getCommitsList().getLast().getStamp() : found.getReached();
      return page.setRest(request.toBuilder().setSince(reached)).build();
    } else if (found.getReached() > Math.max(since, forgotten)) {
      page.setRest(request.toBuilder().setUntil(found.getReached()));
    }
    return page.addAllCommits(described).build();
  }

  /** A backup has no log, and pruning folds the commits that are past retention. */
  private long keptSince() {
    CatalogView catalogView = catalog.view();
    return branch.getMirror()
        ? published().getFirst()
        : Math.max(
            branch.getRestoredAt(),
            Retention.keptSince(catalogView, branch.getId(), Ages.now(catalog, clock)));
  }

  private IndexedCommits find(LogRequest request, CommitsQuery.Builder query) {
    if (!request.getAuthor().isEmpty()) {
      Map<Integer, String> users = Tokens.usersByAuthor(catalog.refresh(deadline));
      query.addAllAuthors(Maps.filterValues(users, request.getAuthor()::equals).keySet());
      if (query.getAuthorsCount() == 0 || branch.getMirror()) {
        return none(request.getFollow() ? query.getUntil() : query.getSince());
      }
    }
    if (branch.getMirror()) {
      return syncs(request, query.build());
    }
    return request.getId().isEmpty()
        ? new LayerLog(router).read(query.build(), deadline)
        : new EntityLog(catalog.view(), router, reader, request.getId())
            .read(branch, query.build(), deadline);
  }

  private static IndexedCommits none(long reached) {
    return IndexedCommits.newBuilder().setReached(reached).build();
  }

  private IndexedCommits syncs(LogRequest request, CommitsQuery query) {
    if (!request.getId().isEmpty()) {
      throw INVALID_ARGUMENT.because(
          "the log of a mirror lists whole syncs; `history` follows one entity");
    }
    if (request.getFollow()
        && query.getSince() + 1 < query.getUntil()
        && !published().contains(query.getSince())) {
      throw EXPIRED.because(
          "the mirror has no snapshot at stamp " + query.getSince() + " to follow from");
    }
    NavigableSet<Long> stamps = published().subSet(query.getSince(), false, query.getUntil(), true);
    IndexedCommits.Builder found = none(query.getSince()).toBuilder();
    for (long stamp :
        Iterables.limit(request.getFollow() ? stamps : stamps.descendingSet(), query.getLimit())) {
      found.addCommitsBuilder().setStamp(stamp).setMoreKeys(true);
      found.setReached(request.getFollow() ? stamp : stampBefore(stamp));
    }
    return found.build();
  }

  private NavigableSet<Long> published() {
    NavigableSet<Long> stamps =
        new TreeSet<>(Lists.transform(row().getPublishedList(), Published::getStamp));
    stamps.add(views.published(row()).stamp());
    return stamps;
  }

  private Branch row() {
    return Snapshots.branch(catalog.view(), branch.getId());
  }

  /**
   * Whoever follows from a rebase's fork point has the parent's changes, and lacks the branch's.
   */
  private long stampBefore(long stamp, LogRequest request) {
    boolean fromForkPoint = request.getFollow() && request.getSince() == branch.getForkedAt();
    return fromForkPoint && stamp == branch.getRebasedAt()
        ? branch.getForkedAt()
        : stampBefore(stamp);
  }

  private long stampBefore(long stamp) {
    return branch.getMirror() ? requireNonNullElse(published().lower(stamp), stamp - 1) : stamp - 1;
  }

  private boolean knowsAuthorsOf(List<IndexedCommit> commits) {
    Map<Integer, String> users = Tokens.usersByAuthor(catalog.view());
    return commits.stream()
        .allMatch(each -> each.getAuthor() == 0 || users.containsKey(each.getAuthor()));
  }

  private List<CommitInfo> describe(List<IndexedCommit> commits, LogRequest request) {
    if (commits.isEmpty()) {
      return List.of();
    }
    // A token may be newer than this node's copy of the catalog.
    CatalogView catalogView =
        catalog.isInReach() || !knowsAuthorsOf(commits)
            ? catalog.refresh(deadline)
            : catalog.view();
    Map<Integer, String> users = Tokens.usersByAuthor(catalogView);
    LongUnaryOperator time =
        branch.getMirror()
            ? Stamps::firstUnixMicrosWith
            : new WallTimes(catalogView)::firstUnixMicrosWith;
    return commits.stream()
        .map(
            commit ->
                CommitInfo.newBuilder()
                    .setStamp(commit.getStamp())
                    .setStampBefore(stampBefore(commit.getStamp(), request))
                    .setUnixMicros(time.applyAsLong(commit.getStamp()))
                    .setAuthor(users.getOrDefault(commit.getAuthor(), ""))
                    .mergeFrom(MergeNotes.read(commit.getMessage()))
                    .build())
        .toList();
  }
}
