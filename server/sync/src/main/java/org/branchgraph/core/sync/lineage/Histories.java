package org.branchgraph.core.sync.lineage;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.branchgraph.api.Descent;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Timelines;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/**
 * Places this cluster's snapshots, and its copies of others', in the histories of the clusters that
 * made them. A snapshot is <i>lost</i> if its cluster's present history has another graph at that
 * stamp. For another cluster, the present history is the one that has sent last.
 */
public final class Histories {
  /**
   * A snapshot with its place.
   *
   * @param origin that of the copy, whose word on the history counts
   * @param original it is read from the branch that made it
   */
  public record Placed(GlobalSnapshot name, TimelineStamp mark, String origin, boolean original) {}

  private record Source(String origin, long cluster) {}

  private final CatalogView catalog;
  private final Descents descents;
  private final Timelines timelines;
  private final Supplier<OwnHistory> own;
  private final Map<Source, TimelineTree> trees = new HashMap<>();
  private final Map<Source, Long> newest = new HashMap<>();

  public Histories(CatalogView catalog) {
    this(catalog, new Timelines(catalog));
  }

  /** With the timelines that an update is about to store. */
  public Histories(CatalogView catalog, Timelines timelines) {
    this.catalog = catalog;
    this.timelines = timelines;
    descents = new Descents(catalog);
    own = Suppliers.memoize(() -> new OwnHistory(catalog, timelines));
  }

  Timelines timelines() {
    return timelines;
  }

  OwnHistory own() {
    return own.get();
  }

  /** Whether a partner's copy of this cluster's branch, which may be gone, is as it is here. */
  public boolean vouchesFor(@Nullable Branch branch, TimelineStamp sent) {
    return (branch != null && !isOriginal(branch, sent.stamp())) || own().includes(branch, sent);
  }

  private static boolean isOriginal(Branch branch, long stamp) {
    return !branch.getMirror() && stamp > branch.getRestoredAt();
  }

  /** As a run names the branch's snapshot. */
  public TimelineStamp markOf(Branch branch, long stamp) {
    return isOriginal(branch, stamp)
        ? new TimelineStamp(stamp, timelines.nameOf(stamp), 0)
        : TimelineStamp.in(branch, stamp);
  }

  public Placed place(Layer layer) {
    return place(Snapshots.branch(catalog, layer.id()), descents.name(layer.id(), layer.stamp()));
  }

  Placed place(Branch branch, GlobalSnapshot name) {
    long stamp = name.getStamp();
    return isOriginal(branch, stamp)
        ? new Placed(name, new TimelineStamp(stamp, timelines.present(), 0), "", true)
        : new Placed(
            name, TimelineStamp.in(branch, stamp), Copies.originOf(catalog, branch), false);
  }

  /** The last snapshot of each branch that the view descends from. */
  public List<Placed> ancestorsOf(View view) {
    List<Placed> all = new ArrayList<>();
    for (Layer layer : view.layers()) {
      Branch branch = Snapshots.branch(catalog, layer.id());
      descents.own(branch, layer.stamp()).forEach(end -> all.add(place(branch, end)));
      Descent descent = branch.getDescent();
      // A copy need not stand on the stamp of its parent that it was forked at.
      if (descent.getTimelineOfCount() > 0) {
        for (GlobalSnapshot name : descent.getAncestorsList()) {
          long stamp = name.getStamp();
          TimelineStamp mark =
              new TimelineStamp(
                  stamp,
                  descent.getTimelineOfOrDefault(stamp, 0),
                  descent.getPlannedAtOrDefault(stamp, 0));
          all.add(new Placed(name, mark, Copies.originOf(catalog, branch), false));
        }
        break;
      }
    }
    return all;
  }

  public boolean isLost(Layer layer) {
    return catalog.branch(layer.id()) != null && isLost(place(layer));
  }

  public boolean isLost(Placed snapshot) {
    if (snapshot.original()) {
      return false;
    }
    int id = descents.localId(snapshot.name());
    if (id != 0) {
      return !own().includes(catalog.branch(id), snapshot.mark());
    }
    Source source = new Source(snapshot.origin(), snapshot.name().getCluster());
    TimelineTree tree = tree(source);
    return !tree.includes(newest.computeIfAbsent(source, unused -> tree.newest()), snapshot.mark());
  }

  /**
   * The stamp above which the holder may lack commits of the other snapshot, which is of the same
   * branch and no later; the highest of all if they are of one history. It is sure to have the
   * earlier ones only if the two {@linkplain #startedAlike started alike}.
   */
  public long holdsUntil(Placed holder, Placed other) {
    if (holder.mark().timeline() == 0 || other.mark().timeline() == 0) {
      return holdsWithoutTimeline(holder, other) ? Long.MAX_VALUE : 0;
    }
    TimelineTree tree = treeOf(holder, other);
    boolean shared =
        !holder.original() && tree.wasRolledBack(holder.mark())
            ? !other.original() && tree.wasRolledBack(other.mark())
            : tree.includes(holder.mark().timeline(), other.mark())
                || (holder.original() && other.original());
    return shared
        ? Long.MAX_VALUE
        : tree.holdsUntil(holder.mark().timeline(), other.mark().timeline());
  }

  /** Whether the timelines prove where the histories of the two snapshots parted. */
  public boolean startedAlike(Placed holder, Placed other) {
    return treeOf(holder, other).startedAlike(holder.mark().timeline(), other.mark().timeline());
  }

  /** Earlier releases did not record where a lost history parted from the present one. */
  private boolean holdsWithoutTimeline(Placed holder, Placed other) {
    if (isLost(holder) == isLost(other)) {
      return !isLost(holder) || holder.name().equals(other.name());
    }
    return isLost(holder)
        && holder.mark().timeline() != 0
        && treeOf(holder, other).includes(holder.mark().timeline(), other.mark());
  }

  private TimelineTree treeOf(Placed one, Placed other) {
    long cluster = one.name().getCluster();
    if (one.origin().equals(other.origin()) || other.origin().isEmpty()) {
      return tree(new Source(one.origin(), cluster));
    }
    return HeardHistories.addTo(read(one.origin(), cluster), catalog, other.origin(), cluster);
  }

  TimelineTree tree(String origin, long cluster) {
    return tree(new Source(origin, cluster));
  }

  private TimelineTree tree(Source source) {
    return trees.computeIfAbsent(source, unused -> read(source.origin(), source.cluster()));
  }

  private TimelineTree read(String origin, long cluster) {
    TimelineTree tree = new TimelineTree(cluster);
    if (cluster == own().message.getCluster()) {
      TimelineTree heard =
          HeardHistories.addTo(new TimelineTree(cluster), catalog, origin, cluster);
      tree.add(own().message).add(new Rollbacks(catalog, timelines).shownBy(heard));
    }
    return HeardHistories.addTo(tree, catalog, origin, cluster);
  }
}
