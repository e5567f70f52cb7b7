package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.List;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.PrepareRequest;
import org.branchgraph.api.PrepareState;
import org.junit.jupiter.api.Test;

class MixedReleasesTest {
  private static final BranchInfo MAIN = BranchInfo.newBuilder().setId(1).setName("main").build();

  private static final class Preparing extends BranchesGrpc.BranchesImplBase {
    @Override
    public void prepare(PrepareRequest request, StreamObserver<PrepareState> reply) {
      reply.onNext(PrepareState.newBuilder().setParts(7).build());
      reply.onCompleted();
    }
  }

  @Test
  void aCallThatOlderNodesLackGoesToOneThatHasIt() throws IOException {
    try (var old = new ScriptedNode();
        var older = new ScriptedNode();
        var upgraded = new ScriptedNode(new Preparing())) {
      Config config = Config.of(List.of(old.address(), older.address(), upgraded.address()), "t");
      // Each client begins at a node of its own choice.
      for (int client = 0; client < 12; client++) {
        try (var db = Database.connect(config)) {
          assertThat(db.branch(MAIN).prepare(false, false).getParts()).isEqualTo(7);
        }
      }
    }
  }

  @Test
  void ifAllLackItTheErrorNamesTheRelease() throws IOException {
    try (var old = new ScriptedNode();
        var older = new ScriptedNode();
        var db = Database.connect(Config.of(List.of(old.address(), older.address()), "t"))) {
      assertThatThrownBy(() -> db.branch(MAIN).prepare(false, false))
          .isNotInstanceOf(UnavailableException.class)
          .hasMessageContaining("older release");
    }
  }
}
