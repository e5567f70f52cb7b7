package org.branchgraph.cli;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.Revival;
import org.branchgraph.api.RevivalList;
import org.branchgraph.api.ReviveRequest;
import org.branchgraph.client.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "revive",
    description =
        "Start shards that have lost their majority for good again, from a replica that is left."
            + " Without --accept-loss it only says what may be lost.")
final class ReviveCommand extends ClientCommand {
  private static final int BRANCHES_NAMED_MAX = 8;
  private static final String WARNING =
      """
      Acknowledged commits may be lost, and one that spanned shards may be left in part.
      Make sure that the lost nodes are off. If they return, their replicas of these shards are erased.
      Nothing has been changed. To go ahead, add --accept-loss.""";
  private static final String AFTERWARDS =
      """
      Revived. Now run `check`, add nodes until `status` is healthy, and retire the lost ones.
      Start a lost node only on an empty folder: two old ones could outvote the revival for a while.""";

  @Parameters(
      paramLabel = "NODE",
      arity = "1..*",
      description = "The nodes whose data is gone for good, by name or address.")
  private List<String> lost;

  @Option(names = "--accept-loss", description = "Give up what only those nodes held.")
  private boolean acceptLoss;

  private boolean done;

  @Override
  void run(Database db) {
    run(request -> db.call(ClusterGrpc.getReviveShardsMethod(), request));
  }

  void run(Function<ReviveRequest, RevivalList> node) {
    ReviveRequest.Builder request = ReviveRequest.newBuilder().addAllLost(lost);
    RevivalList report = node.apply(request.build());
    if (report.getRevivalsCount() == 0) {
      throw new Failure("no shard has lost its majority with these nodes; see `status`");
    } else if (acceptLoss && anyPossible(report)) {
      // Only what the plan names may go, since the reply to a retry may name nothing.
      report.getRevivalsList().stream()
          .filter(each -> !each.getObstacle().isEmpty())
          .forEach(each -> request.addSpared(each.getShard()));
      request.setAcceptLoss(true);
      report = outcome(report, node.apply(request.build()));
      done = report.getRevivalsList().stream().allMatch(each -> each.getObstacle().isEmpty());
    }
    String lines =
        report.getRevivalsList().stream()
            .map(ReviveCommand::line)
            .collect(Collectors.joining("\n"));
    String advice = acceptLoss ? AFTERWARDS : WARNING;
    output.result(ProtoJson.of(report), anyPossible(report) ? lines + "\n\n" + advice : lines);
  }

  private static boolean anyPossible(RevivalList list) {
    return list.getRevivalsList().stream().anyMatch(each -> each.getObstacle().isEmpty());
  }

  /**
   * The node plans anew when it acts, so its reply counts. The plan fills in what the reply to a
   * retry no longer lists, because the first try has revived it.
   */
  static RevivalList outcome(RevivalList plan, RevivalList reply) {
    Map<Integer, Revival> byShard = new LinkedHashMap<>();
    plan.getRevivalsList().forEach(each -> byShard.put(each.getShard(), each));
    reply.getRevivalsList().forEach(each -> byShard.put(each.getShard(), each));
    return RevivalList.newBuilder().addAllRevivals(byShard.values()).build();
  }

  @Override
  int exitCode() {
    return done ? 0 : 1;
  }

  private static String line(Revival revival) {
    String name = revival.getShard() == 0 ? "The catalog" : "Shard " + revival.getShard();
    return revival.getObstacle().isEmpty()
        ? "%s, from %s: %s.".formatted(name, revival.getSurvivor(), loss(revival))
        : "%s cannot be revived: %s.".formatted(name, revival.getObstacle());
  }

  private static String loss(Revival revival) {
    List<String> branches = revival.getBranchesList();
    if (revival.getShard() == 0) {
      return "may lose the changes to branches, tags and tokens that no other node has heard of";
    } else if (branches.isEmpty()) {
      return "holds no live branch";
    }
    int named = Math.min(BRANCHES_NAMED_MAX, branches.size());
    return "may lose %s on %s%s"
        .formatted(
            revival.getKeptStamp() == 0
                ? "recent commits"
                : "the commits after %s (stamp %s)"
                    .formatted(
                        Instant.ofEpochMilli(revival.getKeptUnixMillis()), revival.getKeptStamp()),
            String.join(", ", branches.subList(0, named)),
            named < branches.size() ? " and " + (branches.size() - named) + " more" : "");
  }
}
