package org.branchgraph.client;

import com.google.common.base.Ticker;
import com.google.common.collect.ImmutableSet;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.branchgraph.api.ActivitiesGrpc;
import org.branchgraph.api.ActivityReport;
import org.branchgraph.api.ActivityRequest;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchList;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CarrierGrpc;
import org.branchgraph.api.ChangeFields;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.Commit;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.DeleteBranchesRequest;
import org.branchgraph.api.ListBranchesRequest;
import org.branchgraph.api.ListQuotasRequest;
import org.branchgraph.api.LoadsGrpc;
import org.branchgraph.api.MergeProgress;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.SetQuotaRequest;
import org.branchgraph.api.SetRetentionRequest;
import org.branchgraph.api.SettingsGrpc;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.api.SyncTargetGrpc;
import org.branchgraph.api.TablePage;
import org.branchgraph.api.TableRequest;
import org.branchgraph.api.UsageReport;
import org.branchgraph.api.UsageRequest;
import org.branchgraph.api.UserQuota;
import org.branchgraph.pump.Inspector;
import org.branchgraph.pump.Merger;
import org.branchgraph.pump.Remote;
import org.branchgraph.pump.Workers;

/**
 * A client of one cluster. It connects when first used, and may be shared between threads.
 *
 * <pre>{@code
 * try (Database db = Database.connect(Path.of("client.json"));
 *     Transaction tx = db.branch("main").transaction(Isolation.STRONG)) {
 *   tx.create("reach/1", "Reach", Map.of("flow", 3.5));
 *   tx.link("root", "contains", "reach/1");
 *   long stamp = tx.commit();
 * }
 * }</pre>
 */
public final class Database implements AutoCloseable {
  /** A sync or backup always has calls under way, so every crash hits some. */
  private static final ImmutableSet<String> CHUNK_SERVICES =
      ImmutableSet.of(
          SyncSourceGrpc.SERVICE_NAME,
          SyncTargetGrpc.SERVICE_NAME,
          CarrierGrpc.SERVICE_NAME,
          LoadsGrpc.SERVICE_NAME);

  private static final int INSPECTOR_THREADS = 8;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Config config;
  private final Ticker retryClock;
  private final long timeoutNanos;
  private final Loops loops;
  private final List<Nodes> pools;
  private final Map<BranchKey, Route> routes = new ConcurrentHashMap<>();
  private final LinkCache links = new LinkCache();
  private final long clientId = RANDOM.nextLong();
  private final AtomicLong sequence = new AtomicLong();

  private Database(Config config) {
    this(config, Ticker.systemTicker());
  }

  /**
   * @param retryClock decides when a call stops trying; never behind {@link System#nanoTime}
   */
  Database(Config config, Ticker retryClock) {
    this(config, retryClock, new ShutOutList());
  }

  private Database(Config config, Ticker retryClock, ShutOutList shutOut) {
    this.config = config;
    this.retryClock = retryClock;
    this.timeoutNanos = config.timeout().toNanos();
    this.loops = new Loops(config.nodes().size() * config.streams());
    this.pools =
        Stream.generate(() -> new Nodes(config, loops::next, this::heardOf, shutOut))
            .limit(config.streams())
            .toList();
  }

  private void heardOf(String address) {
    pools.forEach(pool -> pool.named(address));
  }

  /** Connects with the {@code client.json} that {@code $BRANCHGRAPH_CONFIG} names. */
  public static Database connect() {
    String file = System.getenv("BRANCHGRAPH_CONFIG");
    if (file == null || file.isEmpty()) {
      throw new InvalidArgumentException("set BRANCHGRAPH_CONFIG, or pass a client.json");
    }
    return connect(Path.of(file));
  }

  public static Database connect(Path clientJson) {
    return connect(Config.load(clientJson));
  }

  public static Database connect(Config config) {
    var database = new Database(config);
    database.pools.get(0).prepare();
    return database;
  }

  public Config config() {
    return config;
  }

  /** Looks a branch up. Keep the result: each look-up is a call. */
  public Branch branch(String name) {
    Futures.requireMayBlock();
    Attempts attempts = newAttempts();
    while (true) {
      BranchInfo info =
          send(BranchesGrpc.getGetBranchMethod(), named(name), attempts, new AtomicBoolean());
      if (!info.getUnconfirmed() || !attempts.wantsFresh()) {
        return branch(info);
      }
      attempts.lastIsCutOff(info.getPartnersList());
    }
  }

