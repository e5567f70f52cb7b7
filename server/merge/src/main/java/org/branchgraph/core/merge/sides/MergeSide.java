package org.branchgraph.core.merge.sides;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.branchgraph.api.EntityState;
import org.branchgraph.core.compare.Entities;
import org.branchgraph.core.compare.Lookups;
import org.branchgraph.core.compare.Nans;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.view.SpanReader;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.jspecify.annotations.Nullable;

/** Reads the base, the source or the target of a merge. */
@FunctionalInterface
public interface MergeSide {
  int SPANS_PER_READ = 2000;

  /** One page of records for each span, with about as many as the limit, unless that is 0. */
  List<Page> pages(List<Span> spans, int limit, boolean content);

  static MergeSide of(ViewReader reader, View view, Supplier<Deadline> deadline) {
    return (spans, limit, content) ->
        view.layers().isEmpty()
            ? Collections.nCopies(spans.size(), Pages.EMPTY)
            : reader.read(view, spans, limit, content, deadline.get());
  }

  /** Reads what the transaction has just read, so that its commit checks these reads too. */
  default MergeSide after(Transaction tx) {
    return (spans, limit, content) -> {
      List<Page> checked = tx.read(spans, limit, false);
      return Streams.zip(
              pages(spans, limit, content).stream(),
              checked.stream(),
              (page, read) -> Pages.overlay(page, Pages.EMPTY.resumingAt(read.getResume())))
          .toList();
    };
  }

  static MergeSide of(Transaction tx) {
    return (spans, limit, content) -> tx.read(spans, limit, content);
  }

  /** The side with what a merge has written on top. Remains count as live. */
  default MergeSide under(MergeSide written) {
    return (spans, limit, content) -> {
      Iterator<Page> below = pages(spans, limit, content).iterator();
      return written.pages(spans, limit, content).stream()
          .map(
              page ->
                  Pages.of(
                      Lists.transform(Pages.versions(page), Remains::uncollected),
                      page.getResume()))
          .map(above -> Pages.visible(above, below.next()))
          .toList();
    };
  }

  /** The same for a side as it is stored, with all tombstones and remains. */
  default MergeSide storedUnder(MergeSide written) {
    return (spans, limit, content) ->
        Streams.zip(
                written.pages(spans, limit, content).stream(),
                pages(spans, limit, content).stream(),
                Pages::overlay)
            .toList();
  }

  /** What readers see of a side that is read as it is stored. */
  default MergeSide shown() {
    return (spans, limit, content) ->
        pages(spans, limit, content).stream()
            .map(page -> Pages.retain(page, PageCursor::isLive))
            .toList();
  }

  /** Each span to its end, without content. */
  default List<List<Version>> read(List<Span> spans) {
    List<List<Version>> all = new ArrayList<>(spans.size());
    for (List<Span> some : Lists.partition(spans, SPANS_PER_READ)) {
      all.addAll(Lookups.toEnds(some, asked -> pages(asked, 0, false)));
    }
    return all;
  }

  /** The records that it has under these keys. */
  default Map<ByteString, Version> newest(List<ByteString> keys) {
    Map<ByteString, Version> found = new LinkedHashMap<>();
    read(keys.stream().distinct().map(Spans::of).toList())
        .forEach(versions -> versions.forEach(each -> found.put(each.getKey(), each)));
    return found;
  }

  /** The value under each key; null where there is none. */
  default List<@Nullable ByteString> values(List<ByteString> keys) {
    return Lists.transform(
        read(keys.stream().map(Spans::of).toList()),
        found -> found.isEmpty() ? null : value(found.getFirst()));
  }

  /** A link's value is given in the one form that can be compared. */
  static @Nullable ByteString value(Version record) {
    Part part = Keys.part(record.getKey());
    boolean link = part == Part.OUT || part == Part.IN;
    return link ? Nans.canonicalLink(record.getValue()) : record.getValue();
  }

  /** Each entity, read as it is taken since it may be large; null where it does not exist. */
  default Iterator<@Nullable EntityState> states(List<String> ids) {
    SpanReader bodies = bodies(ids);
    return Iterators.<String, @Nullable EntityState>transform(
        ids.iterator(), id -> Entities.state(bodies));
  }

  /** As it is stored, so of a file in chunks the note. */
  default ByteString content(String id) {
    Page page = pages(List.of(Spans.of(Keys.content(id))), 0, true).getFirst();
    return page.getCount() == 0 ? ByteString.EMPTY : Pages.versions(page).getFirst().getContent();
  }

  default SpanReader bodies(List<String> ids) {
    return new SpanReader(Lists.transform(ids, Entities::body), some -> pages(some, 0, false));
  }

  /** Those of the entities that do not exist. */
  default List<String> missing(Collection<String> ids) {
    // In key order, a shard reads them with one cursor.
    List<ByteString> keys = ids.stream().map(Keys::header).sorted(Spans.ORDER).toList();
    SpanReader headers =
        new SpanReader(Lists.transform(keys, Spans::of), some -> pages(some, 0, false));
    List<String> missing = new ArrayList<>();
    for (ByteString key : keys) {
      List<Version> header = new ArrayList<>(1);
      headers.next((span, page) -> header.addAll(Pages.versions(page)));
      if (header.isEmpty()) {
        missing.add(Keys.entity(key));
      }
    }
    return missing;
  }

  /** Hands over the records of spans of any size, some at a time. */
  default void forEach(List<Span> spans, boolean content, Consumer<List<Version>> visitor) {
    for (List<Span> some : Lists.partition(spans, SPANS_PER_READ)) {
      for (List<Span> asked = some; !asked.isEmpty(); ) {
        List<Page> pages = pages(asked, 0, content);
        visitor.accept(pages.stream().flatMap(page -> Pages.versions(page).stream()).toList());
        asked = rests(asked, pages);
      }
    }
  }

  /** What the pages have left of their spans. */
  static List<Span> rests(List<Span> spans, List<Page> pages) {
    return Streams.zip(spans.stream(), pages.stream(), Spans::after)
        .filter(Objects::nonNull)
        .toList();
  }
}
