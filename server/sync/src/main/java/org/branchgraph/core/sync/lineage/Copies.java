package org.branchgraph.core.sync.lineage;

import com.google.protobuf.UInt32Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.branchgraph.api.Descent;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.api.Run;
import org.branchgraph.api.SourceBranch;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.LostCommits;
import org.branchgraph.core.catalog.Published;
import org.branchgraph.core.catalog.PublishedStamps;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.log.Epochs;
import org.branchgraph.core.sync.Copy;
import org.jspecify.annotations.Nullable;

/**
 * The layers that hold copies of sources' branches. A source branch has at most one copy with a
 * name, its mirror, and may have hidden ones: under construction, or kept for forks to stand on.
 */
public final class Copies {
  /** Keyed by decimal layer. */
  public static final CatalogTable<Copy> TABLE = new CatalogTable<>("copy", Copy.parser());

  /** Keyed by {@code origin/source/layer}. */
  private static final CatalogTable<UInt32Value> BY_SOURCE =
      new CatalogTable<>("copyof", UInt32Value.parser());

  /** By a mirror's name: the layer that was last pruned under it, while that is stored. */
  private static final CatalogTable<UInt32Value> PRUNED =
      new CatalogTable<>("pruned", UInt32Value.parser());

  /** A copy's two rows. */
  public record Held(Branch branch, Copy copy) {
    public int layer() {
      return branch.getId();
    }

    public boolean isHidden() {
      return !BranchStatus.of(branch).hasName();
    }

    public long last() {
      return Snapshots.lastPublished(branch);
    }

    /** Whether that branch's runs may go on in it. */
    public boolean follows(SourceBranch source) {
      return copy.getSource().equals(source) && !branch.getIncomplete();
    }

    /** A catalog that has been revived may have forgotten runs whose records the layer has. */
    public boolean mayHaveUnknownRuns(CatalogView catalog) {
      return Epochs.isOfLater(catalog.version(), copy.getPlacedIn());
    }

    boolean isFrom(long cluster) {
      return copy.getSource().getCluster() == cluster;
    }

    /** Whether it is a copy from that source's cluster, or from one that the source replaces. */
    public boolean yieldsTo(SourceBranch source, List<Long> predecessors) {
      return isFrom(source.getCluster()) || predecessors.contains(copy.getSource().getCluster());
    }

    /** Whether it has commits that a cluster which was restored from its source lacks. */
    public boolean isPast(SourceBranch source, Map<Long, Long> inheritedUntil) {
      // A cluster may have restored the branch from its own backup.
      return !copy.getSource().equals(source)
          && last() > inheritedUntil.getOrDefault(copy.getSource().getCluster(), Long.MAX_VALUE);
    }

    /** Whether it may have commits that the run's source has lost. */
    boolean isAheadOf(CatalogView catalog, Run run) {
      long cluster = copy.getSource().getCluster();
      boolean ofSource = isFrom(run.getBranch().getCluster());
      boolean judged =
          ofSource
              ? run.getSparesLostMirror() && Runs.since(run) < last() && last() < Runs.stamp(run)
              : run.containsInheritedUntil(cluster);
      return isPast(run.getBranch(), run.getInheritedUntilMap())
          || (ofSource && LostCommits.isIn(run.getLostStampsMap(), last()))
          || (judged && isMadeBy(cluster, last()) && !isInHistoryOf(catalog, run, cluster))
          || (run.getSparesLostMirror()
              && run.getMirroredAt() != 0
              && isBefore(run.getBranch(), Runs.stamp(run), run.getMirroredAt())
              && isLostToRelayed(catalog, run));
    }

