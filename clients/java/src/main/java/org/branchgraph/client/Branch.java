package org.branchgraph.client;

import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.branchgraph.api.AlterBranchRequest;
import org.branchgraph.api.Begin;
import org.branchgraph.api.BeginChangeRequest;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchRulesGrpc;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ChangeRuleRequest;
import org.branchgraph.api.ChangesGrpc;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.CommitRange;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.FindStampRequest;
import org.branchgraph.api.ForkRequest;
import org.branchgraph.api.HistoryRequest;
import org.branchgraph.api.LogRequest;
import org.branchgraph.api.MergeProgress;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.PrepareRequest;
import org.branchgraph.api.PrepareState;
import org.branchgraph.api.QueryBranch;
import org.branchgraph.api.Revision;
import org.branchgraph.api.Revisions;
import org.branchgraph.api.Rule;
import org.branchgraph.api.Selection;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.SnapshotsRequest;
import org.branchgraph.api.Tag;
import org.branchgraph.api.Ticket;
import org.branchgraph.api.Violations;
import org.branchgraph.pump.Inspector;
import org.branchgraph.pump.Remote;
import org.jspecify.annotations.Nullable;

/**
 * A branch of the graph. May be shared between threads. Once the branch is deleted, calls throw
 * {@link NotFoundException}, whatever has taken its name.
 */
public final class Branch {
  private final Database database;
  private final BranchInfo info;
  private final Route route;
  private final String message;

  Branch(Database database, BranchInfo info, Route route) {
    this(database, info, route, "");
  }

  private Branch(Database database, BranchInfo info, Route route, String message) {
    this.message = message;
    this.database = database;
    this.info = info;
    this.route = route;
  }

  /** The client that this handle belongs to. */
  public Database database() {
    return database;
  }

  public String name() {
    return info.getName();
  }

  /** Stands for this branch and no other, wherever a call takes the name of an existing branch. */
  public String ref() {
    return info.getRef();
  }

  /** Names the branch on the wire, together with its generation. */
  public int id() {
    return info.getId();
  }

  /** The name of the branch that this one was forked from. */
  public Optional<String> parent() {
    return Optional.of(info.getParent()).filter(name -> !name.isEmpty());
  }

  /** The user who forked it, if one is known. */
  public Optional<String> owner() {
    return Optional.of(info.getOwner()).filter(user -> !user.isEmpty());
  }

  /** The parent's stamp that this branch began with, or 0 if it is no fork. */
  public long forkedAt() {
    return info.getForkedAt();
  }

  /** All that was known of the branch when this object was made. */
  public BranchInfo info() {
    return info;
  }

  /**
   * A handle on the same branch whose commits have this message, merges from or into it included.
   */
  public Branch withMessage(String text) {
    return new Branch(database, info, route, Values.text("the message", text));
  }

  /** Begins a transaction. Nothing is sent before its first read or its commit. */
  public Transaction transaction(Isolation isolation) {
    return begin(level(isolation).setSteady(true), false);
  }

  /** Begins a transaction whose snapshot holds this stamp, such as another client's commit. */
  public Transaction transactionAfter(Isolation isolation, long stamp) {
    return begin(level(isolation).setSteady(true).setAfter(checked(stamp)), false);
  }

  /** Begins a read-only transaction on the past. {@link #stampOf} finds stamps. */
  public Transaction transactionAt(long stamp) {
    return begin(Begin.newBuilder().setAt(checked(stamp)), false);
  }

  /**
   * Runs a function in a transaction and commits. After a conflict, or the loss of the node before
   * the commit, the function runs again, so it should have no other effects.
   */
  public <T extends @Nullable Object> T run(Isolation isolation, Function<Transaction, T> work) {
    return runner(isolation).run(work);
  }

  public <T extends @Nullable Object> CompletableFuture<T> runAsync(
      Isolation isolation, Function<Transaction, CompletableFuture<T>> work) {
    var result = new CompletableFuture<T>();
    runner(isolation).runAsync(work, result);
    return result;
  }

