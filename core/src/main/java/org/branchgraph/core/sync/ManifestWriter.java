package org.branchgraph.core.sync;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.SourceBranch;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.core.compare.BasePin;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.view.View;

/** Lists what the catalog knows of a backup's branches, and the older snapshots that it keeps. */
final class ManifestWriter {
  private final CatalogView catalog;
  private final Ages ages;
  private final long stamp;
  private final Map<Integer, Manifest.Entry.Builder> entries = new LinkedHashMap<>();
  private final Queue<Integer> withoutBases = new ArrayDeque<>();
  private final Map<Snapshot, Long> kept = new LinkedHashMap<>();

  ManifestWriter(CatalogView catalog, List<NamedSnapshot> goals, long now) {
    ages = Ages.at(catalog, now);
    this.catalog = catalog;
    stamp = goals.stream().mapToLong(goal -> goal.getSnapshot().getStamp()).max().orElseThrow();
    goals.forEach(this::addGoal);
    ListMultimap<Integer, BasePin> byTarget = ArrayListMultimap.create();
    for (String key : catalog.rows(Table.PINS, "").keySet()) {
      BasePin pin = BasePin.in(catalog, key);
      if (pin != null) {
        byTarget.put(pin.target(), pin);
      }
    }
    while (!withoutBases.isEmpty()) {
      byTarget.get(withoutBases.remove()).forEach(this::addBase);
    }
  }

  Manifest manifest() {
    Manifest.Builder manifest = Manifest.newBuilder().setStamp(stamp);
    entries.values().forEach(manifest::addBranches);
    return manifest.build();
  }

  /** With when each came to be needed. */
  Map<Snapshot, Long> kept() {
    return kept;
  }

  private void addGoal(NamedSnapshot goal) {
    Branch branch = Snapshots.branch(catalog, goal.getSnapshot().getBranch());
    Manifest.Entry.Builder entry =
        entry(branch.getId())
            .setName(branch.getName())
            .setStamp(goal.getSnapshot().getStamp())
            .addAllWriters(branch.getWritersList())
            .setExpiresAt(ages.expiry(branch));
    goal.getAncestorsList().forEach(ancestor -> entry(ancestor.getBranch()));
    for (Map.Entry<String, Pin> row : Pins.on(catalog, branch.getId()).entrySet()) {
      String key = row.getKey();
      long pinned = row.getValue().getStamp();
      if (isRestorable(key) && pinned <= entry.getStamp()) {
        entry
            .addPinsBuilder()
            .setKey(key.substring(key.indexOf('/') + 1))
            .setStamp(pinned)
            .setHolder(keep(branch.getId(), pinned, pinned));
      }
    }
  }

  /** Whether this is the key of a pin that a manifest may list. */
  static boolean isRestorable(String key) {
    return Pins.isOwnedBy(key, Pins.TAG) || SyncPins.isForPartner(key);
  }

  private void addBase(BasePin pin) {
    Branch source = catalog.branch(pin.source());
    Manifest.Entry.Builder known = entries.get(pin.source());
    long goal = known == null ? 0 : known.getStamp();
    if (source == null || (goal != 0 && pin.stamp() > goal)) {
      return;
    }
    // A merge that the backup may not hold must not release the base before it.
    boolean held = pin.mergedAt() != 0 && pin.mergedAt() <= stamp;
    entry(pin.target())
        .addBasesBuilder()
        .setSource(keep(pin.source(), pin.stamp(), Math.max(pin.stamp(), pin.mergedAt())))
        .setStamp(pin.stamp())
        .setMergedAt(held ? pin.mergedAt() : Long.MAX_VALUE);
  }

  /** Returns the branch in whose layer the snapshot lies. */
  private SourceBranch keep(int branch, long at, long neededAt) {
    View view = Snapshots.view(catalog, Snapshots.of(branch, at));
    view.layers().forEach(layer -> entry(layer.id()));
    kept.merge(Snapshots.of(view.top().id(), at), neededAt, Math::max);
    return entry(view.top().id()).getBranch();
  }

  private Manifest.Entry.Builder entry(int id) {
    return entries.computeIfAbsent(id, this::newEntry);
  }

  private Manifest.Entry.Builder newEntry(int id) {
    withoutBases.add(id);
    Manifest.Entry.Builder entry =
        Manifest.Entry.newBuilder()
            .setBranch(Runs.identity(Runs.cluster(catalog), Snapshots.branch(catalog, id)));
    Copies.Held mirror = Copies.at(catalog, id);
    return mirror == null
        ? entry
        : entry.setOrigin(mirror.copy().getOrigin()).setMirrorOf(mirror.copy().getSource());
  }
}