    /** Asks the history of the cluster that made this copy's last snapshot, as the run has it. */
    private boolean isLostToRelayed(CatalogView catalog, Run run) {
      GlobalSnapshot made = new Descents(catalog).name(layer(), last());
      long cluster = made.getCluster();
      TimelineStamp mark = TimelineStamp.in(branch, last());
      TimelineTree tree =
          HeardHistories.addTo(
              TimelineTree.toldBy(run, cluster), catalog, copy.getOrigin(), cluster);
      long until = Long.MAX_VALUE;
      long timeline = run.getTimelineOfOrDefault(Runs.stamp(run), 0);
      for (Descent.Segment segment : run.getDescent().getOwnList().reversed()) {
        if (segment.getCluster() == cluster) {
          return last() > until || (timeline != 0 && !tree.includes(timeline, mark));
        }
        until = segment.getAfter();
        timeline = segment.getRestoredFrom();
      }
      return false;
    }

    private boolean isInHistoryOf(CatalogView catalog, Run run, long cluster) {
      TimelineTree told = TimelineTree.toldBy(run, cluster);
      long present = told.newest();
      return HeardHistories.addTo(told, catalog, copy.getOrigin(), cluster)
          .includes(present, TimelineStamp.in(branch, last()));
    }

    /** As opposed to passed on by it. Chunks of format 1 do not say. */
    private boolean isMadeBy(long cluster, long stamp) {
      List<Descent.Segment> made = branch.getDescent().getOwnList();
      if (made.isEmpty()) {
        return isFrom(cluster) && copy.getMirroredAt() == 0;
      }
      // A cluster may also pass on a copy of its own snapshot, which is under another id there.
      return isFrom(cluster)
          && GlobalBranch.of(made.getLast())
              .equals(new GlobalBranch(cluster, copy.getSource().getId()))
          && (made.size() == 1 || stamp > made.getLast().getAfter());
    }

    /**
     * The stamps of two clusters say nothing about each other, and a successor's come later. Two
     * mirrors that one cluster passes on may have such stamps, so its own time orders them.
     */
    public boolean isBefore(SourceBranch source, long stamp, long mirroredAt) {
      boolean twoMirrors =
          !copy.getSource().equals(source) && copy.getMirroredAt() != 0 && mirroredAt != 0;
      return branch.getIncomplete()
          || !isFrom(source.getCluster())
          || (twoMirrors ? copy.getMirroredAt() < mirroredAt : last() < stamp);
    }

    public boolean has(long stamp) {
      return published(stamp) != null;
    }

    /** As {@link #has}, but not from a history that the run's source has given up. */
    boolean hasFor(Run run, long stamp) {
      long cluster = run.getBranch().getCluster();
      if (!has(stamp) || !isMadeBy(cluster, stamp)) {
        return has(stamp);
      }
      TimelineStamp mark = TimelineStamp.in(branch, stamp);
      if (mark.timeline() != 0 && mark.timeline() == run.getTimelineOfOrDefault(stamp, 0)) {
        return true;
      }
      TimelineTree told = TimelineTree.toldBy(run, cluster);
      // A run without timelines can judge only by its ranges.
      return told.includes(
          told.newest(), told.newest() == 0 ? new TimelineStamp(stamp, 0, mark.plannedAt()) : mark);
    }

    public @Nullable Published published(long stamp) {
      return PublishedStamps.find(branch, stamp);
    }
  }

  private Copies() {}

  /**
   * That of a copy, deleted or not, or of the one that a restore made the branch of; else empty.
   */
  public static String originOf(CatalogView catalog, Branch branch) {
    Copy copy = catalog.get(TABLE, Integer.toString(branch.getId()));
    return copy == null ? branch.getCopiedFrom() : copy.getOrigin();
  }

  /** Null unless the layer is a copy, and not deleted. */
  public static @Nullable Held at(CatalogView catalog, int layer) {
    Branch branch = catalog.branch(layer);
    Copy copy = catalog.get(TABLE, Integer.toString(layer));
    return branch == null || BranchStatus.of(branch).isDeleted() || copy == null
        ? null
        : new Held(branch, copy);
  }

  /** Those that a run may build on: also mirrors that lost their name, while they are stored. */
  public static List<Held> bases(CatalogView catalog, String origin, SourceBranch source) {
    return published(catalog, prefix(origin, source)).stream()
        .filter(held -> held.follows(source))
        .filter(
            held ->
                BranchStatus.of(held.branch()).isLive()
                    || (held.copy().getReplaced()
                        && held.branch().getDeletedAt() >= catalog.horizon()))
        .toList();
  }

