package org.branchgraph.core.compare;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/** Reads views as they would be had the collector never run: {@link Remains} count as live. */
public final class Uncollected {
  private final Gateway gateway;
  private boolean metRemains;

  public Uncollected(Gateway gateway) {
    this.gateway = gateway;
  }

  /** Whether anything that was read so far had been collected. */
  public boolean metRemains() {
    return metRemains;
  }

  /** One page of live records for each span. */
  public List<Page> read(
      View view, List<Span> spans, int limit, boolean content, Deadline deadline) {
    List<Page> stored = gateway.reader().readStored(view, spans, limit, content, deadline);
    List<Version> bodies =
        stored.stream()
            .filter(Remains::anyIn)
            .flatMap(page -> Pages.versions(page).stream())
            .filter(Uncollected::needsCollectedHeader)
            .toList();
    Set<ByteString> collected = collectedHeaders(view, bodies, deadline);
    List<Page> pages = new ArrayList<>(stored.size());
    for (Page page : stored) {
      pages.add(
          Remains.anyIn(page)
              ? uncollect(view, page, collected, content, deadline)
              : Pages.retain(page, PageCursor::isLive));
    }
    return pages;
  }

  Change uncollect(Change change) {
    return new Change(
        change.key(),
        value(change.before(), change.remainsBefore()),
        value(change.after(), change.remainsAfter()));
  }

  /** The content that the remains name, from the nearest layer that has it; else nothing. */
  public ByteString content(View view, Version remains, Deadline deadline) {
    for (Layer layer : view.layers()) {
      ScanSpec spec = layer.spec(0, true).build();
      for (Version found :
          Pages.versions(
              gateway.reader().layers().scan(spec, Spans.of(remains.getKey()), deadline))) {
        if (Remains.hasContent(remains.toBuilder().setContent(found.getContent()).build())) {
          return found.getContent();
        }
      }
    }
    return ByteString.EMPTY;
  }

  private @Nullable ByteString value(@Nullable ByteString live, ByteString remains) {
    metRemains |= !remains.isEmpty();
    return remains.isEmpty() ? live : Remains.value(remains);
  }

  /** A user who creates the entity again gives it a whole new body, without seeing the old one. */
  private static boolean needsCollectedHeader(Version record) {
    Part part = Keys.part(record.getKey());
    return Remains.areIn(record) && part.isBody() && part != Part.HEADER;
  }

  private Set<ByteString> collectedHeaders(View view, List<Version> bodies, Deadline deadline) {
    List<ByteString> keys = bodies.stream().map(Uncollected::header).distinct().toList();
    Iterator<Version> headers = new Lookups(gateway).newest(view, keys, deadline);
    return keys.stream().filter(key -> Remains.areIn(headers.next())).collect(Collectors.toSet());
  }

  private Page uncollect(
      View view, Page page, Set<ByteString> collected, boolean content, Deadline deadline) {
    metRemains = true;
    PageWriter live = new PageWriter();
    for (Version record : Pages.versions(page)) {
      if (record.hasValue()) {
        live.add(record);
      } else if (Remains.areIn(record)
          && (!needsCollectedHeader(record) || collected.contains(header(record)))) {
        boolean withContent = content && Keys.part(record.getKey()) == Part.CONTENT;
        live.add(Remains.uncollected(withContent ? withContent(view, record, deadline) : record));
      }
    }
    return live.build(page.getResume());
  }

  private Version withContent(View view, Version remains, Deadline deadline) {
    if (Remains.hasContent(remains)) {
      return remains;
    }
    ByteString content = content(view, remains, deadline);
    if (content.isEmpty()) {
      throw Failure.Kind.UNAVAILABLE.because(
          "the remains of '%s' are being pruned; try again"
              .formatted(Keys.entity(remains.getKey())));
    }
    return remains.toBuilder().setContent(content).build();
  }

  private static ByteString header(Version record) {
    return Keys.header(Keys.entity(record.getKey()));
  }
}
