package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CallHeaders;
import org.junit.jupiter.api.Test;

/** A node that refuses one call with its reason, and loses its answers to all others. */
class RefusalTest extends BranchesGrpc.BranchesImplBase {
  private final AtomicBoolean refuses = new AtomicBoolean();
  private volatile boolean serves = true;

  @Test
  void aRefusalIsNotHiddenByLaterTriesThatGetNoAnswer() throws IOException {
    BranchName main = BranchName.newBuilder().setName("main").build();
    try (ScriptedNode node = new ScriptedNode(this);
        Database db = Database.connect(Config.of(List.of(node.address()), "t"))) {
      // Loading the classes and connecting must not count against the short timeout.
      db.call(BranchesGrpc.getGetBranchMethod(), main, Duration.ofMinutes(1));
      serves = false;
      refuses.set(true);

      assertThatThrownBy(
              () -> db.call(BranchesGrpc.getGetBranchMethod(), main, Duration.ofSeconds(3)))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining(node.address() + " answered: no token yet");
    }
  }

  @Override
  public void getBranch(BranchName request, StreamObserver<BranchInfo> reply) {
    if (serves) {
      reply.onNext(BranchInfo.getDefaultInstance());
      reply.onCompleted();
    } else if (refuses.getAndSet(false)) {
      var trailers = new Metadata();
      trailers.put(CallHeaders.ERROR, "UNAVAILABLE");
      reply.onError(Status.UNAVAILABLE.withDescription("no token yet").asException(trailers));
    } else {
      reply.onError(Status.UNAVAILABLE.asException());
    }
  }
}
