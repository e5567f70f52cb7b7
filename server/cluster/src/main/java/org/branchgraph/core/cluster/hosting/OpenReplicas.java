package org.branchgraph.core.cluster.hosting;

import static org.branchgraph.core.runtime.Done.DONE;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.branchgraph.core.cluster.Tenancy;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Store;

/** Opens and closes replicas on their own lanes, and knows on the control lane which are open. */
final class OpenReplicas {
  private final Lane lane;
  private final Store store;
  private final Replication replication;
  private final IntFunction<Site> sites;
  private final StoreRangeOwners rangeOwners;
  private final Farewells farewells;
  private final Set<Integer> open = new HashSet<>();

  /** Counts splits applied and revivals, whose groups must be flushed before they open. */
  private long births;

  private long birthsFlushed;

  OpenReplicas(
      Lane lane,
      Store store,
      Replication replication,
      IntFunction<Site> sites,
      StoreRangeOwners rangeOwners,
      Farewells farewells) {
    this.lane = lane;
    this.store = store;
    this.replication = replication;
    this.sites = sites;
    this.rangeOwners = rangeOwners;
    this.farewells = farewells;
  }

  boolean contains(int group) {
    return open.contains(group);
  }

  Stream<Integer> groups() {
    return open.stream();
  }

  void noteBirth() {
    births++;
  }

  void openAll() {
    List<Tenancy> closed =
        rangeOwners.all().stream().filter(each -> !open.contains(each.getGroup())).toList();
    if (birthsFlushed < births) {
      birthsFlushed = births;
      Hosting.flush(lane, store);
    }
    Promise.awaitAll(closed.stream().map(this::open).toList());
  }

  private Promise<Done> open(Tenancy tenancy) {
    int group = tenancy.getGroup();
    Site site = sites.apply(group);
    open.add(group);
    return lane.on(
        site.lane(),
        () -> {
          site.open(
              group, machine -> replication.open(group, tenancy.getMember(), site.lane(), machine));
          return DONE;
        });
  }

  void applyWholeLog(int group) {
    Site site = sites.apply(group);
    lane.on(
            site.lane(),
            () -> {
              replication.applyWholeLog(group, site.machine(group));
              return DONE;
            })
        .await();
  }

  /** Erases the replica's log, and leaves its state in the store. */
  void close(int group) {
    Site site = sites.apply(group);
    lane.on(
            site.lane(),
            () -> {
              site.log(group).destroy().await();
              site.forget(group);
              return DONE;
            })
        .await();
    open.remove(group);
    farewells.forget(group);
  }
}
