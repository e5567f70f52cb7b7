package org.branchgraph.cli;

import com.google.common.base.Ascii;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.client.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show nodes, shards and lag, and what is wrong.")
final class StatusCommand extends ClientCommand {
  /** Beyond this, a list shows only what needs attention. */
  private static final int ROWS_MAX = 30;

  @Option(names = "--all", description = "List every node and shard, however many.")
  private boolean all;

  @Override
  void run(Database db) {
    ClusterStatus status =
        db.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance());
    output.result(
        ProtoJson.of(status), summary(status) + nodes(status) + shards(status) + console(status));
  }

  private String summary(ClusterStatus status) {
    StringBuilder text = new StringBuilder(verdict(status));
    text.append(
        ": %s, %s of %s, %s, retention %s, lag %d ms\n"
            .formatted(
                Words.count(status.getNodesCount(), "node"),
                Words.count(
                    status.getShardsList().stream().filter(shard -> shard.getId() != 0).count(),
                    "shard"),
                Words.count(status.getReplicas(), "replica"),
                Words.count(status.getBranches(), "branch", "branches"),
                Durations.format(Duration.ofMillis(status.getRetentionMillis())),
                status.getLagMillis()));
    List<String> problems = status.getProblemsList();
    problems.stream().limit(rowsMax()).forEach(line -> text.append("  ! " + line + "\n"));
    if (problems.size() > rowsMax()) {
      text.append("  ! and %d more; see --all\n".formatted(problems.size() - rowsMax()));
    }
    return text.toString();
  }

  private static String verdict(ClusterStatus status) {
    if (!status.getHealthy()) {
      return "NOT HEALTHY";
    }
    int problems = status.getProblemsCount();
    return problems == 0 ? "Healthy" : "Healthy, with " + Words.count(problems, "problem");
  }

  private String nodes(ClusterStatus status) {
    var table =
        new TextTable(
            "NODE",
            "STATE",
            "ADDRESS",
            "ZONE",
            "REPLICAS",
            "LEADS",
            "DATA",
            "COMMITS/S",
            "READS/S");
    List<NodeStatus> shown =
        shortlist(status.getNodesList(), node -> node.getState() != NodeStatus.State.UP);
    for (NodeStatus node : shown) {
      table.row(
          node.getName(),
          Ascii.toLowerCase(node.getState().name()),
          node.getAddress(),
          orDash(node.getZone()),
          node.getReplicas(),
          node.getLeaders(),
          size(node.getBytes()),
          Math.round(node.getCommitsPerSecond()),
          Math.round(node.getReadsPerSecond()));
    }
    return section(table, shown.size(), status.getNodesCount(), "nodes");
  }

  private String shards(ClusterStatus status) {
    var table = new TextTable("SHARD", "LEADER", "REPLICAS", "BEHIND", "LAG", "DATA", "CHANGE");
    List<ShardStatus> shown =
        shortlist(
            status.getShardsList(), shard -> !shard.getHealthy() || !shard.getChange().isEmpty());
    for (ShardStatus shard : shown) {
      table.row(
          shard.getId() == 0 ? "catalog" : shard.getId(),
          orDash(shard.getLeader()),
          String.join(",", shard.getReplicasList()),
          orDash(String.join(",", shard.getBehindList())),
          shard.getLagMillis() + " ms",
          size(shard.getBytes()),
          orDash(shard.getChange()));
    }
    return section(table, shown.size(), status.getShardsCount(), "shards");
  }

  private static String console(ClusterStatus status) {
    return status.getNodesList().stream()
        .filter(node -> node.getState() == NodeStatus.State.UP)
        .findFirst()
        .map(node -> "\n" + ConsoleAddress.line(node.getAddress()))
        .orElse("");
  }

  private <T> List<T> shortlist(List<T> rows, Predicate<T> needsAttention) {
    return rows.size() <= rowsMax()
        ? rows
        : rows.stream().filter(needsAttention).limit(rowsMax()).toList();
  }

  private int rowsMax() {
    return all ? Integer.MAX_VALUE : ROWS_MAX;
  }

  private static String section(TextTable table, int shown, int total, String things) {
    String rest = "%d %s are not listed; see --all\n".formatted(total - shown, things);
    return "\n" + (shown > 0 ? table.toString() : "") + (shown < total ? rest : "");
  }

  private static String orDash(String text) {
    return text.isEmpty() ? "-" : text;
  }

  private static String size(long bytes) {
    return bytes < 1e9
        ? String.format(Locale.ROOT, "%.1f MB", bytes / 1e6)
        : String.format(Locale.ROOT, "%.1f GB", bytes / 1e9);
  }
}
