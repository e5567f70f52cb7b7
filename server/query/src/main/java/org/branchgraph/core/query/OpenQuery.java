package org.branchgraph.core.query;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.branchgraph.api.Anchors;
import org.branchgraph.api.QueryPage;
import org.branchgraph.core.query.check.QueryChecker;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.function.Environment;
import org.branchgraph.core.query.function.Regexes;
import org.branchgraph.core.query.function.TemporalFunctions;
import org.branchgraph.core.query.graph.EditedGraph;
import org.branchgraph.core.query.graph.StoredGraph;
import org.branchgraph.core.query.index.Candidates;
import org.branchgraph.core.query.index.IndexCommands;
import org.branchgraph.core.query.index.IndexReader;
import org.branchgraph.core.query.index.Indexes;
import org.branchgraph.core.query.parse.QueryParser;
import org.branchgraph.core.query.plan.QueryPlanner;
import org.branchgraph.core.query.push.RemoteSnapshot;
import org.branchgraph.core.query.push.Sites;
import org.branchgraph.core.query.resolve.QueryResolver;
import org.branchgraph.core.query.run.Execution;
import org.branchgraph.core.query.run.Rows;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.IndexCommand;
import org.branchgraph.core.query.syntax.Statement;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.QueryMemory;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.plan.WritePlan;
import org.branchgraph.core.transaction.session.QueryEngine;
import org.jspecify.annotations.Nullable;

/** One query, from its text to the last page of its result. */
final class OpenQuery {
  /** Of memory. The encoded page is several times smaller. */
  private static final int PAGE_BYTES = 2 << 20;

  private sealed interface Compiled {}

  private record Planned(Plans.Checked checked, Execution execution, boolean writes)
      implements Compiled {}

  private record OnIndexes(IndexCommand command) implements Compiled {}

  private record Page(QueryPage.Builder page, QueryMemory memory) {}

  private final QueryEngine.Host host;
  private final Transaction transaction;
  private final Plans plans;
  private final Clock clock;
  private final int editsSeen;
  private final Account account;
  private final Meter meter;
  private final EditedGraph graph;
  private final Environment environment;
  private final ApiValues data;
  private final IndexReader indexReader;
  private final RemoteSnapshot remote;

  /** The result of a query that has written, which is made whole before its edits count. */
  private final Deque<Page> ready = new ArrayDeque<>();

  private Rows rows = List::of;
  private Iterator<Object[]> batch = Collections.emptyIterator();
  private boolean running;
  private boolean exhausted;

  OpenQuery(
      QueryEngine.Host host,
      Router router,
      Sites sites,
      Plans plans,
      long heapBytes,
      Clock clock,
      @Nullable Supplier<Instant> transactionTime,
      int editsSeen) {
    this.clock = clock;
    this.host = host;
    this.plans = plans;
    this.editsSeen = editsSeen;
    transaction = host.transaction();
    account = host.account().forRequest();
    meter =
        new Meter(
            heapBytes,
            () -> transaction.deadline().giveWay("running the query"),
            bytes -> QueryError.checking(() -> account.keep(bytes)));
    RandomGenerator random = transaction.deadline().lane().random();
    indexReader = new IndexReader(transaction, router, heapBytes, meter);
    remote = new RemoteSnapshot(transaction, host.reader(), sites, meter);
    StoredGraph stored = new StoredGraph(host.reader(), new Candidates(indexReader, meter), meter);
    graph = new EditedGraph(stored, meter, random);
    Supplier<Instant> began = Suppliers.memoize(() -> now(clock));
    environment =
        new Environment(
            graph,
            meter,
            random,
            new Regexes(),
            began,
            Objects.requireNonNullElse(transactionTime, began));
    data = new ApiValues(graph, meter);
  }

  Supplier<Instant> transactionTime() {
    return environment.transactionTime();
  }

  private static Instant now(Clock clock) {
    clock.requireAgreed();
    return Instant.ofEpochMilli(Stamps.toUnixMillis(clock.now()));
  }

  /**
   * Returns the first page.
   *
   * @param alone whether the transaction does nothing else
   */
  QueryPage.Builder start(org.branchgraph.api.Query request, boolean alone) {
    Compiled compiled = compile(request);
    running = true;
    return switch (compiled) {
      case Planned planned -> run(planned, request.getOverBolt(), alone);
      case OnIndexes(IndexCommand command) -> run(command, request);
    };
  }

  private QueryPage.Builder run(IndexCommand command, org.branchgraph.api.Query request) {
    var commands = new IndexCommands(host, indexReader, clock);
    exhausted = !(command instanceof IndexCommand.Show);
    return switch (command) {
      case IndexCommand.Create create -> commands.create(create, request);
      case IndexCommand.Drop drop -> commands.drop(drop, request);
      case IndexCommand.Show _ -> {
        batch = commands.show().iterator();
        yield next().addAllColumns(IndexCommands.COLUMNS);
      }
    };
  }

