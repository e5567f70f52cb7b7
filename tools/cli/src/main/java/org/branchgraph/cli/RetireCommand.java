package org.branchgraph.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.client.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "retire", description = "Move all replicas off a node, so that it can be stopped.")
final class RetireCommand extends ClientCommand {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  @Parameters(paramLabel = "NODE", description = "Its name or address.")
  private String node;

  @Option(names = "--no-wait", description = "Return at once; `status` shows the progress.")
  private boolean noWait;

  @Option(names = "--cancel", description = "Take the node back into service.")
  private boolean cancel;

  @Override
  void run(Database db) {
    var request = RetireRequest.newBuilder().setNode(node).setCancel(cancel);
    db.call(ClusterGrpc.getRetireNodeMethod(), request.build());
    String outcome = cancel ? "In service" : noWait ? "Retiring" : "Retired, and safe to stop";
    if (!cancel && !noWait) {
      awaitRetired(db);
    }
    output.result(Map.of("node", node), outcome + ": " + node + ".");
  }

  private void awaitRetired(Database db) {
    String shown = "";
    while (true) {
      ClusterStatus status =
          db.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance());
      NodeStatus now =
          status.getNodesList().stream().filter(this::isNamed).findFirst().orElseThrow();
      if (now.getState() == NodeStatus.State.RETIRED) {
        return;
      }
      String progress =
          now.getReplicas() + " replicas to move. " + String.join(" ", status.getProblemsList());
      if (!progress.equals(shown)) {
        shown = progress;
        output.progress(progress.strip());
      }
      Uninterruptibles.sleepUninterruptibly(PAUSE);
    }
  }

  private boolean isNamed(NodeStatus status) {
    return List.of(status.getName(), status.getAddress(), status.getPeerAddress()).contains(node);
  }
}
