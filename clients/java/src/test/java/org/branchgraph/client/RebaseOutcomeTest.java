package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.List;
import org.branchgraph.api.BeginChangeRequest;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CallHeaders;
import org.branchgraph.api.ChangesGrpc;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.api.Ticket;
import org.junit.jupiter.api.Test;

/** A node that makes a rebase, and then cannot look the new branch up. */
class RebaseOutcomeTest extends MergesGrpc.MergesImplBase {
  private volatile long begunIn;

  @Test
  void aRebaseThatWasMadeIsNotReportedAsUnavailable() throws IOException {
    try (ScriptedNode node = new ScriptedNode(this, new CutOff(), new Tickets());
        Database db = Database.connect(Config.of(List.of(node.address()), "t"))) {
      Branch wet = db.branch(BranchInfo.newBuilder().setId(2).setName("wet").build());

      assertThatThrownBy(() -> wet.rebase(0, MergeRequest.Side.NEITHER))
          .isInstanceOf(OutcomeUnknownException.class)
          .hasMessageContaining("was rebased");
      assertThat(begunIn).as("the ticket's version in the request").isEqualTo(7);
    }
  }

  @Override
  public void merge(MergeRequest request, StreamObserver<MergeResult> reply) {
    begunIn = request.getBegunIn();
    reply.onNext(MergeResult.newBuilder().setRebased("wet").build());
    reply.onCompleted();
  }

  private static final class Tickets extends ChangesGrpc.ChangesImplBase {
    @Override
    public void beginChange(BeginChangeRequest request, StreamObserver<Ticket> reply) {
      reply.onNext(Ticket.newBuilder().setVersion(7).build());
      reply.onCompleted();
    }
  }

  private static final class CutOff extends BranchesGrpc.BranchesImplBase {
    @Override
    public void getBranch(BranchName request, StreamObserver<BranchInfo> reply) {
      var trailers = new Metadata();
      trailers.put(CallHeaders.ERROR, "UNAVAILABLE");
      reply.onError(Status.UNAVAILABLE.asException(trailers));
    }
  }
}
