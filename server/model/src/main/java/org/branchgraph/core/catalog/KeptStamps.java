package org.branchgraph.core.catalog;

import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Works out what a revival has left whole of each branch that users write, and keeps that. */
public final class KeptStamps {
  private static final long NO_LOSS = Long.MAX_VALUE;

  private final Catalog.Update update;
  private final CatalogView catalog;
  private final RevivedMirrors shards;

  private final boolean spoolIsHit;
  private final Map<Integer, Long> known = new HashMap<>();

  /**
   * @param kept the revived shards, each with the stamp up to which it has lost nothing
   */
  public KeptStamps(Catalog.Update update, Map<Shard, Long> kept) {
    this.update = update;

    catalog = update.unguarded();
    shards = new RevivedMirrors(catalog, kept);
    spoolIsHit =
        update.branches().anyMatch(each -> isSpool(each) && shards.keptOf(each.getId()) != NO_LOSS);
  }

  /**
   * For shards that end at their stamps, so that later rebases are lost.
   *
   * @param announce stores a branch, and has its shards told whether it lives
   */
  public void quarantine(Consumer<Branch.Builder> announce) {
    impose(last -> keep(last, announce));
  }

  /**
   * For shards that may have much more. To take a rebase back could hide commits that are there.
   */
  public void quarantineAsTheyAre() {
    impose(last -> keepUpTo(wholeUntil(last), last.toBuilder()));
  }

  /** Mirrors have other stamps, and are left to {@link RevivedMirrors}. */
  private void impose(Consumer<Branch> keeper) {
    List<Branch> hit =
        update
            .branches()
            .filter(each -> !each.getMirror() && wholeUntil(each) < wholeSoFar(each))
            .toList();
    hit.forEach(each -> update.put(each.toBuilder().setQuarantinedAbove(wholeUntil(each))));
    hit.stream()
        .filter(Rebases.lastOfTheirLines(catalog))
        .filter(each -> BranchStatus.of(each).hasName() && !Rebases.mayBeErased(each, update))
        .forEach(keeper);
  }

  private void keep(Branch last, Consumer<Branch.Builder> announce) {
    Branch survivor = last;
    long whole = wholeUntil(last);
    while (Rebases.replacedIfKept(update, survivor) instanceof Branch earlier
        && mustBeTakenBack(survivor)) {
      whole = Math.min(wholeUntil(earlier), survivor.getRebasedAt() - 1);
      announce.accept(
          survivor.toBuilder()
              .clearName()
              .clearReplaces()
              .clearTagHolders()
              .setDeletedAt(earlier.getDeletedAt())
              .setQuarantinedAbove(Quarantine.NO_STAMP));
      survivor = earlier;
    }
    Branch.Builder row = survivor.toBuilder();
    if (row.getId() != last.getId()) {
      Rebases.passName(update, last, row);
      announce.accept(row);
    }
    keepUpTo(whole, row);
  }

  private void keepUpTo(long whole, Branch.Builder row) {
    update.put(row.setQuarantinedAbove(pinLastUpTo(whole, row)));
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
  private boolean mustBeTakenBack(Branch heir) {
    Branch intact = heir;
    while (intact != null && restsOnLostMerge(intact)) {
      intact = Rebases.replacedIfKept(update, intact);
    }
    return hasLostItsMerge(heir) || (intact != null && intact.getId() != heir.getId());
  }

  private boolean restsOnLostMerge(Branch branch) {
    long seenUntil = Long.MAX_VALUE;
    for (Branch each = branch;
        each != null && !each.getMirror();
        each = catalog.branch(each.getParent())) {
      if (each.getRebaseMergedAt() <= seenUntil && hasLostItsMerge(each)) {
        return true;
      }
      seenUntil = Math.min(seenUntil, each.getForkedAt());
    }
    return false;
  }

  private boolean hasLostItsMerge(Branch branch) {
    return shards.keptOf(branch.getId()) < branch.getRebaseMergedAt();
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
              || hasLostItsMerge(each)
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
