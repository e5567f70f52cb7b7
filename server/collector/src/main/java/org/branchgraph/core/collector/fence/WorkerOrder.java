package org.branchgraph.core.collector.fence;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.shard.route.Router;

/**
 * Which nodes are best given a pass's work. It should neither wait for a noisy machine nor slow a
 * busy one, and the busiest leaders are on the quietest machines. So a machine's noise, the commits
 * that it leads and the workers that it has already are added up, in grades of noise.
 */
final class WorkerOrder {
  private static final long QUIET_COMMITS_PER_SECOND = 500;
  private static final int BUSY_HOST_GRADES = 1;
  private static final long LED_COMMITS_PER_GRADE = 500;

  /** A worker takes about as much of its machine as leading a thousand commits a second does. */
  private static final int GRADES_PER_WORKER = 2;

  private WorkerOrder() {}

  /**
   * Ties are broken in the same way in every pass, since a node that is given work connects to most
   * others. Those that serve their copysets' pooled reads come late.
   */
  static List<String> quietFirst(
      Map<String, FenceReport> reports,
      Map<String, NodeRow> rows,
      ToIntFunction<NodeRow> noiseGrade) {
    double mean =
        reports.values().stream().mapToLong(FenceReport::getCommitsPerSecond).average().orElse(0);
    Set<String> busyNodes = new HashSet<>();
    Set<String> busyHosts = new HashSet<>();
    Map<String, Long> ledByHost = new HashMap<>();
    reports.forEach(
        (node, report) -> {
          String host = rows.get(node) instanceof NodeRow row ? row.getHost() : node;
          if (report.getCommitsPerSecond() > Math.max(mean, QUIET_COMMITS_PER_SECOND)) {
            busyNodes.add(node);
            busyHosts.add(host);
          }
          // Clients go to their fork's leader, so a node that has few only follows.
          if (report.getServesMany()) {
            ledByHost.merge(host, report.getCommitsPerSecond(), Long::sum);
          }
        });
    Comparator<String> busyLast = Comparator.comparing(busyNodes::contains);
    Comparator<String> tieBreak = Router.POOLING_ORDER.reversed();
    Multiset<String> workersByHost = HashMultiset.create();
    Map<String, Long> grades = new HashMap<>();
    for (String node :
        reports.keySet().stream().sorted(busyLast.thenComparing(tieBreak)).toList()) {
      if (rows.get(node) instanceof NodeRow row) {
        String host = row.getHost();
        grades.put(
            node,
            noiseGrade.applyAsInt(row)
                + (busyHosts.contains(host) ? BUSY_HOST_GRADES : 0)
                + ledByHost.getOrDefault(host, 0L) / LED_COMMITS_PER_GRADE
                + GRADES_PER_WORKER * (long) workersByHost.add(host, 1));
      }
    }
    return reports.keySet().stream()
        .sorted(
            busyLast
                .thenComparing(node -> grades.getOrDefault(node, Long.MAX_VALUE))
                .thenComparing(tieBreak))
        .toList();
  }
}
