package org.branchgraph.core.view;

import static org.branchgraph.core.shard.route.Router.Patience.HEDGED;
import static org.branchgraph.core.shard.route.Router.Patience.PATIENT;
import static org.branchgraph.core.shard.route.Router.Patience.POOLED;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.LayerPages;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.route.Router;

/**
 * Reads records. A limit (0 for none) applies to each layer, so a page may hold more. A page may
 * also be empty and yet not the last; of the spans read together, at least the first moves on.
 */
public final class ViewReader {
  private static final long PAGE_MILLIS = 30_000;

  private final Lane lane;
  private final LayerReader layers;
  private final InheritedCache cache;

  public ViewReader(Router router, InheritedCache cache) {
    this.cache = cache;
    lane = router.lane();
    layers = new LayerReader(router);
  }

  /** One page of live records for each span. */
  public List<Page> read(
      View view, List<Span> spans, int limit, boolean content, Deadline deadline) {
    InheritedRead inherited = inherited(view.inherited(), spans, limit, content, deadline);
    ScanSpec.Builder own = view.top().spec(limit, content);
    if (view.top().pinned() && !view.top().isUnborn()) {
      // Filled in for each try, so that afterwards this node's catalog knows if the pin is gone.
      own.setCatalogVersion(0);
    }
    return inherited.under(layers.scan(own.build(), spans, deadline));
  }

  /** As {@link #read}, but from the replicas' stores and never from a cache. */
  public List<Page> readUncached(View view, List<Span> spans, Deadline deadline) {
    List<Page> pages = new ArrayList<>(Collections.nCopies(spans.size(), Pages.EMPTY));
    for (Layer layer : view.layers().reversed()) {
      List<Page> stored =
          layers.scan(layer.spec(0, false).setUncached(true).build(), spans, deadline);
      for (int i = 0; i < pages.size(); i++) {
        pages.set(i, Pages.visible(stored.get(i), pages.get(i)));
      }
    }
    return pages;
  }

  /**
   * The newest version of each record in any layer, with tombstones and the collector's records.
   */
  public List<Page> readStored(
      View view, List<Span> spans, int limit, boolean content, Deadline deadline) {
    List<Page> pages = Collections.nCopies(spans.size(), Pages.EMPTY);
    for (Layer layer : view.layers()) {
      ScanSpec.Builder spec = layer.spec(limit, content);
      if (layer.pinned() && !layer.isUnborn()) {
        spec.setCatalogVersion(0);
      }
      List<Page> below = layers.scan(spec.build(), spans, deadline);
      pages = Streams.zip(pages.stream(), below.stream(), Pages::overlay).toList();
    }
    return pages;
  }

  /** Visits every live record of a span, however large. The visitor may wait. */
  public void forEach(View view, Span whole, boolean content, Consumer<Version> visitor) {
    for (Span span = whole; span != null; ) {
      Page page = read(view, List.of(span), 0, content, lane.deadline(PAGE_MILLIS)).getFirst();
      Pages.versions(page).forEach(visitor);
      span = Spans.after(span, page);
    }
  }

  public LayerReader layers() {
    return layers;
  }

  /** For {@link #inherited}: the layers below the branch's present state that may have records. */
  public List<Layer> below(CatalogView catalog, Branch branch) {
    return cache.filters.below(catalog, branch, this::filterOf);
  }

  /** Starts reading a view's inherited layers. */
  public InheritedRead inherited(
      List<Layer> below, List<Span> spans, int limit, boolean content, Deadline deadline) {
    Fiber.giveWayIfDue();
    InheritedRead.Source source =
        new InheritedRead.Source() {
          @Override
          public LayerFilters.Filter filter(Layer layer) {
            return filterOf(layer);
          }

          @Override
          public void missed(Layer layer) {
            cache.readAhead.missed(
                layer, lane, span -> firstPage(layer, span, ReadAhead.PAGE_RECORDS));
          }

          @Override
          public Promise<LayerPages> ask(Layer layer, List<Span> missing, int most) {
            // What is asked for often is in the gateways' caches, so the replicas' would only miss.
            ScanSpec spec = layer.spec(most, content).setUncached(true).build();
            Router.Patience patience =
                !missing.getFirst().isWithinEntity() ? PATIENT : content ? HEDGED : POOLED;
            return lane.spawn(() -> layers.scan(spec, missing, deadline, patience));
          }
        };
    return deadline
        .account()
        .fetch(
            () -> new InheritedRead(below, spans, limit, content ? null : cache, source),
            InheritedRead::cachedWeight,
            deadline);
  }

  private LayerFilters.Filter filterOf(Layer layer) {
    return cache.filters.of(layer, lane, span -> firstPage(layer, span, 0).pages().getFirst());
  }

  private LayerPages firstPage(Layer layer, Span span, int limit) {
    return layers.scan(
        layer.spec(limit, false).build(), List.of(span), lane.deadline(PAGE_MILLIS), PATIENT);
  }
}
