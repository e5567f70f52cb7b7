package org.branchgraph.core.cluster.hosting;

import static org.branchgraph.core.runtime.Done.DONE;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Delta;
import org.branchgraph.core.catalog.Draft;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.NodeParts;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.cluster.Tenancy;
import org.branchgraph.core.cluster.recovery.InventoryRequest;
import org.branchgraph.core.cluster.recovery.NodeInventory;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.StoredShards;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings this node's replicas into line with its {@link Assignments}, round after round. It lives
 * on the control lane.
 */
public final class Hosting {
  static final Method<Empty, Empty> FLUSH =
      new Method<>("cluster.flush", Empty.parser(), Empty.parser());

  /** Describes a node's replicas, and changes none. */
  public static final Method<InventoryRequest, NodeInventory> INVENTORY =
      new Method<>("cluster.inventory", InventoryRequest.parser(), NodeInventory.parser());

  private static final Logger LOG = LoggerFactory.getLogger(Hosting.class);
  private static final long RETRY_MILLIS = 500;

  private final Lane lane;
  private final String self;
  private final long disk;
  private final Store store;
  private final Replication replication;
  private final CatalogService catalog;
  private final IntFunction<Site> sites;
  private final StoreRangeOwners rangeOwners;
  private final Vacancies vacancies;
  private final Assignments assignments;
  private final OpenReplicas open;
  private final RemovalWitnesses witnesses;
  private final ReplicaRemoval removal;
  private final Set<Integer> underRepair = new TreeSet<>();
  private final Batcher<Done, Done> rounds;

  private boolean started;
  private boolean unfinished;
  private boolean catalogIsCurrent;

  public Hosting(NodeParts parts, long disk, IntFunction<Site> sites) {
    this.disk = disk;
    lane = parts.rpc().lane();
    self = parts.rpc().self();
    store = parts.store();
    replication = parts.replication();
    catalog = parts.catalog();
    this.sites = sites;
    Farewells farewells = new Farewells(lane, sites, this::reconcileSoon);
    vacancies = new Vacancies(lane, store);
    rangeOwners = new StoreRangeOwners(store, vacancies);
    assignments = new Assignments(self);
    open = new OpenReplicas(lane, store, replication, sites, rangeOwners, farewells);
    witnesses = new RemovalWitnesses(parts.rpc(), store, this::reconcileSoon);
    removal = new ReplicaRemoval(parts, rangeOwners, open, farewells, witnesses);
    rangeOwners.all().forEach(tenancy -> underRepair.add(tenancy.getGroup()));
    rounds = new Batcher<>(lane, unused -> reconcile());
    parts
        .rpc()
        .serve(
            FLUSH,
            (slot, request) -> {
              flush(lane, store);
              return request;
            });
    catalog.watch(
        List.of(CatalogTable.SHARDS, CatalogTable.CATALOG_GROUP, GroupChanges.TABLE),
        this::reconcileSoon);
  }

  public static void flush(Lane lane, Store store) {
    lane.offload(
            () -> {
              store.flush();
              return DONE;
            })
        .await();
  }

  /**
   * Writes the first state of this founder's replicas. Until its copy has it, it may do so again.
   */
  public void found(Delta charter) {
    CatalogView first = Draft.viewOf(charter);
    for (Shard group : PlacedGroups.all(first)) {
      Member member = assignments.mine(group.getMembersList().stream());
      if (member != null) {
        if (group.getId() == CatalogMachine.GROUP) {
          CatalogMachine.found(store, charter, group);
        } else {
          foundShard(group, (int) CatalogScalar.VERSION_LOGGED.in(first));
        }
        rangeOwners.add(group, member);
      }
    }
    catalog.adopt(charter);
    flush(lane, store);
  }

  private void foundShard(Shard shard, int version) {
    StoredShards.found(
        store, shard, Charter.MAIN_ID, Records.header(Keys.ROOT, "Root", List.of()), version);
  }

  public void start() {
    // A crash can fall between a split and the note of its child.
    StoredShards.all(store).forEach(this::noteBirth);
    started = true;
    vacancies.start();
    rounds.submit(DONE).await();
    lane.every(
        RETRY_MILLIS,
        () -> {
          if (unfinished) {
            reconcileSoon();
          }
        });
  }

  /** The catalog's copy has been refreshed since the start. */
  public void noteCatalogIsCurrent() {
    catalogIsCurrent = true;
    reconcileSoon();
  }

  /**
   * Called on the parent's lane, so the control lane hears of it before it can see the new range.
   */
  public void born(Shard child) {
    lane.execute(
        () -> {
          noteBirth(child);
          reconcileSoon();
        });
  }

