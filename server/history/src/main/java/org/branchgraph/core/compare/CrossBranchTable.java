package org.branchgraph.core.compare;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.Prop;
import org.branchgraph.api.TablePage;
import org.branchgraph.api.TableRequest;
import org.branchgraph.api.TableRow;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.graph.Body;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.view.SpanReader;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;

/** Reads the same entities in many branches. What they inherit is read once, through the cache. */
final class CrossBranchTable {
  private static final int IDS_MAX = 10_000;
  private static final int ROWS_PER_PAGE = 20_000;
  private static final int PAGE_BYTES = 8 << 20;
  private static final long PAGE_MILLIS = 3000;
  private static final int BRANCHES_AT_ONCE = 64;
  private static final long READ_BYTES_MAX = 64 << 20;

  private final ViewReader reader;
  private final HeapBudget heap;
  private final Snapshots snapshots;

  CrossBranchTable(ViewReader reader, HeapBudget heap, Snapshots snapshots) {
    this.reader = reader;
    this.heap = heap;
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
      List<List<TableRow>> read =
          snapshots.reading(
              Lists.transform(some, NamedSnapshot::getSnapshot),
              deadline,
              catalog -> read(catalog, some, request, enough, deadline));
      for (List<TableRow> rows : read) {
        page.addAllRows(rows);
        bytes += rows.stream().mapToLong(TableRow::getSerializedSize).sum();
        if (++done < left.size() && (done == branches.size() || bytes >= PAGE_BYTES)) {
          return page.setCursor(left.get(done - 1).getName()).build();
        }
      }
      if (done < left.size() && (read.size() < some.size() || enough.passed())) {
        return page.setCursor(left.get(done - 1).getName()).build();
      }
    }
    return page.build();
  }

  /** The rows of the first branches, as far as there is memory and time, but of one at least. */
  private List<List<TableRow>> read(
      CatalogView catalog,
      List<NamedSnapshot> branches,
      TableRequest request,
      Deadline enough,
      Deadline deadline) {
    LongAdder bytes = new LongAdder();
    IntConsumer stopIfLong =
        pageBytes -> {
          bytes.add(pageBytes);
          if (bytes.sum() > PAGE_BYTES && enough.passed()) {
            throw UNAVAILABLE.because("the branch is left for the next page");
          }
        };
    NamedSnapshot first = branches.getFirst();
    IntConsumer goOn = unused -> {};
    List<List<TableRow>> fitted =
        Parallel.mapWhatFits(
            heap,
            branches,
            deadline,
            (each, paid) ->
                rows(catalog, each, request, each.equals(first) ? goOn : stopIfLong, paid));
    if (!fitted.isEmpty()) {
      return fitted;
    }
    try (Account alone = heap.open()) {
      return List.of(rows(catalog, first, request, goOn, deadline.chargedTo(alone)));
    }
  }

  private List<TableRow> rows(
      CatalogView catalog,
      NamedSnapshot branch,
      TableRequest request,
      IntConsumer onPage,
      Deadline deadline) {
    deadline.giveWay("reading the table");
    View view = Snapshots.view(catalog, branch.getSnapshot());
    LongAdder bytes = new LongAdder();
    List<Span> bodies = Lists.transform(request.getIdsList(), Entities::body);
    SpanReader found = new Lookups(reader).reader(view, bodies, deadline);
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
                  count(prop, bytes, deadline);
                }
              });
      found.next(
          (span, page) -> {
            onPage.accept(page.getRecords().size());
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
          "the table is too large: the limit is 64 MiB for each branch; name fewer ids or props");
    }
  }
}
