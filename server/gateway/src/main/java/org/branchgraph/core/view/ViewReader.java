package org.branchgraph.core.view;

import static org.branchgraph.core.shard.route.Router.Patience.HEDGED;
import static org.branchgraph.core.shard.route.Router.Patience.PATIENT;
import static org.branchgraph.core.shard.route.Router.Patience.POOLED;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pacer;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.LayerPages;
import org.branchgraph.core.shard.PointAnswer;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.route.Router;
import org.jspecify.annotations.Nullable;

/**
 * Reads records. A limit (0 for none) applies to each layer, so a page may hold more. A page may
 * also be empty and yet not the last; of the spans read together, at least the first moves on.
 */
public final class ViewReader {
  private static final int IMAGE_ROOM_PER_SPAN = 4 << 10;
  private static final int IMAGE_ROOM_MAX = 1 << 20;

  private final Lane lane;
  private final Pacer pacer;
  private final LayerReader layers;
  private final InheritedCache cache;
  private final SpareReader spare;
  private final PointReader points;
  private @Nullable LayerImages images;

  public ViewReader(
      Rpc rpc, Router router, InheritedCache cache, HeapBudget heap, MirrorChecks mirrors) {
    this.cache = cache;
    lane = router.lane();
    pacer = rpc.pacer();
    layers = new LayerReader(router, heap, mirrors);
    points = new PointReader(rpc, router);
    spare = new SpareReader(router.lane(), layers, heap);
  }

  /** For the jobs that read through it. */
  public Pacer pacer() {
    return pacer;
  }

  public Lane lane() {
    return lane;
  }

  /** One page of live records for each span. */
  public List<Page> read(
      View view, List<Span> spans, int limit, boolean content, Deadline deadline) {
    return read(view, spans, limit, content, deadline, () -> {});
  }

  /**
   * @param ifRetired runs if a replica says that the view's own layer has ended
   */
  public List<Page> read(
      View view,
      List<Span> spans,
      int limit,
      boolean content,
      Deadline deadline,
      Runnable ifRetired) {
    InheritedRead inherited = inherited(view.inherited(), spans, limit, content, deadline);
    ScanSpec.Builder own = view.top().spec(limit, content);
    if (view.top().pinned() && !view.top().isUnborn()) {
      // Filled in for each try, so that afterwards this node's catalog knows if the pin is gone.
      own.setCatalogVersion(0);
    }
    LayerPages reply = layers.scan(own.build(), spans, deadline, PATIENT);
    if (reply.retired()) {
      ifRetired.run();
    }
    return inherited.under(reply.pages());
  }

  /** As {@link #read}, but from the replicas' stores and never from a cache. */
  public List<Page> readUncached(View view, List<Span> spans, Deadline deadline) {
    return fold(
        view,
        layer -> layer.spec(0, false).setUncached(true).build(),
        spans,
        Pages::visible,
        deadline);
  }

  /**
   * The newest version of each record in any layer, with tombstones and the collector's records.
   */
  public List<Page> readStored(
      View view, List<Span> spans, int limit, boolean content, Deadline deadline) {
    Function<Layer, ScanSpec> specs =
        layer -> {
          ScanSpec.Builder spec = layer.spec(limit, content);
          return (layer.pinned() && !layer.isUnborn() ? spec.setCatalogVersion(0) : spec).build();
        };
    return fold(view, specs, spans, Pages::overlay, deadline);
  }

  /**
   * What some inherited layers, none of them the farthest, have written. Tombstones are included.
   */
  public List<Page> readPatches(
      List<Layer> between, List<Span> spans, int limit, Deadline deadline) {
    List<LayerFilters.Filter> filters = between.stream().map(this::filterOf).toList();
    int[] written =
        IntStream.range(0, spans.size())
            .filter(i -> Iterables.any(filters, filter -> filter.mayHave(spans.get(i))))
            .toArray();
    List<Page> pages = new ArrayList<>(Collections.nCopies(spans.size(), Pages.EMPTY));
    if (written.length > 0) {
      List<Span> some = IntStream.of(written).mapToObj(spans::get).toList();
      List<Page> read =
          fold(
              new View(between),
              layer -> layer.spec(limit, false).build(),
              some,
              Pages::overlay,
              deadline);
      for (int i = 0; i < written.length; i++) {
        pages.set(written[i], Pages.inheritable(read.get(i)));
      }
    }
    return pages;
  }

