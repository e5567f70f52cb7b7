package org.branchgraph.core.compare;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.Prop;
import org.branchgraph.api.TablePage;
import org.branchgraph.api.TableRequest;
import org.branchgraph.api.TableRow;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.graph.Body;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.view.SpanReader;
import org.branchgraph.core.view.View;

/** Reads the same entities in many branches. What they inherit is read once, through the cache. */
final class PropTable {
  private static final int IDS_MAX = 10_000;
  private static final int ROWS_PER_PAGE = 20_000;
  private static final int PAGE_BYTES = 8 << 20;
  private static final long PAGE_MILLIS = 3000;
  private static final int BRANCHES_AT_ONCE = 64;
  private static final long READ_BYTES_MAX = 64 << 20;

  private final Gateway gateway;
  private final Snapshots snapshots;

  PropTable(Gateway gateway, Snapshots snapshots) {
    this.gateway = gateway;
    this.snapshots = snapshots;
  }

  TablePage page(TableRequest request, Deadline deadline) {
    if (request.getIdsCount() == 0 || request.getIdsCount() > IDS_MAX) {
      throw INVALID_ARGUMENT.because("a table needs from 1 to 10,000 ids");
    }
    request.getIdsList().forEach(Limits::checkId);
    List<Branch> left =
        snapshots.match(request.getBranchesList(), true, deadline).stream()
            .filter(branch -> branch.getName().compareTo(request.getCursor()) > 0)
            .sorted(Comparator.comparing(Branch::getName))
            .toList();
    List<Branch> branches = left.stream().limit(ROWS_PER_PAGE / request.getIdsCount()).toList();
    TablePage.Builder page = TablePage.newBuilder();
    long bytes = 0;
    int done = 0;
    Deadline enough = deadline.halfWithin(PAGE_MILLIS);
    for (List<NamedSnapshot> some :
        Lists.partition(snapshots.latest(branches, deadline), BRANCHES_AT_ONCE)) {
      for (List<TableRow> rows : read(some, request, deadline)) {
        page.addAllRows(rows);
        bytes += rows.stream().mapToLong(TableRow::getSerializedSize).sum();
        if (++done < left.size() && (done == branches.size() || bytes >= PAGE_BYTES)) {
          return page.setCursor(left.get(done - 1).getName()).build();
        }
      }
      if (done < left.size() && enough.passed()) {
        return page.setCursor(left.get(done - 1).getName()).build();
      }
    }
    return page.build();
  }

  private List<List<TableRow>> read(
      List<NamedSnapshot> branches, TableRequest request, Deadline deadline) {
    LongAdder bytes = new LongAdder();
    try (Account results = gateway.heap().open()) {
      return snapshots.reading(
          Lists.transform(branches, NamedSnapshot::getSnapshot),
          deadline,
          catalog ->
              Parallel.map(
                  gateway.lane(),
                  branches,
                  BRANCHES_AT_ONCE,
                  each -> {
                    deadline.giveWay("reading the table");
                    try (Account reads = gateway.heap().open()) {
                      View view = Snapshots.view(catalog, each.getSnapshot());
                      Deadline paid = deadline.chargedTo(reads);
                      List<TableRow> rows =
                          rows(each, view, request, prop -> count(prop, bytes, paid), paid);
                      // Handed over only now, or a large branch's two accounts would crowd each
                      // other.
                      rows.forEach(
                          row ->
                              row.getPropsList()
                                  .forEach(prop -> results.add(Entities.weight(prop))));
                      return rows;
                    }
                  }));
    }
  }

  private List<TableRow> rows(
      NamedSnapshot branch,
      View view,
      TableRequest request,
      Consumer<Prop> counter,
      Deadline deadline) {
    List<Span> bodies = Lists.transform(request.getIdsList(), Entities::body);
    SpanReader found = new Lookups(gateway).reader(view, bodies, deadline);
    Set<String> columns = new HashSet<>(request.getPropsList());
    List<TableRow> rows = new ArrayList<>();
    for (String id : request.getIdsList()) {
      TableRow.Builder row =
          TableRow.newBuilder()
              .setBranch(branch.getName())
              .setStamp(branch.getSnapshot().getStamp())
              .setId(id);
      List<Prop> props = new ArrayList<>();
      Body body =
          new Body(
              prop -> {
                if (columns.isEmpty() || columns.contains(prop.getName())) {
                  props.add(prop);
                  counter.accept(prop);
                }
              });
      found.next(
          (span, page) -> {
            deadline
                .account()
                .cover(
                    (Pages.COPIES + Pages.TEXT_GROWTH) * (long) page.getRecords().size(), deadline);
            Pages.versions(page).forEach(body::add);
          });
      row.setFound(body.finish() != null);
      props.sort(Comparator.comparing(Prop::getName));
      rows.add(row.addAllProps(props).build());
    }
    return rows;
  }

  private static void count(Prop prop, LongAdder bytes, Deadline deadline) {
    deadline.account().take(Entities.weight(prop), deadline);
    bytes.add(prop.getSerializedSize());
    if (bytes.sum() > READ_BYTES_MAX) {
      throw INVALID_ARGUMENT.because(
          "the table is too large: the limit is 64 MiB for each 64 branches; name fewer ids or props");
    }
  }
}
