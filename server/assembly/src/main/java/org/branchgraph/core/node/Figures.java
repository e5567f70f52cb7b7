package org.branchgraph.core.node;

import java.util.List;
import org.branchgraph.api.Pass;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Published;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.catalog.WallTimes;
import org.branchgraph.core.cluster.Membership;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.ReplicaReport;
import org.branchgraph.core.collector.PassLog;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Stamps;

/**
 * What a node knows of its shards and of the long jobs, for metrics. An age is NaN if the thing has
 * never happened.
 *
 * @param leaderless its replicas that know of no leader, or have no state yet
 * @param shortOfReplicas the groups that it leads, of which a replica is missing or behind
 */
public record Figures(
    double lagSeconds,
    long leaderless,
    long shortOfReplicas,
    long elections,
    int failingJobs,
    double passAgeSeconds,
    double syncSentAgeSeconds,
    double syncReceivedAgeSeconds) {

  /** Runs in a fiber of the control lane. */
  static Figures of(Membership membership, Catalog catalog, Clock clock) {
    NodeReport report = membership.ownReport().build();
    List<ReplicaReport> replicas = report.getReplicasList();
    CatalogView catalogView = catalog.view();
    long now = clock.now();
    return new Figures(
        replicas.stream().mapToLong(ReplicaReport::getLagMillis).max().orElse(0) / 1e3,
        replicas.stream().filter(replica -> !replica.getServing()).count(),
        replicas.stream().filter(replica -> isShort(replica, catalogView)).count(),
        membership.vitals().elections(),
        report.getFailingJobsCount(),
        passAgeSeconds(catalogView, now),
        ageSeconds(report.getSyncSentAt(), now),
        ageSeconds(lastPublished(catalogView), now));
  }

  private static boolean isShort(ReplicaReport replica, CatalogView catalog) {
    Shard shard = catalog.shard(replica.getGroup());
    boolean few =
        shard != null && shard.getMembersCount() < NodeRoster.rules(catalog).getReplicas();
    return replica.getTerm() > 0 && (few || replica.getLaggingCount() > 0);
  }

  private static double passAgeSeconds(CatalogView catalog, long now) {
    Pass last = PassLog.lastIn(catalog);
    long nowMillis = new WallTimes(catalog).toUnixMillis(now);
    return last == null
        ? Double.NaN
        : Math.max(0, (nowMillis - last.getStartedUnixMillis()) / 1e3 - last.getSeconds());
  }

  private static long lastPublished(CatalogView catalog) {
    return catalog
        .branchesAfter("")
        .filter(Branch::getMirror)
        .flatMap(mirror -> mirror.getPublishedList().stream())
        .mapToLong(Published::getSettledAt)
        .reduce(0, Math::max);
  }

  private static double ageSeconds(long stamp, long now) {
    return stamp == 0 ? Double.NaN : (double) Math.max(0, now - stamp) / Stamps.SECOND;
  }
}
