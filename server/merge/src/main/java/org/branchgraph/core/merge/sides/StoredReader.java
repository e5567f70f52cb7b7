package org.branchgraph.core.merge.sides;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.remains.Incarnations;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;

/** Reads and compares views as they are stored, with their tombstones and remains. */
public record StoredReader(Router router, ViewReader reader, Supplier<Deadline> deadline) {
  public MergeSide side(Supplier<View> view) {
    return (spans, limit, content) ->
        reader.readStored(view.get(), spans, limit, content, deadline.get());
  }

  /** The stamp of the entity's last deletion that has left a mark or a tombstone, or 0. */
  public long lastDeletion(View view, String id) {
    ByteString key = Rebirth.deletion(id);
    if (side(() -> view).newest(List.of(key)).get(key) instanceof Version mark) {
      return Remains.areIn(mark) ? mark.getStamp() : 0;
    }
    return lastHeaders(view, List.of(id), header -> !header.hasValue() && !Remains.areIn(header))
        .getOrDefault(id, 0L);
  }

  public Incarnations.Past past(Supplier<View> view) {
    return new Incarnations.Past(side(view), ids -> lastHeaders(view.get(), ids, Remains::areIn));
  }

  /** For each entity with such a version of its header, the stamp of the last. */
  private Map<String, Long> lastHeaders(View view, List<String> ids, Predicate<Version> which) {
    Map<String, Long> stamps = new HashMap<>();
    for (Layer layer : view.layers()) {
      ScanSpec spec = layer.spec(0, false).setHistory(true).build();
      MergeSide history = (spans, _, _) -> reader.layers().scan(spec, spans, deadline.get());
      history.forEach(
          Lists.transform(ids, id -> Spans.of(Keys.header(id))),
          false,
          headers ->
              headers.stream()
                  .filter(which)
                  .forEach(
                      each ->
                          stamps.merge(
                              Keys.entity(each.getKey()), Remains.sweptAt(each), Math::max)));
    }
    return stamps;
  }

  /** Since each of the bases in turn. They are read anew in each iteration. */
  public Iterable<ChangePage> changes(
      List<View> bases, Supplier<View> side, Predicate<Part> parts) {
    return Iterables.concat(
        Lists.<View, Iterable<ChangePage>>transform(
            bases, base -> () -> changes(base, side.get(), parts)));
  }

  public Iterator<ChangePage> changes(View from, View to, Predicate<Part> parts) {
    return pages(delta(from, to, parts), deadline).iterator();
  }

  public ViewDiff delta(View from, View to, Predicate<Part> parts) {
    return new ViewDiff(router, reader, from, to, parts).withRemains();
  }

  /** Each is read when it is wanted. */
  public static Stream<ChangePage> pages(ViewDiff delta, Supplier<Deadline> deadline) {
    return pages(delta, Spans.all(), deadline);
  }

  public static Stream<ChangePage> pages(ViewDiff delta, Span span, Supplier<Deadline> deadline) {
    Function<ByteString, ChangePage> from =
        key ->
            delta.page(
                Spans.between(key, span.getTo()), ChangePager.PAGE_RECORDS_MAX, deadline.get());
    return Stream.iterate(
        from.apply(span.getFrom()),
        Objects::nonNull,
        page -> page.resume().isEmpty() ? null : from.apply(page.resume()));
  }
}
