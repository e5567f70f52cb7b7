package org.branchgraph.core.cluster;

import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.store.KeyRange;

/**
 * Deals out the ids of new shards. An id is never used twice, so nothing that a node remembers of a
 * dropped shard can be taken for a new one. Only its low bits, which mark the shard's stamps, are
 * used again once no shard has them.
 */
public final class ShardIds {
  /** More splits than a catalog's survivor is likely to have missed. */
  private static final int SKIPPED_MIN = 1000;

  private static final int SKIPPED_MAX = 100_000;

  private final BitSet issuers = new BitSet();
  private final long end;
  private int last;

  public ShardIds(CatalogView view) {
    last = (int) CatalogScalar.LAST_SHARD_ID.in(view);
    end = Math.min((long) last + Stamps.ISSUERS, KeyRange.NODE_GROUP);
    // A stamp that is read from a clock has these bits clear.
    issuers.set(0);
    view.shards().forEach(shard -> issuers.set(Stamps.issuerOf(shard.getId())));
    view.rows(GroupChanges.TABLE, "").values().stream()
        .flatMapToInt(GroupChanges::childIds)
        .forEach(id -> issuers.set(Stamps.issuerOf(id)));
  }

  /** Passes over those that the lost members, or a revival that was missed, may have dealt out. */
  public static void skipLost(Catalog.Update update, RandomGenerator random) {
    int skipped = random.nextInt(SKIPPED_MIN, SKIPPED_MAX);
    long last =
        update.shards().stream()
            .mapToLong(Shard::getId)
            .reduce(CatalogScalar.LAST_SHARD_ID.in(update), Math::max);
    CatalogScalar.LAST_SHARD_ID.set(update, last + skipped);
  }

  /** For a shard that gets no row. */
  public static int take(Catalog.Update update) {
    int id = new ShardIds(update).next();
    if (id == 0) {
      throw Failure.Kind.UNAVAILABLE.because("the cluster has as many shards as it can have");
    }
    CatalogScalar.LAST_SHARD_ID.set(update, id);
    return id;
  }

  /** 0 if the cluster has as many shards as it can have. */
  int next() {
    return next(any -> true);
  }

  public int next(IntPredicate wanted) {
    while (last + 1 < end) {
      if (!issuers.get(Stamps.issuerOf(++last)) && wanted.test(last)) {
        return last;
      }
    }
    return 0;
  }
}
