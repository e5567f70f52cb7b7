package org.branchgraph.core.sync.backup;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.SourceBranch;
import org.branchgraph.core.branch.Layers;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Published;
import org.branchgraph.core.catalog.PublishedStamps;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.sync.lineage.Copies;

/**
 * The branches that a restore makes, related as they were. A backup has no layer for a branch of
 * which it needs only what that had inherited, so an empty, deleted fork stands in for it.
 */
final class RestoredRows {
  private record Absent(SourceBranch source, int parent, long forkedAt) {}

  private final Catalog.Update update;
  private final Rpc rpc;
  private final long now;

  /** By layer. An update does not see its own writes. */
  private final Map<Integer, Branch.Builder> rows = new LinkedHashMap<>();

  private final ListMultimap<SourceBranch, Branch.Builder> bySource = ArrayListMultimap.create();
  private final Map<Absent, Branch.Builder> standIns = new HashMap<>();
  private final SequencedSet<Integer> newIds = new LinkedHashSet<>();

  RestoredRows(Catalog.Update update, Rpc rpc, long now) {
    this.update = update;
    this.rpc = rpc;
    this.now = now;
  }

  void add(Copies.Held copy, Branch.Builder row) {
    rows.put(row.getId(), row);
    bySource.put(copy.copy().getSource(), row);
  }

  /** A row for the source's branch, which shows the parent's layer at that stamp. */
  Branch.Builder standIn(SourceBranch source, int parent, long stamp) {
    return standIns.computeIfAbsent(new Absent(source, parent, stamp), this::newRow);
  }

  private Branch.Builder newRow(Absent absent) {
    Layers.deal(
        update,
        rpc.lane().random(),
        absent.parent(),
        newIds.size() + 1,
        newIds,
        Layers.lostShards(update.unguarded(), rpc));
    int id = newIds.getLast();
    Published mirrored =
        rows.containsKey(absent.parent())
            ? null
            : PublishedStamps.find(
                Snapshots.branch(update.unguarded(), absent.parent()), absent.forkedAt());
    Branch.Builder row =
        Branch.newBuilder()
            .setId(id)
            .setParent(absent.parent())
            .setForkedAt(absent.forkedAt())
            .setSettledAt(mirrored == null ? absent.forkedAt() : mirrored.getSettledAt())
            .setDeletedAt(now);
    rows.put(id, row);
    return row;
  }

  /** Gives the fork the parent that its entry names, if any. */
  void adopt(Branch.Builder fork, Manifest.Entry entry) {
    // A parent that stays a mirror has no row here, and is always the one that the run starts from.
    if (!entry.hasParent()
        || fork.getParent() == 0
        || isMirrorOf(fork.getParent(), entry.getParent())) {
      return;
    }
    Branch.Builder parent =
        bySource.get(entry.getParent()).stream()
            .filter(
                each ->
                    ManifestReader.ownerOf(
                            update.unguarded(),
                            Snapshots.branch(update.unguarded(), each.getId()),
                            fork.getForkedAt())
                        == fork.getParent())
            .findFirst()
            .orElseGet(() -> standIn(entry.getParent(), fork.getParent(), fork.getForkedAt()));
    fork.setParent(parent.getId());
    for (Branch.Builder heir : bySource.get(entry.getParentsHeir())) {
      if (BranchStatus.of(heir).isLive() && BranchStatus.of(parent).isDeleted()) {
        parent
            .setName(heir.getName())
            .setOwner(heir.getOwner())
            .setRebasedFrom(Rebases.firstOfLine(heir.build()));
      }
    }
  }

  private boolean isMirrorOf(int layer, SourceBranch source) {
    return !rows.containsKey(layer)
        && Copies.at(update.unguarded(), layer) instanceof Copies.Held held
        && held.copy().getSource().equals(source);
  }

  void store() {
    rows.values().forEach(update::put);
  }
}
