package org.branchgraph.core.view;

import static org.branchgraph.core.shard.PointAnswer.Refused.SCAN_INSTEAD;

import com.google.common.collect.AbstractIterator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.LayerPages;
import org.branchgraph.core.shard.PointAnswer;
import org.branchgraph.core.shard.PointAnswer.Found;
import org.jspecify.annotations.Nullable;

/**
 * One read of the layers below a branch. It asks them for what the cache lacks: for a few entities
 * by point reads, all in one round, and otherwise by scans, of an image if there is one.
 */
public final class InheritedRead {
  /** In a larger read, such as an import's checks, the rest of each entity is unlikely to help. */
  private static final int WIDENED_SPANS_MAX = 16;

  /** Keeps a look at a header from reading all the links of an entity that has many. */
  private static final int WIDENED_LIMIT = 256;

  /** As with a shard's reply, the spans after so many bytes are left for the next read. */
  private static final int CACHED_BYTES_MAX = 2 << 20;

  /** No memory is drawn for point reads until they are answered. */
  private static final int POINTS_MAX = 32;

  /** Where the layers' records come from. */
  interface Source {
    LayerFilters.Filter filter(Layer layer);

    /** Says that single entities were not in the cache, and are being read from the last layer. */
    void missed(Layer layer);

    Promise<PointAnswer> point(Layer layer, Span span, boolean liveOnly, int limit);

    /** As {@link LayerImages#scan}, or null if no image has these. */
    @Nullable Promise<List<Page>> fromImage(Layer layer, List<Span> spans, int limit);

    /** Whether the caller has, or can at once draw, the memory to hold so much in all. */
    boolean tryCover(long weight);

    ScanQueue.Scan scan(Layer layer, List<Span> spans, int limit);

    ScanQueue start(Iterator<ScanQueue.Scan> scans);
  }

  private record Asked(int depth, List<Integer> indexes) {}

  private record Point(int depth, int index) {}

  private final List<Layer> layers;
  private final List<Span> wanted;
  private final int limit;
  private final @Nullable InheritedCache cache;
  private final Source source;

  /** One cached page of an entity's body and outgoing links serves its reads and its edits. */
  private final Span[] spans;

  private final Page[] pages;

  /**
   * The indexes of the spans that the cache lacks, and of those that it lacks of the last layer.
   */
  private final List<Integer> missing = new ArrayList<>(0);

  private List<Integer> missingInLast = missing;

  /** Says whether the point reads have given all pages. Null if none were made. */
  private @Nullable Promise<Boolean> points;

  /** An image's pages of the last layer, for which the scans wait. */
  private @Nullable Promise<List<Page>> imaged;

  private final Queue<Asked> asked = new ArrayDeque<>(0);

  /** Null unless scans were started. */
  private @Nullable ScanQueue replies;

  private long cachedBytes;
  private long repliedBytes;

  InheritedRead(
      List<Layer> layers,
      List<Span> wanted,
      int limit,
      @Nullable InheritedCache cache,
      Source source) {
    this.layers = layers;
    this.wanted = wanted;
    this.limit = limit;
    this.cache = cache;
    this.source = source;
    spans = new Span[wanted.size()];
    pages = new Page[wanted.size()];
    for (int i = 0; i < spans.length; i++) {
      spans[i] = wanted.get(i);
      pages[i] = Pages.EMPTY;
      boolean inherits = !layers.isEmpty() && !spans[i].isOwn() && !Spans.isCollectors(spans[i]);
      if (inherits && !takeFromCache(0, i)) {
        missing.add(i);
      }
    }
    if (!missing.isEmpty()) {
      start();
    }
  }

  long cachedWeight() {
    return Pages.COPIES * cachedBytes;
  }

  /** What the layers have sent in all, of which the nearer ones may hide much. */
  public long repliedBytes() {
    return repliedBytes;
  }

