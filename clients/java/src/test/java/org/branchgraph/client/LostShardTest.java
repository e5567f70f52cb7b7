package org.branchgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.client.ScriptedNode.STUCK;
import static org.branchgraph.client.ScriptedNode.committed;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Get;
import org.branchgraph.api.IdHash;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.SetProps;
import org.branchgraph.api.Stretch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of a branch's two shards answers no commit, and the program goes on making them. */
class LostShardTest {
  private static final int COMMITS = 20_000;
  private static final String LOST = idWhoseHashHasSign(1);
  private static final String WELL = idWhoseHashHasSign(-1);

  private ScriptedNode node;
  private Database db;
  private Branch branch;
  private List<CompletableFuture<Long>> further;

  @BeforeEach
  void loseShard() throws IOException {
    node = new ScriptedNode();
    db = Database.connect(Config.of(List.of(node.address()), "t").withTimeout(Duration.ofHours(1)));
    branch = db.branch(BranchInfo.newBuilder().setId(1).setBestNode(node.address()).build());
    node.script = request -> request.getEdits(0).getSet().getId().equals(LOST) ? STUCK : served();
    commit(WELL).join();
    IntStream.range(0, ShardGate.UNDER_WAY_MAX).forEach(i -> commit(LOST));
    node.pings.drainPermits();
    node.pings.acquireUninterruptibly(3);
    further = Stream.generate(() -> commit(LOST)).limit(COMMITS).toList();
  }

  @AfterEach
  void stop() {
    db.close();
    node.close();
  }

  @Test
  void theOtherShardsCommitsPassThem() {
    commit(WELL).join();

    assertThat(node.commits()).hasSizeLessThan(COMMITS / 2);
  }

  @Test
  void commitsThatAlsoNeedTheLostShardDoNotCloseTheSoundShardsGate() {
    Route route = new Route(new BranchKey(1, 1), "");
    Answer answer = new Answer();
    answer.stretches = served().getStretchesList();
    route.learn(answer, "");
    List<Edit> both = List.of(set(WELL), set(LOST));
    Request.Builder commit = Request.newBuilder();
    Request.Builder read = Request.newBuilder().setGet(Get.newBuilder().addIds(WELL).addIds(LOST));

    ShardGate sound = route.gateFor(WELL, List.of(set(WELL), set(WELL)), commit, true);

    assertThat(route.gateFor(WELL, List.of(set(WELL)), commit, true)).isSameAs(sound);
    assertThat(route.gateFor(WELL, both, commit, true)).isNotSameAs(sound);
    assertThat(route.gateFor(WELL, List.of(), read, true)).isNotSameAs(sound);
  }

  @Test
  void theyFollowOnceAProbeIsServed() {
    node.script = request -> served();

    assertThat(further.get(COMMITS - 1).join()).isEqualTo(1);
  }

  @Test
  void theyFailIfTheDatabaseIsClosed() {
    db.close();

    assertThatThrownBy(further.get(COMMITS - 1)::join).hasMessageContaining("closed");
  }

  private Reply.Builder served() {
    return committed(1)
        .addStretches(Stretch.newBuilder().setNode(node.address()))
        .addStretches(Stretch.newBuilder().setNode(node.address()).setFrom(Integer.MIN_VALUE));
  }

  private CompletableFuture<Long> commit(String id) {
    Transaction tx = branch.transaction(Isolation.WEAK);
    tx.set(id, Map.of("n", 1));
    return tx.commitAsync();
  }

  private static Edit set(String id) {
    return Edit.newBuilder().setSet(SetProps.newBuilder().setId(id)).build();
  }

  private static String idWhoseHashHasSign(int sign) {
    return IntStream.range(0, 100)
        .mapToObj(i -> "e" + i)
        .filter(id -> Integer.signum(IdHash.of(id.getBytes(UTF_8))) == sign)
        .findFirst()
        .orElseThrow();
  }
}
