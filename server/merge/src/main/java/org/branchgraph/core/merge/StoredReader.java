package org.branchgraph.core.merge;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;

/** Reads and compares views as they are stored, with their tombstones and remains. */
record StoredReader(Router router, ViewReader reader, Supplier<Deadline> deadline) {
  MergeSide side(Supplier<View> view) {
    return (spans, limit, content) ->
        reader.readStored(view.get(), spans, limit, content, deadline.get());
  }

  /** The stamp of the entity's last deletion whose tombstone is still stored, or 0. */
  long lastDeletion(View view, String id) {
    return view.layers().stream()
        .map(
            layer ->
                ViewDiff.history(
                    router,
                    reader,
                    layer.spec(0, false),
                    Spans.of(Keys.header(id)),
                    deadline.get()))
        .flatMap(page -> Pages.versions(page).stream())
        .filter(header -> !header.hasValue() && !Remains.areIn(header))
        .mapToLong(Version::getStamp)
        .max()
        .orElse(0);
  }

  /** Since each of the bases in turn. They are read anew in each iteration. */
  Iterable<ChangePage> changes(List<View> bases, Supplier<View> side, Predicate<Part> parts) {
    return Iterables.concat(
        Lists.<View, Iterable<ChangePage>>transform(
            bases, base -> () -> changes(base, side.get(), parts)));
  }

  Iterator<ChangePage> changes(View from, View to, Predicate<Part> parts) {
    return Merge.pages(new ViewDiff(router, reader, from, to, parts).withRemains(), deadline)
        .iterator();
  }
}
