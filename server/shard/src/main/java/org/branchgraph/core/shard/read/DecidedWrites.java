package org.branchgraph.core.shard.read;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.shard.Commit;
import org.branchgraph.core.shard.LayerPages;
import org.branchgraph.core.shard.state.Locks;
import org.branchgraph.core.shard.state.ReadWriteSet;
import org.jspecify.annotations.Nullable;

/**
 * What a prepare writes whose commit the leader has heard of, but not applied. That commit is
 * final, so the next reader of a busy entity need not wait for its entry.
 */
record DecidedWrites(Locks.Hold hold, Commit commit) {
  static @Nullable DecidedWrites of(Locks locks, int layer, List<Span> spans) {
    if (!locks.hasCommits() || !spans.stream().allMatch(Span::isWithinEntity)) {
      return null;
    }
    Locks.Hold hold =
        locks.clashing(ReadWriteSet.ofReads(layer, spans), each -> each.decidedWrites != null);
    return hold != null && hold.decidedWrites instanceof Commit commit
        ? new DecidedWrites(hold, commit)
        : null;
  }

  boolean touchesContent() {
    PageCursor write = PageCursor.of(commit.getRecords());
    while (write.valid() && write.part() != Part.CONTENT) {
      write.next();
    }
    return write.valid();
  }

  /** Null if the pages have later versions, or if the reader did not want all of these. */
  @Nullable LayerPages over(LayerPages stored, List<Span> spans, int limit) {
    List<Page> pages = new ArrayList<>(spans.size());
    for (Span span : spans) {
      Page under = stored.pages().get(pages.size());
      if (!under.isLast() || Math.max(Pages.newest(under), span.since()) >= commit.getStamp()) {
        return null;
      }
      Page page = Pages.overlay(within(span), under);
      if (limit > 0 && page.getCount() > limit) {
        return null;
      }
      pages.add(page);
    }
    return stored.with(pages);
  }

  private Page within(Span span) {
    SortedMap<ByteString, Version> versions = new TreeMap<>(Spans.ORDER);
    for (PageCursor write = PageCursor.of(commit.getRecords()); write.valid(); write.next()) {
      if (Spans.contains(span, write.key())) {
        versions.put(write.key(), write.version().toBuilder().setStamp(commit.getStamp()).build());
      }
    }
    return Pages.of(versions.values(), ByteString.EMPTY);
  }
}
