package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.sync.LoadByFilesTest.begin;
import static org.branchgraph.sim.sync.LoadByFilesTest.commit;
import static org.branchgraph.sim.sync.LoadByFilesTest.committed;
import static org.branchgraph.sim.sync.LoadByFilesTest.play;
import static org.branchgraph.sim.sync.LoadByFilesTest.rows;
import static org.branchgraph.sim.sync.LoadByFilesTest.send;
import static org.branchgraph.sim.sync.LoadByFilesTest.spool;

import java.util.List;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.ForkRequest;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.pump.BulkLoad;
import org.branchgraph.pump.LoadSpool;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

class ForkDuringLoadTest {
  @Test
  void noForkInheritsALoadThatIsUndecided() {
    play(
        2,
        site -> {
          SimBranch main = site.branch("main");
          long before = main.latestStamp();
          List<LoadSpool> all = spool(rows(site.world), 1);
          Promise<BulkLoad> opening = site.world.lane().spawn(() -> begin(site));
          for (int i = 0; !opening.isDone(); i++) {
            ForkRequest racing = main.forkRequest().addNames("racing" + i).build();
            ClientError.codeOf(() -> site.client.callOnce(BranchesGrpc.getForkMethod(), racing));
            site.world.sleep(site.world.random().nextInt(40));
          }
          assertThat(ClientError.codeOf(() -> main.fork("late"))).isEqualTo(ErrorCode.UNAVAILABLE);
          main.forkAt("early", before);
          assertThat(ClientError.codeOf(() -> main.fork("early")))
              .isEqualTo(ErrorCode.ALREADY_EXISTS);
          for (String fork : site.branchNames()) {
            if (!fork.equals("main")) {
              assertThat(site.graph(fork).entities()).hasSize(1);
            }
          }
          send(site, opening.await(), all.getFirst());
          committed(commit(opening.await(), all));
          assertThat(site.graph(main.fork("late").name())).isEqualTo(site.graph("main"));
        });
  }
}
