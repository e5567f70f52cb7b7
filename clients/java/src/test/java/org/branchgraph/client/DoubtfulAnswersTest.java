package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.MethodDescriptor;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.MergeProgress;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.pump.Remote;
import org.junit.jupiter.api.Test;

/** Answers that the client must not pass on as they are. */
class DoubtfulAnswersTest {
  /** The first nodes to be asked are cut off, and know the name's former holder. */
  private static final class Holders extends BranchesGrpc.BranchesImplBase {
    private final AtomicInteger cutOff;

    Holders(int cutOff) {
      this.cutOff = new AtomicInteger(cutOff);
    }

    @Override
    public void getBranch(BranchName request, StreamObserver<BranchInfo> reply) {
      boolean old = cutOff.getAndDecrement() > 0;
      reply.onNext(
          BranchInfo.newBuilder().setRef(old ? "former" : "present").setUnconfirmed(old).build());
      reply.onCompleted();
    }
  }

  private static String lookUp(Holders holders) throws IOException {
    try (var one = new ScriptedNode(holders);
        var other = new ScriptedNode(holders);
        var db = Database.connect(Config.of(List.of(one.address(), other.address()), "t"))) {
      return db.branch("study").ref();
    }
  }

  @Test
  void aNameInDoubtIsTakenOnlyIfNoNodeKnowsBetter() throws IOException {
    assertThat(lookUp(new Holders(1))).isEqualTo("present");
    assertThat(lookUp(new Holders(Integer.MAX_VALUE))).isEqualTo("former");
  }

  private static ScriptedNode nodeOf(String cluster) throws IOException {
    return new ScriptedNode(
        new Holders(0),
        new ClusterGrpc.ClusterImplBase() {
          @Override
          public void getStatus(StatusQuery query, StreamObserver<ClusterStatus> reply) {
            reply.onNext(ClusterStatus.newBuilder().setClusterId(cluster).build());
            reply.onCompleted();
          }
        });
  }

  @Test
  void aBranchOfAnotherClusterIsNotTakenForOneOfThis() throws IOException {
    try (var one = nodeOf("home");
        var other = nodeOf("partner");
        var home = Database.connect(Config.of(List.of(one.address()), "t"));
        var partner = Database.connect(Config.of(List.of(other.address()), "t"))) {
      Branch ours = home.branch("main");
      Branch theirs = partner.branch("main");

      assertThatThrownBy(() -> ours.diff(theirs, page -> {})).hasMessageContaining("two clusters");
      assertThatThrownBy(() -> ours.mergeInto(theirs, MergeRequest.getDefaultInstance()))
          .hasMessageContaining("two clusters");
    }
  }

  @Test
  void aMergeThatWasUnderWayMayHaveCommittedThoughItsUserIsNowDenied() {
    var calls = new AtomicInteger();
    Remote revoking =
        new Remote() {
          @Override
          public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
            if (calls.getAndIncrement() > 0) {
              throw new DeniedException("this token has been revoked");
            }
            var underWay = MergeResult.newBuilder().setProgress(MergeProgress.getDefaultInstance());
            return method.parseResponse(underWay.build().toByteString().newInput());
          }
        };
    assertThatThrownBy(
            () -> Database.merge(revoking, MergeRequest.getDefaultInstance(), progress -> {}))
        .isInstanceOf(OutcomeUnknownException.class);
  }
}