  private QueryPage.Builder run(Planned compiled, boolean countsDetached, boolean alone) {
    if (compiled.writes()) {
      host.requireWriter().run();
    } else if (alone) {
      transaction.forgoWrites();
    }
    rows = compiled.execution().open();
    QueryPage.Builder first = compiled.writes() ? write(countsDetached) : next();
    if (first.getEdits() == 0) {
      // Also a query that reads nothing has a stamp.
      transaction.fixSnapshot();
    }
    if (alone && !compiled.writes() && !isDone()) {
      // A client can run the query again only until it has shown some rows.
      transaction.holdStill();
    }
    return first.addAllColumns(compiled.execution().columns());
  }

  private Compiled compile(org.branchgraph.api.Query request) {
    long bytes = QueryParser.bytesFor(request.getText());
    Map<String, Object> parameters = data.parameters(request);
    Indexes indexes = Indexes.in(transaction.layers().catalog().view());
    var key = new Plans.Key(request.getText(), Set.copyOf(parameters.keySet()), indexes);
    if (clock.isAgreed()) {
      parameters.put(TemporalFunctions.NOW, environment.now().get().atZone(ZoneOffset.UTC));
    }
    Function<Plans.Checked, Compiled> build =
        checked -> build(checked, parameters, indexes, request.getReadOnly());
    Supplier<Compiled> fromText =
        () ->
            switch (QueryParser.parse(request.getText())) {
              case Statement statement -> build.apply(plan(statement, key));
              case IndexCommand command -> new OnIndexes(command);
            };
    Compiled compiled =
        plans.get(key) instanceof Plans.Checked known
            ? build.apply(known)
            : onWorker(fromText, bytes);
    if (compiled instanceof Planned planned) {
      plans.put(key, planned.checked());
    }
    // The tree and the operators are a small part of what parsing takes.
    meter.memory().add(bytes / 8);
    return compiled;
  }

  private Compiled onWorker(Supplier<Compiled> work, long bytes) {
    QueryError.checking(() -> transaction.work().take(bytes));
    Deadline deadline = transaction.deadline();
    Object outcome =
        deadline.lane().offload(() -> attempt(work)).await(deadline, "the query to be planned");
    transaction.work().giveBack(bytes);
    if (outcome instanceof QueryError error) {
      throw error;
    }

    return (Compiled) outcome;
  }

  private static Plans.Checked plan(Statement spelt, Plans.Key key) {
    var statement = new Statement(spelt.mode(), QueryResolver.resolve(spelt.query()));
    new QueryChecker(key.parameters()).check(statement.query());
    return new Plans.Checked(statement, QueryPlanner.plan(statement.query(), key.indexes()));
  }

  private Planned build(
      Plans.Checked checked, Map<String, Object> parameters, Indexes indexes, boolean readOnly) {
    Statement statement = checked.statement();
    boolean writes = statement.query().writes() && statement.mode() != Statement.Mode.EXPLAIN;
    if (writes && readOnly) {
      Clause clause = Iterables.find(Iterables.concat(statement.query().parts()), Clause::writes);
      throw clause.at().error("this query may only read");
    }
    return new Planned(
        checked,
        new Execution(statement, checked.plan(), parameters, indexes, graph, environment, remote),
        writes);
  }

  /** A worker would report the error as a bug. */
  private static Object attempt(Supplier<Compiled> work) {
    try {
      return work.get();
    } catch (QueryError error) {
      return error;
    } catch (StackOverflowError tooDeep) {
      // Planning shares no state, so it need not halt the node.
      return new QueryError("the query is nested too deeply; pass data as parameters");
    }
  }

  private QueryPage.Builder write(boolean countsDetached) {
    do {
      ready.add(fill(transaction.deadline()));
    } while (!exhausted);
    List<WritePlan.EditStep> edits = graph.edits(transaction.isStrong());
    Map<String, Long> counts = graph.counts(countsDetached ? host.reader()::countLinksOf : _ -> 0);
    QueryError.checking(() -> host.edits().accept(edits));
    return next()
        .setEdits(edits.size())
        .putAllCounts(counts)
        .setAnchor(edits.isEmpty() ? "" : Anchors.of(edits.getFirst().edit()));
  }

  /** Whether its text has been found sound. */
  boolean isRunning() {
    return running;
  }

  boolean isDone() {
    return exhausted && ready.isEmpty();
  }

  QueryPage.Builder next() {
    transaction.showEdits(editsSeen);
    Deadline deadline = transaction.deadline();
    Page page = ready.isEmpty() ? fill(deadline.within(deadline.millisLeft() / 4)) : ready.remove();
    page.memory().clear();
    return page.page();
  }

  /** Runs until the page is full, or has some rows and the pause has come. */
  private Page fill(Deadline pause) {
    Page page = new Page(QueryPage.newBuilder(), meter.memory().part());
    while (!exhausted && page.memory().bytes() < PAGE_BYTES) {
      if (batch.hasNext()) {
        data.encode(batch.next(), page.page(), page.memory());
      } else if (page.page().getValuesCount() > 0 && pause.passed()) {
        break;
      } else {
        List<Object[]> next = rows.next();
        data.prefetch(next);
        batch = next.iterator();
        exhausted = next.isEmpty();
      }
    }
    return page;
  }

  void close() {
    remote.close();
    account.close();
  }
}
