package org.branchgraph.core.sync.lineage;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Descent;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.api.SourceBranch;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.DamagedStretches;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.sync.Copy;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;

/** Gives this cluster's snapshots the names that they have on every cluster. */
public final class Descents {
  private final CatalogView catalog;
  private final long cluster;

  public Descents(CatalogView catalog) {
    this.catalog = catalog;
    cluster = Runs.cluster(catalog);
  }

  /** Whether some of the branch's commits were made on another cluster. */
  public static boolean isCopied(Branch branch) {
    return branch.getMirror() || branch.hasDescent();
  }

  /** Whether any of the branch may be known to another cluster. */
  public boolean isShared(Branch branch) {
    return isCopied(branch)
        || isRestoredWithoutDescent(branch)
        || SyncPins.everSent(catalog, branch);
  }

  /** It has at least one segment. */
  public Descent of(Branch branch) {
    Descent.Builder descent = branch.getDescent().toBuilder();
    if (!branch.getMirror()) {
      long after = branch.hasDescent() ? branch.getRestoredAt() : branch.getForkedAt();
      descent
          .addOwnBuilder()
          .setCluster(cluster)
          .setBranch(branch.getId())
          .setAfter(after)
          .setRestoredFrom(branch.getRestoredFrom());
      if (isRestoredWithoutDescent(branch)) {
        descent.setMergesUnknownUntil(branch.getSettledAt());
      }
    } else if (!branch.hasDescent()) {
      Copy copy = catalog.get(Copies.TABLE, Integer.toString(branch.getId()));
      SourceBranch source = copy == null ? Runs.identity(cluster, branch) : copy.getSource();
      descent
          .setMergesUnknownUntil(
              branch.getPublishedCount() == 0 ? 0 : Snapshots.lastPublished(branch))
          .addOwnBuilder()
          .setCluster(source.getCluster())
          .setBranch(source.getId())
          .setAfter(source.getForkedAt());
    }
    return descent
        .putAllDamaged(DamagedStretches.of(catalog, branch.getId()))
        .setRemainsSince(
            since(branch, CatalogScalar.REMAINS_SINCE.in(catalog), descent.getRemainsSince()))
        .setMarksSince(since(branch, ClusterVersion.marksSince(catalog), descent.getMarksSince()))
        .setForgottenUntil(
            Math.max(descent.getForgottenUntil(), Pins.forgottenUntil(catalog, branch.getId())))
        .build();
  }

  /** For each branch, the last stamp that a forgotten partner had, as far as any copy knows. */
  public Map<GlobalBranch, Long> forgottenUntil() {
    Map<GlobalBranch, Long> until = new LinkedHashMap<>();
    for (Descent descent : catalog.branches().map(this::of).toList()) {
      descent
          .getOwnList()
          .forEach(
              own -> until.merge(GlobalBranch.of(own), descent.getForgottenUntil(), Math::max));
    }
    return until;
  }

  /** From when on a rule has held, given that for this cluster and for the branch's source. */
  private static long since(Branch branch, long own, long told) {
    if (branch.getMirror()) {
      return told != 0 || branch.getPublishedCount() == 0 ? told : Snapshots.lastPublished(branch);
    }
    return own == 0 ? 0 : Math.max(own, told == 0 ? branch.getRestoredAt() : told);
  }

  /** As {@link #of}, with all that the branch was forked from. */
  public Descent withAncestors(Branch branch) {
    Descent.Builder descent = of(branch).toBuilder();
    if (descent.getAncestorsCount() == 0) {
      held(Snapshots.inherited(catalog, branch))
          .forEach((ancestor, stamp) -> descent.addAncestors(ancestor.at(stamp)));
    }
    return descent.build();
  }

  /** Releases before chunk format 2 left no other trace of a restore. */
  private boolean isRestoredWithoutDescent(Branch branch) {
    Branch parent = catalog.branch(branch.getParent());
    return !isCopied(branch)
        && branch.getSettledAt() > branch.getForkedAt()
        && (parent == null || !parent.getMirror());
  }

  public GlobalSnapshot name(int id, long stamp) {
    Branch branch = catalog.branch(id);
    List<GlobalSnapshot> own = branch == null ? List.of() : own(branch, stamp);
    return own.isEmpty() ? new GlobalBranch(cluster, id).at(stamp) : own.getLast();
  }

  /** The end of each segment that the branch has begun by the stamp, oldest first. */
  public List<GlobalSnapshot> own(Branch branch, long stamp) {
    List<GlobalSnapshot> ends = new ArrayList<>();
    long end = stamp;
    for (Descent.Segment segment : of(branch).getOwnList().reversed()) {
      if (segment.getAfter() < end) {
        ends.addFirst(GlobalBranch.of(segment).at(end));
        end = segment.getAfter();
      }
    }
    return ends;
  }

  /** What the view holds of each branch, merges aside. */
  public Map<GlobalBranch, Long> held(View view) {
    Map<GlobalBranch, Long> held = new LinkedHashMap<>();
    for (Layer layer : view.layers()) {
      Branch branch = Snapshots.branch(catalog, layer.id());
      List<GlobalSnapshot> ancestors = branch.getDescent().getAncestorsList();
      for (List<GlobalSnapshot> some : List.of(own(branch, layer.stamp()), ancestors)) {
        some.forEach(each -> held.merge(GlobalBranch.of(each), each.getStamp(), Math::max));
      }
      if (!ancestors.isEmpty()) {
        break;
      }
    }
    return held;
  }

  /** The branch with this id on this cluster, if that is where the snapshot was made; else 0. */
  public int localId(GlobalSnapshot snapshot) {
    return snapshot.getCluster() == cluster ? snapshot.getBranch() : 0;
  }
}
