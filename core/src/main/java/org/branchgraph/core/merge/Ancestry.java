package org.branchgraph.core.merge;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.compare.Delta;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.ReadRequest;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a snapshot holds of each branch, as a stamp by branch id. A branch's commits form a
 * line, so that names all of its ancestors: those of its layers, and those that markers record.
 */
record Ancestry(Gateway gateway, Supplier<Deadline> deadline) {
  static ByteString markerKey(int branch) {
    return Keys.of(Keys.ROOT, Part.MERGED, Integer.toString(branch));
  }

  static Version marker(int branch, long stamp) {
    return Records.of(markerKey(branch), Pins.of(branch, stamp));
  }

  /** The commit at which the side came to hold just this stamp of the branch; else 0. */
  static long markedAt(Side side, int branch, long stamp) {
    return side.read(List.of(Spans.of(markerKey(branch)))).getFirst().stream()
        .filter(marker -> stamp(marker) == stamp)
        .mapToLong(Version::getStamp)
        .findFirst()
        .orElse(0);
  }

  /** What the view, which the side reads, holds of these branches and of its own layers. */
  static Map<Integer, Long> held(View view, Side side, Collection<Integer> branches) {
    List<Span> spans = branches.stream().map(id -> Spans.of(markerKey(id))).toList();
    return stamps(view, side.read(spans).stream().flatMap(List::stream).toList());
  }

  /** The view's layers, and what was merged into them above the stamps that are held. */
  Map<Integer, Long> beyond(View view, Map<Integer, Long> held) {
    List<Version> markers = new ArrayList<>();
    List<Span> all = List.of(Spans.of(Keys.of(Keys.ROOT, Part.MERGED)));
    for (Layer layer : view.layers()) {
      long since = held.getOrDefault(layer.id(), 0L);
      if (since < layer.stamp()) {
        Side newer =
            (spans, limit, content) -> {
              ReadRequest request = layer.request(spans, limit, content).setSince(since).build();
              return gateway.reader().readLayer(request, deadline.get()).getPagesList();
            };
        newer.forEach(all, false, markers::addAll);
      }
    }
    return stamps(view, markers);
  }

  /** Whether the view has no commit above the stamps that are held, not even one that it undid. */
  boolean addsNothing(View view, Map<Integer, Long> held) {
    return view.layers().stream()
        .noneMatch(layer -> hasCommit(layer, held.getOrDefault(layer.id(), 0L)));
  }

  private boolean hasCommit(Layer layer, long since) {
    for (Span span = Spans.all(); span != null && since < layer.stamp(); ) {
      ReadRequest.Builder request = layer.request(List.of(span), 0, false);
      Page page = Delta.history(gateway, request.setSince(since), deadline.get());
      if (Pages.versions(page).stream().anyMatch(each -> isMerged(Keys.part(each.getKey())))) {
        return true;
      }
      span = Spans.after(span, page);
    }
    return false;
  }

  /** Whether merges depend on records of this part. */
  static boolean isMerged(Part part) {
    return part.isData() || part == Part.MERGED;
  }

  private static Map<Integer, Long> stamps(View view, List<Version> markers) {
    Map<Integer, Long> stamps = new HashMap<>();
    view.layers().forEach(layer -> stamps.put(layer.id(), layer.stamp()));
    for (Version marker : markers) {
      Integer branch = branch(marker);
      if (branch != null) {
        stamps.merge(branch, stamp(marker), Math::max);
      }
    }
    return stamps;
  }

  /** Null for a receipt, which lies among the markers. */
  private static @Nullable Integer branch(Version marker) {
    return Ints.tryParse(Keys.rest(marker.getKey()).getFirst());
  }

  private static long stamp(Version marker) {
    return Protos.parse(Pin.parser(), marker.getValue()).getStamp();
  }
}
