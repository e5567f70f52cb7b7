package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CallHeaders;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that loses its first answer, and refuses all later calls. */
class LostChangeTest extends BranchesGrpc.BranchesImplBase {
  private final AtomicInteger calls = new AtomicInteger();
  private Server node;
  private Database db;

  @BeforeEach
  void start() throws IOException {
    var address = new InetSocketAddress("127.0.0.1", 0);
    node = NettyServerBuilder.forAddress(address).addService(this).build().start();
    Config config = Config.of(List.of("127.0.0.1:" + node.getPort()), "t");
    db = Database.connect(config.withTimeout(Duration.ofSeconds(3)));
  }

  @AfterEach
  void stop() {
    db.close();
    node.shutdownNow();
  }

  @Test
  void aChangeThatWasNotAnsweredHasAnUnknownOutcomeWhateverIsRefusedLater() {
    assertThatThrownBy(() -> db.deleteBranch("wet")).isInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(() -> db.deleteBranch("dry")).isInstanceOf(UnavailableException.class);
  }

  @Test
  void aLookUpThatWasNotAnsweredIsUnavailable() {
    assertThatThrownBy(() -> db.branch("wet")).isInstanceOf(UnavailableException.class);
  }

  @Override
  public void getBranch(BranchName request, StreamObserver<BranchInfo> reply) {
    fail(reply);
  }

  @Override
  public void deleteBranch(BranchName request, StreamObserver<BranchInfo> reply) {
    fail(reply);
  }

  private void fail(StreamObserver<?> reply) {
    var trailers = new Metadata();
    if (calls.getAndIncrement() > 0) {
      trailers.put(CallHeaders.ERROR, "UNAVAILABLE");
    }
    reply.onError(Status.UNAVAILABLE.asException(trailers));
  }
}
