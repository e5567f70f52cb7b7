package org.branchgraph.core.sync.backup;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiPredicate;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.SourceBranch;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.MergeRules;
import org.branchgraph.core.catalog.Picked;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.catalog.WallTimes;
import org.branchgraph.core.compare.BasePin;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.sync.lineage.Copies;
import org.branchgraph.core.sync.lineage.InheritedSyncs;
import org.branchgraph.core.sync.lineage.Predecessors;
import org.branchgraph.core.sync.lineage.Runs;
import org.branchgraph.core.sync.lineage.SyncPins;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;

/** Lists what the catalog knows of a backup's branches, and the older snapshots that it keeps. */
public final class ManifestWriter {
  private final CatalogView catalog;
  private final Ages ages;
  private final long stamp;
  private final Map<Integer, Manifest.Entry.Builder> entries = new LinkedHashMap<>();
  private final Queue<Integer> withoutBases = new ArrayDeque<>();
  private final Set<Snapshot> kept = new LinkedHashSet<>();

  public ManifestWriter(CatalogView catalog, Goals goals, List<BasePin> mirrored, long now) {
    ages = Ages.at(catalog, now);
    this.catalog = catalog;
    stamp = goals.stamp() == 0 ? now : goals.stamp();
    goals.snapshots().forEach(this::addGoal);
    ListMultimap<Integer, BasePin> byTarget = ArrayListMultimap.create();
    BasePin.all(catalog).forEach(pin -> byTarget.put(pin.target(), pin));
    mirrored.forEach(pin -> byTarget.put(pin.target(), pin));
    while (!withoutBases.isEmpty()) {
      int id = withoutBases.remove();
      byTarget.get(id).forEach(this::addBase);
      // A partner may have merged an earlier state of it than the restored branches have.
      if (BranchStatus.of(Snapshots.branch(catalog, id)).isDeleted()) {
        addPins(id, (key, pin) -> Pins.isForPartner(key) && mayTravel(id, pin.getStamp()));
      }
    }
  }

  /** A pattern that is a branch's name stands for that branch alone. */
  public Manifest.Builder manifest(List<String> patterns) {
    Manifest.Builder manifest = Manifest.newBuilder().setStamp(stamp).setComplete(true);
    entries.values().forEach(manifest::addBranches);
    manifest.putAllInheritedUntil(Predecessors.inheritedUntil(catalog));
    manifest.putAllSentBy(InheritedSyncs.upTo(catalog, stamp));
    WallTimes times = new WallTimes(catalog);
    manifest.setUnixMillis(times.toUnixMillis(stamp));
    catalog
        .branches()
        .filter(each -> each.getRestoredAt() != 0)
        .mapToLong(Branch::getSettledAt)
        .max()
        .ifPresent(restored -> manifest.setRestoredUnixMillis(times.toUnixMillis(restored)));
    Set<String> globs = new LinkedHashSet<>(patterns);
    entries.values().forEach(entry -> globs.remove(entry.getName()));
    return manifest.addAllGlobs(globs);
  }

  public List<Branch> mirrors() {
    return entries.keySet().stream()
        .map(id -> Snapshots.branch(catalog, id))
        .filter(Branch::getMirror)
        .toList();
  }

  public Set<Snapshot> kept() {
    return kept;
  }

  private void addGoal(NamedSnapshot goal) {
    Branch branch = Snapshots.branch(catalog, goal.getSnapshot().getBranch());
    Manifest.Entry.Builder entry =
        entry(branch.getId())
            .setName(branch.getName())
            .setStamp(goal.getSnapshot().getStamp())
            .setOwner(branch.getOwner())
            .setRetention(Retention.own(catalog, branch.getId()))
            .addAllWriters(branch.getWritersList())
            .addAllRules(MergeRules.of(catalog, branch.getId()))
            .setExpiresAt(ages.expiry(branch));
    if (branch.getParent() != 0) {
      addParent(entry, Snapshots.branch(catalog, branch.getParent()));
    }
    goal.getAncestorsList().forEach(ancestor -> entry(ancestor.getBranch()));
    addPins(branch.getId(), (key, pin) -> isRestorable(key) && pin.getStamp() <= entry.getStamp());
    for (int holder : branch.getTagHoldersList()) {
      Pins.tags(catalog, holder)
          .forEach(
              (key, pin) ->
                  entry
                      .addEarlierTagsBuilder()
                      .setBranch(entry(holder).getBranch())
                      .setPin(kept(key, pin)));
    }
  }

