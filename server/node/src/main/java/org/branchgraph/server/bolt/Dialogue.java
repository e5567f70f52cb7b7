package org.branchgraph.server.bolt;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.branchgraph.api.Query;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.transaction.session.Surroundings;
import org.jspecify.annotations.Nullable;

/** Answers one connection's requests, as Bolt's state machine prescribes. */
final class Dialogue implements AutoCloseable {
  private static final int SUCCESS = 0x70;
  private static final int IGNORED = 0x7e;
  private static final int FAILURE = 0x7f;
  private static final int REPLACEMENTS_MAX = 3;

  /** Drivers ask for its routes to verify a token, since every Neo4j has it. */
  private static final String SYSTEM_DATABASE = "system";

  private static final long ALL = -1;
  private static final long LATEST = -1;

  private final BoltServer.Setting setting;
  private final Routing routing;
  private final Frontend frontend;
  private final Wire wire;
  private final int minorVersion;
  private final Runnable hangUp;
  private final Map<Long, Result> results = new HashMap<>();

  /** While a RESET waits, the requests before it are ignored. */
  private final AtomicInteger resets = new AtomicInteger();

  /** The thread that reads uses these two as well. */
  private volatile @Nullable LaneSession session;

  private volatile @Nullable BoltTransaction transaction;

  /** Whether the transaction was begun by BEGIN, and not for one query. */
  private boolean explicit;

  private long lastQuery;

  /** After a failure, all requests but RESET are ignored. */
  private boolean failed;

  Dialogue(
      BoltServer.Setting setting,
      Routing routing,
      Frontend frontend,
      Wire wire,
      int minorVersion,
      Runnable hangUp) {
    this.setting = setting;
    this.routing = routing;
    this.frontend = frontend;
    this.wire = wire;
    this.minorVersion = minorVersion;
    this.hangUp = hangUp;
  }

  boolean isSignedIn() {
    return session != null;
  }

  boolean isInTransaction() {
    return transaction != null;
  }

  /** Throws if the connection is to end. */
  void answer(BoltRequest request, Account memory) throws IOException {
    if (request.tag() == BoltRequest.RESET) {
      resets.decrementAndGet();
    } else if (failed || (resets.get() > 0 && isSignedIn())) {
      ignore();
      return;
    }
    try {
      send(SUCCESS, serve(request, memory));
    } catch (BoltFailure refusal) {
      refuse(refusal);
    } catch (Failure failure) {
      refuse(BoltFailure.of(failure.toProblem()));
    }
  }

  void ignore() throws IOException {
    wire.write(out -> out.structure(IGNORED, 0));
  }

  void refuse(BoltFailure refusal) throws IOException {
    if (failed) {
      ignore();
      return;
    }
    failed = true;
    endTransaction();
    send(FAILURE, Map.of("code", refusal.code, "message", String.valueOf(refusal.getMessage())));
    if (session == null) {
      wire.flush();
      throw new IOException("the client has not signed in");
    }
  }

  private void send(int tag, Map<String, ?> metadata) throws IOException {
    wire.write(
        out -> {
          out.structure(tag, 1);
          out.value(metadata);
        });
  }

  private Map<String, ?> serve(BoltRequest request, Account memory) throws IOException {
    return switch (request.tag()) {
      case BoltRequest.HELLO -> hello(request.map(0));
      case BoltRequest.LOGON -> signIn(request.map(0));
      case BoltRequest.LOGOFF -> signOut();
      case BoltRequest.ROUTE -> routes(request.map(2));
      case BoltRequest.BEGIN -> begin(request.map(0));
      case BoltRequest.RUN -> run(request, memory);
      case BoltRequest.PULL, BoltRequest.DISCARD ->
          pull(request.map(0), request.tag() == BoltRequest.PULL);
      case BoltRequest.COMMIT -> commit();
      case BoltRequest.ROLLBACK, BoltRequest.RESET -> {
        failed = false;
        endTransaction();
        yield Map.of();
      }
      case BoltRequest.TELEMETRY -> Map.of();
      default -> throw BoltFailure.malformed("Bolt has no request of the kind " + request.tag());
    };
  }

  private Map<String, ?> hello(Map<?, ?> extra) {
    routing.noteHello(extra);
    if (minorVersion == 0) {
      // Later versions sign in by a request of its own.
      signIn(extra);
    }
    return Map.of(
        "server",
        setting.agent(),
        "connection_id",
        "bolt-" + System.identityHashCode(this),
        "hints",
        Map.of("connection.recv_timeout_seconds", Pulse.DRIVERS_PATIENCE.toSeconds()));
  }

  private Map<String, ?> signIn(Map<?, ?> auth) {
    if (session != null) {
      throw BoltFailure.malformed("the connection has signed in already");
    }
    try {
      session =
          new LaneSession(
              frontend, BoltRequest.option(auth, "credentials", String.class).orElse(""), hangUp);
    } catch (Failure failure) {
      throw failure.kind() == Failure.Kind.DENIED
          ? new BoltFailure(BoltFailure.UNAUTHORIZED, failure.getMessage())
          : failure;
    }
    return Map.of();
  }

  private Map<String, ?> signOut() {
    endTransaction();
    session().close();
    session = null;
    return Map.of();
  }

  private LaneSession session() {
    LaneSession signedIn = session;
    if (signedIn == null) {
      throw new BoltFailure(
          BoltFailure.UNAUTHORIZED, "sign in first, with a token as bearer or password");
    }
    return signedIn;
  }