  /**
   * Runs a Cypher query as one transaction, and again after a conflict, as {@link #run} does. One
   * that writes has committed when this returns.
   */
  public QueryResult query(Query query) {
    Isolation isolation = Objects.requireNonNullElse(query.isolation, Isolation.STRONG);
    long at = query.when == null ? 0 : stampOf(query.when);
    // A reader at a steady stamp meets no conflict. A writer that has met one must move on.
    QueryResult result =
        new Runner(
                lessons ->
                    begin(
                        level(isolation)
                            .setAt(at)
                            .mergeFrom(lessons)
                            .setSteady(lessons.getRetries() == 0),
                        true),
                database.config().timeout().toNanos(),
                false)
            .retrying(transaction -> QueryCursor.alone(transaction, query));
    return result.warningBy(change -> query(change.apply(query.warnings().at(result.stamp()))));
  }

  /** For a query across branches. */
  QueryBranch member(@Nullable String when) {
    return QueryBranch.newBuilder()
        .setBranch(route.branch.id())
        .setGeneration(route.branch.generation())
        .setOwnLast(route.ownLast())
        .setAt(when == null ? 0 : stampOf(when))
        .build();
  }

  public QueryResult query(String text, Map<String, ? extends @Nullable Object> parameters) {
    return query(Query.of(text, parameters));
  }

  /** Begins a file of any size, which {@link FileOutput#commit} makes the entity's content. */
  public FileOutput createFile(String id) {
    return new FileOutput(this, id);
  }

  /** Opens a file, or any entity's content, with every commit acknowledged so far. */
  public FileInput openFile(String id) {
    return openFile(id, latestStamp());
  }

  public FileInput openFile(String id, long at) {
    return new FileInput(this, id, at);
  }

  /** Reads an entity and its outgoing links weakly, in one request. */
  public Optional<LinkedEntity> read(String id, boolean content) {
    return Futures.await(() -> readAsync(id, content));
  }

  public CompletableFuture<Optional<LinkedEntity>> readAsync(String id, boolean content) {
    var conversation =
        new Conversation(database, route, level(Isolation.WEAK).setSteady(true), false);
    return conversation
        .linkedReads(request -> conversation.exchange(List.of(), request), content)
        .once(Edits.id(id), conversation::leave);
  }

  /** Forks a branch that holds every commit acknowledged so far. */
  public Branch fork(String name) {
    return forkMany(List.of(name)).get(0);
  }

  public Branch fork(String name, long at) {
    return forkMany(List.of(name), checked(at), Duration.ZERO).get(0);
  }

  /** Makes all the forks at one stamp, or none. */
  public List<Branch> forkMany(List<String> names) {
    return forkMany(names, 0, Duration.ZERO);
  }

  /**
   * Makes all the forks at one stamp, or none.
   *
   * @param at the stamp, or 0 for now
   * @param timeToLive after which the forks are deleted, or zero for never
   */
  public List<Branch> forkMany(List<String> names, long at, Duration timeToLive) {
    return forkMany(names, at, timeToLive, false);
  }

  /**
   * As {@link #forkMany(List, long, Duration)}.
   *
   * @param allowClockLeap for admins: if this is a mirror whose stamp lies in the future, the
   *     cluster's clock leaps there, for good
   */
  public List<Branch> forkMany(
      List<String> names, long at, Duration timeToLive, boolean allowClockLeap) {
    return forkMany(names, Map.of(), at, timeToLive, allowClockLeap);
  }

  /** Makes all the forks at one stamp, or none, each with the labels under its name. */
  public List<Branch> forkMany(Map<String, Map<String, String>> labels) {
    return forkMany(List.copyOf(labels.keySet()), labels, 0, Duration.ZERO, false);
  }

  /** With all options, and by name the labels of those forks that get any. */
  public List<Branch> forkMany(
      List<String> names,
      Map<String, Map<String, String>> labels,
      long at,
      Duration timeToLive,
      boolean allowClockLeap) {
    var request =
        ForkRequest.newBuilder()
            .setAllowClockLeap(allowClockLeap)
            .setParent(id())
            .setParentGeneration(info.getGeneration())
            .setAt(at);
    names.forEach(name -> request.addNames(Values.text("a branch's name", name)));
    request.setTtlMillis(Edits.timeToLiveMillis(timeToLive)).putAllLabels(Labels.ofForks(labels));
    var method =
        request.getLabelsCount() == 0
            ? BranchesGrpc.getForkMethod()
            : BranchesGrpc.getForkWithLabelsMethod();
    return database.call(method, request.build()).getBranchesList().stream()
        .map(database::branch)
        .toList();
  }

