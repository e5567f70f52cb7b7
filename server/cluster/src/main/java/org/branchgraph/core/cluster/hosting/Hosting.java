package org.branchgraph.core.cluster.hosting;

import static java.util.stream.Collectors.joining;
import static org.branchgraph.core.runtime.Done.DONE;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Iterables;
import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Delta;
import org.branchgraph.core.catalog.Draft;
import org.branchgraph.core.catalog.Figure;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.Change;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.NodeParts;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.cluster.Tenancy;
import org.branchgraph.core.cluster.recovery.SetAside;
import org.branchgraph.core.cluster.recovery.SetAside.History;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and destroys this node's replicas, as the catalog says. It lives on the control lane. */
public final class Hosting {
  static final Method<Empty, Empty> FLUSH =
      new Method<>("cluster.flush", Empty.parser(), Empty.parser());

  private static final Logger LOG = LoggerFactory.getLogger(Hosting.class);
  private static final long RETRY_MILLIS = 500;

  private final Lane lane;
  private final String self;
  private final long disk;
  private final Store store;
  private final SetAside setAside;
  private final Replication replication;
  private final CatalogService catalog;
  private final IntFunction<Site> sites;
  private final Tenancies tenancies;
  private final Vacancies vacancies;
  private final Set<Integer> open = new HashSet<>();
  private final Set<Integer> underRepair = new TreeSet<>();
  private final Farewells farewells;
  private final Batcher<Done, Done> rounds;

  /** Counts splits applied and revivals, whose groups must be flushed before they open. */
  private long births;

  private long birthsFlushed;
  private @Nullable History history;
  private boolean started;
  private boolean unfinished;
  private boolean catalogIsCurrent;

  public Hosting(NodeParts parts, long disk, IntFunction<Site> sites) {
    this.disk = disk;
    lane = parts.rpc().lane();
    self = parts.rpc().self();
    store = parts.store();
    setAside = parts.setAside();
    history = setAside.history();
    replication = parts.replication();
    catalog = parts.catalog();
    this.sites = sites;
    farewells = new Farewells(lane, sites, this::reconcileSoon);
    vacancies = new Vacancies(lane, store);
    tenancies = new Tenancies(store, vacancies);
    tenancies.all().forEach(tenancy -> underRepair.add(tenancy.getGroup()));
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
    for (Shard group : PlacedGroups.all(Draft.viewOf(charter))) {
      Member member = mine(group.getMembersList().stream());
      if (member != null) {
        if (group.getId() == CatalogMachine.GROUP) {
          CatalogMachine.found(store, charter, group);
        } else {
          Replica.found(
              store, group, Charter.MAIN_ID, Records.header(Keys.ROOT, "Root", List.of()));
        }
        tenancies.add(group, member);
      }
    }
    catalog.adopt(charter);
    flush(lane, store);
  }

  public void start() {
    // A crash can fall between a split and the note of its child.
    Replica.stored(store).forEach(this::noteBirth);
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
    Tenancy parent = tenancies.of(child.getParent());
    if (parent != null && tenancies.of(child.getId()) == null) {
      tenancies.addChild(child, parent);
      births++;
    }
  }

  public @Nullable Tenancy tenancy(int group) {
    return tenancies.of(group);
  }

  /** Waits until they have followed this node's copy of the catalog, and are open. */
  public List<Tenancy> openTenancies() {
    if (!started) {
      throw UNAVAILABLE.because("node " + self + " is starting");
    }
    rounds.submit(DONE).await();
    return tenancies.all().stream().filter(each -> open.contains(each.getGroup())).toList();
  }

  /** The groups whose replicas here gave up damaged state before the start, and still lack it. */
  public List<Integer> underRepair() {
    underRepair.removeIf(group -> !store.hasDamageMark(group));
    return List.copyOf(underRepair);
  }

  private void reconcileSoon() {
    if (started) {
      rounds.submit(DONE);
    }
  }