  private Map<String, ?> routes(Map<?, ?> extra) {
    List<String> answering = session().answering();
    Terms terms;
    try {
      terms = Terms.of(extra, session());
    } catch (BoltFailure refusal) {
      if (refusal.code.equals(BoltFailure.NO_DATABASE)
          && Terms.database(extra).filter(SYSTEM_DATABASE::equals).isPresent()) {
        return Map.of("rt", routing.tableOfAll(SYSTEM_DATABASE, answering));
      }
      throw refusal;
    }
    Surroundings around = session().surroundings(terms.branch().getId());
    return Map.of(
        "rt",
        Terms.database(extra).isPresent()
            ? routing.table(terms, around, answering)
            : routing.tableOfDefault(terms, around, answering));
  }

  private Map<String, ?> begin(Map<?, ?> extra) {
    open(extra);
    explicit = true;
    return Map.of();
  }

  private void open(Map<?, ?> extra) {
    if (transaction != null) {
      throw BoltFailure.malformed("the connection has a transaction already");
    }
    routing.requireMayBegin(session().surroundings());
    Terms terms = Terms.of(extra, session());
    routing.noteBegin(terms);
    if (terms.branch().getUnconfirmed() && terms.begin().getStrong()) {
      throw routing.refuseUnconfirmed(terms, session().surroundings(terms.branch().getId()));
    }
    transaction = new BoltTransaction(terms, session(), routing, setting.heap());
    if (resets.get() > 0) {
      // The RESET came too early to find it.
      rollBack();
    }
  }

  private BoltTransaction transaction() {
    BoltTransaction open = transaction;
    if (open == null) {
      throw BoltFailure.malformed("the connection has no transaction");
    }
    return open;
  }

  private Map<String, ?> run(BoltRequest request, Account memory) throws IOException {
    if (!explicit) {
      open(request.map(2));
    }
    Query.Builder query = Query.newBuilder().setText(request.text(0)).setOverBolt(true);
    BoltValues.addParameters(request.map(1), query);
    // The transaction pays for them from here on, and would count the message as a rival.
    request.map(1).clear();
    memory.close();
    Stopwatch watch = Stopwatch.createStarted();
    Result result = explicit ? transaction().run(query) : runAlone(query, request.map(2));
    results.put(++lastQuery, result);
    return Map.of(
        "fields", result.columns, "qid", lastQuery, "t_first", watch.elapsed().toMillis());
  }

  /** Drivers repeat no query outside a transaction. */
  private Result runAlone(Query.Builder query, Map<?, ?> extra) throws IOException {
    for (int replacements = 0; ; replacements++) {
      try {
        return transaction().runAlone(query);
      } catch (BoltFailure refusal) {
        if (!refusal.code.equals(BoltFailure.REPLACED) || replacements == REPLACEMENTS_MAX) {
          throw refusal;
        }
      }
      endTransaction();
      open(extra);
    }
  }

  private Map<String, ?> pull(Map<?, ?> extra, boolean wanted) throws IOException {
    long query =
        BoltRequest.option(extra, "qid", Long.class).filter(id -> id != LATEST).orElse(lastQuery);
    long rows = BoltRequest.option(extra, "n", Long.class).orElse(ALL);
    Result result = results.get(query);
    if (result == null || (rows != ALL && (rows < 1 || !wanted))) {
      throw BoltFailure.malformed("pull some rows of an unfinished result, or discard them all");
    } else if (!wanted) {
      result.discard();
    }
    for (long sent = 0; sent != rows && result.hasRow(); sent++) {
      wire.write(result::packRow);
    }
    return result.hasRow() ? Map.of("has_more", true) : finish(query, result);
  }

  private Map<String, ?> finish(long query, Result result) {
    results.remove(query);
    result.close();
    Map<String, Object> summary =
        new HashMap<>(
            Map.of(
                "type",
                result.type(),
                "stats",
                result.counts,
                "db",
                transaction().terms.database()));
    summary.putAll(transaction().staleness());
    if (!explicit) {
      summary.putAll(transaction().bookmark());
      endTransaction();
    }
    return summary;
  }

  private Map<String, ?> commit() throws IOException {
    if (!explicit) {
      throw BoltFailure.malformed("only a transaction that was begun can be committed");
    }
    BoltTransaction open = transaction();
    open.commit();
    endTransaction();
    return open.bookmark();
  }

  /** Keeps an open transaction from outliving its lease. Any thread may call it. */
  void renew() {
    if (isInTransaction() && session instanceof LaneSession signedIn) {
      signedIn.renew();
    }
  }

  /** Tells of a RESET as it arrives, which ends the running query. Any thread may call it. */
  void interrupt() {
    resets.incrementAndGet();
    rollBack();
  }

  private void rollBack() {
    BoltTransaction open = transaction;
    if (open != null) {
      open.rollBack();
    }
  }

  /** Ends whatever the dialogue waits for. Any thread may call it. */
  void abandon() {
    LaneSession signedIn = session;
    if (signedIn != null) {
      signedIn.close();
    }
  }

  private void endTransaction() {
    rollBack();
    transaction = null;
    explicit = false;
    results.values().forEach(Result::close);
    results.clear();
  }

  @Override
  public void close() {
    endTransaction();
    abandon();
  }
}
