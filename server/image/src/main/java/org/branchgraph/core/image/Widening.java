package org.branchgraph.core.image;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.view.Layer;
import org.jspecify.annotations.Nullable;

/**
 * Lets an image serve one more fork point, by marking the lists that differ anywhere on the way.
 */
final class Widening {
  /** Reads a page of what a layer has written between two stamps. */
  interface Changes {
    Page read(ScanSpec spec, Span span, Deadline deadline);
  }

  private static final int SHARDS_AT_ONCE = 16;
  private static final int MARKS_PER_CALL = 1024;
  private static final long CALL_MILLIS = 20_000;

  private final Lane lane;
  private final Catalog catalog;
  private final Changes changes;
  private final Holders holders;
  private final ImageLayout layout;
  private final Partition partition;

  /** The hashes of each part's changed entities. */
  private final List<IntArrayList> changed;

  private long marksLeft;

  Widening(Catalog catalog, Changes changes, Holders holders, ImageLayout layout, long marksMax) {
    this.catalog = catalog;
    this.changes = changes;
    this.holders = holders;
    this.layout = layout;
    lane = holders.rpc().lane();
    partition = new Partition(layout.getBoundsList());
    changed = Stream.generate(IntArrayList::new).limit(partition.parts()).toList();
    marksLeft = marksMax;
  }

  /** The layout with another window, or null if too much has changed. */
  @Nullable ImageLayout run(ForkPoint origin, ForkPoint target) {
    StampWindow widest = layout.getWindowsList().getLast();
    boolean later = target.stamp() > widest.getUntil();
    int layer = origin.subject().getLayer();
    ScanSpec spec =
        new Layer(layer, later ? target.stamp() : origin.stamp(), 0, true)
            .spec(0, false)
            .setSince(later ? widest.getUntil() : target.stamp())
            .setUncached(true)
            .build();
    Part direction = origin.subject().getIncoming() ? Part.IN : Part.OUT;
    List<Shard> shards = catalog.view().shardsOf(layer);
    Parallel.forEach(lane, shards, SHARDS_AT_ONCE, shard -> gather(shard, spec, direction));
    if (marksLeft < 0) {
      return null;
    }
    CatalogView refreshed = catalog.refresh(lane.deadline(CALL_MILLIS));
    origin.requireHeld(refreshed);
    target.requireHeld(refreshed);
    holders.forEachPart(layout, this::mark);
    StampWindow.Builder wider = widest.toBuilder();
    return layout.toBuilder()
        .addWindows(later ? wider.setUntil(target.stamp()) : wider.setFrom(target.stamp()))
        .build();
  }

  private void gather(Shard shard, ScanSpec spec, Part direction) {
    long first = Keys.firstPosition(spec.getLayer());
    Span rest = Spans.hashes(Math.max(0, shard.getFrom() - first), shard.getTo() - first);
    while (rest != null && marksLeft >= 0) {
      Page page = changes.read(spec, rest, lane.deadline(CALL_MILLIS));
      for (Page entity : Pages.byEntity(Pages.retain(page, each -> each.part() == direction))) {
        PageCursor link = PageCursor.of(entity);
        changed.get(partition.partOf(SplitId.of(Keys.entity(link.key())))).add((int) link.hash());
        marksLeft--;
      }
      rest = Spans.after(rest, page);
    }
  }

  /** A part without changes is told too, since it serves no window that it has not heard of. */
  private void mark(int part) {
    IntArrayList hashes = changed.get(part);
    for (int from = 0; from == 0 || from < hashes.size(); from += MARKS_PER_CALL) {
      MarkChanged request =
          MarkChanged.newBuilder()
              .setName(ImageCalls.partOf(layout, part))
              .setWindow(layout.getWindowsCount())
              .addAllHashes(hashes.subList(from, Math.min(hashes.size(), from + MARKS_PER_CALL)))
              .build();
      holders.tell(layout.getHolders(part), ImageCalls.MARK, request);
    }
  }
}
