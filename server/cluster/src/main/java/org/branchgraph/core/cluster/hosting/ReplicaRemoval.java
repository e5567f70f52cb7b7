package org.branchgraph.core.cluster.hosting;

import static java.util.stream.Collectors.joining;
import static org.branchgraph.core.runtime.Done.DONE;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.NodeParts;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.cluster.Tenancy;
import org.branchgraph.core.cluster.hosting.RemovalWitnesses.Verdict;
import org.branchgraph.core.cluster.recovery.SetAside;
import org.branchgraph.core.cluster.recovery.SetAside.History;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Erases the replicas that the catalog no longer wants here, but never on its word alone: either
 * the group has gone on without the replica, or that holds no record, or a copy of the store is set
 * aside first. On the control lane.
 */
final class ReplicaRemoval {
  private static final Logger LOG = LoggerFactory.getLogger(Hosting.class);

  private final Lane lane;
  private final Store store;
  private final SetAside setAside;
  private final Assignments assignments;
  private final StoreRangeOwners rangeOwners;
  private final OpenReplicas open;
  private final Farewells farewells;
  private final RemovalWitnesses witnesses;
  private @Nullable History history;

  ReplicaRemoval(
      NodeParts parts,
      StoreRangeOwners rangeOwners,
      OpenReplicas open,
      Farewells farewells,
      RemovalWitnesses witnesses) {
    lane = parts.rpc().lane();
    store = parts.store();
    setAside = parts.setAside();
    assignments = new Assignments(parts.rpc().self());
    this.witnesses = witnesses;
    this.rangeOwners = rangeOwners;
    this.open = open;
    this.farewells = farewells;
    history = setAside.history();
  }

  /**
   * Erases removed replicas. One that was away may hold commits that a silent voter has forgotten,
   * so it waits for that voter. If it cannot, all that wait are set aside in one copy.
   */
  void dismiss(CatalogView view, List<Tenancy> unwanted) {
    List<Tenancy> waiting = new ArrayList<>();
    List<Tenancy> dropped = new ArrayList<>();
    List<Tenancy> rivals = new ArrayList<>();
    boolean urgent = false;
    witnesses.retain(unwanted);
    for (Tenancy tenancy : unwanted) {
      Shard row = PlacedGroups.get(view, tenancy.getGroup());
      List<Member> silent = farewells.silentVoters(tenancy.getGroup());
      Verdict verdict =
          row == null ? Verdict.LEFT : witnesses.verdictOn(tenancy, GroupChanges.hosts(view, row));
      if (verdict == Verdict.UNKNOWN) {
        continue;
      } else if (verdict == Verdict.RIVAL) {
        rivals.add(tenancy);
      } else if (silent == null) {
        waiting.add(tenancy);
      } else if (row == null && holdsRecords(tenancy)) {
        dropped.add(tenancy);
      } else if (silent.isEmpty() || row == null) {
        destroy(tenancy);
      } else {
        waiting.add(tenancy);
        // A voter's return is just what makes the controller send a shard here again.
        urgent |=
            silent.stream().noneMatch(voter -> Assignments.isRunning(view, row, voter))
                || (assignments.isInTheWay(view, tenancy)
                    && farewells.isSilenceConfirmed(tenancy.getGroup()));
      }
    }
    if (urgent) {
      keepAndDestroy("replaced while this node was away, and a former peer is silent", waiting);
    }
    keepAndDestroy("dropped as empty, but have records here", dropped);
    keepAndDestroy("in another group than the one that the catalog lists", rivals);
  }

  private void keepAndDestroy(String why, List<Tenancy> replicas) {
    if (!replicas.isEmpty()) {
      keep(why, replicas);
      replicas.forEach(this::destroy);
    }
  }

  private boolean holdsRecords(Tenancy tenancy) {
    KeyRange records = KeyRange.ofPositions(Column.GRAPH, tenancy.getFrom(), tenancy.getTo());
    return lane.offload(
            () -> {
              try (Cursor cursor = store.scanOnce(records)) {
                return cursor.valid();
              }
            })
        .await();
  }

  /** Returns the replicas of which it has set a copy aside. */
  List<Tenancy> followHistory(CatalogView view) {
    History current = History.of(view);
    long known = history == null ? 0 : history.revivals();
    List<Tenancy> outlived =
        rangeOwners.all().stream()
            .filter(
                each -> open.contains(each.getGroup()) && assignments.isOutlived(view, each, known))
            .toList();
    if (!outlived.isEmpty()) {
      keep("revived without this node", outlived);
    }
    if (!current.equals(history)) {
      setAside.note(current);
      history = current;
    }
    return outlived;
  }

  /** For replicas that may hold what no majority does. They take part in nothing afterwards. */
  private void keep(String why, List<Tenancy> replicas) {
    replicas.forEach(each -> open.applyWholeLog(each.getGroup()));
    String reason =
        why
            + ": "
            + replicas.stream()
                .map(each -> PlacedGroups.name(each.getGroup()))
                .collect(joining(", "));
    // The child of a split that may never have been committed must not start.
    List<Tenancy> unborn =
        rangeOwners.all().stream()
            .filter(each -> !open.contains(each.getGroup()))
            .filter(
                each ->
                    replicas.stream().anyMatch(parent -> StoreRangeOwners.overlap(parent, each)))
            .toList();
    lane.offload(
            () -> {
              setAside.keepStore(reason);
              return DONE;
            })
        .await();
    unborn.forEach(rangeOwners::remove);
    LOG.warn("Set a copy of the store aside, since these were {}", reason);
  }

  void destroy(Tenancy tenancy) {
    open.close(tenancy.getGroup());
    rangeOwners.remove(tenancy);
    LOG.info("Removed this node's replica of {}", PlacedGroups.name(tenancy.getGroup()));
  }
}
