package org.branchgraph.core.collector.sweep;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;

/**
 * Keeps the entities that a user has changed within retention, in any layer of a view. Losing an
 * incoming link is a change. So if a set of entities has no young member and no link from outside,
 * nothing outside has linked to it for all of that time.
 */
final class Youth {
  private record Removal(String source, long stamp) {}

  private record LostLink(Candidate target, Removal removal) {}

  private static final int LOST_LINKS_AT_ONCE = 10_000;

  private Youth() {}

  /**
   * A change since its flag keeps an entity too, however long ago: a transaction that is not fenced
   * may have seen a link to it then, and hold it without having read it.
   */
  static void spare(BranchAccess branch, View view, List<Candidate> candidates, long retained) {
    long old = candidates.stream().mapToLong(each -> each.oldUpTo(retained)).min().orElse(retained);
    for (Layer layer : view.layers()) {
      if (layer.stamp() > old) {
        spare(branch, layer, candidates, old, retained);
      }
    }
  }

  private static void spare(
      BranchAccess branch, Layer layer, List<Candidate> candidates, long old, long retained) {
    List<LostLink> lost = new ArrayList<>();
    branch
        .reading()
        .history(
            layer,
            old,
            Lists.transform(candidates, each -> Spans.entity(each.id, Part.HEADER, Part.IN)),
            (version, index) -> {
              Part part = Keys.part(version.getKey());
              if (version.getStamp() <= candidates.get(index).oldUpTo(retained)) {
                return;
              } else if (part == Part.IN && !version.hasValue()) {
                String source = Keys.link(version.getKey()).getSource();
                lost.add(
                    new LostLink(candidates.get(index), new Removal(source, version.getStamp())));
                if (lost.size() == LOST_LINKS_AT_ONCE) {
                  spareUnlinked(branch, layer, lost, old);
                }
              } else if (!part.isCollectors()) {
                candidates.get(index).state = Candidate.State.KEPT;
              }
            });
    spareUnlinked(branch, layer, lost, old);
  }

  /** Empties the list. */
  private static void spareUnlinked(
      BranchAccess branch, Layer layer, List<LostLink> lost, long old) {
    lost.removeIf(link -> !link.target().isDoomed());
    Set<Removal> swept = sweeps(branch, layer, lost, old);
    for (LostLink link : lost) {
      if (!swept.contains(link.removal())) {
        link.target().state = Candidate.State.KEPT;
      }
    }
    lost.clear();
  }

  /** A link that went in the very commit that swept its source was removed by no user. */
  private static Set<Removal> sweeps(
      BranchAccess branch, Layer layer, List<LostLink> lost, long old) {
    List<String> sources = lost.stream().map(link -> link.removal().source()).distinct().toList();
    Set<Removal> swept = new HashSet<>();
    branch
        .reading()
        .history(
            layer,
            old,
            Lists.transform(sources, source -> Spans.of(Keys.condemned(source))),
            (version, index) -> {
              if (version.getValue().equals(Condemned.SWEPT)) {
                swept.add(new Removal(sources.get(index), version.getStamp()));
              }
            });
    return swept;
  }
}
