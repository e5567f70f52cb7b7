package org.branchgraph.core.query.index;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.IndexChange;
import org.branchgraph.api.Query;
import org.branchgraph.api.QueryPage;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.syntax.IndexCommand;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.session.QueryEngine;

/** Runs the statements about indexes within a transaction. */
public record IndexCommands(QueryEngine.Host host, IndexReader reader, Clock clock) {
  /** Named as in Neo4j, whose tools read them. */
  public static final List<String> COLUMNS =
      List.of("name", "type", "entityType", "labelsOrTypes", "properties");

  public List<Object[]> show() {
    Transaction transaction = host.transaction();
    transaction.fixSnapshot();
    List<Object[]> rows = new ArrayList<>();
    Indexes.in(transaction.layers().catalog().refresh(transaction.deadline()))
        .rows()
        .forEach(
            (name, row) ->
                rows.add(
                    new Object[] {
                      name, "RANGE", "NODE", List.of(row.getType()), List.copyOf(row.getPropsList())
                    }));
    return rows;
  }

  public QueryPage.Builder create(IndexCommand.Create create, Query request) {
    IndexChange change =
        permitted(request)
            .setName(create.name())
            .setType(create.type())
            .addAllProps(create.props())
            .setLenient(create.lenient())
            .build();
    QueryError.checking(() -> IndexApi.check(change));
    // A search for nothing has this branch's lists made. Nothing may fail after the change.
    create.props().forEach(reader::prepare);
    return make(change, request);
  }

  public QueryPage.Builder drop(IndexCommand.Drop drop, Query request) {
    return make(
        permitted(request).setName(drop.name()).setDrops(true).setLenient(drop.lenient()).build(),
        request);
  }

  private IndexChange.Builder permitted(Query request) {
    if (request.getReadOnly()) {
      throw new QueryError("this query may only read");
    }
    Transaction transaction = host.transaction();
    host.requireWriter().run();
    // A partner may have no other branch than its mirrors to send the command to.
    if (transaction.readsThePast()) {
      throw new QueryError("a transaction at a stamp is read-only");
    }
    transaction.fixSnapshot();
    BranchRef branch = BranchRef.of(transaction.branch());
    return IndexChange.newBuilder().setBranch(branch.id()).setGeneration(branch.generation());
  }

  private QueryPage.Builder make(IndexChange change, Query request) {
    Catalog catalog = host.transaction().layers().catalog();
    QueryPage.Builder page = QueryPage.newBuilder();
    if (!change.getLenient()
        || IndexApi.hasEffect(
            change, Indexes.in(catalog.refresh(host.transaction().deadline())).rows())) {
      page.putCounts(change.getDrops() ? "indexes-removed" : "indexes-added", 1);
    }
    if (request.getSendsIndexChanges()) {
      return page.setIndexChange(change);
    }
    QueryError.checking(
        () ->
            new IndexApi(catalog, clock)
                .make(host.caller(), change, host.transaction().deadline()));
    return page;
  }
}