  private void start() {
    int last = layers.size() - 1;
    if (last > 0) {
      missingInLast = new ArrayList<>(missing);
      missingInLast.removeIf(index -> takeFromCache(last, index));
    }

    if (listPoints() instanceof List<Point> listed) {
      points = readPoints(listed);
    } else if (!missingInLast.isEmpty()) {
      imaged =
          source.fromImage(
              layers.get(last), missingInLast.stream().map(index -> spans[index]).toList(), limit);
    }
    if (points == null && imaged == null) {
      startScans();
    }
    if (cache != null
        && !missingInLast.isEmpty()
        && !layers.get(last).isUnborn()
        && spans[missingInLast.getFirst()].isWithinEntity()) {
      source.missed(layers.get(last));
    }
  }

  /** The farthest layer's come first. Null if the read is one for scans. */
  private @Nullable List<Point> listPoints() {
    if (cache == null || spans.length > WIDENED_SPANS_MAX) {
      return null;
    }
    List<Point> listed = new ArrayList<>(missing.size());
    for (int depth = layers.size() - 1; depth >= 0; depth--) {
      for (int index : toAskAt(depth)) {
        if (listed.size() == POINTS_MAX || !PointReader.canRead(layers.get(depth), spans[index])) {
          return null;
        }
        listed.add(new Point(depth, index));
      }
    }
    return listed;
  }

  private Promise<Boolean> readPoints(List<Point> listed) {
    List<Promise<PointAnswer>> answers = new ArrayList<>(listed.size());
    for (Point point : listed) {
      boolean farthest = point.depth() == layers.size() - 1;
      int most = isWidened(point.index()) ? WIDENED_LIMIT : limit;
      answers.add(
          source
              .point(layers.get(point.depth()), spans[point.index()], farthest, most)
              .map(this::paidFor));
    }
    return Promise.all(answers).map(all -> foldPoints(listed, all));
  }

  /** Only a scan can wait for memory. */
  private PointAnswer paidFor(PointAnswer answer) {
    repliedBytes += answer instanceof Found found ? found.page().expandedBytes() : 0;
    return source.tryCover(Pages.COPIES * (cachedBytes + repliedBytes)) ? answer : SCAN_INSTEAD;
  }

  private boolean foldPoints(List<Point> listed, List<PointAnswer> answers) {
    if (answers.contains(SCAN_INSTEAD)) {
      return false;
    }
    for (int i = 0; i < listed.size(); i++) {
      int depth = listed.get(i).depth();
      int index = listed.get(i).index();
      Found found = (Found) answers.get(i);
      Page own = found.page().expand(spans[index]);
      if (depth < layers.size() - 1) {
        pages[index] = Pages.visible(own, pages[index]);
        remember(depth, index, found.from(), found.until());
      } else {
        pages[index] = own;
        if (cache != null && cache.admits(layers.get(depth), spans[index])) {
          cache.put(layers.get(depth), spans[index], found.page(), found.from(), found.until());
        }
      }
    }
    return true;
  }

  private void foldImaged(List<Page> found) {
    int last = layers.size() - 1;
    List<Integer> left = new ArrayList<>(0);
    for (int i = 0; i < found.size(); i++) {
      int index = missingInLast.get(i);
      if (found.get(i).isUnread(spans[index])) {
        left.add(index);
      } else {
        pages[index] = found.get(i);
        repliedBytes += pages[index].bytes();
        remember(last, index, layers.get(last).stamp(), layers.get(last).stamp());
      }
    }
    missingInLast = left;
  }

  private void startScans() {
    Iterator<ScanQueue.Scan> scans =
        new AbstractIterator<>() {
          private int depth = layers.size();

          @Override
          protected ScanQueue.@Nullable Scan computeNext() {
            while (--depth >= 0) {
              List<Integer> indexes = toAskAt(depth);
              if (!indexes.isEmpty()) {
                return scan(depth, indexes);
              }
            }
            return endOfData();
          }
        };
    replies = scans.hasNext() ? source.start(scans) : null;
  }

  private List<Integer> toAskAt(int depth) {
    Layer layer = layers.get(depth);
    if (layer.isUnborn()) {
      return List.of();
    }
    return depth == layers.size() - 1 ? missingInLast : mayBeIn(source.filter(layer));
  }

  /** Those of the spans that the layer may have records in, unless they are left unread anyway. */
  private List<Integer> mayBeIn(LayerFilters.Filter filter) {
    if (filter.isEmpty()) {
      return List.of();
    }
    List<Integer> indexes = new ArrayList<>(missing);
    indexes.removeIf(index -> !filter.mayHave(spans[index]) || pages[index].isUnread(spans[index]));
    return indexes;
  }

