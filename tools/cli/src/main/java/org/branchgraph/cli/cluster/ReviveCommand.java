package org.branchgraph.cli.cluster;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.branchgraph.api.AcceptBranchesRequest;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.QuarantinedBranch;
import org.branchgraph.api.Revival;
import org.branchgraph.api.RevivalList;
import org.branchgraph.api.ReviveRequest;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.ClientOptions;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.common.NodeKeyOptions;
import org.branchgraph.cli.print.ProtoJson;
import org.branchgraph.client.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "revive",
    description =
        "Start shards that have lost their majority for good again, from a replica that is left."
            + " Without --accept-loss it only says what may be lost. Without nodes it lists the"
            + " branches that a revival has quarantined.")
public final class ReviveCommand extends ClientCommand {
  private static final int BRANCHES_NAMED_MAX = 8;
  private static final Duration WAIT_STEP = Duration.ofSeconds(10);
  private static final String WAIT =
      "A lost node may only be cut off. The revival waits until it can take no more commits: %s s."
          + " If you have switched them all off, add --switched-off.";
  private static final String WARNING =
      """
      Acknowledged commits may be lost. The branches named will be quarantined until you accept what is left of them.
      Switch the lost nodes off first: if they are only cut off, the cluster never gets the commits that they take.
      Nothing has been changed. To go ahead, add --accept-loss.""";
  private static final String AFTERWARDS =
      """
      Revived. Add nodes until `status` is healthy, and retire the lost ones.
      If a lost node starts again, it moves what the cluster has given up to set-aside-* in its folder.""";
  private static final String CHOICE =
      """
      A quarantined branch takes no commits, and is read only up to its stamp. Later commits may be left in part.
      To go on from a whole state:       branchgraph branch fork NEW --from BRANCH --at STAMP
      To go on with all that is left:    branchgraph revive --accept-branch BRANCH
      Once `status` is healthy, `check` finds any links that partial commits have left dangling.""";

  @Parameters(
      paramLabel = "NODE",
      arity = "0..*",
      description = "The nodes whose data is gone for good, by name or address.")
  private List<String> lost = List.of();

  @Option(names = "--accept-loss", description = "Give up what only those nodes had.")
  private boolean acceptLoss;

  @Option(
      names = "--switched-off",
      description =
          "You have made sure that none of those nodes runs, so do not wait for their leases."
              + " One that is only cut off would acknowledge commits that are then lost.")
  private boolean switchedOff;

  @Option(
      names = "--accept-branch",
      paramLabel = "GLOB",
      description = "Put a quarantined branch back into use as it is. May be repeated.")
  private List<String> accepted = List.of();

  @Option(
      names = "--give-up-shard",
      paramLabel = "ID",
      split = ",",
      description = "If no replica of this shard is left, start it again without its records.")
  private List<Integer> givenUp = List.of();

  @Mixin private NodeKeyOptions nodeKey;

  private boolean done;

  @Override
  public Database connect(ClientOptions client) throws IOException {
    return nodeKey.connect(client);
  }

  @Override
  public void run(Database db) {
    if (lost.isEmpty() && (acceptLoss || !givenUp.isEmpty())) {
      throw new Failure("name the nodes that are lost");
    } else if (!lost.isEmpty() && !accepted.isEmpty()) {
      throw new Failure("revive first, and accept branches in a command of its own");
    } else if (lost.isEmpty()) {
      acceptAndList(db);
    } else {
      run(request -> db.call(ClusterGrpc.getReviveShardsMethod(), request));
    }
  }

  private void acceptAndList(Database db) {
    if (!accepted.isEmpty()) {
      db.call(
          ClusterGrpc.getAcceptBranchesMethod(),
          AcceptBranchesRequest.newBuilder().addAllBranches(accepted).build());
    }
    RevivalList list =
        db.call(ClusterGrpc.getReviveShardsMethod(), ReviveRequest.getDefaultInstance());
    output.result(ProtoJson.of(list), quarantine(list, Integer.MAX_VALUE));
    done = true;
  }

