package org.branchgraph.core.query.push;

import java.util.ArrayList;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import java.util.function.Consumer;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.view.Layer;
import java.util.List;
import com.google.common.collect.Lists;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.view.SpanReader;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.view.ViewReader;
/** Reads views for tables and patches. It leaves the caches of ordinary reads as they are. */
final class ViewScanner {
  /** Reads a page of what a layer has written after {@code ScanSpec.since}. */
  interface Changes {
    Page read(ScanSpec spec, Span span, Deadline deadline);
  }

  /** A lane looks through these pages itself. */
  private static final int CHANGES_PER_PAGE = 4096;

  private static final int ENTITIES_PER_READ = 1024;

  private final ViewReader reader;
  private final Changes changes;
  private final Catalog catalog;

  ViewScanner(ViewReader reader, Changes changes, Catalog catalog) {
    this.reader = reader;
    this.changes = changes;
    this.catalog = catalog;
  }

  /** With tombstones, and with the collector's records of all layers. */
  List<Page> read(ViewName view, List<Span> spans, Deadline deadline) {
    deadline.giveWay("reading a table");
    return reader.fold(ViewNames.view(view), ViewScanner::spec, spans, Pages::overlay, deadline);
  }

  private static ScanSpec spec(Layer layer) {
    ScanSpec.Builder spec = layer.spec(0, false).setUncached(true);
    // Filled in for each try, so that afterwards this node's catalog knows if the pin is gone.
    return (layer.pinned() ? spec.setCatalogVersion(0) : spec).build();
  }

  /** Hands over all pages of the spans, in their order, a few at a time. */
  void readWhole(ViewName view, List<Span> spans, Deadline deadline, Consumer<List<Page>> taker) {
    for (List<Span> some : Lists.partition(spans, ENTITIES_PER_READ)) {
      List<Page> pages = new ArrayList<>();
      SpanReader each =
          new SpanReader(
              some,
              wanted -> {
                handOver(pages, taker);
                return read(view, wanted, deadline);
              });
      while (each.hasNext()) {
        each.next((_, page) -> pages.add(page));
      }
      handOver(pages, taker);
    }
  }

  private static void handOver(List<Page> pages, Consumer<List<Page>> taker) {
    if (!pages.isEmpty()) {
      taker.accept(pages);
      pages.clear();
    }
  }

  /** For after reading. Replicas check that themselves for a stamp that is not pinned. */
  void requireRetained(ViewName view) {
    ViewLayer top = view.getLayers(0);
    if (top.getPinned() && !ViewNames.isRetained(top, catalog.view())) {
      throw Failure.Kind.EXPIRED.because("the stamp is not kept any more");
    }
  }

  /** Notes the entities that a layer has written at all. False if they are too many. */
  boolean noteWritten(ViewLayer layer, Span span, ChangedEntities changed, Deadline deadline) {
    return note(spec(ViewNames.layer(layer)).toBuilder(), span, changed, deadline);
  }

  /** The same for those that differ between two of its states. False also if nobody can tell. */
  boolean noteBetween(
      ViewLayer one, ViewLayer other, Span span, ChangedEntities changed, Deadline deadline) {
    if (ViewNames.areSame(one, other)) {
      return true;
    }
    long since = Math.min(one.getStamp(), other.getStamp());
    Layer later = new Layer(one.getId(), Math.max(one.getStamp(), other.getStamp()), 0, true);
    // The versions of a mirror or a restored branch arrived long after their stamps.
    if (one.getSettledAt() != 0
        || other.getSettledAt() != 0
        || !note(later.spec(0, false).setUncached(true).setSince(since), span, changed, deadline)) {
      return false;
    }
    CatalogView current = catalog.refresh(deadline);
    return ViewNames.isRetained(one, current) && ViewNames.isRetained(other, current);
  }

  private boolean note(
      ScanSpec.Builder spec, Span span, ChangedEntities changed, Deadline deadline) {
    ScanSpec limited = spec.setLimit(CHANGES_PER_PAGE).build();
    for (Span rest = span; rest != null; ) {
      Page page = changes.read(limited, rest, deadline);
      if (!changed.add(page)) {
        return false;
      }
      rest = Spans.after(rest, page);
      deadline.giveWay("looking for changes");
    }
    return true;
  }
}
