package org.branchgraph.cli.cluster;

import com.google.common.base.Ascii;
import java.util.List;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.FinishUpgradeRequest;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.SettingsGrpc;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.print.TextTable;
import org.branchgraph.cli.print.Words;
import org.branchgraph.client.Database;
import picocli.CommandLine.Command;

/** The {@code upgrade} commands. */
@Command(
    name = "upgrade",
    description = "Follow and finish a rolling upgrade.",
    subcommands = {UpgradeCommand.Status.class, UpgradeCommand.Finish.class})
public final class UpgradeCommand {
  record Row(String name, String state, String release, int newestVersion) {}

  record Standing(int version, List<Row> nodes) {
    static Standing of(Database db) {
      ClusterStatus status =
          db.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance());
      return new Standing(
          status.getVersion(),
          status.getNodesList().stream()
              .filter(node -> node.getState() != NodeStatus.State.RETIRED)
              .map(
                  node ->
                      new Row(
                          node.getName(),
                          Ascii.toLowerCase(node.getState().name()),
                          node.getRelease(),
                          node.getNewestVersion()))
              .toList());
    }

    int goal() {
      return nodes.stream().mapToInt(Row::newestVersion).reduce(version, Math::max);
    }
  }

  @Command(name = "status", description = "Show the cluster's version, and each node's release.")
  static final class Status extends ClientCommand {
    @Override
    public void run(Database db) {
      Standing standing = Standing.of(db);
      var table = new TextTable("NODE", "STATE", "RELEASE", "UP TO VERSION");
      standing
          .nodes()
          .forEach(
              node -> table.row(node.name(), node.state(), node.release(), node.newestVersion()));
      int goal = standing.goal();
      long behind = standing.nodes().stream().filter(node -> node.newestVersion() < goal).count();
      String next =
          behind > 0
              ? " Upgrade %s more.".formatted(Words.count(behind, "node"))
              : goal > standing.version() ? " `upgrade finish` raises it to " + goal + "." : "";
      output.result(
          standing,
          "The cluster has version %s.%s\n\n%s".formatted(standing.version(), next, table));
    }
  }

  @Command(
      name = "finish",
      description = "Raise the cluster's version. No node can go back afterwards.")
  static final class Finish extends ClientCommand {
    @Override
    public void run(Database db) {
      Standing before = Standing.of(db);
      var request = FinishUpgradeRequest.newBuilder().setVersion(before.goal()).build();
      int version = db.call(SettingsGrpc.getFinishUpgradeMethod(), request).getVersion();
      output.result(
          new Standing(version, before.nodes()), "The cluster has version " + version + ".");
    }
  }
}