  /** The branch that a reply describes, without a call. */
  public Branch branch(BranchInfo info) {
    var key = new BranchKey(info.getId(), info.getGeneration());
    Route route = routes.computeIfAbsent(key, same -> new Route(key, info.getBestNode()));

    pools.forEach(pool -> pool.introduce(info.getBestNode(), info.getPartnersList()));
    return new Branch(this, info, route);
  }

  public List<Branch> branches() {
    return list(false);
  }

  /**
   * The branches that match a name or glob and have all these labels, by name. The {@link
   * Branch#info} of each has its labels.
   */
  public List<Branch> branches(String glob, Map<String, String> where) {
    return branches(List.of(glob), where);
  }

  /** As the other, for several names, globs or {@linkplain Branch#ref refs}, in their order. */
  public List<Branch> branches(List<String> globs, Map<String, String> where) {
    List<Branch> all = list(true);
    return globs.stream()
        .flatMap(glob -> BranchesQuery.matching(glob, all).stream())
        .distinct()
        .filter(branch -> Labels.include(branch, where))
        .toList();
  }

  private List<Branch> list(boolean withLabels) {
    List<Branch> branches = new ArrayList<>();
    String cursor = "";
    do {
      var request =
          ListBranchesRequest.newBuilder().setCursor(cursor).setWithLabels(withLabels).build();
      BranchList page = call(BranchesGrpc.getListBranchesMethod(), request);
      page.getBranchesList().forEach(info -> branches.add(branch(info)));
      cursor = page.getCursor();
    } while (!cursor.isEmpty());
    return branches;
  }

  /** Deletes a branch and frees its name. Its forks are unharmed. */
  public void deleteBranch(String name) {
    call(BranchesGrpc.getDeleteBranchMethod(), named(name));
  }

  /** Deletes up to 20,000 branches, all or none. Those that are gone already are no error. */
  public void deleteBranches(List<String> names) {
    call(
        BranchesGrpc.getDeleteBranchesMethod(),
        DeleteBranchesRequest.newBuilder().addAllNames(names).build());
  }

  /** For an admin. */
  public void setQuota(SetQuotaRequest quota) {
    call(SettingsGrpc.getSetQuotaMethod(), quota);
  }

  /** For an admin: the default, and each user who has a quota or a branch. */
  public List<UserQuota> quotas() {
    return call(SettingsGrpc.getListQuotasMethod(), ListQuotasRequest.getDefaultInstance())
        .getQuotasList();
  }

  /** For an admin: changes how long the cluster keeps the past. */
  public void setRetention(Duration retention) {
    setRetention("", retention);
  }

  void setRetention(String branch, Duration retention) {
    var request =
        SetRetentionRequest.newBuilder().setBranch(branch).setMillis(retention.toMillis());
    call(SettingsGrpc.getSetRetentionMethod(), request.build());
  }

  /** The ref of another cluster's branch would name one of this cluster's here. */
  void requireSameCluster(Database other) {
    if (!other.equals(this) && !other.clusterId().equals(clusterId())) {
      throw new InvalidArgumentException(
          "the branches are on two clusters; sync one of them, and use its mirror");
    }
  }

