package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.List;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.pump.Inspector;
import org.branchgraph.pump.Remote;
import org.branchgraph.sim.SimNode;
import org.junit.jupiter.api.Test;

/** A check passes only if it has seen every replica. */
class IncompleteCheckTest {
  @Test
  void aReplicaThatIsDownFailsTheCheck() {
    Site.play(
        3,
        site -> {
          assertThat(site.inspector.check(List.of("*")).ok()).isTrue();
          site.cluster.node(2).crash();
          Inspector.Findings found = site.inspector.check(List.of("*"));
          assertThat(found.ok()).isFalse();
          assertThat(found.unreachable()).containsExactly(site.cluster.node(2).address());
        });
  }

  @Test
  void aNodeThatStartsAfreshMeanwhileFailsTheCheckThoughItHasRefilled() {
    Site.play(
        3,
        site -> {
          SimNode damaged = site.cluster.node(2);
          Remote remote =
              new Remote() {
                @Override
                public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
                  if (method.equals(CompareGrpc.getCheckGraphMethod())) {
                    damaged.crash();
                    damaged.wipe();
                    damaged.start();
                    site.world.sleep(5000);
                    site.cluster.awaitHealthy();
                  }
                  return site.client.remote().call(method, request, timeout);
                }
              };
          Inspector.Findings found = new Inspector(remote, site.workers).check(List.of("*"));
          assertThat(found.ok()).isFalse();
          assertThat(found.problems()).singleElement().asString().startsWith(damaged.name());
        });
  }
}
