package org.branchgraph.core.compare;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Rebirth;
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
    Map<String, List<Version>> origins = origins(view, stored, deadline);
    List<Page> pages = new ArrayList<>(stored.size());
    for (Page page : stored) {
      pages.add(
          Remains.anyIn(page) || !page.isLast()
              ? uncollect(view, page, origins, content, deadline)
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

  /** Whether the record is part of its entity depends on how that came to exist. */
  private static boolean dependsOnOrigin(Version record) {
    Part part = Keys.part(record.getKey());
    return Remains.areIn(record) && part.isBody() && part != Part.HEADER;
  }

  /** The versions of the {@link Rebirth#keys} of each entity that may have such records. */
  private Map<String, List<Version>> origins(View view, List<Page> pages, Deadline deadline) {
    Set<String> ids = new LinkedHashSet<>();
    for (Page page : pages) {
      if (Remains.anyIn(page)) {
        Pages.versions(page).stream()
            .filter(Uncollected::dependsOnOrigin)
            .forEach(record -> ids.add(Keys.entity(record.getKey())));
      }
      if (page.getCount() > 0
          && Keys.isRecord(page.getResume())
          && Keys.part(page.getResume()).isBody()) {
        ids.add(Keys.entity(page.getResume()));
      }
    }
    List<ByteString> keys = ids.stream().flatMap(id -> Rebirth.keys(id).stream()).toList();
    Iterator<Version> found = new Lookups(gateway).newest(view, keys, deadline);
    Map<String, List<Version>> origins = new HashMap<>();
    ids.forEach(id -> origins.put(id, ImmutableList.copyOf(Iterators.limit(found, Rebirth.KEYS))));
    return origins;
  }

  private Page uncollect(
      View view,
      Page page,
      Map<String, List<Version>> origins,
      boolean content,
      Deadline deadline) {
    metRemains |= Remains.anyIn(page);
    PageWriter live = new PageWriter();
    for (Version record : Pages.versions(page)) {
      List<Version> origin = origins.get(Keys.entity(record.getKey()));
      if (!record.hasValue() && !Remains.areIn(record)) {
        continue;
      } else if (origin != null && Keys.part(record.getKey()) == Part.HEADER) {
        live.add(record.toBuilder().clearRemains().setValue(Rebirth.header(origin)).build());
      } else if (record.hasValue()) {
        live.add(record);
      } else if (!dependsOnOrigin(record)
          || (origin != null
              && Rebirth.countsRemains(origin)
              && !Rebirth.isFormerHeader(record.getKey()))) {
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
}
