package org.branchgraph.core.transaction;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/**
 * Records of any number that a read-only transaction shows on top of its snapshot, as if they had
 * been committed: the outcome of a merge.
 */
public final class Overlay {
  private static final int HELD_BYTES_MAX = 4 << 20;

  private final Function<List<Span>, List<Page>> records;
  private final @Nullable List<Version> all;

  /**
   * @param records reads one page for each span, with the tombstones
   */
  public Overlay(Function<List<Span>, List<Page>> records) {
    this.records = records;
    List<Version> found = new ArrayList<>();
    long bytes = 0;
    for (Span span = Spans.all(); span != null && bytes <= HELD_BYTES_MAX; ) {
      Page page = read(List.of(span)).getFirst();
      found.addAll(Pages.versions(Pages.retain(page, record -> record.part().isData())));
      bytes += page.bytes();
      span = Spans.after(span, page);
    }
    all = bytes <= HELD_BYTES_MAX ? found : null;
  }

  public List<Page> read(List<Span> spans) {
    // A search for a type narrows its span, which only a shard understands.
    return records.apply(
        spans.stream().map(each -> Spans.between(each.getFrom(), each.getTo())).toList());
  }

  /** Its records of users' data, in order. Null if they are too many to hold. */
  public @Nullable List<Version> all() {
    return all;
  }

  List<Page> over(List<Span> spans, List<Page> below) {
    return Streams.zip(read(spans).stream(), below.stream(), Pages::visible).toList();
  }

  /** Null if they are more than so many. */
  @Nullable List<String> entities(int most) {
    List<String> ids =
        all == null
            ? null
            : all.stream().map(each -> Keys.entity(each.getKey())).distinct().toList();
    return ids == null || ids.size() > most ? null : ids;
  }

  boolean hasOnlyProps() {
    return all != null && all.stream().allMatch(each -> Keys.part(each.getKey()) == Part.PROP);
  }

  Page live() {
    Page page = Pages.of(Invariants.present(all, "few records"), ByteString.EMPTY);
    return Pages.retain(page, PageCursor::isLive);
  }
}