  public static List<Held> under(CatalogView catalog, String origin) {
    return withDeleted(catalog, origin).stream()
        .filter(held -> BranchStatus.of(held.branch()).isLive())
        .toList();
  }

  /** Deleted ones too, for as long as forks or merges keep them. */
  public static List<Held> withDeleted(CatalogView catalog, String origin) {
    return published(catalog, origin + "/");
  }

  private static List<Held> published(CatalogView catalog, String prefix) {
    List<Held> found = new ArrayList<>();
    for (UInt32Value layer : catalog.rows(BY_SOURCE, prefix).values()) {
      Branch branch = catalog.branch(layer.getValue());
      Copy copy = catalog.get(TABLE, Integer.toString(layer.getValue()));
      if (branch != null && copy != null && branch.getPublishedCount() > 0) {
        found.add(new Held(branch, copy));
      }
    }
    return found;
  }

  public static void put(Catalog.Update update, int layer, Copy.Builder copy) {
    update.put(TABLE, Integer.toString(layer), copy.build());
  }

  public static void add(Catalog.Update update, int layer, Copy.Builder copy) {
    put(update, layer, copy);
    update.put(
        BY_SOURCE, prefix(copy.getOrigin(), copy.getSource()) + layer, UInt32Value.of(layer));
  }

  /** Makes the layer an ordinary one. */
  public static void forget(Catalog.Update update, int layer, Copy copy) {
    update.remove(TABLE, Integer.toString(layer));
    update.remove(BY_SOURCE, prefix(copy.getOrigin(), copy.getSource()) + layer);
    if (copy.getPrunedAt() != 0
        && Objects.equals(update.get(PRUNED, copy.getPrunedAs()), UInt32Value.of(layer))) {
      update.remove(PRUNED, copy.getPrunedAs());
    }
  }

  /** As {@link #delete}, for a mirror whose source is gone. See {@link #isPrunedSince}. */
  public static void prune(Catalog.Update update, Held mirror, long now) {
    delete(update, mirror.layer(), now);
    if (ClusterVersion.isInForce(ClusterVersion.SINCE_0_7_0, update)) {
      String name = mirror.branch().getName();
      put(update, mirror.layer(), mirror.copy().toBuilder().setPrunedAt(now).setPrunedAs(name));
      update.put(PRUNED, name, UInt32Value.of(mirror.layer()));
    }
  }

  /**
   * Whether the run's mirror was pruned with this run's state or a later one, so that the run must
   * not bring it back. After an admin's deletion it may.
   */
  public static boolean isPrunedSince(CatalogView catalog, String origin, Run run) {
    String name = Runs.mirrorName(origin, run);
    if (Runs.isNamed(run)
        && catalog.branchNamed(name) == null
        && catalog.get(PRUNED, name) instanceof UInt32Value layer
        && catalog.branch(layer.getValue()) instanceof Branch branch
        && catalog.get(TABLE, Integer.toString(layer.getValue())) instanceof Copy copy
        && copy.getPrunedAs().equals(name)
        && copy.getPrunedAt() == branch.getDeletedAt()) {
      Held pruned = new Held(branch, copy);
      // A source that has undeleted a mirror of its own sends the same stamp again.
      boolean isBack = run.getDirect() && pruned.last() == Runs.stamp(run);
      return !isBack && !pruned.isBefore(run.getBranch(), Runs.stamp(run), run.getMirroredAt());
    }
    return false;
  }

  /** The collector drops the layer once retention has passed and it has no forks. */
  public static void delete(Catalog.Update update, int layer, long now) {
    Branch branch = update.branch(layer);
    if (branch != null && BranchStatus.of(branch).isLive()) {
      update.put(branch.toBuilder().setDeletedAt(now));
    }
  }

  private static String prefix(String origin, SourceBranch source) {
    return origin + "/" + Runs.fingerprint(source) + "/";
  }
}
