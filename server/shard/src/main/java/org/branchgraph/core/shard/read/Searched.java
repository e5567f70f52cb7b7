package org.branchgraph.core.shard.read;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Predicate;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.shard.Reads;
import org.branchgraph.core.shard.index.IndexKeys;
import org.branchgraph.core.shard.index.PropSearch;
import org.branchgraph.core.shard.index.SearchedReads;

/**
 * What a transaction that has searched an index depends on. A match may appear anywhere, so its
 * reads cover the branch. But a newer record counts only if it was read, or gives a searched value.
 */
record Searched(List<SortedSpans> spans, List<PropSearch> searches)
    implements Predicate<PageCursor> {
  static Searched of(Reads reads) {
    SearchedReads real = Protos.parse(SearchedReads.parser(), reads.getSearched());
    return new Searched(SortedSpans.byType(Span.of(real.getSpansList())), real.getSearchesList());
  }

  @Override
  public boolean test(PageCursor newer) {
    return spans.stream().anyMatch(read -> read.contains(newer.key()))
        || (newer.isLive() && searches.stream().anyMatch(search -> finds(search, newer)));
  }

  private static boolean finds(PropSearch search, PageCursor record) {
    ByteString key = IndexKeys.inRecord(search.getProp(), record.key(), record.value());
    return key != null
        && search.getIntervalsList().stream().anyMatch(each -> IndexKeys.contains(each, key));
  }
}
