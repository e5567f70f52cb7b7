package org.branchgraph.core.catalog;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.branchgraph.core.catalog.Losses.Remnant;
import org.branchgraph.core.graph.Limits;

/** Works out what a revival has left whole of each branch that users write, and keeps that. */
final class KeptStamps {
  private static final long NO_LOSS = Long.MAX_VALUE;
  private static final String TAKEN_BACK = ".taken-back-";

  private final Catalog.Update update;
  private final CatalogView catalog;
  private final RevivedMirrors shards;

  /** The stamps above which a rebase's merge is taken for lost. */
  private final RevivedMirrors cuts;

  private final RevivedMirrors lastCommits;
  private final Consumer<Branch.Builder> announce;

  private final boolean spoolIsHit;
  private final Map<Integer, Long> known = new HashMap<>();

  KeptStamps(Catalog.Update update, Map<Shard, Remnant> left, Consumer<Branch.Builder> announce) {
    this.update = update;
    this.announce = announce;
    catalog = update.unguarded();
    shards = stamps(left, Remnant::wholeUntil);
    lastCommits = stamps(left, each -> Math.max(each.wholeUntil(), each.lastCommit()));
    cuts = stamps(left, each -> Math.max(each.wholeUntil(), each.isCut() ? 0 : each.lastCommit()));
    spoolIsHit =
        update.branches().anyMatch(each -> isSpool(each) && shards.keptOf(each.getId()) != NO_LOSS);
  }

  private RevivedMirrors stamps(Map<Shard, Remnant> left, Function<Remnant, Long> stamp) {
    return new RevivedMirrors(
        catalog, new LinkedHashMap<>(Maps.transformValues(left, stamp::apply)));
  }

  /** Mirrors have other stamps, and are left to {@link RevivedMirrors}. */
  void quarantine() {
    List<Branch> hit =
        update
            .branches()
            .filter(each -> !each.getMirror() && wholeUntil(each) < wholeSoFar(each))
            .toList();
    hit.forEach(each -> update.put(each.toBuilder().setQuarantinedAbove(wholeUntil(each))));
    hit.stream()
        .filter(Rebases.lastOfTheirLines(catalog))
        .filter(each -> BranchStatus.of(each).hasName() && !Rebases.mayBeErased(each, update))
        .forEach(this::keep);
  }

  /**
   * A rebase whose merge is lost is taken back. One whose merge only may be lost stays, and the
   * stamp that is kept lies before it.
   */
  private void keep(Branch last) {
    Branch survivor = last;
    long whole = wholeUntil(last);
    List<Branch> takenBack = new ArrayList<>();
    for (Branch heir = last;
        Rebases.replacedIfKept(update, heir) instanceof Branch earlier && lacksWork(heir, shards);
        heir = earlier) {
      whole = Math.min(wholeUntil(earlier), heir.getRebasedAt() - 1);
      if (heir.getId() == survivor.getId() && lacksWork(heir, cuts)) {
        takenBack.add(heir);
        survivor = earlier;
      }
    }
    Branch.Builder row = survivor.toBuilder();
    if (!takenBack.isEmpty()) {
      setAside(takenBack, survivor);
      Rebases.passName(update, last, row);
      announce.accept(row);
    }
    update.put(row.setQuarantinedAbove(pinLastUpTo(whole, row)));
  }

  /**
   * The newest that may have commits left gets a name of its own, and the tags of the others.
   *
   * @param heirs the newest first
   */
  private void setAside(List<Branch> heirs, Branch survivor) {
    Branch last = heirs.getFirst();
    Branch named =
        heirs.stream().filter(each -> !lacksMerge(each, lastCommits)).findFirst().orElse(null);
    for (Branch heir : heirs) {
      Branch.Builder row = heir.toBuilder().clearReplaces().clearTagHolders();
      if (heir.equals(named)) {
        row.setName(spareName(last)).setDeletedAt(last.getDeletedAt()).clearRebasedFrom();
        heirs.stream()
            .filter(each -> !Pins.tags(update, each.getId()).isEmpty())
            .forEach(each -> Rebases.keepHolder(row, each.getId()));
      } else {
        row.clearName().setDeletedAt(survivor.getDeletedAt());
      }
      announce.accept(row.setQuarantinedAbove(Quarantine.NO_STAMP));
    }
  }

  private String spareName(Branch last) {
    for (long number = 1; ; number++) {
      String name = last.getName() + TAKEN_BACK + number;
      if (!Limits.fitsName(name)) {
        name = last.getId() + TAKEN_BACK + number;
      }
      if (update.branchNamed(name) == null) {
        return name;
      }
    }
  }

