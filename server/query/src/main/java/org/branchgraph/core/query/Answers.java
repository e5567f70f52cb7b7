package org.branchgraph.core.query;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.branchgraph.api.CellBatch;
import org.branchgraph.api.QueryPage;
import org.branchgraph.core.query.push.ColumnScans;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/** The ways in which the pages of a result come about. */
final class Answers {
  private static final int SCAN_PAGE_BYTES = 1 << 20;

  /** The rest of a result. */
  interface Answer {
    /** It may be empty, if the pause has come before any row. */
    QueryPage.Builder next(Deadline pause);

    boolean isDone();
  }

  static final Answer NONE = whole(List.of());

  private Answers() {}

  private static QueryPage.Builder sent(ResultPages.Page page) {
    page.memory().clear();
    return page.page();
  }

  private static Answer of(Function<Deadline, QueryPage.Builder> next, BooleanSupplier isDone) {
    return new Answer() {
      @Override
      public QueryPage.Builder next(Deadline pause) {
        return next.apply(pause);
      }

      @Override
      public boolean isDone() {
        return isDone.getAsBoolean();
      }
    };
  }

  /** Runs as far as each page needs. */
  static Answer lazy(ResultPages pages) {
    return of(pause -> sent(pages.fill(pause)), pages::isExhausted);
  }

  static Answer whole(List<ResultPages.Page> pages) {
    Deque<ResultPages.Page> ready = new ArrayDeque<>(pages);
    return of(_ -> sent(ready.remove()), ready::isEmpty);
  }

  static Answer of(ColumnScans.Scan scan, UnaryOperator<CellBatch> arranging) {
    return of(
        pause -> {
          QueryPage.Builder page = QueryPage.newBuilder();
          long bytes = 0;
          while (!scan.isDone()) {
            if (scan.step() instanceof CellBatch scanned) {
              CellBatch batch = arranging.apply(scanned);
              page.addBatches(batch);
              bytes += batch.getSerializedSize();
            }
            if (bytes >= SCAN_PAGE_BYTES / 2 || pause.passed()) {
              break;
            }
          }
          return page;
        },
        scan::isDone);
  }

  /** Gives empty pages until the steps have all been taken. */
  static Answer after(Iterator<?> steps, Answer rest) {
    return of(
        pause -> {
          while (steps.hasNext()) {
            steps.next();
            if (pause.passed()) {
              return QueryPage.newBuilder();
            }
          }
          return rest.next(pause);
        },
        rest::isDone);
  }

  /** Fills each page in a fiber of its own, which may outlast many requests. */
  static Answer of(BranchSet branches, ResultPages pages) {
    return new Answer() {
      private @Nullable Promise<Supplier<ResultPages.Page>> filling;

      @Override
      public QueryPage.Builder next(Deadline pause) {
        Promise<Supplier<ResultPages.Page>> page =
            filling == null ? branches.spawn(() -> fill(pause)) : filling;
        filling = page.endsBy(pause) ? null : page;
        return filling == null ? sent(page.await().get()) : QueryPage.newBuilder();
      }

      private ResultPages.Page fill(Deadline pause) {
        branches.renew();
        ResultPages.Page page = pages.fill(pause);
        if (pages.isExhausted()) {
          page.page().addAllStamps(branches.finish());
        }
        return page;
      }

      @Override
      public boolean isDone() {
        return filling == null && pages.isExhausted();
      }
    };
  }
}
