package org.branchgraph.core.query;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.api.Anchors;
import org.branchgraph.api.PropScan;
import org.branchgraph.api.QueryPage;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.query.check.QueryChecker;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.function.Environment;
import org.branchgraph.core.query.function.Regexes;
import org.branchgraph.core.query.function.TemporalFunctions;
import org.branchgraph.core.query.graph.EditedGraph;
import org.branchgraph.core.query.index.IndexCommands;
import org.branchgraph.core.query.index.Indexes;
import org.branchgraph.core.query.parse.QueryParser;
import org.branchgraph.core.query.plan.PlainColumns;
import org.branchgraph.core.query.plan.QueryPlan;
import org.branchgraph.core.query.plan.QueryPlanner;
import org.branchgraph.core.query.push.ColumnScans;
import org.branchgraph.core.query.resolve.QueryResolver;
import org.branchgraph.core.query.run.Execution;
import org.branchgraph.core.query.run.JointGraph;
import org.branchgraph.core.query.run.Rows;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.GraphName;
import org.branchgraph.core.query.syntax.IndexCommand;
import org.branchgraph.core.query.syntax.Statement;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.plan.WritePlan;
import org.branchgraph.core.transaction.session.QueryEngine;
import org.jspecify.annotations.Nullable;

/** One query, from its text to the last page of its result. */
final class OpenQuery {
  private static final int SCAN_PROPS_MAX = 10_000;

  private sealed interface Compiled {}

  private record Planned(
      Plans.Checked checked,
      Execution execution,
      boolean writes,
      Map<String, Object> parameters,
      Indexes indexes)
      implements Compiled {}

  private record OnIndexes(IndexCommand command) implements Compiled {}

  private final QueryEngine.Host host;
  private final Transaction transaction;
  private final Queries shared;
  private final Clock clock;
  private final int editsSeen;
  private final SnapshotReader snapshot;
  private final Meter meter;
  private final EditedGraph graph;
  private final Environment environment;
  private Answers.Answer answer = Answers.NONE;
  private @Nullable BranchSet branches;
  private boolean columnar;
  private boolean running;

  OpenQuery(
      QueryEngine.Host host,
      Queries shared,
      @Nullable Supplier<Instant> transactionTime,
      int editsSeen) {
    this.host = host;
    this.shared = shared;
    this.editsSeen = editsSeen;
    clock = shared.clock;
    transaction = host.transaction();
    snapshot = new SnapshotReader(transaction, host.reader(), host.account(), shared);
    meter = snapshot.meter;
    graph = snapshot.graph;
    Supplier<Instant> began = Suppliers.memoize(() -> now(clock));
    environment =
        new Environment(
            graph,
            meter,
            transaction.deadline().lane().random(),
            new Regexes(),
            began,
            Objects.requireNonNullElse(transactionTime, began));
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
    columnar = request.getColumnar();
    if ((request.hasScan() || request.getAcrossCount() > 0) && !alone) {
      throw new QueryError("a scan, or a query across branches, must be all of its transaction");
    } else if (!request.getWarningsOf().isEmpty()) {
      return warn(request, alone);
    } else if (request.hasScan()) {
      return scan(request.getScan());
    }
    Compiled compiled = compile(request);
    if (compiled instanceof Planned planned
        && request.getAcrossCount() > 0
        && planned.checked().statement().mode() != Statement.Mode.EXPLAIN) {
      return runAcross(planned, request);
    }
    running = true;
    return switch (compiled) {
      case Planned planned -> run(planned, request.getOverBolt(), alone);
      case OnIndexes(IndexCommand command) -> run(command, request);
    };
  }

  private QueryPage.Builder scan(PropScan scan) {
    Limits.checkName("type", scan.getType());
    scan.getPropsList().forEach(prop -> Limits.checkName("prop name", prop));
    if (scan.getPropsCount() > SCAN_PROPS_MAX
        || Set.copyOf(scan.getPropsList()).size() < scan.getPropsCount()
        || scan.getPropsList().contains("")) {
      throw new QueryError(
          "a scan takes up to " + SCAN_PROPS_MAX + " props, each once and with a name");
    }
    transaction.forgoWrites();
    answer =
        Answers.of(shared.parts().scans().open(scan, transaction, host.reader()), batch -> batch);
    return next().addColumns("id").addAllColumns(scan.getPropsList());
  }

  private QueryPage.Builder warn(org.branchgraph.api.Query request, boolean alone) {
    if (alone) {
      transaction.forgoWrites();
    }
    String text = request.getWarningsOf();
    MissingNames names =
        new MissingNames(
            request.hasScan()
                ? MissingNames.of(request.getScan())
                : this.<Set<GraphName>>onWorker(
                    () ->
                        QueryParser.parse(text) instanceof Statement it
                            ? GraphName.readBy(QueryResolver.resolve(it.query()))
                            : Set.of(),
                    QueryParser.bytesFor(text)));
    if (request.getAcrossCount() == 0) {
      answer =
          Answers.after(
              names.search(transaction, meter), Answers.lazy(pages(Rows.all(names::warnings))));
    } else {
      BranchSet all = openBranches(request);
      Supplier<Collection<Object[]>> warnings =
          () -> {
            all.search(names);
            return names.warnings();
          };
      answer = Answers.of(all, new ResultPages(Rows.all(warnings), graph, all.meter, columnar));
    }
    return next().addColumns("warning");
  }

  private BranchSet openBranches(org.branchgraph.api.Query request) {
    transaction.forgoWrites();
    branches = new BranchSet(request.getAcrossList(), host, shared, environment);
    return branches;
  }

