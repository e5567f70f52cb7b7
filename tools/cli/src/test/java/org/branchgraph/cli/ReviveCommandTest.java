package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Revival;
import org.branchgraph.api.RevivalList;
import org.branchgraph.api.ReviveRequest;
import org.branchgraph.cli.cluster.ReviveCommand;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ReviveCommandTest {
  @Test
  void reportsWhatWasDoneWhereThePlanDiffered() {
    RevivalList plan = list(revived(1, 5), revived(2, 20));
    RevivalList reply = list(revived(1, 10), blocked(2), revived(3, 30));

    assertThat(ReviveCommand.outcome(plan, reply)).isEqualTo(reply);
  }

  @Test
  void hidesNoLossThatTheReplyToARetryLeavesOut() {
    RevivalList plan = list(revived(1, 10), blocked(2));

    assertThat(ReviveCommand.outcome(plan, list(blocked(2)))).isEqualTo(plan);
  }

  @Test
  void asksToSpareTheShardsThatItsPlanCouldNotRevive() {
    ReviveCommand command = new ReviveCommand();
    new CommandLine(command)
        .setOut(new PrintWriter(Writer.nullWriter()))
        .parseArgs("node-1", "--accept-loss");
    List<ReviveRequest> sent = new ArrayList<>();

    command.run(
        request -> {
          sent.add(request);
          return list(revived(1, 10), blocked(2));
        });

    ReviveRequest dry = ReviveRequest.newBuilder().addLost("node-1").build();
    assertThat(sent).containsExactly(dry, dry.toBuilder().setAcceptLoss(true).addSpared(2).build());
    assertThat(command.exitCode()).isOne();
  }

  @Test
  void passesOnTheWordThatTheNodesAreOff() {
    ReviveCommand command = new ReviveCommand();
    new CommandLine(command)
        .setOut(new PrintWriter(Writer.nullWriter()))
        .parseArgs("node-1", "--accept-loss", "--switched-off");
    List<ReviveRequest> sent = new ArrayList<>();

    command.run(
        request -> {
          sent.add(request);
          return list(revived(1, 10));
        });

    assertThat(sent).hasSize(2).allMatch(ReviveRequest::getSwitchedOff);
  }

  private static Revival revived(int shard, long kept) {
    return Revival.newBuilder().setShard(shard).setSurvivor("node-0").setKeptStamp(kept).build();
  }

  private static Revival blocked(int shard) {
    return Revival.newBuilder().setShard(shard).setObstacle("node-0 does not answer").build();
  }

  private static RevivalList list(Revival... revivals) {
    return RevivalList.newBuilder().addAllRevivals(List.of(revivals)).build();
  }
}