  /** Reads every layer from its replicas, and lays each one's pages over the farther ones'. */
  public List<Page> fold(
      View view,
      Function<Layer, ScanSpec> specs,
      List<Span> spans,
      BinaryOperator<Page> over,
      Deadline deadline) {
    List<Page> pages = new ArrayList<>(Collections.nCopies(spans.size(), Pages.EMPTY));
    Iterator<ScanQueue.Scan> scans =
        Iterators.transform(
            view.layers().reversed().iterator(),
            layer -> new ScanQueue.Scan(specs.apply(layer), covered(spans, pages), PATIENT));
    ScanQueue replies = new ScanQueue(layers, scans, view.layers().size(), deadline);
    while (replies.hasNext()) {
      List<Page> stored = replies.next().pages();
      for (int i = 0; i < pages.size(); i++) {
        pages.set(i, over.apply(stored.get(i), pages.get(i)));
      }
      replies.folded(pages, spans);
    }
    return pages;
  }

  /** The spans, as far as their pages reach. One that was not begun stays whole. */
  private static List<Span> covered(List<Span> spans, List<Page> pages) {
    return Streams.zip(
            spans.stream(),
            pages.stream(),
            (span, page) -> page.isUnread(span) ? span : Spans.covered(span, page))
        .toList();
  }

  public void useImages(LayerImages source) {
    images = source;
    points.useImages(source);
  }

  /** As {@link LayerImages#bodyBytes}, for all inherited layers. The span is the entity's. */
  int bodyBytes(List<Layer> below, String id, Span span) {
    if (below.isEmpty()) {
      return LayerImages.ABSENT;
    }
    for (int depth = 0; depth < below.size() - 1; depth++) {
      if (filterOf(below.get(depth)).mayHave(span)) {
        return LayerImages.UNKNOWN;
      }
    }
    Layer base = below.getLast();
    return images == null || base.settledAt() != 0
        ? LayerImages.UNKNOWN
        : images.bodyBytes(base, id, span.hash());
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
    return inherited(below, spans, limit, new Replicas(below.size(), content, false, deadline));
  }

  /** As {@link #inherited}, for a range of which only bodies and outgoing links are needed. */
  InheritedRead inheritedOwned(List<Layer> below, Span range, int limit, Deadline deadline) {
    return inherited(
        below, List.of(range), limit, new Replicas(below.size(), false, true, deadline));
  }

  private InheritedRead inherited(List<Layer> below, List<Span> spans, int limit, Replicas source) {
    Fiber.giveWayIfDue();
    return source
        .deadline
        .account()
        .fetch(
            () -> new InheritedRead(below, spans, limit, source.content ? null : cache, source),
            InheritedRead::cachedWeight,
            source.deadline);
  }

  /** The way to the replicas, for one read. */
  private final class Replicas implements InheritedRead.Source {
    private final int depth;
    private final boolean content;
    private final boolean ownedRange;
    private final Deadline deadline;

    Replicas(int depth, boolean content, boolean ownedRange, Deadline deadline) {
      this.ownedRange = ownedRange;
      this.depth = depth;
      this.content = content;
      this.deadline = deadline;
    }

    @Override
    public LayerFilters.Filter filter(Layer layer) {
      return filterOf(layer);
    }

    @Override
    public void missed(Layer layer) {
      cache.readAhead.missed(layer, spare);
    }

    @Override
    public Promise<PointAnswer> point(Layer layer, Span span, boolean liveOnly, int limit) {
      return points.read(layer, span, liveOnly, limit, deadline);
    }

    @Override
    public @Nullable Promise<List<Page>> fromImage(Layer layer, List<Span> spans, int limit) {
      if (images == null
          || content
          || !LayerImages.mayHave(layer)
          || !images.canScan(layer, ownedRange)
          || !(ownedRange || Iterables.all(spans, LayerImages::isOwnedPoint))) {
        return null;
      }
      int room =
          (int)
              Math.min(
                  IMAGE_ROOM_MAX,
                  ownedRange ? IMAGE_ROOM_MAX : (long) IMAGE_ROOM_PER_SPAN * spans.size());
      return deadline.account().tryCoverSpare((long) Pages.COPIES * room)
          ? images.scan(layer, spans, limit, room, deadline)
          : null;
    }

    @Override
    public boolean tryCover(long weight) {
      return deadline.account().tryCover(weight);
    }

    @Override
    public ScanQueue.Scan scan(Layer layer, List<Span> missing, int limit) {
      // What is asked for often is in the gateways' caches, so the replicas' rows would only miss.
      ScanSpec spec = layer.spec(limit, content).setUncached(true).build();
      Router.Patience patience =
          !missing.getFirst().isWithinEntity() ? PATIENT : content ? HEDGED : POOLED;
      return new ScanQueue.Scan(spec, missing, patience);
    }

    @Override
    public ScanQueue start(Iterator<ScanQueue.Scan> scans) {
      return new ScanQueue(layers, scans, depth, deadline);
    }
  }

  private LayerFilters.Filter filterOf(Layer layer) {
    return cache.filters.of(layer, spare);
  }
}
