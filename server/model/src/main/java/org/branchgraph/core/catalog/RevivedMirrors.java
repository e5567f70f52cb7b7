package org.branchgraph.core.catalog;

import java.util.Map;
import org.branchgraph.core.graph.Keys;

/**
 * Keeps syncs and merges from building on what a revival may have taken from this cluster's
 * mirrors.
 */
public final class RevivedMirrors {
  private final CatalogView catalog;
  private final Map<Shard, Long> kept;

  RevivedMirrors(CatalogView catalog, Map<Shard, Long> kept) {
    this.catalog = catalog;
    this.kept = kept;
  }

  /** Takes the revived shards, each with the stamp up to which it has lost nothing. */
  static void mark(Catalog.Update update, Map<Shard, Long> kept, long now) {
    RevivedMirrors revived = new RevivedMirrors(update.unguarded(), kept);
    // A spool has no epoch, and notices by itself that a chunk is gone.
    for (Branch seen :
        update.unguarded().branches().filter(b -> b.getMirror() && b.getEpoch() != 0).toList()) {
      if (revived.mayLack(seen, Long.MAX_VALUE)
          && update.branch(seen.getId()) instanceof Branch copy) {
        boolean unpublished = copy.getPublishedCount() == 0;
        boolean incomplete =
            unpublished || revived.mayLack(copy, copy.getPublishedList().getLast().getSettledAt());
        // The new epoch voids the receipts of an unfinished run.
        Branch.Builder marked = copy.toBuilder().setEpoch(copy.getEpoch() + 2);
        if (incomplete && !BranchStatus.of(copy).hasName() && BranchStatus.of(copy).isLive()) {
          marked.setDeletedAt(now);
        }
        if (incomplete) {
          marked.setWholeUntil(revived.wholeUntil(copy));
        }
        if (incomplete && !unpublished && BranchStatus.of(copy).hasName()) {
          marked.setQuarantinedAbove(Math.max(Quarantine.NO_STAMP, marked.getWholeUntil()));
        }
        update.put(marked.setIncomplete(incomplete || copy.getIncomplete()));
      }
    }
  }

  /** Whether a revival, here or on its way, may have taken records from the copy's snapshot. */
  public static boolean isDamaged(Branch copy, long stamp) {
    return damagedUntil(copy, stamp) != 0;
  }

  /** The last stamp that was damaged together with this one; 0 if the snapshot is whole. */
  public static long damagedUntil(Branch copy, long stamp) {
    long told =
        PublishedStamps.find(copy, stamp) instanceof Published sent ? sent.getDamagedUntil() : 0;
    return copy.getIncomplete() && stamp > copy.getWholeUntil()
        ? copy.getPublishedList().stream()
            .mapToLong(Published::getStamp)
            .reduce(Math.max(stamp, told), Math::max)
        : told;
  }

  private long wholeUntil(Branch copy) {
    return copy.getPublishedList().stream()
        .filter(each -> !mayLack(copy, each.getSettledAt()) && !isDamaged(copy, each.getStamp()))
        .mapToLong(Published::getStamp)
        .max()
        .orElse(0);
  }

  /**
   * Whether it may lack what was written to it by that stamp of this cluster, or to its parents.
   */
  boolean mayLack(Branch copy, long settledAt) {
    long written = settledAt;
    for (Branch layer = copy; layer != null; layer = catalog.branch(layer.getParent())) {
      if (written > keptOf(layer.getId())) {
        return true;
      }
      written = layer.getSettledAt();
    }
    return false;
  }

  long keptOf(int layer) {
    return kept.entrySet().stream()
        .filter(shard -> Keys.firstPosition(layer) < shard.getKey().getTo())
        .filter(shard -> Keys.firstPosition(layer + 1) > shard.getKey().getFrom())
        .mapToLong(Map.Entry::getValue)
        .reduce(Long.MAX_VALUE, Math::min);
  }
}
