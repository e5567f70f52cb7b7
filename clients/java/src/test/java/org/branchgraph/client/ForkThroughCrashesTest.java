package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.branchgraph.api.BeginChangeRequest;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchList;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ChangesGrpc;
import org.branchgraph.api.ForkRequest;
import org.branchgraph.api.Ticket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A change to the catalog is not blamed for the nodes that die under it. */
class ForkThroughCrashesTest {
  /** One more than stops another call, since the client may notice the last death late. */
  private static final int DEATHS = 3;

  private final List<ScriptedNode> nodes = new CopyOnWriteArrayList<>();
  private final AtomicInteger copies = new AtomicInteger();

  @AfterEach
  void stop() {
    nodes.forEach(ScriptedNode::close);
  }

  @Test
  void aForkOutlastsNodesThatHangAndDie() throws IOException {
    for (int i = 0; i <= DEATHS; i++) {
      nodes.add(new ScriptedNode(new Tickets(), new Forks(i)));
    }
    Config config = Config.of(nodes.stream().map(ScriptedNode::address).toList(), "t");
    try (Database db = Database.connect(config.withTimeout(Duration.ofMinutes(5)))) {
      Branch main = db.branch(BranchInfo.newBuilder().setId(1).setName("main").build());

      assertThat(main.fork("wet").name()).isEqualTo("wet");
    }
  }

  private static final class Tickets extends ChangesGrpc.ChangesImplBase {
    @Override
    public void beginChange(BeginChangeRequest request, StreamObserver<Ticket> reply) {
      reply.onNext(Ticket.newBuilder().setVersion(1).build());
      reply.onCompleted();
    }
  }

  private final class Forks extends BranchesGrpc.BranchesImplBase {
    private final int node;

    Forks(int node) {
      this.node = node;
    }

    @Override
    public void fork(ForkRequest request, StreamObserver<BranchList> reply) {
      if (copies.incrementAndGet() <= DEATHS) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(Attempts.SLOW).plusMillis(10));
        nodes.get(node).close();
        return;
      }
      BranchInfo fork = BranchInfo.newBuilder().setId(2).setName("wet").build();
      reply.onNext(BranchList.newBuilder().addBranches(fork).build());
      reply.onCompleted();
    }
  }
}
