package org.branchgraph.core.merge;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.compare.Delta;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;

/**
 * Finds what a merge compares both sides with: the newest snapshot that both are known to hold, by
 * descent, through an earlier merge in either direction, or through merges from an ancestor.
 */
final class MergeBase {
  /** A snapshot of one side, and the other side's stamp at which it was merged there. */
  private record Merged(View view, long at) {}

  private MergeBase() {}

  /** The records, for the target, of how far each of the source's layers is merged into it now. */
  static List<Version> markers(View source, View base, List<List<Version>> targetMarkers) {
    List<Version> markers = new ArrayList<>();
    for (int i = 0; i < targetMarkers.size(); i++) {
      Layer layer = source.layers().get(i);
      Layer known = Delta.layerOf(base, layer.id());
      if ((known == null || known.stamp() < layer.stamp())
          && targetMarkers.get(i).stream().allMatch(old -> stamp(old) < layer.stamp())) {
        Pin pin = Pins.of(layer.id(), layer.stamp());
        markers.add(Records.of(key(layer.id()), pin));
      }
    }
    return markers;
  }

  /** Where another view would have the markers of this view's layers. */
  static List<Span> markersOf(View view) {
    return view.layers().stream().map(layer -> Spans.of(key(layer.id()))).toList();
  }

  /** Whether the last merge of that branch into the target was of this stamp. */
  static boolean isMarked(Side target, int source, long stamp) {
    return target.read(List.of(Spans.of(key(source)))).getFirst().stream()
        .anyMatch(marker -> stamp(marker) == stamp);
  }

  /** The markers of each side are those that name layers of the other. */
  static View find(
      CatalogView catalog,
      View source,
      List<List<Version>> sourceMarkers,
      View target,
      List<List<Version>> targetMarkers) {
    List<View> candidates = new ArrayList<>();
    View common = Delta.common(source, target);
    if (!common.layers().isEmpty()) {
      candidates.add(common);
    }
    Retained retained = new Retained(catalog);
    List<Merged> forth = merged(catalog, retained, source, targetMarkers);
    List<Merged> back = merged(catalog, retained, target, sourceMarkers);
    candidates.addAll(notHeldBy(back, forth));
    candidates.addAll(notHeldBy(forth, back));
    return candidates.stream()
        .max(Comparator.comparingLong(View::stamp))
        .map(base -> advanced(catalog, retained, base, List.of(sourceMarkers, targetMarkers)))
        .orElse(Delta.NOTHING);
  }

  /** Both sides may have merged the base's branch since; then both hold the older of the two. */
  private static View advanced(
      CatalogView catalog, Retained retained, View base, List<List<List<Version>>> sides) {
    Branch branch = Snapshots.branch(catalog, base.top().id());
    long stamp =
        sides.stream().mapToLong(markers -> mergedUpTo(branch, markers)).min().orElseThrow();
    return stamp > base.stamp() && retained.holds(branch, stamp)
        ? Snapshots.view(catalog, branch, stamp)
        : base;
  }

  private static long mergedUpTo(Branch branch, List<List<Version>> markers) {
    return markers.stream()
        .flatMap(List::stream)
        .filter(marker -> marker.getKey().equals(key(branch.getId())))
        .mapToLong(MergeBase::stamp)
        .findFirst()
        .orElse(0);
  }

  /** Stamps of two branches do not say which merge came later, since either may run ahead. */
  private static List<View> notHeldBy(List<Merged> opposite, List<Merged> merges) {
    return merges.stream()
        .filter(merge -> opposite.stream().allMatch(other -> other.view().stamp() < merge.at()))
        .map(Merged::view)
        .toList();
  }

  private static List<Merged> merged(
      CatalogView catalog, Retained retained, View side, List<List<Version>> markers) {
    List<Merged> merges = new ArrayList<>();
    for (int i = 0; i < markers.size(); i++) {
      Layer layer = side.layers().get(i);
      Branch branch = Snapshots.branch(catalog, layer.id());
      for (Version marker : markers.get(i)) {
        long stamp = Math.min(layer.stamp(), stamp(marker));
        // An older stamp is that of an earlier branch with the same id.
        if (stamp > branch.getForkedAt() && retained.holds(branch, stamp)) {
          merges.add(new Merged(Snapshots.view(catalog, branch, stamp), marker.getStamp()));
        }
      }
    }
    return merges;
  }

  private static long stamp(Version marker) {
    return Protos.parse(Pin.parser(), marker.getValue()).getStamp();
  }

  private static ByteString key(int branch) {
    return Keys.of(Keys.ROOT, Part.MERGED, Integer.toString(branch));
  }
}
