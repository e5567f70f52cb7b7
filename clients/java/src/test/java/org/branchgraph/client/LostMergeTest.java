package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.branchgraph.api.CallHeaders;
import org.branchgraph.api.MergeProgress;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.pump.Remote;
import org.junit.jupiter.api.Test;

/** A node that reports a merge's progress once, and refuses all later calls. */
class LostMergeTest extends MergesGrpc.MergesImplBase {
  private final AtomicBoolean reported = new AtomicBoolean();

  @Test
  void aMergeHasAnUnknownOutcomeOnlyIfItWasUnderWay() throws IOException {
    MergeRequest request = MergeRequest.newBuilder().setRequestId(7).build();
    try (ScriptedNode node = new ScriptedNode(this);
        Database db =
            Database.connect(
                Config.of(List.of(node.address()), "t").withTimeout(Duration.ofSeconds(3)))) {
      assertThatThrownBy(() -> Database.merge(impatient(db), request, progress -> {}))
          .isInstanceOf(OutcomeUnknownException.class);
      assertThatThrownBy(() -> Database.merge(impatient(db), request, progress -> {}))
          .isInstanceOf(UnavailableException.class);
    }
  }

  @Test
  void aRefusalForWantOfRoomIsFinalThoughTheMergeWasUnderWay() {
    var replies =
        List.of(
                MergeResult.newBuilder().setProgress(MergeProgress.getDefaultInstance()).build(),
                MergeResult.newBuilder().setRefusal("no room").build())
            .iterator();
    Remote node =
        new Remote() {
          @Override
          public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
            assertThat(((MergeRequest) request).getTakesRefusal()).isTrue();
            return method.parseResponse(replies.next().toByteString().newInput());
          }
        };
    assertThatThrownBy(
            () -> Database.merge(node, MergeRequest.getDefaultInstance(), progress -> {}))
        .isInstanceOf(UnavailableException.class)
        .hasMessage("no room");
  }

  /** A merge would otherwise keep asking for two minutes. */
  private static Remote impatient(Database db) {
    return new Remote() {
      @Override
      public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        return db.call(method, request);
      }
    };
  }

  @Override
  public void merge(MergeRequest request, StreamObserver<MergeResult> reply) {
    if (reported.getAndSet(true)) {
      var trailers = new Metadata();
      trailers.put(CallHeaders.ERROR, "UNAVAILABLE");
      reply.onError(Status.UNAVAILABLE.asException(trailers));
    } else {
      reply.onNext(
          MergeResult.newBuilder().setProgress(MergeProgress.getDefaultInstance()).build());
      reply.onCompleted();
    }
  }
}
