package org.branchgraph.core.catalog;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How long the past is kept, by the cluster and by branches that have a longer time of their own.
 *
 * <p>Such a branch has a horizon of its own. The stamps between that and the cluster's are read as
 * if they were all pinned. Horizons only rise, so a longer retention brings nothing back: it fills
 * up as time passes.
 */
public final class Retention {
  /** Keyed by decimal branch id. */
  private static final CatalogTable<OwnRetention> OWN =
      new CatalogTable<>("retention", OwnRetention.parser());

  /** Each step of a branch's own horizon costs a scan of its shards. */
  private static final int STEPS_PER_RETENTION = 10;

  private Retention() {}

  /** As a difference of stamps. */
  public static long of(CatalogView catalog, int branch) {
    return Math.max(catalog.retention(), own(catalog, branch));
  }

  /** 0 if it has none. */
  public static long own(CatalogView catalog, int branch) {
    return row(catalog, branch) instanceof OwnRetention own ? own.getLength() : 0;
  }

  public static long longest(CatalogView catalog) {
    return catalog.rows(OWN, "").values().stream()
        .mapToLong(OwnRetention::getLength)
        .reduce(catalog.retention(), Math::max);
  }

  /** Nothing younger has ever been collected. */
  public static long shortestEver(CatalogView catalog) {
    long earlier = CatalogScalar.SHORTEST_RETENTION.in(catalog);
    long present = CatalogScalar.RETENTION.in(catalog);
    return earlier == 0 ? present : Math.min(earlier, present);
  }

  /** The branch's layer has been pruned no further. */
  public static long horizon(CatalogView catalog, int branch) {
    return row(catalog, branch) instanceof OwnRetention own ? own.getHorizon() : catalog.horizon();
  }

  /** The horizon, or the branch's own if that is lower. */
  static long lowerToOwn(CatalogView catalog, int branch, long horizon) {
    return row(catalog, branch) instanceof OwnRetention own
        ? Math.min(horizon, own.getHorizon())
        : horizon;
  }

  /** By branch, the horizons of those that have one of their own. */
  public static NavigableMap<Integer, Long> ownHorizons(CatalogView catalog) {
    NavigableMap<Integer, Long> horizons = new TreeMap<>();
    catalog.rows(OWN, "").forEach((id, own) -> horizons.put(Integer.valueOf(id), own.getHorizon()));
    return horizons;
  }

  /** The oldest of the branch's own stamps that users may read without a tag. */
  public static long keptSince(CatalogView catalog, int branch, Ages ages) {
    return Math.max(horizon(catalog, branch), ages.ago(of(catalog, branch)));
  }

  /** Before it was forked, a branch is its parent. */
  public static Branch makerOf(CatalogView catalog, Branch branch, long stamp) {
    Branch maker = branch;
    while (stamp <= maker.getForkedAt()
        && catalog.branch(maker.getParent()) instanceof Branch parent) {
      maker = parent;
    }
    return maker;
  }

  /** Whether a branch's own retention holds the stamp, as a pin would. */
  public static boolean holds(CatalogView catalog, Branch branch, long stamp) {
    return row(catalog, makerOf(catalog, branch, stamp).getId()) instanceof OwnRetention own
        && stamp >= own.getHorizon();
  }

  public static void setForCluster(Catalog.Update update, long length) {
    CatalogScalar.SHORTEST_RETENTION.set(update, shortestEver(update));
    CatalogScalar.RETENTION.set(update, length);
  }

  /** With 0, the branch returns to the cluster's. Its horizon stays for the open transactions. */
  public static void setOwn(Catalog.Update update, int branch, long length) {
    if (length != own(update, branch)) {
      put(update, branch, length, horizon(update, branch));
    }
  }

  /** Gives up the branch's own retention, and all that its horizon holds. */
  public static void forget(Catalog.Update update, int branch) {
    if (row(update, branch) != null) {
      update.remove(OWN, Integer.toString(branch));
    }
  }

  /** Where the branch's own horizon is due to move, up to the limit; 0 if it stays. */
  public static long nextHorizon(CatalogView catalog, int branch, Ages ages, long limit) {
    if (rejoins(catalog, branch, limit)) {
      return limit;
    }
    long length = of(catalog, branch);
    long next = Math.min(limit, ages.ago(length));
    return next - horizon(catalog, branch) > length / STEPS_PER_RETENTION ? next : 0;
  }

  /** The limit must not be above the cluster's horizon. */
  public static void raiseHorizon(Catalog.Update update, int branch, Ages ages, long limit) {
    long next = nextHorizon(update, branch, ages, limit);
    if (rejoins(update, branch, limit)) {
      forget(update, branch);
    } else if (next != 0) {
      put(update, branch, own(update, branch), next);
    }
  }

  /** Whether the cluster's horizon will do for the branch from now on. */
  private static boolean rejoins(CatalogView catalog, int branch, long limit) {
    return own(catalog, branch) == 0 && limit >= catalog.horizon();
  }

  private static void put(Catalog.Update update, int branch, long length, long horizon) {
    update.put(
        OWN,
        Integer.toString(branch),
        OwnRetention.newBuilder().setLength(length).setHorizon(horizon).build());
  }

  private static @Nullable OwnRetention row(CatalogView catalog, int branch) {
    return catalog.get(OWN, Integer.toString(branch));
  }
}
