package org.branchgraph.server.bolt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.branchgraph.api.Begin;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Query;
import org.branchgraph.api.Request;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Weak work on a branch that has shards on both sides of a cut. */
class SplitBranchTest {
  private static final Problem CUT_OFF =
      Problem.newBuilder().setCode(ErrorCode.UNAVAILABLE).setCutOff(true).build();

  /** For each transaction, whether it began where all shards can serve it. */
  private final List<Boolean> afterCut = new CopyOnWriteArrayList<>();

  private final ScriptedFrontend node = new ScriptedFrontend(this::refuseBeyondTheCut);

  SplitBranchTest() throws IOException {}

  @AfterEach
  void stop() {
    node.stop();
  }

  @Test
  void theNodeRepeatsALoneQueryWhereAllShardsServeIt() throws IOException {
    assertThat(weak().runAlone(query("beyond")).columns).containsExactly("level");
    assertThat(afterCut).containsExactly(false, true);
  }

  @Test
  void butOnlyOnce() {
    BoltTransaction lone = weak();
    assertThrows(BoltFailure.class, () -> lone.runAlone(query("lost")));
    assertThat(afterCut).containsExactly(false, true);
  }

  @Test
  void aDriversRepetitionBeginsThereAndOtherWorkStaysFresh() throws IOException {
    BoltTransaction first = weak();
    first.run(query("near")).close();
    assertThat(assertThrows(BoltFailure.class, () -> first.run(query("beyond"))).code)
        .startsWith("Neo.TransientError.");
    weak().run(query("other")).close();

    BoltTransaction second = weak();
    second.run(query("near")).close();
    assertThat(second.run(query("beyond")).columns).containsExactly("level");

    weak().run(query("near")).close();
    assertThat(afterCut).containsExactly(false, false, true, false);
  }

  private @Nullable Problem refuseBeyondTheCut(Request request) {
    if (request.hasBegin()) {
      afterCut.add(request.getBegin().getAfterCut());
    }
    String text = request.getQuery().getText();
    return text.equals("lost") || (text.equals("beyond") && !afterCut.getLast()) ? CUT_OFF : null;
  }

  private BoltTransaction weak() {
    return node.begin(Begin.newBuilder());
  }

  private static Query.Builder query(String text) {
    return Query.newBuilder().setText(text);
  }
}
