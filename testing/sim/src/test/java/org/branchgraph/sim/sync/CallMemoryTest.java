package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.BranchList;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.ListBranchesRequest;
import org.branchgraph.api.SettingsGrpc;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Footprint;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.junit.jupiter.api.Test;

/** No call builds much on no account, so neither one call nor a crowd can fill a node's heap. */
class CallMemoryTest {
  private static final int MIB = 1 << 20;
  private static final Map<String, String> LABELS =
      IntStream.range(0, 200).boxed().collect(Collectors.toMap(i -> "p" + i, i -> "v" + i));

  /** It goes through the node's own table, so a new method is covered without being named. */
  @Test
  void noMethodGivesALargeReplyWithoutRoomForIt() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Site site = pair.source;
          site.populate("main", "r", 300);
          FullCatalogTest.fork(site, "s", 300, LABELS);
          IntStream.range(0, 300).forEach(i -> site.tag("main", "t" + i, 0));
          pair.sync(0, "*");
          SimNode node = site.cluster.node(0);
          var methods = Objects.requireNonNull(node.door()).frontend().methods();
          HeapBudget heap = node.gateway().heap();
          SimClient hasty = site.client.withTimeout(1000);
          // All others change what the next would see.
          var harmless =
              methods.stream()
                  .filter(each -> each.isSafe() || each.equals(SyncSourceGrpc.getPlanMethod()))
                  .toList();
          var large =
              harmless.stream().filter(each -> weightOfReply(hasty, each) > 16 << 10).toList();

          try (Account others = heap.open()) {
            others.add(heap.heapBytes());
            assertThat(large)
                .hasSizeGreaterThanOrEqualTo(5)
                .allMatch(each -> weightOfReply(hasty, each) == 0);
            assertThat(weightOfReply(hasty, ClusterGrpc.getGetStatusMethod())).isPositive();
            // Its reply is small, but it holds something for each branch while it waits.
            assertThat(weightOfReply(hasty, SettingsGrpc.getListQuotasMethod())).isZero();
          }

          assertThat(large).allMatch(each -> weightOfReply(hasty, each) > 0);
          assertThat(weightOfReply(hasty, SettingsGrpc.getListQuotasMethod())).isPositive();
          methods.forEach(each -> weightOfReply(hasty, each));
          site.world.sleep(5000);
          assertThat(heap.heldBytes()).isLessThan(MIB);
        });
  }

  @Test
  void aCrowdThatListsLabelsHoldsNoMoreThanItHasDrawn() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1));
          site.restartWithHeap(64 * MIB);
          FullCatalogTest.fork(site, "s", 300, LABELS);
          HeapBudget heap = site.cluster.node(0).gateway().heap();
          var request = ListBranchesRequest.newBuilder().setWithLabels(true).build();

          List<Promise<BranchList>> pages =
              Stream.generate(
                      () ->
                          world
                              .lane()
                              .spawn(
                                  () ->
                                      site.client.call(
                                          BranchesGrpc.getListBranchesMethod(), request)))
                  .limit(20)
                  .toList();

          for (Promise<BranchList> page : pages) {
            assertThat(Footprint.of(page.await())).isBetween(1L * MIB, 5L * MIB);
            assertThat(heap.isOver()).isFalse();
          }
        });
  }

  @Test
  void aSyncThatRemovesALargeValueFromManyForksHoldsFewOfThemAtATime() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          pair.target.restartWithHeap(64 * MIB);
          List<String> names = IntStream.range(0, 24).mapToObj(i -> "s" + i).toList();
          pair.source.populate("main", "r", 1);
          List<SimBranch> forks = pair.source.branch("main").forkMany(names, 0);
          forks.forEach(fork -> fork.write(tx -> tx.set("r0", Map.of("v", "x".repeat(3 * MIB)))));
          Pair.Export first = pair.export(0, 0, "*");
          pair.apply(first.chunks());
          forks.forEach(fork -> fork.write(tx -> tx.set("r0", Map.of("v", 0))));
          List<ByteString> second = pair.export(first.stamp(), 0, "*").chunks();

          long began = pair.world.millis();
          var applied = pair.partner.apply(second);
          pair.partner.settle(applied.stream().map(each -> each.getRun()).toList());

          assertThat(pair.world.millis() - began)
              .as("no chunk waits for another in a circle")
              .isLessThan(2000);
          names.forEach(
              name ->
                  assertThat(pair.target.digest("origin/" + name))
                      .isEqualTo(pair.source.digest(name)));
        });
  }

  /** 0 if it is refused. The request asks for as much as its fields' names let it. */
  private static <Q, R> long weightOfReply(SimClient client, MethodDescriptor<Q, R> method) {
    var blank =
        (Message) ((PrototypeMarshaller<Q>) method.getRequestMarshaller()).getMessagePrototype();
    Message.Builder request = Objects.requireNonNull(blank).newBuilderForType();
    for (FieldDescriptor field : blank.getDescriptorForType().getFields()) {
      if (field.getType() == FieldDescriptor.Type.STRING && field.isRepeated()) {
        request.addRepeatedField(field, "*");
      } else if (field.getType() == FieldDescriptor.Type.STRING
          && List.of("name", "branch").contains(field.getName())) {
        request.setField(field, "main");
      } else if (List.of("with_labels", "backup").contains(field.getName())) {
        request.setField(field, true);
      }
    }
    try {
      @SuppressWarnings("unchecked") // It was made from the method's own prototype.
      Q typed = (Q) request.build();
      return Footprint.of((Message) client.callOnce(method, typed));
    } catch (ClientError refused) {
      assertThat(refused.code()).as(method.getFullMethodName()).isNotEqualTo(ErrorCode.INTERNAL);
      return 0;
    }
  }
}