  private void addParent(Manifest.Entry.Builder entry, Branch parent) {
    long cluster = entry.getBranch().getCluster();
    entry.setParent(Runs.identity(cluster, parent));
    if (BranchStatus.of(parent).isDeleted()
        && catalog.branchNamed(parent.getName()) instanceof Branch heir
        && Rebases.firstOfLine(heir).equals(Rebases.firstOfLine(parent))) {
      entry.setParentsHeir(Runs.identity(cluster, heir));
    }
  }

  private void addPins(int branch, BiPredicate<String, Pin> wanted) {
    Pins.on(catalog, branch)
        .forEach(
            (key, pin) -> {
              if (wanted.test(key, pin)) {
                addPin(key, pin);
              }
            });
  }

  private void addPin(String key, Pin pin) {
    entry(pin.getBranch()).addPins(kept(key, pin));
  }

  private Manifest.Pin.Builder kept(String key, Pin pin) {
    return Manifest.Pin.newBuilder()
        .setKey(key.substring(key.indexOf('/') + 1))
        .setStamp(pin.getStamp())
        .setTagger(pin.getTagger())
        .setOtherCommit(pin.getOtherCommit())
        .setHolder(keep(pin.getBranch(), pin.getStamp()));
  }

  /** Here only retention may keep it, which a restored cluster does not inherit. */
  public void addOwnBase(Snapshot base) {
    int branch = base.getBranch();
    if (entries.containsKey(branch) && base.getStamp() <= entry(branch).getStamp()) {
      addPin(SyncPins.restoredKey(branch, base.getStamp()), Pins.of(branch, base.getStamp()));
    }
  }

  /** Whether this is the key of a pin that a manifest may list. */
  static boolean isRestorable(String key) {
    return Pins.isOwnedBy(key, Pins.TAG) || Pins.isForPartner(key);
  }

  private void addBase(BasePin pin) {
    if (catalog.branch(pin.source()) == null || !mayTravel(pin.source(), pin.stamp())) {
      return;
    }
    // A merge that the backup may not hold must not release the base before it.
    boolean held = pin.mergedAt() != 0 && pin.mergedAt() <= stamp;
    entry(pin.target())
        .addBasesBuilder()
        .setSource(keep(pin.source(), pin.stamp()))
        .setStamp(pin.stamp())
        .setMergedAt(held ? pin.mergedAt() : Long.MAX_VALUE);
  }

  private boolean mayTravel(int branch, long at) {
    return Snapshots.view(catalog, Snapshots.of(branch, at)).layers().stream()
        .noneMatch(layer -> isAfterGoal(layer) || isQuarantined(layer));
  }

  /** Nobody can read such a snapshot, and it must not hold up the backup of other branches. */
  private boolean isQuarantined(Layer layer) {
    Branch branch = Snapshots.branch(catalog, layer.id());
    return Quarantine.covers(branch)
        && layer.stamp() > branch.getQuarantinedAbove()
        && !Quarantine.isAcceptedWithFork(catalog, branch, layer.stamp());
  }

  /** A merge that began after the backup's stamp can bring a fork that is newer than that. */
  private boolean isAfterGoal(Layer layer) {
    Manifest.Entry.Builder known = entries.get(layer.id());
    // A fork that was made during the planning is no goal, and is bound by the stamp all the same.
    return known != null && known.getStamp() != 0
        ? layer.stamp() > known.getStamp()
        : layer.stamp() > stamp && !Snapshots.branch(catalog, layer.id()).getMirror();
  }

  /** Returns the branch in whose layer the snapshot lies. */
  private SourceBranch keep(int branch, long at) {
    View view = Snapshots.view(catalog, Snapshots.of(branch, at));
    view.layers().forEach(layer -> entry(layer.id()));
    kept.add(Snapshots.of(view.top().id(), at));
    return entry(view.top().id()).getBranch();
  }

  private Manifest.Entry.Builder entry(int id) {
    return entries.computeIfAbsent(id, this::newEntry);
  }

  private Manifest.Entry.Builder newEntry(int id) {
    withoutBases.add(id);
    Branch branch = Snapshots.branch(catalog, id);
    Manifest.Entry.Builder entry =
        Manifest.Entry.newBuilder()
            .setBranch(Runs.identity(Runs.cluster(catalog), branch))
            .setOrigin(Copies.originOf(catalog, branch))
            .setRebasedAt(branch.getRebasedAt())
            .setForkPointIsOwn(branch.getForkPointIsOwn())
            .setPickedUntil(Picked.until(catalog, id))
            .setKeepsRemains(branch.getMirror() || branch.getKeepsRemains());
    Copies.Held mirror = Copies.at(catalog, id);
    return mirror == null ? entry : entry.setMirrorOf(mirror.copy().getSource());
  }
}
