package org.branchgraph.core.transaction.snapshot;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.shard.Reads;
import org.branchgraph.core.shard.index.KeyInterval;
import org.branchgraph.core.shard.index.PropSearch;
import org.branchgraph.core.shard.index.SearchedReads;

/** The values that a strong transaction has looked for in indexes. */
final class Searches {
  /** Of intervals, and of spans. Every shard is sent them all, so beyond this any write counts. */
  private static final int NAMED_MAX = 2048;

  private final SetMultimap<String, KeyInterval> byProp = LinkedHashMultimap.create();

  void add(PropSearch search) {
    if (byProp.size() <= NAMED_MAX) {
      byProp.putAll(search.getProp(), search.getIntervalsList());
    }
  }

  /** Adds these searches, and the spans that were read besides. */
  Reads addTo(Reads.Builder reads, List<Span> spans) {
    if (byProp.size() <= NAMED_MAX && spans.size() <= NAMED_MAX) {
      SearchedReads.Builder real = SearchedReads.newBuilder().addAllSpans(Span.toMessages(spans));
      byProp
          .asMap()
          .forEach((prop, keys) -> real.addSearchesBuilder().setProp(prop).addAllIntervals(keys));
      reads.setSearched(real.build().toByteString());
    }
    return reads.addSpans(Spans.all().toMessage()).build();
  }
}
