package org.branchgraph.core.view;

import static org.branchgraph.core.shard.Router.Patience.HEDGED;
import static org.branchgraph.core.shard.Router.Patience.IMPATIENT;
import static org.branchgraph.core.shard.Router.Patience.PATIENT;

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
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ReadReply;
import org.branchgraph.core.shard.ReadRequest;
import org.branchgraph.core.shard.Router;

/**
 * Reads records. A limit (0 for none) applies to each layer, so a page may hold more. A page may
 * also be empty and yet not the last; of the spans read together, at least the first moves on.
 */
public final class ViewReader {
  private static final long PAGE_MILLIS = 30_000;

  /** A larger read may be late because it is large, and is dear to make twice. */
  private static final int HEDGED_SPANS_MAX = 16;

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
    ReadRequest.Builder own = view.top().request(spans, limit, content);
    if (view.top().pinned() && !view.top().isUnborn()) {
      // Filled in for each try, so that afterwards this node's catalog knows if the pin is gone.
      own.setCatalogVersion(0);
    }
    return inherited.under(readLayer(own.build(), deadline).getPagesList());
  }

  /** As {@link #read}, but from the replicas' stores and never from a cache. */
  public List<Page> readUncached(View view, List<Span> spans, Deadline deadline) {
    List<Page> pages = new ArrayList<>(Collections.nCopies(spans.size(), Pages.EMPTY));
    for (Layer layer : view.layers().reversed()) {
      ReadReply reply =
          readLayer(layer.request(spans, 0, false).setUncached(true).build(), deadline);
      for (int i = 0; i < pages.size(); i++) {
        pages.set(i, Pages.visible(reply.getPages(i), pages.get(i)));
      }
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

  /** One layer as it is stored, tombstones included. */
  public ReadReply readLayer(ReadRequest request, Deadline deadline) {
    return layers.read(request, deadline, PATIENT);
  }

  /** As {@link #readLayer}, but does not wait for a shard to find a leader. */
  public ReadReply readLayerIfReachable(ReadRequest request, Deadline deadline) {
    return layers.read(request, deadline, IMPATIENT);
  }

  /** For {@link #inherited}: the layers below the branch's present state that may have records. */
  public List<Layer> below(CatalogView catalog, Branch branch) {
    return cache.filters.below(catalog, branch, this::filterOf);
  }

  /** Starts reading a view's inherited layers. */
  public InheritedRead inherited(
      List<Layer> below, List<Span> spans, int limit, boolean content, Deadline deadline) {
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
          public Promise<ReadReply> ask(Layer layer, List<Span> missing, int most) {
            ReadRequest request = layer.request(missing, most, content).build();
            boolean small =
                missing.size() <= HEDGED_SPANS_MAX && Spans.isWithinEntity(missing.getFirst());
            return lane.spawn(() -> layers.read(request, deadline, small ? HEDGED : PATIENT));
          }
        };
    return new InheritedRead(below, spans, limit, content ? null : cache, source);
  }

  private LayerFilters.Filter filterOf(Layer layer) {
    return cache.filters.of(layer, lane, span -> firstPage(layer, span, 0).getPages(0));
  }

  private ReadReply firstPage(Layer layer, Span span, int limit) {
    ReadRequest request = layer.request(List.of(span), limit, false).build();
    return readLayer(request, lane.deadline(PAGE_MILLIS));
  }
}