  /** Users are told only of a stamp that is pinned. Past retention, that is a tag or fork point. */
  private long pinLastUpTo(long whole, Branch.Builder row) {
    Branch branch = row.build();
    NavigableSet<Long> stamps = new TreeSet<>(List.of(whole, branch.getForkedAt()));
    Rebases.tagHolders(branch)
        .flatMap(id -> Pins.tags(update, id).values().stream())
        .forEach(tag -> stamps.add(tag.getStamp()));
    for (Branch each = branch; each != null; each = Rebases.replacedIfKept(update, each)) {
      stamps.add(wholeUntil(each));
    }
    for (long stamp : stamps.subSet(Quarantine.NO_STAMP, false, whole, true).descendingSet()) {
      if (Rebases.holderIfKept(update, branch, stamp) instanceof Branch holder
          && isWholeAndStored(holder, stamp)) {
        update.put(
            CatalogTable.PINS, holder.getId() + Pins.REVIVAL, Pins.of(holder.getId(), stamp));
        Rebases.keepHolder(row, holder.getId());
        return stamp;
      }
    }
    return Quarantine.NO_STAMP;
  }

  private boolean isWholeAndStored(Branch holder, long stamp) {
    return stamp <= wholeUntil(holder)
        && stamp >= holder.getRebasedAt()
        && ReadableStamps.isSpared(update, holder, stamp);
  }

  /**
   * A rebase's merge has all of a branch's work, which the forks rebased onto it need too. But a
   * fork that never had that work in another way would only lose its later commits.
   */
  private boolean lacksWork(Branch heir, RevivedMirrors ends) {
    Branch intact = heir;
    while (intact != null && restsOnLostMerge(intact, ends)) {
      intact = Rebases.replacedIfKept(update, intact);
    }
    return lacksMerge(heir, ends) || (intact != null && intact.getId() != heir.getId());
  }

  private boolean restsOnLostMerge(Branch branch, RevivedMirrors ends) {
    long seenUntil = Long.MAX_VALUE;
    for (Branch each = branch;
        each != null && !each.getMirror();
        each = catalog.branch(each.getParent())) {
      if (each.getRebaseMergedAt() <= seenUntil && lacksMerge(each, ends)) {
        return true;
      }
      seenUntil = Math.min(seenUntil, each.getForkedAt());
    }
    return false;
  }

  private static boolean lacksMerge(Branch branch, RevivedMirrors ends) {
    return ends.keptOf(branch.getId()) < branch.getRebaseMergedAt();
  }

  private static boolean isSpool(Branch layer) {
    BranchStatus status = BranchStatus.of(layer);
    return status.kind() == BranchStatus.Kind.SPOOL && status.isLive();
  }

  /** According to earlier revivals. */
  private static long wholeSoFar(Branch branch) {
    return Quarantine.covers(branch) ? branch.getQuarantinedAbove() : NO_LOSS;
  }

  private long wholeUntil(Branch branch) {
    // A large merge into it may be committed, and still have to be copied from that spool.
    long copied =
        spoolIsHit && branch.getReadableUntil() != 0 ? branch.getReadableUntil() : NO_LOSS;
    return Longs.min(wholeSoFar(branch), copied, storedUntil(branch));
  }

  /** Works from the oldest ancestor down, since forks can be thousands deep. */
  private long storedUntil(Branch branch) {
    Deque<Branch> line = new ArrayDeque<>();
    for (Branch each = branch;
        each != null && !each.getMirror() && !known.containsKey(each.getId());
        each = catalog.branch(each.getParent())) {
      line.push(each);
    }
    for (Branch each : line) {
      long own = shards.keptOf(each.getId());
      long inherited = known.getOrDefault(each.getParent(), NO_LOSS);
      boolean neverWhole =
          (each.getRestoredAt() != 0 && own < each.getSettledAt())
              || lacksMerge(each, shards)
              || Quarantine.isForkOfDamaged(catalog, shards, each);
      long stamp =
          inherited < each.getForkedAt()
              ? inherited
              : Longs.max(own, each.getForkedAt(), each.getRebasedAt());
      known.put(
          each.getId(), neverWhole ? Quarantine.NO_STAMP : Math.max(Quarantine.NO_STAMP, stamp));
    }
    return known.getOrDefault(branch.getId(), NO_LOSS);
  }
}
