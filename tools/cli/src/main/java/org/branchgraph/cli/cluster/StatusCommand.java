package org.branchgraph.cli.cluster;

import static org.branchgraph.cli.print.Words.size;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.DiskUse;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.api.UserUsage;
import org.branchgraph.cli.branch.BranchUsages;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.ClientOptions;
import org.branchgraph.cli.common.Durations;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.common.NodeKeyOptions;
import org.branchgraph.cli.print.ProtoJson;
import org.branchgraph.cli.print.TextTable;
import org.branchgraph.cli.print.Words;
import org.branchgraph.client.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Show nodes, shards and lag, and what is wrong. Exits with 1 unless healthy.")
public final class StatusCommand extends ClientCommand {
  /** Beyond this, a list shows only what needs attention. */
  private static final int ROWS_MAX = 30;

  @Option(names = "--all", description = "List every node and shard, however many.")
  private boolean all;

  @Option(
      names = "--top",
      paramLabel = "N",
      description = "Also list the N busiest users, and the N busiest and largest branches.")
  private int top;

  private boolean well;

  @Mixin private NodeKeyOptions nodeKey;

  @Override
  public Database connect(ClientOptions client) throws IOException {
    return nodeKey.connect(client);
  }

  @Override
  public void checkOptions() {
    if (top < 0) {
      throw new Failure("--top is " + top + "; give 0 or more");
    }
  }

  @Override
  public void run(Database db) {
    ClusterStatus status =
        db.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance());
    well = status.getHealthy() && !hasDiskTrouble(status);
    Map<String, Object> json = ProtoJson.of(status);
    String text = summary(status) + recent(status) + nodes(status) + disks(status) + shards(status);
    if (top > 0) {
      List<UserUsage> users =
          db.usage(Duration.ofMinutes(1)).getUsersList().stream().limit(top).toList();
      json.put("users", users.stream().map(ProtoJson::of).toList());
      text += "\n" + ActivityCommands.users("USER, LAST MINUTE", users);
      List<BranchUsages.Row> rows = BranchUsages.fetch(db);
      var busiest = BranchUsages.busiest(rows, top);
      var largest = BranchUsages.largest(rows, top);
      json.put("busiest", busiest);
      json.put("largest", largest);
      text += "\n" + BranchUsages.table("BUSIEST", busiest);
      text += "\n" + BranchUsages.table("LARGEST", largest);
    }
    output.result(json, text + console(status, db));
  }

  private static String recent(ClusterStatus status) {
    return status.getRecentCount() == 0
        ? ""
        : "\nIn the last day:\n  " + String.join("\n  ", status.getRecentList()) + "\n";
  }

  @Override
  public int exitCode() {
    return well ? 0 : 1;
  }

  private static boolean hasDiskTrouble(ClusterStatus status) {
    return status.getNodesList().stream()
        .map(NodeStatus::getDiskUse)
        .anyMatch(disk -> disk.getFull() || disk.getBeyondRepair());
  }

  private String summary(ClusterStatus status) {
    StringBuilder text = new StringBuilder(verdict(status));
    text.append(
        ": %s, %s of %s, %s, retention %s, lag %s ms\n"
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
      text.append("  ! and %s more; see --all\n".formatted(problems.size() - rowsMax()));
    }
    return text.toString();
  }

  private static String verdict(ClusterStatus status) {
    if (!status.getHealthy() || hasDiskTrouble(status)) {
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
            "RELEASE",
            "REPLICAS",
            "LEADS",
            "DATA",
            "COMMITS/S",
            "READS/S");
    List<NodeStatus> shown =
        shortlist(
            status.getNodesList(),
            node ->
                node.getState() != NodeStatus.State.UP
                    || node.getOverloaded()
                    || node.getTroubleCount() > 0);
    for (NodeStatus node : shown) {
      table.row(
          node.getName(),
          Ascii.toLowerCase(node.getState().name()) + (node.getOverloaded() ? ", overloaded" : ""),
          node.getAddress(),
          orDash(node.getZone()),
          orDash(node.getRelease()),
          node.getReplicas(),
          node.getLeaders(),
          node.hasDiskUse() ? size(node.getBytes()) : "-",
          Math.round(node.getCommitsPerSecond()),
          Math.round(node.getReadsPerSecond()));
    }
    return section(table, shown.size(), status.getNodesCount(), "nodes");
  }

  private String disks(ClusterStatus status) {
    var table =
        new TextTable("NODE", "DISK", "STORE", "LOG", "SET ASIDE", "OTHER", "FREE", "RESERVE");
    List<NodeStatus> known = status.getNodesList().stream().filter(NodeStatus::hasDiskUse).toList();
    List<NodeStatus> shown =
        shortlist(
            known, node -> node.getDiskUse().getLow() || !node.getDiskUse().getDamage().isEmpty());
    StringBuilder damage = new StringBuilder();
    for (NodeStatus node : shown) {
      DiskUse disk = node.getDiskUse();
      long own = disk.getStoreBytes() + disk.getLogBytes() + disk.getSetAsideBytes();
      table.row(
          node.getName(),
          size(disk.getTotalBytes()),
          size(disk.getStoreBytes()),
          size(disk.getLogBytes()),
          size(disk.getSetAsideBytes()),
          size(Math.max(0, disk.getTotalBytes() - disk.getFreeBytes() - own)),
          size(disk.getFreeBytes()),
          size(disk.getReserveBytes()));
      if (!disk.getDamage().isEmpty()) {
        damage.append("Last damage on %s: %s\n".formatted(node.getName(), disk.getDamage()));
      }
    }
    return section(table, shown.size(), known.size(), "disks") + damage;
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

  private static String console(ClusterStatus status, Database db) {
    return status.getNodesList().stream()
        .filter(node -> node.getState() == NodeStatus.State.UP)
        .findFirst()
        .map(node -> "\n" + ConsoleAddress.line(node.getAddress(), db.config()))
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
    String rest = "%s %s are not listed; see --all\n".formatted(total - shown, things);
    return "\n" + (shown > 0 ? table.toString() : "") + (shown < total ? rest : "");
  }

  private static String orDash(String text) {
    return text.isEmpty() ? "-" : text;
  }
}