  private static String quarantine(RevivalList list, int namedMax) {
    if (list.getQuarantinedCount() == 0) {
      return "No branch is quarantined.";
    }
    StringBuilder text = new StringBuilder();
    for (QuarantinedBranch branch : Iterables.limit(list.getQuarantinedList(), namedMax)) {
      long kept = branch.getKeptStamp();
      text.append(
          "Quarantined: %s, %s\n"
              .formatted(
                  branch.getName(),
                  kept == 0 ? "with no whole stamp" : "whole up to stamp " + kept));
    }
    if (list.getQuarantinedCount() > namedMax) {
      text.append("`branchgraph revive` lists all %s.\n".formatted(list.getQuarantinedCount()));
    }
    return text + CHOICE;
  }

  public void run(Function<ReviveRequest, RevivalList> node) {
    ReviveRequest.Builder request =
        ReviveRequest.newBuilder()
            .addAllLost(lost)
            .addAllGivenUp(givenUp)
            .setSwitchedOff(switchedOff);
    RevivalList report = node.apply(request.build());
    if (report.getRevivalsCount() == 0) {
      throw new Failure("no shard has lost its majority with these nodes; see `status`");
    } else if (acceptLoss && anyPossible(report)) {
      // Only what the plan names may go, since the reply to a retry may name nothing.
      report.getRevivalsList().stream()
          .filter(each -> !each.getObstacle().isEmpty())
          .forEach(each -> request.addSpared(each.getShard()));
      request.setAcceptLoss(true);
      report = outcome(report, afterWait(() -> node.apply(request.build())));
      done = report.getRevivalsList().stream().allMatch(each -> each.getObstacle().isEmpty());
    }
    String lines =
        report.getRevivalsList().stream()
            .map(ReviveCommand::line)
            .collect(Collectors.joining("\n"));
    String advice =
        acceptLoss ? AFTERWARDS + "\n\n" + quarantine(report, BRANCHES_NAMED_MAX) : WARNING;
    if (report.getWaitMillis() > 0) {
      advice = describeWait(report) + "\n" + advice;
    }
    output.result(ProtoJson.of(report), anyPossible(report) ? lines + "\n\n" + advice : lines);
  }

  private RevivalList afterWait(Supplier<RevivalList> attempt) {
    RevivalList reply = attempt.get();
    boolean waited = false;
    for (; reply.getWaitMillis() > 0; reply = attempt.get()) {
      waited = true;
      output.progress(describeWait(reply));
      Uninterruptibles.sleepUninterruptibly(
          Comparators.min(WAIT_STEP, Duration.ofMillis(reply.getWaitMillis())));
    }
    if (waited && reply.getRevivalsCount() == 0) {
      throw new Failure("no shard lacks its majority any more; see `status`");
    }
    return reply;
  }

  private static String describeWait(RevivalList list) {
    return WAIT.formatted(Math.ceilDiv(list.getWaitMillis(), 1000));
  }

  private static boolean anyPossible(RevivalList list) {
    return list.getRevivalsList().stream().anyMatch(each -> each.getObstacle().isEmpty());
  }

  /**
   * The node plans anew when it acts, so its reply counts. The plan fills in what the reply to a
   * retry no longer lists, because the first try has revived it.
   */
  public static RevivalList outcome(RevivalList plan, RevivalList reply) {
    Map<Integer, Revival> byShard = new LinkedHashMap<>();
    plan.getRevivalsList().forEach(each -> byShard.put(each.getShard(), each));
    reply.getRevivalsList().forEach(each -> byShard.put(each.getShard(), each));
    return reply.toBuilder().clearRevivals().addAllRevivals(byShard.values()).build();
  }

  @Override
  public int exitCode() {
    return done ? 0 : 1;
  }

  static String line(Revival revival) {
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
                ? "any commit"
                : "the commits after %s (stamp %s)"
                    .formatted(
                        Instant.ofEpochMilli(revival.getKeptUnixMillis()), revival.getKeptStamp()),
            String.join(", ", branches.subList(0, named)),
            named < branches.size() ? " and " + (branches.size() - named) + " more" : "");
  }
}
