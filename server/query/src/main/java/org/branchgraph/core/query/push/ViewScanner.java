package org.branchgraph.core.query.push;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.SpanReader;
import org.branchgraph.core.view.ViewReader;
import org.jspecify.annotations.Nullable;

/** Reads views for tables and patches. It leaves the caches of ordinary reads as they are. */
final class ViewScanner {
  /** Reads a page of what a layer has written after {@code ScanSpec.since}. */
  interface Changes {
    Page read(ScanSpec spec, Span span, Deadline deadline);
  }

  private static final int ENTITIES_PER_READ = 1024;

  /** For one call. If it fails, the query scans as it would without tables, which needs less. */
  private static final long STEP_MILLIS = 2000;

  private final ViewReader reader;
  private final Changes changes;
  private final Catalog catalog;
  private final QueryWorkers workers;
  private final long stepMillis;

  ViewScanner(ViewReader reader, Changes changes, Catalog catalog, QueryWorkers workers) {
    this(reader, changes, catalog, workers, STEP_MILLIS);
  }

  /** For a reader that has no other way, and so waits as long as its caller does. */
  ViewScanner patient() {
    return new ViewScanner(reader, changes, catalog, workers, Integer.MAX_VALUE);
  }

  private ViewScanner(
      ViewReader reader, Changes changes, Catalog catalog, QueryWorkers workers, long stepMillis) {
    this.stepMillis = stepMillis;
    this.workers = workers;
    this.reader = reader;
    this.changes = changes;
    this.catalog = catalog;
  }

  /**
   * From the image, as far as that has the view, the span, and the records up to the last part. It
   * has no incoming links.
   */
  Page firstPage(ViewName view, Span span, Part last, Need need) {
    Span unimaged = span;
    if (need.image() instanceof HeldImage image
        && last != Part.IN
        && image.view().equals(view)
        && span.hash() < image.to()) {
      need.deadline().giveWay("reading an image");
      long gap = image.firstGap(span);
      if (gap > span.hash()) {
        return workers.compute(() -> image.firstPage(span, gap));
      }
      unimaged = span.endingAt(Spans.hashes(gap, gap + 1).getTo());
    }
    Page page = read(view, List.of(unimaged), need.deadline()).getFirst();
    return page.isLast() && !unimaged.getTo().equals(span.getTo())
        ? page.resumingAt(unimaged.getTo())
        : page;
  }

  /** What is left of the span. It leaps over the rest of an entity that is past the last part. */
  static @Nullable Span restAfter(Span span, Page page, Part last) {
    ByteString resume = page.getResume();
    return Keys.isRecord(resume) && Keys.part(resume).compareTo(last) > 0
        ? span.startingAt(Spans.pastEntity(resume))
        : Spans.after(span, page);
  }

  /** The first so many records that the view's only layer has in the span, with tombstones. */
  Page ownPage(ViewName top, Span span, int limit, Deadline deadline) {
    deadline.giveWay("scanning");
    ScanSpec spec = spec(ViewNames.layer(top.getLayers(0))).toBuilder().setLimit(limit).build();
    return reader.layers().scan(spec, span, deadline.within(stepMillis));
  }

  /** With tombstones, and with the collector's records of all layers. */
  private List<Page> read(ViewName view, List<Span> spans, Deadline deadline) {
    deadline.giveWay("reading a table");
    return reader.fold(
        ViewNames.view(view),
        ViewScanner::spec,
        spans,
        Pages::overlay,
        deadline.within(stepMillis));
  }

  private static ScanSpec spec(Layer layer) {
    ScanSpec.Builder spec = layer.spec(0, false).setUncached(true);
    // Filled in for each try, so that afterwards this node's catalog knows if the pin is gone.
    return (layer.pinned() ? spec.setCatalogVersion(0) : spec).build();
  }

  /** Hands over all pages of the spans, in their order, a few at a time. */
  void readWhole(Need need, List<Span> spans, Consumer<List<Page>> taker) {
    readUnchecked(need, spans, taker);
    requireRetained(need.view());
  }

  /** The same for a caller that checks itself whether the stamp is still kept. */
  void readUnchecked(Need need, List<Span> spans, Consumer<List<Page>> taker) {
    for (List<Span> some : Lists.partition(spans, ENTITIES_PER_READ)) {
      List<Page> pages = new ArrayList<>();
      SpanReader each =
          new SpanReader(
              some,
              wanted -> {
                handOver(pages, taker);
                return read(need.view(), wanted, need.deadline());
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
    if (view.getLayers(0).getPinned() && !isRetained(view)) {
      throw Failure.Kind.EXPIRED.because("the stamp is not kept any more");
    }
  }

  /** The latest stamp at which a living branch was forked from the layer, or 0. */
  long lastForkPoint(int layer) {
    return catalog
        .view()
        .branches()
        .filter(it -> it.getParent() == layer && BranchStatus.of(it).isLive())
        .mapToLong(Branch::getForkedAt)
        .max()
        .orElse(0);
  }

  boolean isRetained(ViewName view) {
    return ViewNames.isRetained(view.getLayers(0), catalog.view());
  }

  /**
   * Notes all that the view may have other than the table, whose layers are its farthest. Returns
   * the depth of the layer at which that became too much, or else -1.
   */
  int noteChanges(KeptTable table, Need need, ChangedKeys changed) {
    Span span = table.range.span();
    List<ViewLayer> layers = need.view().getLayersList();
    int depth = layers.size() - table.view.getLayersCount();
    if (!noteBetween(table.view.getLayers(0), layers.get(depth), span, changed, need.deadline())
        || table.isWornOutBy(changed.size())) {
      return depth;
    }
    do {
      depth--;
    } while (depth >= 0 && noteWritten(layers.get(depth), span, changed, need.deadline()));
    return depth;
  }

  /** Notes what a layer has written at all. False if that is too much. */
  private boolean noteWritten(ViewLayer layer, Span span, ChangedKeys changed, Deadline deadline) {
    return note(spec(ViewNames.layer(layer)).toBuilder(), span, changed, deadline);
  }

  /** The same for what differs between two of its states. False also if nobody can tell. */
  boolean noteBetween(
      ViewLayer one, ViewLayer other, Span span, ChangedKeys changed, Deadline deadline) {
    if (ViewNames.areSame(one, other)) {
      return true;
    }
    long since = Math.min(one.getStamp(), other.getStamp());
    Layer later = new Layer(one.getId(), Math.max(one.getStamp(), other.getStamp()), 0, true);
    // The versions of a mirror or a restored branch arrived long after their stamps.
    if (one.getSettledAt() != 0
        || other.getSettledAt() != 0
        || !catalog.isInReach()
        || !note(later.spec(0, false).setUncached(true).setSince(since), span, changed, deadline)) {
      return false;
    }
    CatalogView current = catalog.refresh(deadline.within(stepMillis));
    return ViewNames.isRetained(one, current) && ViewNames.isRetained(other, current);
  }

  private boolean note(ScanSpec.Builder spec, Span span, ChangedKeys changed, Deadline deadline) {

    for (Span rest = span; rest != null; ) {
      Page page = changes.read(spec.build(), rest, deadline.within(stepMillis));
      if (page.getCount() > 0 && !workers.compute(() -> changed.add(page))) {
        return false;
      }
      rest = Spans.after(rest, page);
      deadline.giveWay("looking for changes");
    }
    return true;
  }
}