  private String clusterId() {
    return call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance()).getClusterId();
  }

  /** Brings back the most recently deleted branch of this name, within retention. */
  public Branch undeleteBranch(String name) {
    return branch(call(BranchesGrpc.getUndeleteBranchMethod(), named(name)));
  }

  /** For an admin: has a deleted branch erased now, to free its space. Nothing brings it back. */
  public void purgeBranch(String name) {
    call(BranchesGrpc.getPurgeBranchMethod(), named(name));
  }

  /**
   * Runs a Cypher query that only reads on each of many branches. The first column is {@code
   * branch}. The rows of one branch come together, and from one snapshot. But see {@link
   * Query#across}. That and a {@link Query#scan} throw if a branch is deleted or rebased meanwhile.
   *
   * @param branches names, globs or {@linkplain Branch#ref refs}
   */
  public QueryResult query(List<String> branches, Query query) {
    return query(branches, Map.of(), query);
  }

  /** As the other, on those of the branches that have all these labels. */
  public QueryResult query(List<String> branches, Map<String, String> where, Query query) {
    return BranchesQuery.run(select(branches, where), query);
  }

  /**
   * As {@link #branches(List, Map)}, for a job that must not pass over a slip.
   *
   * @throws NotFoundException if a name or glob matches nothing, or no match has the labels
   */
  public List<Branch> select(List<String> globs, Map<String, String> where) {
    return BranchesQuery.select(list(!where.isEmpty()), globs, where);
  }

  /**
   * Reads the same entities in many branches. The rows of one branch come from one snapshot.
   *
   * @param branches names, globs or {@linkplain Branch#ref refs}
   * @param props the props to read, or none for all
   */
  public List<Row> table(List<String> branches, List<String> ids, List<String> props) {
    var request = TableRequest.newBuilder().addAllBranches(branches).addAllProps(props);
    ids.forEach(id -> request.addIds(Edits.id(id)));
    List<Row> rows = new ArrayList<>();
    do {
      TablePage page = call(CompareGrpc.getTableMethod(), request.build());
      page.getRowsList().forEach(row -> rows.add(Row.of(row)));
      request.setCursor(page.getCursor());
    } while (!request.getCursor().isEmpty());
    return rows;
  }

  /** The open transactions and the calls under way, of one user or, with "", of all. */
  public ActivityReport activity(String user) {
    return call(
        ActivitiesGrpc.getListActivityMethod(), ActivityRequest.newBuilder().setUser(user).build());
  }

  /** Ends the work with an id that {@link #activity} lists, and returns it if it could. */
  public ActivityReport cancel(String id) {
    return call(ActivitiesGrpc.getCancelMethod(), ActivityRequest.newBuilder().setId(id).build());
  }

  /** As {@link #cancel}, for all that a user is doing. */
  public ActivityReport cancelUser(String user) {
    return call(
        ActivitiesGrpc.getCancelMethod(), ActivityRequest.newBuilder().setUser(user).build());
  }

  /** What each user has used over the last so long, and the slowest requests. */
  public UsageReport usage(Duration since) {
    return usage(UsageRequest.newBuilder().setMillis(since.toMillis()).build());
  }

  /** The same, with only some of the slowest requests. */
  public UsageReport usage(UsageRequest request) {
    UsageReport report = call(ActivitiesGrpc.getGetUsageMethod(), request);
    if (!report.getNarrowed()
        && !request.toBuilder().clearMillis().build().toByteString().isEmpty()) {
      throw new InvalidArgumentException("filters for `slow` need nodes of release 0.6.0");
    }
    return report;
  }

  /** Digests, compares and checks branches, at any stamps, several pages at a time. */
  public Inspector inspector() {
    Workers threads = Workers.threads(INSPECTOR_THREADS);
    return new Inspector(
        this::call,
        new Workers() {
          @Override
          public int count() {
            return INSPECTOR_THREADS;
          }

          @Override
          public <T> void forEach(List<T> items, Consumer<T> task) {
            // The calls run on other threads, but this one waits for them.
            Futures.requireMayBlock();
            threads.forEach(items, task);
          }
        });
  }

  /**
   * Makes any unary call of the API. While the timeout lasts, it is sent again to another node if
   * one is lost or unavailable. A change to the catalog is given an id and a ticket, so it acts
   * once.
   *
   * @throws OutcomeUnknownException if a call that the API does not declare idempotent was sent and
   *     not answered, and so may have taken effect
   */
  public <Q, R> R call(MethodDescriptor<Q, R> method, Q request) {
    return call(method, request, config.timeout());
  }

  public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    return callAt("", method, request, timeout);
  }

  /**
   * As {@link #call}, but an idempotent call goes to the node with this address if that is well.
   */
  public <Q, R> R callAt(
      String address, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    Futures.requireMayBlock();
    var attempts = newAttempts(timeout.toNanos());
    if (method.isIdempotent() && CHUNK_SERVICES.contains(method.getServiceName())) {
      attempts.outlastCrashes();
    }
    if (!method.isIdempotent() && request instanceof Message fields && ChangeFields.areIn(fields)) {
      return CatalogChange.make(this, method, request, attempts);
    }
    var unanswered = new AtomicBoolean();
    try {
      return send(address, method, request, attempts, unanswered);
    } catch (BranchgraphException e) {
      // Whatever a later try is told, the unanswered one may have been told otherwise.
      throw unanswered.get()
          ? new OutcomeUnknownException(
              "the change may have been made; look first. Cause: " + e.getMessage(), null)
          : e;
    }
  }

  /**
   * Learns the fate of a change to the catalog that another process began.
   *
   * @param change as the message of its {@link OutcomeUnknownException} names it
   * @return as {@link OutcomeUnknownException#resolve}
   */
  public OptionalLong resolve(String change) {
    return OutcomeUnknownException.outcome(CatalogChange.named(this, change).resolve());
  }

  /** Sets {@code unanswered} if a copy that is not idempotent may still act, or may have. */
  <Q, R> R send(
      MethodDescriptor<Q, R> method, Q request, Attempts attempts, AtomicBoolean unanswered) {
    return send("", method, request, attempts, unanswered);
  }

  private <Q, R> R send(
      String hint,
      MethodDescriptor<Q, R> method,
      Q request,
      Attempts attempts,
      AtomicBoolean unanswered) {
    while (true) {
      Node node = null;
      boolean changeSent = false;
      try {
        node = attempts.next(hint);
        if (!method.isIdempotent()) {
          node.awaitGreeting(attempts.deadline(), attempts.patience());
          changeSent = true;
        }
        attempts.sentOn(node.session());
        long deadline = method.isIdempotent() ? attempts.unaryDeadline() : attempts.deadline();
        return node.call(method, request, deadline, attempts.patience());
      } catch (NotOfferedException e) {
        if (node == null || !attempts.passOver(node)) {
          throw e;
        }
        continue;
      } catch (BranchgraphException e) {
        if (node != null && e instanceof NodeLostException) {
          attempts.avoidIfStalled(node);
        }
        if (changeSent && (e instanceof NodeLostException || pools.get(0).isClosed())) {
          unanswered.set(true);
        }
        if (node == null
            || !(e instanceof UnavailableException && attempts.failed(node))
            || Thread.currentThread().isInterrupted()) {
          throw attempts.explained(e);
        }
        attempts.noteRefusal(node, e);
      }
      attempts.pause().join();
      UnavailableException harm = attempts.harm();
      if (harm != null) {
        throw harm;
      }
    }
  }

  /** As {@link Branch#mergeInto}, with all options. The request must have a random id. */
  public MergeResult merge(MergeRequest request, Consumer<MergeProgress> progress) {
    return branch(request.getTarget()).takeMerge(request, progress);
  }

  static MergeResult merge(Remote remote, MergeRequest request, Consumer<MergeProgress> progress) {
    var underWay = new AtomicBoolean();
    MergeResult result;
    try {
      result =
          Merger.merge(
              remote,
              request.toBuilder().setTakesRefusal(true).build(),
              progress.andThen(unused -> underWay.set(true)));
    } catch (UnavailableException | DeniedException e) {
      // A token that has been revoked is not told how its merge ended.
      throw underWay.get()
          ? new OutcomeUnknownException(
              "the merge may have finished, or may still; run it again. Cause: " + e.getMessage(),
              null)
          : e;
    }
    if (!result.getRefusal().isEmpty()) {
      throw new UnavailableException(result.getRefusal());
    }
    return result;
  }

  /** Ends all open transactions. A commit still under way gets an unknown outcome. */
  @Override
  public void close() {
    pools.forEach(Nodes::close);
    loops.close();
  }

  /**
   * Asks for an outcome, if need be through a client of its own: {@code try} closes this one before
   * its {@code catch} runs.
   */
  <T> CompletableFuture<T> evenIfClosed(Function<Database, CompletableFuture<T>> question) {
    Nodes pool = pools.get(0);
    if (!pool.isClosed()) {
      return question.apply(this);
    }
    var standIn =
        new Database(
            new Config(
                pool.addresses(),
                config.token(),
                config.ca(),
                config.pinned(),
                config.timeout(),
                1),
            retryClock,
            pool.shutOut());
    return question
        .apply(standIn)
        .whenCompleteAsync((outcome, error) -> standIn.close(), Futures.RETRIES);
  }

  Attempts newAttempts() {
    return newAttempts(timeoutNanos);
  }

  Attempts newAttempts(long nanos) {
    Nodes pool = pools.get(ThreadLocalRandom.current().nextInt(pools.size()));
    return new Attempts(pool, pools.get(0), retryClock, nanos);
  }

  LinkCache links() {
    return links;
  }

  long nextSequence() {
    return sequence.incrementAndGet();
  }

  void nameCommit(Commit.Builder commit) {
    commit.setIdIsNew(true).getIdBuilder().setClient(clientId).setSequence(nextSequence());
  }

  private static BranchName named(String name) {
    return BranchName.newBuilder().setName(Values.text("a branch's name", name)).build();
  }

  /** Lets a node recognize a request that is sent again. */
  static long newRequestId() {
    return RANDOM.nextLong();
  }
}
