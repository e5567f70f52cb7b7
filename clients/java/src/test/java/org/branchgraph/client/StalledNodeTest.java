package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.branchgraph.api.ChangeOutcome;
import org.branchgraph.api.ChangesGrpc;
import org.branchgraph.api.ResolveChangeRequest;
import org.junit.jupiter.api.Test;

/** A node whose disk hangs answers pings, and no call that needs the disk. */
class StalledNodeTest {
  private final AtomicReference<Object> stalled = new AtomicReference<>();
  private final AtomicInteger unanswered = new AtomicInteger();

  /** The first of them that is called stalls. */
  private final class Service extends ChangesGrpc.ChangesImplBase {
    @Override
    public void resolveChange(ResolveChangeRequest request, StreamObserver<ChangeOutcome> reply) {
      stalled.compareAndSet(null, this);
      if (equals(stalled.get())) {
        unanswered.incrementAndGet();
      } else {
        reply.onNext(ChangeOutcome.getDefaultInstance());
        reply.onCompleted();
      }
    }
  }

  @Test
  void aJobLeavesItAndDoesNotComeBack() throws IOException {
    try (var a = new ScriptedNode(new Service());
        var b = new ScriptedNode(new Service());
        Database db = Database.connect(Config.of(List.of(a.address(), b.address()), "t"))) {
      for (int page = 0; page < 10; page++) {
        db.call(
            ChangesGrpc.getResolveChangeMethod(),
            ResolveChangeRequest.getDefaultInstance(),
            Duration.ofMinutes(6));
      }

      assertThat(unanswered).hasValue(1);
    }
  }
}