  private Done reconcile() {
    unfinished = true;
    openAll();
    CatalogView view = catalog.view();
    boolean current = catalogIsCurrent;
    // Until the catalog has this disk, its new members are meant for another.
    boolean registered = NodeRoster.hasDisk(view, self, disk);
    boolean behind = !registered;
    List<Tenancy> kept = followHistory(view);
    List<Tenancy> unwanted = new ArrayList<>();
    for (Tenancy tenancy : tenancies.all()) {
      Shard row = PlacedGroups.get(view, tenancy.getGroup());
      if (open.contains(tenancy.getGroup()) && row != null && isRevivedFrom(row, tenancy)) {
        revive(tenancy, row);
        behind = true;
      } else if (open.contains(tenancy.getGroup()) && isUnwanted(view, tenancy)) {
        if (kept.contains(tenancy)) {
          destroy(tenancy);
        } else {
          unwanted.add(tenancy);
        }
      } else if (open.contains(tenancy.getGroup())) {
        behind |= !followSplits(view, tenancy);
      }
    }
    dismiss(view, unwanted);
    for (Shard group : candidates(view)) {
      Member wanted = wanted(view, group);
      if (registered && wanted != null && tenancies.of(group.getId()) == null) {
        if (group.getId() == CatalogMachine.GROUP && isRevivedHere(group)) {
          // It starts from this node's copy, and so needs no earlier replica.
          tenancies.add(group, group.getRevivedFrom());
          behind = true;
        } else if (tenancies.isVacant(group)) {
          tenancies.add(group, wanted);
        } else {
          behind = true;
        }
      }
    }
    openAll();
    unfinished = behind;
    if (current && !behind && open.stream().noneMatch(group -> isSplitting(view, group))) {
      replication.noteAllOpen();
    }
    return DONE;
  }