  /** The branch's labels as they are now, by name. */
  public SortedMap<String, String> labels() {
    return new TreeMap<>(database.call(BranchesGrpc.getGetLabelsMethod(), named()).getLabelsMap());
  }

  /** For its owner or an admin. Null removes a label, and those that are not named stay. */
  public void setLabels(Map<String, ? extends @Nullable String> labels) {
    database.call(BranchesGrpc.getSetLabelsMethod(), Labels.change(ref(), labels));
  }

  /**
   * Waits until what this branch's newest forks inherit is in the cluster's memory. Call it between
   * making many forks and starting a heavy load on them.
   *
   * @param incoming also for traversals of incoming links
   * @param outgoing and for those of outgoing ones
   */
  public PrepareState prepare(boolean incoming, boolean outgoing) {
    var request =
        PrepareRequest.newBuilder().setName(ref()).setIncoming(incoming).setOutgoing(outgoing);
    PrepareState state;
    do {
      state = database.call(BranchesGrpc.getPrepareMethod(), request.build());
    } while (state.getUnderWay());
    return state;
  }

  /** For an admin: keeps this branch's past for longer. Zero returns to the cluster's retention. */
  public void setRetention(Duration retention) {
    database.setRetention(ref(), retention);
  }

  /** Has the branch deleted this long from now, or never if it is zero. */
  public void setTimeToLive(Duration timeToLive) {
    alter(AlterBranchRequest.newBuilder().setTtlMillis(Edits.timeToLiveMillis(timeToLive)));
  }

  /** Lets only these users write the branch. An empty list lifts the protection. */
  public void protect(List<String> writers) {
    var users = AlterBranchRequest.Writers.newBuilder().addAllUsers(writers);
    alter(AlterBranchRequest.newBuilder().setWriters(users));
  }

  /** For an admin: from now on, a merge or pick that adds a violation of the rule is refused. */
  public void createRule(Rule rule) {
    var request = ChangeRuleRequest.newBuilder().setBranch(ref()).setCreate(rule);
    database.call(BranchRulesGrpc.getChangeRuleMethod(), request.build());
  }

  /** For an admin. */
  public void dropRule(String name) {
    var request = ChangeRuleRequest.newBuilder().setBranch(ref());
    request.setDrop(Values.text("a rule's name", name));
    database.call(BranchRulesGrpc.getChangeRuleMethod(), request.build());
  }

  public List<Rule> rules() {
    return database.call(BranchRulesGrpc.getListRulesMethod(), named()).getRulesList();
  }

  /** What breaks the rules now. It may read all of the branch. */
  public Violations checkRules(Duration timeout) {
    return database.call(BranchRulesGrpc.getCheckRulesMethod(), named(), timeout);
  }

  /** Keeps the present state readable under a name, beyond retention, and returns its stamp. */
  public long tag(String name) {
    return database.call(BranchesGrpc.getCreateTagMethod(), tagNamed(name).build()).getStamp();
  }

  public void tag(String name, long at) {
    database.call(BranchesGrpc.getCreateTagMethod(), tagNamed(name).setStamp(checked(at)).build());
  }

  public void deleteTag(String name) {
    database.call(BranchesGrpc.getDeleteTagMethod(), tagNamed(name).build());
  }

  /** The stamps of this branch's tags, by name. */
  public Map<String, Long> tags() {
    Map<String, Long> tags = new LinkedHashMap<>();
    for (Tag tag : database.call(BranchesGrpc.getListTagsMethod(), named()).getTagsList()) {
      tags.put(tag.getName(), tag.getStamp());
    }
    return tags;
  }

  /** The stamp for a tag's name, an ISO 8601 time with a zone, or a stamp in digits. */
  public long stampOf(String when) {
    var request = FindStampRequest.newBuilder().setBranch(ref());
    request.setWhen(Values.text("a tag or time", when));
    return database.call(BranchesGrpc.getFindStampMethod(), request.build()).getStamp();
  }

