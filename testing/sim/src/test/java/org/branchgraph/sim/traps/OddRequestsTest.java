package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.INVALID_ARGUMENT;
import static org.branchgraph.sim.client.ClientError.codeOf;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnknownFieldSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.branchgraph.api.CommitId;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.ListLinks;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Scan;
import org.branchgraph.api.SetProps;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Decision;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.Stamped;
import org.branchgraph.core.shard.Writes;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** Requests that no client of this release would make. */
class OddRequestsTest {
  @Test
  void aCursorThatIsCutShortIsRefusedOrGoesOnFromThere() {
    Stage.playOnce(
        stage -> {
          stage.main.write(tx -> tx.link(stage.left, "feeds", stage.right, "k", Map.of()));
          ByteString link = Keys.of(stage.left, Part.OUT, "feeds", stage.right, "k");
          for (SimBranch branch : List.of(stage.main, stage.main.fork("fork"))) {
            for (int size = 1; size <= link.size(); size++) {
              ByteString cursor = link.substring(0, size);
              Scan.Builder scan = Scan.newBuilder().setCursor(cursor);
              ListLinks.Builder links = ListLinks.newBuilder().setId(stage.left).setCursor(cursor);
              SimTransaction scanner = branch.strong();
              if (size < Keys.HASH_BYTES) {
                assertThat(codeOf(() -> scanner.scan(scan))).isEqualTo(INVALID_ARGUMENT);
              } else {
                assertThat(scanner.scan(scan)).extracting(Entity::getId).contains(stage.right);
              }
              SimTransaction lister = branch.strong();
              if (size <= Keys.partOffset(link)) {
                assertThat(codeOf(() -> lister.links(links))).isEqualTo(INVALID_ARGUMENT);
              } else {
                assertThat(lister.links(links)).hasSize(1);
              }
            }
          }
        });
  }

  @Test
  void aCursorLongerThanAnyKeyIsRefused() {
    Stage.playOnce(
        stage -> {
          ByteString start = Spans.links(stage.left, false, null).getFrom();
          ByteString cursor = start.concat(ByteString.copyFrom(new byte[1 << 16]));
          ListLinks.Builder links = ListLinks.newBuilder().setId(stage.left).setCursor(cursor);

          assertThat(codeOf(() -> stage.main.strong().links(links))).isEqualTo(INVALID_ARGUMENT);
        });
  }

  @Test
  void aValueOfAnUnknownKindIsRefusedAndRemovesNothing() {
    Stage.playOnce(
        stage -> {
          stage.main.write(tx -> tx.set(stage.left, Map.of("level", 7)));
          var field = UnknownFieldSet.Field.newBuilder().addVarint(1).build();
          var newer = UnknownFieldSet.newBuilder().addField(99, field).build();
          var prop =
              Prop.newBuilder()
                  .setName("level")
                  .setValue(Value.newBuilder().setUnknownFields(newer));
          SimTransaction writer = stage.main.weak();
          writer.edit(
              Edit.newBuilder()
                  .setSet(SetProps.newBuilder().setId(stage.left).addProps(prop))
                  .build());

          assertThat(codeOf(writer::commit)).isEqualTo(INVALID_ARGUMENT);
          assertThat(stage.level(stage.left)).isEqualTo(7);
        });
  }

  @Test
  void anIdThatIsUsedAgainIsNotPreparedTwiceAndLeavesNoLock() {
    Stage.playOnce(
        stage -> {
          Gateway gateway = stage.node(2).gateway();
          CommitRequest.Builder shell =
              CommitRequest.newBuilder()
                  .setLayer(stage.main.id())
                  .setAttempt(1)
                  .setId(
                      CommitId.newBuilder()
                          .setClient(7)
                          .setSequence(1)
                          .setSent(gateway.clock().now()))
                  .addParticipants(stage.leftShard)
                  .addParticipants(stage.rightShard);
          CommitRequest prepare =
              Writes.pack(List.of(Records.tombstone(Keys.prop(stage.left, "other"))), shell)
                  .build();
          Decision tooLow =
              Decision.newBuilder().setId(prepare.getId()).setAttempt(1).setStamp(1).build();

          Promise<Stamped> first = callLeft(stage, ShardCalls.COMMIT, prepare);
          Promise<Stamped> second = callLeft(stage, ShardCalls.COMMIT, prepare);
          assertThat(Stream.of(first.settle(), second.settle()).filter(Objects::nonNull))
              .extracting(Failure::kind)
              .containsExactly(Failure.Kind.INVALID_ARGUMENT);
          assertThat(callLeft(stage, ShardCalls.DECIDE, tooLow).settle())
              .extracting(Failure::kind)
              .isEqualTo(Failure.Kind.INVALID_ARGUMENT);

          stage.world.sleep(5000);
          stage.main.write(tx -> tx.set(stage.left, Map.of("level", 3)));
          assertThat(stage.level(stage.left)).isEqualTo(3);
        });
  }

  private static <Q extends MessageLite, R extends MessageLite> Promise<R> callLeft(
      Stage stage, Method<Q, R> method, Q request) {
    Router router = stage.node(2).gateway().router();
    Lane lane = router.lane();
    return stage
        .world
        .lane()
        .on(
            lane,
            () ->
                router
                    .send(
                        stage.node(0).address(),
                        stage.leftShard,
                        method,
                        request,
                        lane.deadline(500))
                    .await());
  }
}