  private QueryPage.Builder runAcross(Planned planned, org.branchgraph.api.Query request) {
    if (planned.checked().statement().mode() == Statement.Mode.PROFILE) {
      throw new QueryError("PROFILE takes one branch at a time");
    }
    BranchSet all = openBranches(request);
    var joint = new EditedGraph(new JointGraph(), all.meter, environment.random());
    QueryPlan plan = planned.checked().plan();
    Rows rows =
        Execution.across(
            plan,
            planned.parameters(),
            planned.indexes(),
            joint,
            environment.on(joint, all.meter),
            all);
    running = true;
    Rows result = plan.columns().isEmpty() ? List::of : rows;
    answer = Answers.of(all, new ResultPages(result, joint, all.meter, columnar));
    return next().addAllColumns(planned.execution().columns());
  }

  private ResultPages pages(Rows rows) {
    return new ResultPages(rows, graph, meter, columnar);
  }

  private QueryPage.Builder run(IndexCommand command, org.branchgraph.api.Query request) {
    var commands = new IndexCommands(host, snapshot.indexes, clock);
    return switch (command) {
      case IndexCommand.Create create -> commands.create(create, request);
      case IndexCommand.Drop drop -> commands.drop(drop, request);
      case IndexCommand.Show _ -> {
        answer = Answers.lazy(pages(Rows.all(commands::show)));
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
    if (alone && columnar && byColumns(compiled.checked()) instanceof Answers.Answer scanned) {
      answer = scanned;
      return next().addAllColumns(compiled.execution().columns());
    }
    ResultPages pages = pages(compiled.execution().open());
    answer = Answers.lazy(pages);
    QueryPage.Builder first = compiled.writes() ? write(pages, countsDetached) : next();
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

  /** Null unless the query only lists columns of a fork. */
  private Answers.@Nullable Answer byColumns(Plans.Checked query) {
    ColumnScans scans = shared.parts().scans();
    return query.statement().mode() == Statement.Mode.RUN
            && transaction.branch().getParent() != 0
            // A plain weak read can drop back to a stamp that all shards serve.
            && (transaction.isStrong() || !transaction.layers().isWide())
            && PlainColumns.of(query.plan()) instanceof PlainColumns plain
            && plain.repeatsNoColumn()
            && scans.isDenseAndAtMost(Long.MAX_VALUE, plain.scan(), transaction, host.reader())
        ? Answers.of(scans.open(plain.scan(), transaction, host.reader()), plain::arranged)
        : null;
  }

  private Compiled compile(org.branchgraph.api.Query request) {
    long bytes = QueryParser.bytesFor(request.getText());
    Map<String, Object> parameters = new ApiValues(graph, meter).parameters(request);
    parameters.put(Expr.BRANCH.name(), transaction.branch().getName());
    Indexes indexes = Indexes.in(transaction.layers().catalog().view());
    var key = new Plans.Key(request.getText(), Set.copyOf(parameters.keySet()), indexes);
    if (clock.isAgreed()) {
      parameters.put(TemporalFunctions.NOW, environment.now().get().atZone(ZoneOffset.UTC));
    }
    Function<Plans.Checked, Compiled> build =
        checked ->
            build(
                checked,
                parameters,
                indexes,
                request.getReadOnly() || request.getAcrossCount() > 0);
    Supplier<Compiled> fromText =
        () ->
            switch (QueryParser.parse(request.getText())) {
              case Statement statement -> build.apply(plan(statement, key));
              case IndexCommand command -> new OnIndexes(command);
            };
    Compiled compiled =
        shared.plans.get(key) instanceof Plans.Checked known
            ? build.apply(known)
            : onWorker(fromText, bytes);
    if (compiled instanceof Planned planned) {
      shared.plans.put(key, planned.checked());
    }
    // The tree and the operators are a small part of what parsing takes.
    meter.memory().add(bytes / 8);
    return compiled;
  }

  private <T> T onWorker(Supplier<T> work, long bytes) {
    QueryError.checking(() -> transaction.requestBudget().take(bytes));
    Deadline deadline = transaction.deadline();
    Supplier<T> outcome =
        deadline.lane().offload(() -> attempt(work)).await(deadline, "the query to be planned");
    transaction.requestBudget().giveBack(bytes);
    return outcome.get();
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
        new Execution(
            statement, checked.plan(), parameters, indexes, graph, environment, snapshot.remote),
        writes,
        parameters,
        indexes);
  }

  private static <T> Supplier<T> attempt(Supplier<T> work) {
    try {
      return QueryError.deferred(work);
    } catch (StackOverflowError tooDeep) {
      // Planning shares no state, so it need not halt the node.
      return () -> {
        throw new QueryError("the query is nested too deeply; pass data as parameters");
      };
    }
  }

  private QueryPage.Builder write(ResultPages pages, boolean countsDetached) {
    // The result is made whole before the edits count.
    List<ResultPages.Page> ready = new ArrayList<>();
    do {
      ready.add(pages.fill(transaction.deadline()));
    } while (!pages.isExhausted());
    answer = Answers.whole(ready);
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
    return answer.isDone();
  }

  QueryPage.Builder next() {
    transaction.showEdits(editsSeen);
    Deadline deadline = transaction.deadline();
    return answer.next(deadline.within(deadline.millisLeft() / 4));
  }

  void close() {
    snapshot.close();
    if (branches != null) {
      branches.close();
    }
  }
}