  public long stampOf(Instant time) {
    return stampOf(time.toString());
  }

  /** A stamp whose snapshot holds every commit acknowledged so far. */
  public long latestStamp() {
    return latest().getStamp();
  }

  /** A hash of the visible state, equal for equal graphs on any cluster. */
  public Inspector.Digest digest() {
    return database.inspector().digests(List.of(ref()), 0).values().iterator().next();
  }

  /** Hands over what differs, with this branch as "before" and the other as "after". */
  public void diff(Branch other, Consumer<DiffPage> pages) {
    diff(other, Selection.getDefaultInstance(), pages);
  }

  /** As the other, for some types or props. */
  public void diff(Branch other, Selection only, Consumer<DiffPage> pages) {
    database.requireSameCluster(other.database);
    database.inspector().diff(latest(), other.latest(), only, pages);
  }

  /** What a merge of the other would be asked to bring. Returns its stamp, to merge just that. */
  public long diffFromBase(Branch other, Selection only, Consumer<DiffPage> pages) {
    database.requireSameCluster(other.database);
    Snapshot source = other.latest();
    database.inspector().review(source, latest(), only, pages);
    return source.getStamp();
  }

  /**
   * Merges this branch's changes into another, in one commit. If there are conflicts and neither
   * side is preferred, nothing changes: the result lists them, and its stamp is 0.
   */
  public MergeResult mergeInto(Branch target, MergeRequest.Side prefer) {
    return mergeInto(target, MergeRequest.newBuilder().setPrefer(prefer).build());
  }

  /** With any of a request's options, such as {@code only} or {@code dry_run}. */
  public MergeResult mergeInto(Branch target, MergeRequest options) {
    return mergeInto(target, ref(), options);
  }

  /** Merges this branch as it was at the stamp. A later merge brings the rest. */
  public MergeResult mergeInto(Branch target, long at, MergeRequest options) {
    return mergeInto(target, ref() + "@" + checked(at), options);
  }

  private MergeResult mergeInto(Branch target, String source, MergeRequest options) {
    database.requireSameCluster(target.database);
    var request =
        MergeRequest.newBuilder().setMessage(message).mergeFrom(options).setSource(source);
    request.setRequestId(Database.newRequestId());
    return target.takeMerge(request.build(), progress -> {});
  }

  /** Merges into this branch. The merge counts as one of the client's own commits. */
  MergeResult takeMerge(MergeRequest request, Consumer<MergeProgress> progress) {
    Ticket ticket =
        database.call(
            ChangesGrpc.getBeginChangeMethod(),
            BeginChangeRequest.getDefaultInstance(),
            Remote.PATIENCE);
    MergeResult result =
        Database.merge(
            database::call,
            MergeRequest.newBuilder()
                .setBegunIn(ticket.getVersion())
                .setMessage(message)
                .mergeFrom(request)
                .setTarget(ref())
                .build(),
            progress);
    route.committed(result.getStamp());
    return result;
  }

  /**
   * Undoes the commits from the first stamp up to the last by a new one. Conflicts are as in {@link
   * #mergeInto}, whose options can say this and the next three calls too.
   *
   * @throws InvalidArgumentException if the range is an import's, and others committed within it.
   *     To undo theirs too, pass a request with {@code revert_all} to {@link #mergeInto}.
   */
  public MergeResult revert(long first, long last, MergeRequest.Side prefer) {
    return mergeInto(
        this, MergeRequest.newBuilder().setRevert(range(first, last)).setPrefer(prefer).build());
  }

  /** Makes one commit, after which the branch is exactly as it was at the stamp. */
  public MergeResult reset(long to) {
    return mergeInto(this, MergeRequest.newBuilder().setResetTo(to).build());
  }

  /** Applies one commit to another branch. A later merge still brings the others. */
  public MergeResult cherryPick(long stamp, Branch into, MergeRequest.Side prefer) {
    return mergeInto(
        into, MergeRequest.newBuilder().setPick(range(stamp, stamp)).setPrefer(prefer).build());
  }

  /**
   * What a rebase did.
   *
   * @param branch the one that has the name now: the old one, if conflicts have stopped it
   */
  public record Rebased(Branch branch, MergeResult result) {}

