package org.branchgraph.core.catalog;

import com.google.protobuf.Int64Value;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Stamps;

/**
 * How old stamps are at one moment, counting only time that the cluster saw pass. The catalog gets
 * a heartbeat with the time, and a step between two that is too long is a gap: a stop, a suspended
 * machine or a wrong clock, which nobody can tell apart. An old copy of the catalog errs towards
 * young.
 */
public final class Ages {
  /** One row: the time of the last heartbeat. */
  public static final CatalogTable<Int64Value> HEARTBEAT =
      new CatalogTable<>("heartbeat", Int64Value.parser());

  private static final CatalogTable<Gaps> GAPS = new CatalogTable<>("gaps", Gaps.parser());
  private static final int BEATS_PER_RETENTION = 10;
  private static final long PERIOD_MAX = 5 * Stamps.SECOND;
  private static final long LATENESS_MAX = 2 * Stamps.SECOND;
  private static final int GAPS_MAX = 100;

  private final long now;
  private final long seen;
  private final List<Gap> gaps;
  private final boolean inGap;

  private Ages(CatalogView catalog, long now) {
    this.now = now;
    Gaps recorded = catalog.get(GAPS, "");
    gaps = new ArrayList<>(recorded == null ? List.of() : recorded.getGapsList());
    seen = lastHeartbeat(catalog);
    inGap = seen != 0 && now - seen > period(catalog) + LATENESS_MAX;
    if (inGap) {
      gaps.add(Gap.newBuilder().setFrom(seen).setTo(now).build());
    }
  }

  /** Whatever ends with age must measure that here, not on the clock. */
  public static Ages now(Catalog catalog, Clock clock) {
    return at(catalog.view(), clock.now());
  }

  /**
   * Give it an update {@linkplain Catalog.Update#unguarded unguarded}, or each heartbeat reruns
   * that.
   */
  public static Ages at(CatalogView catalog, long now) {
    return new Ages(catalog, now);
  }

  /**
   * For ages that an update stores. An old copy takes the heartbeats that it lacks for a gap, so
   * the update then rests on there being none.
   */
  public static Ages confirmedBy(Catalog.Update update, long now) {
    Ages ages = new Ages(update.unguarded(), now);
    return ages.inGap ? new Ages(update, now) : ages;
  }

  /** A time that the cluster has seen; 0 if it knows of none. */
  public static long lastHeartbeat(CatalogView catalog) {
    Int64Value row = catalog.get(HEARTBEAT, "");
    if (row != null) {
      return row.getValue();
    }
    // Data from before there were heartbeats has a horizon, which trails the time by a retention.
    return catalog.horizon() <= 0 ? 0 : catalog.horizon() + catalog.retention();
  }

  public static boolean isHeartbeatDue(CatalogView catalog, long now) {
    return now - lastHeartbeat(catalog) >= period(catalog);
  }

  private static long period(CatalogView catalog) {
    return Math.clamp(catalog.retention() / BEATS_PER_RETENTION, Stamps.SECOND, PERIOD_MAX);
  }

  public static void beat(Catalog.Update update, long now) {
    Ages ages = new Ages(update, now);
    if (ages.inGap) {
      update.put(GAPS, "", Gaps.newBuilder().addAllGaps(bounded(ages.gaps)).build());
    }
    update.put(HEARTBEAT, "", Int64Value.of(Math.max(now, lastHeartbeat(update))));
  }

  /** Takes the cluster's time forward, by a gap. No node's clock stays behind a heartbeat. */
  public static void leap(Catalog.Update update, long to) {
    Ages ages = new Ages(update, lastHeartbeat(update));
    if (to > ages.seen) {
      ages.gaps.add(Gap.newBuilder().setFrom(ages.seen).setTo(to).build());
      update.put(GAPS, "", Gaps.newBuilder().addAllGaps(bounded(ages.gaps)).build());
      update.put(HEARTBEAT, "", Int64Value.of(to));
    }
  }

  /** Moving the oldest gap up to the next keeps their total length, and makes nothing older. */
  private static List<Gap> bounded(List<Gap> gaps) {
    if (gaps.size() > GAPS_MAX) {
      Gap oldest = gaps.removeFirst();
      Gap next = gaps.getFirst();
      gaps.set(0, next.toBuilder().setFrom(next.getFrom() - length(oldest)).build());
    }
    return gaps;
  }

  private static long length(Gap gap) {
    return gap.getTo() - gap.getFrom();
  }

  /** All stamps below this one are at least so old. */
  public long ago(long age) {
    return before(now, age);
  }

  /** All stamps below this one were at least so old at a moment of the past. */
  public long before(long moment, long age) {
    if (seen == 0) {
      return 0; // A crash can take a node's copy back to before it knew any time.
    }
    long stamp = moment - age;
    for (Gap gap : gaps.reversed()) {
      if (stamp < gap.getTo() && gap.getFrom() < moment) {
        stamp -= Math.min(gap.getTo(), moment) - gap.getFrom();
      }
    }
    return stamp;
  }

  /** Gives the branch a time to live from now, or with 0 takes that away. */
  public Branch.Builder expireIn(long ttl, Branch.Builder branch) {
    return ttl == 0
        ? branch.clearExpiresAt().clearUnseenBeforeExpiry()
        : branch.setExpiresAt(now + ttl).setUnseenBeforeExpiry(unseen());
  }

  /** When the branch's time to live ends if no gap follows; 0 for never. */
  public long expiry(Branch branch) {
    return branch.getExpiresAt() == 0
        ? 0
        : branch.getExpiresAt() + unseen() - branch.getUnseenBeforeExpiry();
  }

  private long unseen() {
    return gaps.stream().mapToLong(Ages::length).sum();
  }
}
