package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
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
  private volatile String refusal = "UNAVAILABLE";
  private ScriptedNode node;
  private Database db;

  @BeforeEach
  void start() throws IOException {
    node = new ScriptedNode(this);
    db = connect(node.address());
  }

  private static Database connect(String address) {
    return Database.connect(Config.of(List.of(address), "t").withTimeout(Duration.ofSeconds(3)));
  }

  @AfterEach
  void stop() {
    db.close();
    node.close();
  }

  @Test
  void aChangeThatWasNotAnsweredHasAnUnknownOutcomeWhateverIsRefusedLater() {
    assertThatThrownBy(() -> db.deleteBranch("wet")).isInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(() -> db.deleteBranch("dry")).isInstanceOf(UnavailableException.class);
  }

  @Test
  void aChangeThatWasNotAnsweredHasAnUnknownOutcomeThoughItsRepeatIsTooLate() {
    refusal = "EXPIRED";

    assertThatThrownBy(() -> db.deleteBranch("wet")).isInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(() -> db.deleteBranch("dry")).isInstanceOf(ExpiredException.class);
  }

  @Test
  void aChangeHasAnUnknownOutcomeIfTheDatabaseIsClosedMeanwhile() {
    assertThatThrownBy(() -> db.undeleteBranch("wet")).isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void aLookUpThatWasNotAnsweredIsUnavailable() {
    assertThatThrownBy(() -> db.branch("wet")).isInstanceOf(UnavailableException.class);
  }

  @Test
  void aChangeIsUnavailableIfTheConnectionIsRefused() throws IOException {
    try (Socket notListening = new Socket()) {
      notListening.bind(new InetSocketAddress("127.0.0.1", 0));
      assertChangeIsUnavailableAt(notListening.getLocalPort());
    }
  }

  @Test
  void aChangeIsUnavailableIfTheNodeNeverSpeaks() throws IOException {
    try (ServerSocket frozen = new ServerSocket(0, 8, InetAddress.getByName("127.0.0.1"))) {
      assertChangeIsUnavailableAt(frozen.getLocalPort());
    }
  }

  private static void assertChangeIsUnavailableAt(int port) {
    try (Database unreached = connect("127.0.0.1:" + port)) {
      assertThatThrownBy(() -> unreached.deleteBranch("wet"))
          .isInstanceOf(UnavailableException.class);
    }
  }

  @Override
  public void getBranch(BranchName request, StreamObserver<BranchInfo> reply) {
    fail(reply);
  }

  @Override
  public void deleteBranch(BranchName request, StreamObserver<BranchInfo> reply) {
    fail(reply);
  }

  @Override
  public void undeleteBranch(BranchName request, StreamObserver<BranchInfo> reply) {
    db.close();
  }

  private void fail(StreamObserver<?> reply) {
    var trailers = new Metadata();
    if (calls.getAndIncrement() > 0) {
      trailers.put(CallHeaders.ERROR, refusal);
    }
    reply.onError(Status.UNAVAILABLE.asException(trailers));
  }
}
