package org.branchgraph.core.query;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.branchgraph.api.QueryPage;
import org.branchgraph.core.graph.CellsWriter;
import org.branchgraph.core.query.graph.EditedGraph;
import org.branchgraph.core.query.run.Rows;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.QueryMemory;
import org.branchgraph.core.runtime.Deadline;

/** Cuts the rows of a result into pages. */
final class ResultPages {
  /** Of memory. The encoded page is several times smaller. */
  private static final int PAGE_BYTES = 2 << 20;

  private static final int ROWS_EXPECTED = 4;

  /** A page, and what pays for it until it is sent. */
  record Page(QueryPage.Builder page, QueryMemory memory) {}

  private final Rows rows;
  private final ApiValues data;
  private final Meter meter;
  private final boolean columnar;
  private Iterator<Object[]> batch = Collections.emptyIterator();
  private boolean exhausted;

  ResultPages(Rows rows, EditedGraph graph, Meter meter, boolean columnar) {
    this.rows = rows;
    this.meter = meter;
    this.columnar = columnar;
    data = new ApiValues(graph, meter);
  }

  boolean isExhausted() {
    return exhausted;
  }

  /** Runs until the page is full, or has some rows and the pause has come. */
  Page fill(Deadline pause) {
    Page page = new Page(QueryPage.newBuilder(), meter.memory().part());
    List<CellsWriter> columns = new ArrayList<>();
    boolean hasRows = false;
    while (!exhausted && page.memory().bytes() < PAGE_BYTES) {
      if (batch.hasNext()) {
        add(batch.next(), page, columns);
        hasRows = true;
      } else if (hasRows && pause.passed()) {
        break;
      } else {
        List<Object[]> next = rows.next();
        data.prefetch(next);
        batch = next.iterator();
        exhausted = next.isEmpty();
      }
    }
    if (!columns.isEmpty()) {
      page.page().addBatchesBuilder().addAllColumns(Lists.transform(columns, CellsWriter::build));
    }
    return page;
  }

  private void add(Object[] row, Page page, List<CellsWriter> columns) {
    if (!columnar) {
      data.encode(row, page.page(), page.memory());
      return;
    }
    while (columns.size() < row.length) {
      columns.add(new CellsWriter(ROWS_EXPECTED));
    }
    data.encode(row, columns, page.memory());
  }
}