  /** Asks only as far as the farther layers have been read. */
  private ScanQueue.Scan scan(int depth, List<Integer> indexes) {
    List<Span> some = new ArrayList<>(indexes.size());
    boolean widened = false;
    for (int index : indexes) {
      some.add(Spans.covered(spans[index], pages[index]));
      widened |= isWidened(index);
    }
    asked.add(new Asked(depth, indexes));
    return source.scan(layers.get(depth), some, widened ? WIDENED_LIMIT : limit);
  }

  /** Waits for the layers, and returns one page of live records for each span. */
  public List<Page> await() {
    if (points != null && !points.await()) {
      points = null;
      startScans();
    }
    if (imaged != null) {
      foldImaged(imaged.await());
      imaged = null;
      startScans();
    }
    while (replies != null && replies.hasNext()) {
      LayerPages reply = replies.next();
      Asked each = asked.remove();
      for (int i = 0; i < each.indexes().size(); i++) {
        int index = each.indexes().get(i);
        Page own = reply.pages().get(i);
        repliedBytes += own.bytes();
        pages[index] = Pages.visible(Pages.inheritable(own), pages[index]);
        remember(each.depth(), index, Pages.newest(own), reply.validUntil());
      }
      replies.folded(Arrays.asList(pages), Arrays.asList(spans));
    }
    for (int i = 0; i < pages.length; i++) {
      if (isWidened(i)) {
        spans[i] = wanted.get(i);
        pages[i] = Pages.within(pages[i], spans[i]);
      }
    }
    return Arrays.asList(pages);
  }

  /** The live records of the branch itself, given its own layer's pages. */
  public List<Page> under(List<Page> own) {
    List<Page> below = await();
    List<Page> visible = new ArrayList<>(own.size());
    for (int i = 0; i < own.size(); i++) {
      visible.add(wanted.get(i).isOwn() ? own.get(i) : Pages.visible(own.get(i), below.get(i)));
    }
    return visible;
  }

  @SuppressWarnings("ReferenceEquality") // A span that stays as it is keeps its identity.
  private boolean isWidened(int index) {
    return spans[index] != wanted.get(index);
  }

  /** The first miss widens the span, and all layers are then asked for the wider one. */
  private boolean takeFromCache(int depth, int index) {
    Layer layer = layers.get(depth);
    // What is cached for a time before a layer's birth is of an earlier branch with its id.
    if (cache == null || layer.isUnborn()) {
      return false;
    }
    Span span = spans[index];
    if (cachedBytes >= CACHED_BYTES_MAX && index > 0) {
      spans[index] = wanted.get(index);
      pages[index] = Pages.unread(spans[index]);
      return true;
    }
    Page page = null;
    if (depth == 0 && spans.length <= WIDENED_SPANS_MAX) {
      spans[index] = Spans.widenedToOwned(span);
      page = isWidened(index) ? cache.getWithin(layer, spans[index], span) : null;
    }
    page = page == null ? cache.get(layer, span) : page;
    if (page == null && depth == layers.size() - 1 && span.isWithinEntity()) {
      Span bucket = cache.readAhead.bucketOf(layer, span);
      // Taken out at its widest, so that one entry serves all uses of the entity.
      Page whole = bucket == null ? null : cache.getWithin(layer, bucket, spans[index]);
      page = whole == null ? null : Pages.within(whole, span);
    }
    if (page != null) {
      spans[index] = span;
      pages[index] = page;
      cachedBytes += page.bytes();
      Fiber.countRecords(1 + page.getCount());
    }
    return page != null;
  }

  /** The nearest layer answers a repeated read in one look-up; the farthest serves all forks. */
  private void remember(int depth, int index, long newest, long validUntil) {
    Span span = spans[index];
    if (cache != null
        && (depth == 0 || depth == layers.size() - 1)
        && span.isWithinEntity()
        && !pages[index].isUnread(span)
        && cache.admits(layers.get(depth), span)) {
      long below = depth + 1 < layers.size() ? layers.get(depth + 1).stamp() : 0;
      cache.put(layers.get(depth), span, pages[index], Math.max(below, newest), validUntil);
    }
  }
}
