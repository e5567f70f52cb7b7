package org.branchgraph.core.query;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.branchgraph.api.Query;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Request;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.transaction.session.QueryEngine;
import org.jspecify.annotations.Nullable;

/** Serves the queries of one transaction, and keeps those whose results are unfinished. */
final class Cypher implements QueryEngine {
  private static final int UNFINISHED_MAX = 100;

  private final Host host;
  private final Queries shared;
  private final Map<Long, OpenQuery> unfinished = new HashMap<>();
  private long lastCursor;
  private @Nullable Supplier<Instant> transactionTime;

  Cypher(Host host, Queries shared) {
    this.host = host;
    this.shared = shared;
  }

  @Override
  public QueryPage serve(Request request, int editsSeen) {
    Query query = request.getQuery();
    boolean isNew =
        query.getColumnar()
            || query.getAcrossCount() > 0
            || query.hasScan()
            || !query.getWarningsOf().isEmpty();
    return answer(request, editsSeen).setKnowsTables(isNew).build();
  }

  private QueryPage.Builder answer(Request request, int editsSeen) {
    long cursor =
        request.getQuery().getCursor() == 0 ? ++lastCursor : request.getQuery().getCursor();
    try {
      QueryPage.Builder page = page(request, cursor, editsSeen);
      if (request.getQuery().getClose() || open(cursor).isDone()) {
        close(cursor);
        return page;
      }
      return page.setCursor(cursor);
    } catch (QueryError error) {
      boolean ran = unfinished.containsKey(cursor) && open(cursor).isRunning();
      close(cursor);
      return QueryPage.newBuilder().setProblem(error.toProblem().toBuilder().setWhileRunning(ran));
    } catch (Failure failure) {
      // Whichever read was under way when the time ran out would blame its replicas.
      boolean late =
          failure.kind() == Failure.Kind.UNAVAILABLE
              && host.transaction().deadline().millisLeft() < Deadline.LONGEST_PAUSE_MILLIS;
      throw late
          ? failure
              .kind()
              .because(
                  "the query did not finish within its timeout; narrow it, or allow it more time (its last step: "
                      + failure.getMessage()
                      + ")")
          : failure;
    }
  }

  private QueryPage.Builder page(Request request, long cursor, int editsSeen) {
    if (request.getQuery().getCursor() != 0) {
      return request.getQuery().getClose() ? QueryPage.newBuilder() : open(cursor).next();
    } else if (unfinished.size() >= UNFINISHED_MAX) {
      throw new QueryError(
          "a transaction may have "
              + UNFINISHED_MAX
              + " unfinished results; read or close them, or add a LIMIT");
    }
    unfinished.put(cursor, new OpenQuery(host, shared, transactionTime, editsSeen));
    transactionTime = open(cursor).transactionTime();
    return open(cursor)
        .start(
            request.getQuery(),
            request.hasBegin() && request.getLast() && request.getEditsCount() == 0);
  }

  private OpenQuery open(long cursor) {
    OpenQuery query = unfinished.get(cursor);
    if (query == null) {
      throw Failure.Kind.INVALID_ARGUMENT.because(
          "the cursor belongs to no result of this transaction");
    }
    return query;
  }

  private void close(long cursor) {
    OpenQuery query = unfinished.remove(cursor);
    if (query != null) {
      query.close();
    }
  }

  @Override
  public void close() {
    List.copyOf(unfinished.keySet()).forEach(this::close);
  }
}
