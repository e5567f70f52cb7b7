package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.ByteString;
import org.branchgraph.api.ApplyRequest;
import org.branchgraph.api.ApplyResult;
import org.branchgraph.api.CarrierGrpc;
import org.branchgraph.api.FetchChunksRequest;
import org.branchgraph.api.PartnerAccess;
import org.branchgraph.api.RepositoryAccess;
import org.branchgraph.api.SendChunksRequest;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.sync.carry.Outside;
import org.branchgraph.pump.Remote;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

/** A node on a busy machine may take long to load its S3 client, and can carry all the same. */
class SlowRepositoryTest {
  private static final class SlowWay implements Outside {
    @Override
    public void reach(PartnerAccess partner, Deadline deadline) {
      throw new AssertionError();
    }

    @Override
    public void reach(RepositoryAccess repository, String passKey, Deadline deadline) {
      if (deadline.millisLeft() < 45_000) {
        throw UNAVAILABLE.because("too impatient");
      }
    }

    @Override
    public ApplyResult apply(
        PartnerAccess partner, String gateway, ApplyRequest request, Deadline deadline) {
      throw new AssertionError();
    }

    @Override
    public void put(RepositoryAccess repository, String key, ByteString chunk, Deadline deadline) {
      throw new AssertionError();
    }

    @Override
    public ByteString get(RepositoryAccess repository, String key, int bytes, Deadline deadline) {
      reach(repository, key, deadline);
      throw UNAVAILABLE.because("the server's answer");
    }
  }

  @Test
  void aNodeWaitsForItsFirstAnswerAsLongAsForAChunk() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          pair.source.cluster.node(0).carryThrough(new SlowWay());
          Remote source = pair.source.client.withTimeout(Remote.PATIENCE.toMillis()).remote();
          String folder = "chunks/0123456789abcdef/";
          var send = SendChunksRequest.newBuilder().setPassKey(folder + "pass-0123456789abcdef");
          var fetch = FetchChunksRequest.newBuilder();
          fetch.addChunksBuilder().setKey(folder + "a.chunk");

          assertThat(source.call(CarrierGrpc.getSendChunksMethod(), send.build()).getObstacle())
              .isEmpty();
          assertThat(source.call(CarrierGrpc.getFetchChunksMethod(), fetch.build()).getObstacle())
              .isEqualTo("the server's answer");
        });
  }
}
