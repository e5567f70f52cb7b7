package org.branchgraph.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.LostNode;
import org.branchgraph.api.LostNodeReply;
import org.branchgraph.api.LostNodesGrpc;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.client.Database;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.client.UnavailableException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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

  @Option(
      names = "--lost",
      description =
          "Its data is gone for good, so replicas that wait for it after a boot go on without it."
              + " Works without the catalog.")
  private boolean lost;

  @Mixin private NodeKeyOptions nodeKey;

  @Override
  void checkOptions() {
    if (lost && cancel) {
      throw new Failure("give --lost or --cancel, not both");
    }
  }

  @Override
  Database connect(ClientOptions client) throws IOException {
    return nodeKey.connect(client);
  }

  @Override
  void run(Database db) throws IOException {
    if (!lost) {
      output.result(Map.of("node", node), retire(db));
      return;
    }
    LostNode request = LostNode.newBuilder().setNode(node).build();
    LostNodeReply reply = db.call(LostNodesGrpc.getDeclareLostMethod(), request);
    output.progress("%s replicas no longer wait for %s.".formatted(reply.getReleased(), node));
    if (reply.getQuarantinedCount() > 0) {
      output.progress(
          "Another node was rolled back, so commits may be lost. Quarantined, as `revive` shows: "
              + String.join(", ", reply.getQuarantinedList()));
    } else if (reply.getReleased() > 0) {
      output.progress(
          "If their machines were rolled back to snapshots, and not just booted, commits can be"
              + " missing or partial: compare with a backup, and run `check`.");
    }
    if (reply.getUnreachedCount() > 0) {
      output.progress(
          "Not told, so run this again if `status` asks for it once they are back: "
              + String.join(", ", reply.getUnreachedList()));
    }
    output.result(
        Map.of(
            "node",
            node,
            "released",
            reply.getReleased(),
            "quarantined",
            reply.getQuarantinedList()),
        reply.getRunning()
            ? node + " runs without its former data, and will refill."
            : retireLost());
  }

  /** The catalog may be back now, and the token good again. */
  private String retireLost() throws IOException {
    try (Database db = connectWithToken()) {
      return retire(db);
    } catch (InvalidArgumentException | UnavailableException refusal) {
      return node + " is not retired yet: " + refusal.getMessage();
    }
  }

  private String retire(Database db) {
    var request = RetireRequest.newBuilder().setNode(node).setCancel(cancel);
    db.call(ClusterGrpc.getRetireNodeMethod(), request.build());
    String outcome = cancel ? "In service" : noWait ? "Retiring" : "Retired, and safe to stop";
    if (!cancel && !noWait) {
      awaitRetired(db);
    }
    return outcome + ": " + node + ".";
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
