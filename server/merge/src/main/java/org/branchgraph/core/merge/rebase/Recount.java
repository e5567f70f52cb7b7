package org.branchgraph.core.merge.rebase;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.branchgraph.api.MergeResult;
import org.branchgraph.core.compare.ChunkSummaries;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;

/** Counts the changes of several merges into one draft as those of one merge, each only once. */
record Recount(Router router, ViewReader reader, View parent, Supplier<Deadline> deadline) {
  private static final int PAGE_RECORDS = 500;

  /** Moves the counts on from one state of the draft to a later one. */
  void update(MergeResult.Builder result, View earlier, View later) {
    Difference late = new Difference(router, reader, earlier, later);
    for (Span span = Spans.all(); span != null; ) {
      Difference.Slice page = summed(earlier, later, late.page(span, PAGE_RECORDS, deadline.get()));
      List<ByteString> keys =
          Stream.concat(
                  page.entities().stream().map(each -> Keys.header(each.getId())),
                  page.links().stream().map(RecordChange::key))
              .toList();
      add(result, -1, earlier, keys);
      add(result, 1, later, keys);
      span = Spans.after(span, Pages.EMPTY.resumingAt(page.resume()));
    }
  }

  private Difference.Slice summed(View from, View to, Difference.Slice changes) {
    return new ChunkSummaries(router, reader, from, to, deadline.get()).of(changes);
  }

  private void add(MergeResult.Builder result, long sign, View draft, List<ByteString> keys) {
    Difference.Slice changes =
        new Difference(router, reader, parent, draft).at(keys, deadline.get());
    if (changes.resume().isEmpty() || keys.size() == 1) {
      result.setEntities(result.getEntities() + sign * changes.entities().size());
      result.setLinks(result.getLinks() + sign * changes.links().size());
    } else {
      Lists.partition(keys, keys.size() / 2).forEach(half -> add(result, sign, draft, half));
    }
  }
}
