package org.branchgraph.cli.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.LostNode;
import org.branchgraph.api.LostNodeReply;
import org.branchgraph.api.LostNodesGrpc;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.ClientOptions;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.common.NodeKeyOptions;
import org.branchgraph.cli.print.ProtoJson;
import org.branchgraph.client.Database;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.client.UnavailableException;
import org.branchgraph.core.catalog.ClusterVersion;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "retire", description = "Move all replicas off nodes, so that they can be stopped.")
public final class RetireCommand extends ClientCommand {
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final String QUARANTINE =
      """
      Quarantined, since commits are lost if another node was rolled back to a snapshot: %s.
      If the others have only booted, nothing is lost: go on with `branchgraph revive --accept-branch '*'`.
      Otherwise `branchgraph revive` shows how far each branch is whole.""";

  @Parameters(paramLabel = "NODE", arity = "1..*", description = "By name or address.")
  private List<String> nodes;

  @Option(names = "--no-wait", description = "Return at once; `status` shows the progress.")
  private boolean noWait;

  @Option(names = "--cancel", description = "Take them back into service.")
  private boolean cancel;

  @Option(
      names = "--lost",
      description =
          "Their data is gone for good. Replicas that wait for them after a boot go on, once their"
              + " branches are quarantined, and `token revoke` no longer waits for them.")
  private boolean lost;

  @Mixin private NodeKeyOptions nodeKey;

  @Override
  public void checkOptions() {
    if (lost && cancel) {
      throw new Failure("give --lost or --cancel, not both");
    }
  }

  @Override
  public Database connect(ClientOptions client) throws IOException {
    return nodeKey.connect(client);
  }

  @Override
  public void run(Database db) throws IOException {
    if (nodes.size() > 1 && status(db).getVersion() < ClusterVersion.SINCE_0_5_0) {
      throw new Failure("name one node at a time until `branchgraph upgrade finish`");
    }
    Map<String, Object> result = new LinkedHashMap<>(Map.of("node", nodes.getFirst()));
    result.put("nodes", nodes);
    if (!lost) {
      output.result(result, retire(db, nodes));
      return;
    }
    var request = LostNode.newBuilder().setNode(nodes.getFirst()).addAllOthers(others(nodes));
    LostNodeReply reply = db.call(LostNodesGrpc.getDeclareLostMethod(), request.build());
    output.progress(
        "%s replicas no longer wait for %s.".formatted(reply.getReleased(), list(nodes)));
    reply.getRevived().getRevivalsList().forEach(each -> output.progress(ReviveCommand.line(each)));
    if (reply.getQuarantinedCount() > 0) {
      output.progress(QUARANTINE.formatted(list(reply.getQuarantinedList())));
    }
    if (reply.getUnreachedCount() > 0) {
      output.progress(
          "Not told, so run this again if `status` asks for it once they are back: "
              + list(reply.getUnreachedList()));
    }
    result.put("released", reply.getReleased());
    result.put("quarantined", reply.getQuarantinedList());
    result.put("revived", ProtoJson.of(reply.getRevived()));
    List<String> running = new ArrayList<>(reply.getOthersRunningList());
    if (reply.getRunning()) {
      running.addFirst(nodes.getFirst());
    }
    List<String> lines = new ArrayList<>();
    running.forEach(node -> lines.add(node + " runs without its former data, and will refill."));
    List<String> silent = nodes.stream().filter(node -> !running.contains(node)).toList();
    if (!silent.isEmpty()) {
      lines.add(retireLost(silent));
    }
    output.result(result, String.join("\n", lines));
  }

  /** The catalog may be back now, and the token good again. */
  private String retireLost(List<String> silent) throws IOException {
    try (Database db = connectWithToken()) {
      return retire(db, silent);
    } catch (InvalidArgumentException | UnavailableException refusal) {
      return "%s %s not retired yet: %s"
          .formatted(list(silent), silent.size() == 1 ? "is" : "are", refusal.getMessage());
    }
  }

  private String retire(Database db, List<String> named) {
    var request = RetireRequest.newBuilder().setNode(named.getFirst()).addAllOthers(others(named));
    db.call(ClusterGrpc.getRetireNodeMethod(), request.setCancel(cancel).setLost(lost).build());
    String outcome = cancel ? "In service" : noWait ? "Retiring" : "Retired, and safe to stop";
    if (!cancel && !noWait) {
      awaitRetired(db, named);
    }
    return outcome + ": " + list(named) + ".";
  }

  private void awaitRetired(Database db, List<String> named) {
    String shown = "";
    while (true) {
      ClusterStatus status = status(db);
      List<NodeStatus> left =
          status.getNodesList().stream()
              .filter(node -> isAmong(node, named) && node.getState() != NodeStatus.State.RETIRED)
              .toList();
      if (left.isEmpty()) {
        return;
      }
      String progress =
          left.stream().mapToInt(NodeStatus::getReplicas).sum()
              + " replicas to move. "
              + String.join(" ", status.getProblemsList());
      if (!progress.equals(shown)) {
        shown = progress;
        output.progress(progress.strip());
      }
      Uninterruptibles.sleepUninterruptibly(PAUSE);
    }
  }

  private static ClusterStatus status(Database db) {
    return db.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance());
  }

  private static boolean isAmong(NodeStatus node, List<String> named) {
    return Stream.of(node.getName(), node.getAddress(), node.getPeerAddress())
        .anyMatch(named::contains);
  }

  private static List<String> others(List<String> named) {
    return named.subList(1, named.size());
  }

  private static String list(List<String> names) {
    return String.join(", ", names);
  }
}
