package org.branchgraph.core.image;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/**
 * An image that another keeper had built, as its holders describe it.
 *
 * @param holders by part
 */
record Orphan(long image, long stamp, Sample.Cut cut, Map<Integer, String> holders) {
  /** Asks all nodes for the newest image of a kept stamp of which most parts are left. */
  static @Nullable Orphan find(BaseLayer base, Holders calls) {
    if (!Placement.isUpgraded(base.catalog())) {
      return null;
    }
    // A keeper that is cut off would find nothing, and begin a needless scan.
    base.requireKept();
    List<String> nodes = Placement.nodes(base.catalog()).map(NodeRow::getAddress).toList();
    List<Promise<HeldParts>> replies =
        nodes.stream().map(node -> calls.send(node, ImageCalls.FIND, base.subject)).toList();
    Map<Long, Orphan> found = new LinkedHashMap<>();
    for (int i = 0; i < nodes.size(); i++) {
      Promise<HeldParts> reply = replies.get(i);
      for (ReservePart part :
          reply.settle() == null ? reply.await().getPartsList() : List.<ReservePart>of()) {
        found
            .computeIfAbsent(
                part.getName().getImage(),
                image -> new Orphan(image, part.getStamp(), Sample.Cut.of(part), new TreeMap<>()))
            .holders
            .put(part.getName().getPart(), nodes.get(i));
      }
    }
    LongPredicate isKept = ImagedLayers.keptStamps(base.catalog(), base.subject);
    return found.values().stream()
        .filter(each -> each.shareLeft() >= 0.5 && isKept.test(each.stamp))
        .max(Comparator.comparingLong(Orphan::stamp).thenComparingDouble(Orphan::shareLeft))
        .orElse(null);
  }

  private double shareLeft() {
    return (double) holders.size() / cut.parts();
  }
}