  /** Returns the replicas of which it has set a copy aside. */
  private List<Tenancy> followHistory(CatalogView view) {
    History current = History.of(view);
    long known = history == null ? 0 : history.revivals();
    List<Tenancy> outlived =
        tenancies.all().stream()
            .filter(each -> open.contains(each.getGroup()) && isOutlived(view, each, known))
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

  /**
   * Whether the replica is to go because of a revival after the known one, and not because its
   * group has done without it.
   */
  private boolean isOutlived(CatalogView view, Tenancy tenancy, long known) {
    Shard row = PlacedGroups.get(view, tenancy.getGroup());
    if (!isUnwanted(view, tenancy) || (row != null && isRevivedFrom(row, tenancy))) {
      return false;
    }
    return PlacedGroups.require(view, CatalogMachine.GROUP).getRevival() > known
        || (row == null
            ? shardOver(view, tenancy) != null
            : row.getRevival() > known || isOfOtherRevival(row, tenancy));
  }

  private static boolean isOfOtherRevival(Shard row, Tenancy tenancy) {
    return tenancy.hasRevival() && tenancy.getRevival() != row.getRevival();
  }

  /** For replicas that may hold what no majority does. They take part in nothing afterwards. */
  private void keep(String why, List<Tenancy> replicas) {
    replicas.forEach(each -> applyWholeLog(each.getGroup()));
    String reason =
        why
            + ": "
            + replicas.stream()
                .map(each -> PlacedGroups.name(each.getGroup()))
                .collect(joining(", "));
    // The child of a split that may never have been committed must not start.
    List<Tenancy> unborn =
        tenancies.all().stream()
            .filter(each -> !open.contains(each.getGroup()))
            .filter(each -> replicas.stream().anyMatch(parent -> Tenancies.overlap(parent, each)))
            .toList();
    lane.offload(
            () -> {
              setAside.keepStore(reason);
              return DONE;
            })
        .await();
    unborn.forEach(tenancies::remove);
    LOG.warn("Set a copy of the store aside, since these were {}", reason);
  }

  private static boolean isSplitting(CatalogView view, int group) {
    Change change = GroupChanges.of(view, group);
    return change != null && change.getChild() != 0;
  }

  private void openAll() {
    List<Tenancy> closed =
        tenancies.all().stream().filter(each -> !open.contains(each.getGroup())).toList();
    if (birthsFlushed < births) {
      birthsFlushed = births;
      flush(lane, store);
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

  /** Once the group has other members again, an old disk's replica must not found it twice. */
  private boolean isRevivedFrom(Shard group, Tenancy tenancy) {
    return group.getRevivedFrom().equals(tenancy.getMember()) && isRevivedHere(group);
  }

  private boolean isRevivedHere(Shard group) {
    return group.getRevivedFrom().getNode().equals(self)
        && group.getMembersCount() == 1
        && group.getMembers(0).getNode().equals(self);
  }

  /** After a crash at any step, all are done again. */
  private void revive(Tenancy tenancy, Shard group) {
    applyWholeLog(group.getId());
    flush(lane, store);
    close(group.getId());
    sites.apply(group.getId()).refound(group);
    tenancies.handTo(tenancy, group);
    births++;
    LOG.warn("Revived {} from this node's replica alone", PlacedGroups.name(group.getId()));
  }

  private void applyWholeLog(int group) {
    Site site = sites.apply(group);
    lane.on(
            site.lane(),
            () -> {
              replication.applyWholeLog(group, site.machine(group));
              return DONE;
            })
        .await();
  }

  /**
   * Erases removed replicas. One that was away may hold commits that a silent voter has forgotten,
   * so it waits for that voter. If it cannot, all that wait are set aside in one copy.
   */
  private void dismiss(CatalogView view, List<Tenancy> unwanted) {
    List<Tenancy> waiting = new ArrayList<>();
    boolean urgent = false;
    for (Tenancy tenancy : unwanted) {
      Shard row = PlacedGroups.get(view, tenancy.getGroup());
      List<Member> silent = farewells.silentVoters(tenancy.getGroup());
      if (silent == null) {
        waiting.add(tenancy);
      } else if (silent.isEmpty() || row == null) {
        destroy(tenancy);
      } else {
        waiting.add(tenancy);
        urgent |=
            silent.stream().noneMatch(voter -> isRunning(view, row, voter))
                || isInTheWay(view, tenancy);
      }
    }
    if (urgent) {
      keep("replaced while this node was away, and a former peer is silent", waiting);
      waiting.forEach(this::destroy);
    }
  }

  private boolean isInTheWay(CatalogView view, Tenancy tenancy) {
    return candidates(view).stream()
        .filter(group -> group.getId() == tenancy.getGroup() || Tenancies.overlap(tenancy, group))
        .anyMatch(group -> wanted(view, group) != null);
  }

  private void destroy(Tenancy tenancy) {
    close(tenancy.getGroup());
    tenancies.remove(tenancy);
    LOG.info("Removed this node's replica of {}", PlacedGroups.name(tenancy.getGroup()));
  }

  /** Erases the replica's log, and leaves its state in the store. */
  private void close(int group) {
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
      tenancies.shrink(tenancy, to);
    }
    return to <= row.getTo();
  }

  private static boolean isUnwanted(CatalogView view, Tenancy tenancy) {
    Member member = tenancy.getMember();
    Shard group = PlacedGroups.get(view, tenancy.getGroup());
    if (group != null) {
      return !isRunning(view, group, member) && !group.getUnconfirmed();
    }
    Shard parent = shardOver(view, tenancy);
    if (parent == null) {
      return isDropped(view, tenancy.getGroup());
    }
    // A child of a split is here before its row is, unless its parent went on from another replica.
    return (tenancy.hasRevival() ? isOfOtherRevival(parent, tenancy) : parent.hasRevivedFrom())
        && !parent.getUnconfirmed()
        && !parent.getRevivedFrom().equals(member)
        && !isRunning(view, parent, member);
  }

  /** The catalog lists a member until its group has committed its removal, lost or not. */
  private static boolean isRunning(CatalogView view, Shard group, Member member) {
    return GroupChanges.running(group, GroupChanges.of(view, group.getId())).contains(member);
  }

  /** The one that has the replica's first position. No shard takes over those of a dropped one. */
  private static @Nullable Shard shardOver(CatalogView view, Tenancy tenancy) {
    return view.shards().stream().filter(shard -> beginsIn(shard, tenancy)).findAny().orElse(null);
  }

  private static boolean beginsIn(Shard shard, Tenancy tenancy) {
    return shard.getFrom() <= tenancy.getFrom() && tenancy.getFrom() < shard.getTo();
  }

  private static boolean isDropped(CatalogView view, int id) {
    return id <= Figure.LAST_SHARD_ID.in(view) && !GroupChanges.makes(view, id);
  }

  /** The groups that may want a replica here. Every node asks at every change of any shard. */
  private List<Shard> candidates(CatalogView view) {
    BitSet changing = new BitSet();
    view.rows(GroupChanges.TABLE, "").values().forEach(change -> changing.set(change.getGroup()));
    List<Shard> groups = PlacedGroups.all(view);
    groups.removeIf(
        group ->
            !changing.get(group.getId())
                && !Iterables.any(group.getMembersList(), each -> each.getNode().equals(self)));
    return groups;
  }

  private @Nullable Member wanted(CatalogView view, Shard group) {
    return mine(
        GroupChanges.running(group, GroupChanges.of(view, group.getId())).stream()
            .filter(member -> !NodeRoster.isLost(view, member)));
  }

  private @Nullable Member mine(Stream<Member> members) {
    return members
        .filter(member -> member.getNode().equals(self))
        .max(Comparator.comparingInt(Member::getIncarnation))
        .orElse(null);
  }
}