  /**
   * Moves the branch's own changes onto its parent. A new branch takes its name and tags, and this
   * one is deleted.
   *
   * @param at the parent's stamp, or 0 for now
   */
  public Rebased rebase(long at, MergeRequest.Side prefer) {
    MergeResult result =
        mergeInto(this, MergeRequest.newBuilder().setRebaseAt(at).setPrefer(prefer).build());
    try {
      Branch heir = result.getRebased().isEmpty() ? this : database.branch(result.getRebased());
      heir.route.committed(result.getStamp());
      return new Rebased(heir, result);
    } catch (UnavailableException e) {
      // That would say that nothing has changed.
      throw new OutcomeUnknownException(
          "'" + name() + "' was rebased; look its name up again. Cause: " + e.getMessage(), null);
    }
  }

  /** The branch's own commits within retention, newest first. */
  public Stream<CommitInfo> log() {
    return log(LogRequest.getDefaultInstance());
  }

  /** With any of a request's filters. Its limit is that of each page. */
  public Stream<CommitInfo> log(LogRequest filters) {
    return commits().read(filters);
  }

  /** Each commit above the stamp: once, oldest first, and without end. It waits out any outage. */
  public Stream<CommitInfo> watch(long after) {
    return log(
        LogRequest.newBuilder()
            .setSince(checked(after))
            .setFollow(true)
            .setLimit(Integer.MAX_VALUE)
            .build());
  }

  /** A commit that the branch has made or inherits. */
  public CommitInfo commit(long stamp) {
    return commits().commit(stamp);
  }

  /** Hands over what the commit changed. */
  public void changes(CommitInfo commit, Consumer<DiffPage> pages) {
    commits().changes(commit, pages);
  }

  /** The stored changes to an entity's type, props and content, newest first. */
  public Stream<Revision> history(String id) {
    var request = HistoryRequest.newBuilder().setBranch(ref()).setId(Edits.id(id));
    return Page.lazily(() -> revisions(request));
  }

  @Override
  public String toString() {
    return name();
  }

  private BranchName named() {
    return BranchName.newBuilder().setName(ref()).build();
  }

  private CommitLog commits() {
    return new CommitLog(database, ref());
  }

  private static CommitRange range(long first, long last) {
    return CommitRange.newBuilder().setFirst(first).setLast(last).build();
  }

  private Snapshot latest() {
    var request = SnapshotsRequest.newBuilder().addBranches(ref()).build();
    return database.call(CompareGrpc.getSnapshotsMethod(), request).getSnapshots(0).getSnapshot();
  }

  private CompletableFuture<Page<Revision>> revisions(HistoryRequest.Builder request) {
    Revisions page = database.call(CompareGrpc.getHistoryMethod(), request.build());
    page.getRevisionsList().forEach(revision -> request.setBefore(revision.getStamp()));
    return CompletableFuture.completedFuture(
        new Page<>(page.getRevisionsList(), page.getMore() ? () -> revisions(request) : null));
  }

  private Transaction begin(Begin.Builder begin, boolean rerunnable) {
    return new Transaction(
        new Conversation(database, route, begin.setMessage(message), rerunnable));
  }

  private Runner runner(Isolation isolation) {
    return new Runner(
        lessons -> begin(level(isolation).mergeFrom(lessons), true),
        database.config().timeout().toNanos(),
        isolation == Isolation.STRONG);
  }

  private void alter(AlterBranchRequest.Builder change) {
    database.call(BranchesGrpc.getAlterBranchMethod(), change.setName(ref()).build());
  }

  private Tag.Builder tagNamed(String name) {
    return Tag.newBuilder().setBranch(ref()).setName(Values.text("a tag's name", name));
  }

  private static Begin.Builder level(Isolation isolation) {
    return Begin.newBuilder().setStrong(isolation == Isolation.STRONG);
  }

  /** On the wire 0 means "now", which a caller who gives a stamp does not. */
  private static long checked(long stamp) {
    if (stamp <= 0) {
      throw new InvalidArgumentException(stamp + " is no stamp; use one that a commit returned");
    }
    return stamp;
  }
}