  private void noteBirth(Shard child) {
    Tenancy parent = rangeOwners.of(child.getParent());
    if (parent != null && rangeOwners.of(child.getId()) == null) {
      rangeOwners.addChild(child, parent);
      open.noteBirth();
    }
  }

  public @Nullable Tenancy tenancy(int group) {
    return rangeOwners.of(group);
  }

  /** Waits until they have followed this node's copy of the catalog, and are open. */
  public List<Tenancy> openTenancies() {
    if (!started) {
      throw UNAVAILABLE.because("node " + self + " is starting");
    }
    rounds.submit(DONE).await();
    return rangeOwners.all().stream().filter(each -> open.contains(each.getGroup())).toList();
  }

  /** The groups whose replicas here gave up damaged state before the start, and still lack it. */
  public List<Integer> underRepair() {
    underRepair.removeIf(group -> !store.hasDamageMark(group));
    return List.copyOf(underRepair);
  }

  /** The groups whose replicas are kept here, though the catalog does not list them. */
  public List<Integer> unlisted() {
    return witnesses.unconfirmed();
  }

  private void reconcileSoon() {
    if (started) {
      rounds.submit(DONE);
    }
  }

  private Done reconcile() {
    unfinished = true;
    open.openAll();
    CatalogView view = catalog.view();
    boolean current = catalogIsCurrent;
    // Until the catalog has this disk, its new members are meant for another.
    boolean registered = NodeRoster.hasDisk(view, self, disk);
    boolean behind = !registered;
    List<Tenancy> kept = removal.followHistory(view);
    List<Tenancy> unwanted = new ArrayList<>();
    for (Tenancy tenancy : rangeOwners.all()) {
      Shard row = PlacedGroups.get(view, tenancy.getGroup());
      if (open.contains(tenancy.getGroup())
          && row != null
          && assignments.isRevivedFrom(row, tenancy)) {
        revive(tenancy, row);
        behind = true;
      } else if (open.contains(tenancy.getGroup()) && Assignments.isUnwanted(view, tenancy)) {
        if (kept.contains(tenancy)) {
          removal.destroy(tenancy);
        } else {
          unwanted.add(tenancy);
        }
      } else if (open.contains(tenancy.getGroup())) {
        behind |= !followSplits(view, tenancy);
      }
    }
    removal.dismiss(view, unwanted);
    for (Shard group : assignments.candidates(view)) {
      Member wanted = assignments.wanted(view, group);
      if (registered && wanted != null && rangeOwners.of(group.getId()) == null) {
        if ((group.getId() == CatalogMachine.GROUP || group.getStartsEmpty())
            && assignments.isRevivedHere(group)
            && rangeOwners.isVacant(group)) {
          // It starts from this node's copy or from nothing, and so needs no earlier replica.
          rangeOwners.add(group, group.getRevivedFrom());
          behind = true;
        } else if (rangeOwners.isVacant(group)) {
          rangeOwners.add(group, wanted);
        } else {
          behind = true;
        }
      }
    }
    open.openAll();
    unfinished = behind;
    if (current
        && !behind
        && open.groups().noneMatch(group -> Assignments.isSplitting(view, group))) {
      replication.noteAllOpen();
    }
    return DONE;
  }

  /** After a crash at any step, all are done again. */
  private void revive(Tenancy tenancy, Shard group) {
    open.applyWholeLog(group.getId());
    flush(lane, store);
    open.close(group.getId());
    if (group.getStartsEmpty()) {
      foundShard(group, ClusterVersion.of(catalog.view()));
    }
    sites.apply(group.getId()).refound(group);
    rangeOwners.handTo(tenancy, group);
    open.noteBirth();
    LOG.warn("Revived {} from this node's replica alone", PlacedGroups.name(group.getId()));
  }

  /** Returns whether the replica has come as far with splits as the catalog. */
  private boolean followSplits(CatalogView view, Tenancy tenancy) {
    Shard row = PlacedGroups.get(view, tenancy.getGroup());
    if (row == null || row.getTo() >= tenancy.getTo()) {
      return true;
    }
    Site site = sites.apply(tenancy.getGroup());
    long to =
        lane.on(
                site.lane(),
                () -> {
                  Shard range = site.range(tenancy.getGroup());
                  return range == null ? tenancy.getTo() : range.getTo();
                })
            .await();
    if (to < tenancy.getTo()) {
      rangeOwners.shrink(tenancy, to);
    }
    return to <= row.getTo();
  }
}
