package org.branchgraph.core.view;

import java.util.List;
import java.util.function.Consumer;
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
    return layers.read(request, deadline, false);
  }

  /** As {@link #readLayer}, but does not wait for a shard to find a leader. */
  public ReadReply readLayerIfReachable(ReadRequest request, Deadline deadline) {
    return layers.read(request, deadline, true);
  }

  /** Starts reading a view's inherited layers. */
  public InheritedRead inherited(
      List<Layer> below, List<Span> spans, int limit, boolean content, Deadline deadline) {
    InheritedRead.Source source =
        new InheritedRead.Source() {
          @Override
          public boolean mayHave(Layer layer, Span span) {
            return cache.filters.mayHave(layer, span, lane, part -> firstPage(layer, part));
          }

          @Override
          public Promise<ReadReply> ask(Layer layer, List<Span> missing, int most) {
            return lane.spawn(
                () -> readLayer(layer.request(missing, most, content).build(), deadline));
          }
        };
    return new InheritedRead(below, spans, limit, content ? null : cache, source);
  }

  private Page firstPage(Layer layer, Span span) {
    ReadRequest request = layer.request(List.of(span), 0, false).build();
    return readLayer(request, lane.deadline(PAGE_MILLIS)).getPages(0);
  }
}
