package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.client.Isolation.STRONG;
import static org.branchgraph.client.Isolation.WEAK;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Revision;
import org.branchgraph.api.Selection;
import org.branchgraph.client.AlreadyExistsException;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Condition;
import org.branchgraph.client.ConditionFailedException;
import org.branchgraph.client.Config;
import org.branchgraph.client.ConflictException;
import org.branchgraph.client.Database;
import org.branchgraph.client.DeniedException;
import org.branchgraph.client.Entity;
import org.branchgraph.client.ExpiredException;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Link;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.client.Row;
import org.branchgraph.client.StillLinkedException;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.Traversal;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The Java client against real node processes. */
class JavaClientTest {
  private static LocalCluster cluster;
  private static Database db;
  private Branch branch;

  @BeforeAll
  static void start() {
    cluster = LocalCluster.temporary(ClusterSpec.defaults().withPort(Ports.freeFor(3)));
    db = Database.connect(Config.load(cluster.clientConfig()).withTimeout(Duration.ofSeconds(30)));
  }

  @AfterAll
  static void stop() {
    db.close();
    cluster.close();
  }

  @BeforeEach
  void fork() {
    branch = db.branch("main").fork(UUID.randomUUID().toString());
    write(
        branch,
        tx -> {
          tx.create("a", "Reach", Map.of("flow", 1));
          tx.create("b", "Lake", Map.of());
          tx.link("root", "contains", "a");
          tx.link("a", "flows_to", "b", "k", Map.of("km", 2.5));
        });
  }

  @Test
  void aLabelledForkIsMergedAsItWasReviewed() {
    Map<String, String> done = Map.of("state", "done");
    Branch wet = branch.forkMany(Map.of(branch.name() + "-wet", done)).getFirst();
    assertThat(db.branches(branch.name() + "*", done)).map(Branch::ref).containsExactly(wet.ref());
    write(wet, tx -> tx.set("a", Map.of("flow", 2)));
    write(branch, tx -> tx.set("b", Map.of("depth", 3)));
    List<String> changed = new ArrayList<>();
    long reviewed =
        branch.diffFromBase(
            wet,
            Selection.getDefaultInstance(),
            page -> page.getEntitiesList().forEach(each -> changed.add(each.getId())));
    assertThat(changed).containsExactly("a");

    write(wet, tx -> tx.set("b", Map.of("depth", 4)));
    MergeResult merged = wet.mergeInto(branch, reviewed, MergeRequest.getDefaultInstance());
    assertThat(branch.commit(merged.getStamp()).getMergedFrom()).isEqualTo(wet + "@" + reviewed);
  }

  @Test
  void runDoesNotRepeatAFunctionThatHasCommitted() {
    var runs = new AtomicInteger();
    Function<Transaction, Long> work =
        tx -> {
          tx.set("root", Map.of("runs", runs.incrementAndGet()));
          tx.commit();
          throw new ExpiredException("of another transaction");
        };

    assertThatThrownBy(() -> branch.run(Isolation.STRONG, work))
        .isInstanceOf(ExpiredException.class);
    assertThat(runs).hasValue(1);
  }

  @Test
  void readsSeeOwnEditsAndClosingRollsBack() {
    ByteString bytes = ByteString.copyFromUtf8("x");
    try (Transaction tx = branch.transaction(STRONG)) {
      tx.set("a", Collections.singletonMap("flow", null));
      tx.set("a", Map.of("list", List.of(1, "é", true, bytes)));
      tx.setContent("a", bytes);
      tx.unlink("a", "flows_to", "b", "k");
      tx.delete("b");
      assertThat(tx.getMany(List.of("b", "a"), true))
          .containsExactly(
              Optional.empty(),
              Optional.of(
                  new Entity("a", "Reach", Map.of("list", List.of(1L, "é", true, bytes)), bytes)));
    }
    assertThat(branch.read("a", false).orElseThrow().links())
        .containsExactly(new Link("a", "flows_to", "b", "k", Map.of("km", 2.5)));
  }

  @Test
  void detachingTakesTheIncomingLinks() {
    write(branch, tx -> tx.delete("b", true));
    assertThat(branch.read("b", false)).isEmpty();
    assertThat(branch.read("a", false).orElseThrow().links()).isEmpty();
  }

  @Test
  void longListingsArePaged() {
    List<String> ids = IntStream.range(0, 12_000).mapToObj(i -> "g" + i).sorted().toList();
    write(
        branch,
        tx -> {
          ids.forEach(id -> tx.create(id, "Gauge", Map.of()));
          ids.forEach(id -> tx.link("b", "has", id));
        });
    try (Transaction tx = branch.transaction(WEAK)) {
      assertThat(tx.linksFrom("b", "has").map(Link::target).sorted()).isEqualTo(ids);
      assertThat(tx.linksFromAsync("b", "has").join()).hasSameSizeAs(ids);
      assertThat(tx.linksToAsync("g7", null).join()).map(Link::source).containsExactly("b");
      assertThat(tx.traverse(Traversal.out("b")).sorted()).isEqualTo(ids);
      assertThat(tx.scan("Gauge").map(Entity::id).sorted()).isEqualTo(ids);
      assertThat(tx.getMany(ids, false).stream().map(found -> found.orElseThrow().id()))
          .isEqualTo(ids);
      assertThat(tx.traverse(Traversal.in("g7").maxDepth(2))).containsExactly("b", "a");
    }
    assertThat(branch.read("b", false).orElseThrow().links()).hasSameSizeAs(ids);
  }

  @Test
  void theLargestContentTravelsBothWays() {
    ByteString content = ByteString.copyFrom(new byte[16 << 20]);
    write(branch, tx -> List.of("a", "b").forEach(id -> tx.setContent(id, content)));
    List<Optional<Entity>> found = branch.run(WEAK, tx -> tx.getMany(List.of("a", "b"), true));
    assertThat(found).hasSize(2).allMatch(entity -> entity.orElseThrow().content().equals(content));
  }

  @Test
  void eachRefusalHasItsOwnError() {
    assertRefused(NotFoundException.class, tx -> tx.link("a", "to", "nobody"));
    assertRefused(AlreadyExistsException.class, tx -> tx.create("b", "", Map.of()));
    assertRefused(StillLinkedException.class, tx -> tx.delete("b"));
    assertRefused(
        ConditionFailedException.class, tx -> tx.require("a", "flow", Condition.between(2, 3.5)));
    assertRefused(InvalidArgumentException.class, tx -> tx.delete("root"));
    assertRefused(
        ConflictException.class,
        tx -> {
          tx.get("b");
          write(branch, other -> other.set("b", Map.of("n", 1)));
          tx.set("b", Map.of("n", 2));
        });
    assertThatThrownBy(() -> db.branch("main").transactionAt(1).get("root"))
        .isInstanceOf(ExpiredException.class);
    assertThatThrownBy(() -> db.branch("nowhere")).isInstanceOf(NotFoundException.class);
    try (Database stranger = Database.connect(db.config().withToken("wrong"))) {
      assertThatThrownBy(() -> stranger.branch("main")).isInstanceOf(DeniedException.class);
      assertThatThrownBy(() -> stranger.branch(branch.info()).read("a", false))
          .isInstanceOf(DeniedException.class);
    }
  }

  @Test
  void pipelinedIncrementsAllCount() {
    List<CompletableFuture<Long>> runs =
        Stream.generate(() -> branch.runAsync(STRONG, JavaClientTest::increment))
            .limit(100)
            .toList();
    assertThat(runs.stream().map(CompletableFuture::join)).doesNotHaveDuplicates();
    assertThat(flow(branch)).isEqualTo(101);
  }

  @Test
  void everyCommitCountsOnceWhileEachNodeFreezesInTurn() {
    for (LocalNode node : cluster.nodes()) {
      List<CompletableFuture<Long>> commits = new ArrayList<>();
      IntStream.range(0, 200).forEach(i -> commits.add(addOne()));
      node.pause();
      try {
        IntStream.range(0, 200).forEach(i -> commits.add(addOne()));
        commits.forEach(CompletableFuture::join);
      } finally {
        node.resume();
      }
    }
    assertThat(flow(branch)).isEqualTo(1 + 3 * 400);
  }

  @Test
  void scenariosAreComparedAndMerged() {
    long dry = branch.tag("dry");
    Branch wet = branch.fork(branch + "-wet");
    long stamp = write(wet, tx -> tx.set("a", Map.of("flow", 9)));
    List<EntityChange> changes = new ArrayList<>();
    branch.diff(wet, page -> changes.addAll(page.getEntitiesList()));
    assertThat(changes).extracting(EntityChange::getId).containsExactly("a");
    assertThat(wet.history("a").map(Revision::getStamp)).hasSize(2).startsWith(stamp);
    assertThat(db.table(List.of(branch + "*"), List.of("a"), List.of()))
        .extracting(Row::props)
        .containsExactly(Map.of("flow", 1L), Map.of("flow", 9L));

    wet.mergeInto(branch, MergeRequest.Side.NEITHER);
    assertThat(branch.digest().digest()).isEqualTo(wet.digest().digest());
    assertThat(flow(branch.fork(branch + "-dry", branch.stampOf("dry")))).isEqualTo(1);
    assertThat(branch.tags()).isEqualTo(Map.of("dry", dry));

    db.deleteBranch(wet.name());
    assertThat(db.branches()).extracting(Branch::name).contains("main").doesNotContain(wet.name());
    assertThat(flow(db.undeleteBranch(wet.name()))).isEqualTo(9);
  }

  @Test
  void aCommitGoesThroughIfItsConditionsHoldBeforeItsEdits() {
    write(
        branch,
        tx -> {
          tx.add("a", Map.of("flow", 4));
          tx.require("a", "flow", Condition.equalTo(1));
          tx.require("a", "flow", Condition.between(0.5, 1));
        });
    assertThat(flow(branch)).isEqualTo(5);
  }

  private void assertRefused(Class<? extends Exception> error, Consumer<Transaction> edits) {
    assertThatThrownBy(() -> write(branch, edits.andThen(tx -> tx.set("a", Map.of("flow", 2)))))
        .isInstanceOf(error);
    assertThat(flow(branch)).isEqualTo(1);
  }

  private CompletableFuture<Long> addOne() {
    Transaction tx = branch.transaction(WEAK);
    tx.add("a", Map.of("flow", 1));
    return tx.commitAsync();
  }

  @Test
  void aReadOfManyPagesSeesExactlyTheEditsMadeBeforeIt() {
    List<String> ids = IntStream.range(0, 9000).mapToObj(i -> "g" + i).toList();
    write(
        branch,
        tx ->
            ids.forEach(
                id -> {
                  tx.create(id, "Gauge", Map.of("n", 0));
                  tx.link("b", "has", id, "k", Map.of());
                  tx.link(id, "in", "a", "k", Map.of());
                }));
    for (Isolation isolation : Isolation.values()) {
      Branch fork = branch.fork(branch.name() + isolation);
      fork.read("b", false); // The client now keeps its links.
      Transaction tx = fork.transaction(isolation);
      var kept = tx.getLinkedAsync(List.of("b", "b"), false);
      ids.forEach(id -> tx.set(id, Map.of("n", 1)));
      var entities = tx.getManyAsync(ids, false);
      var linked = tx.getLinkedAsync(List.of("b", "b"), false);
      List<CompletableFuture<? extends List<?>>> lists =
          List.of(
              tx.linksFromAsync("b", null),
              tx.linksToAsync("a", "in"),
              tx.traverseAsync(Traversal.out("b").type("has")));
      tx.linksFromAsync("b", null).cancel(true);
      Stream<Entity> scanned = tx.scan("Gauge");
      List<Stream<?>> streams =
          List.of(
              tx.linksFrom("b"),
              tx.linksTo("a", "in"),
              tx.traverse(Traversal.out("b").type("has")));
      for (String id : ids) {
        tx.set(id, Map.of("n", 2));
        tx.unlink("b", "has", id, "k");
        tx.unlink(id, "in", "a", "k");
      }
      var after = tx.linksFromAsync("b", null);
      assertThat(scanned.toList())
          .hasSameSizeAs(ids)
          .allMatch(each -> Map.of("n", 1L).equals(each.props()));
      assertThat(streams).allMatch(stream -> stream.toList().size() == ids.size());
      var last = tx.getManyAsync(ids, false);
      tx.commitAsync().join();

      assertThat(entities.join())
          .allMatch(each -> Map.of("n", 1L).equals(each.orElseThrow().props()));
      assertThat(last.join()).allMatch(each -> Map.of("n", 2L).equals(each.orElseThrow().props()));
      assertThat(lists).allMatch(list -> list.join().size() == ids.size());
      assertThat(
              Stream.concat(kept.join().stream(), linked.join().stream())
                  .map(each -> each.orElseThrow().links().size()))
          .containsOnly(ids.size());
      assertThat(after.join()).isEmpty();
      assertThat(fork.read("b", false).orElseThrow().links()).isEmpty();
    }
  }

  @Test
  void aWeakReadSeesTheClientsOwnMerge() {
    Branch fork = branch.fork(branch.name() + "-fork");
    var request = MergeRequest.newBuilder().setSource(fork.name()).setTarget(branch.name());
    for (long flow = 2; flow < 30; flow++) {
      write(fork, tx -> tx.add("a", Map.of("flow", 1)));
      db.merge(request.setRequestId(fork.latestStamp()).build(), progress -> {});
      assertThat(branch.read("a", false).orElseThrow().entity().props())
          .containsEntry("flow", flow);
    }
  }

  @Test
  void everyCallThroughADeletedBranchsHandleFails() {
    Branch other = branch.fork(branch.name() + "-other");
    db.deleteBranch(branch.name());
    Branch successor = other.fork(branch.name());
    successor.tag("v1");
    // What a handle would hold whose branch had the successor's id before it.
    BranchInfo info = successor.info();
    Branch sameId =
        db.branch(
            info.toBuilder()
                .setGeneration(1)
                .setRef(info.getRef().replaceAll("[.].*", ".1"))
                .build());

    for (Branch stale : List.of(branch, sameId)) {
      List<Runnable> calls =
          List.of(
              () -> write(stale, tx -> tx.set("a", Map.of("flow", 9))),
              () -> flow(stale),
              () -> stale.read("a", false),
              () -> stale.fork("never"),
              () -> stale.setTimeToLive(Duration.ofMillis(1)),
              () -> stale.protect(List.of("nobody")),
              () -> stale.tag("v2"),
              () -> stale.deleteTag("v1"),
              stale::tags,
              () -> stale.stampOf("v1"),
              stale::latestStamp,
              stale::digest,
              () -> stale.diff(other, page -> {}),
              () -> other.diff(stale, page -> {}),
              () -> stale.mergeInto(other, MergeRequest.Side.SOURCE),
              () -> other.mergeInto(stale, MergeRequest.Side.SOURCE),
              () -> stale.history("a").forEach(revision -> {}),
              () -> db.table(List.of(stale.ref()), List.of("a"), List.of()));
      calls.forEach(call -> assertThatThrownBy(call::run).isInstanceOf(NotFoundException.class));
    }
    assertThat(flow(successor)).isEqualTo(1);
    db.deleteBranch(branch.name());
    db.undeleteBranch(branch.name());
    assertThat(successor.tags()).containsOnlyKeys("v1");
  }

  @Test
  void aHandleWorksAgainOnceItsBranchIsBackThoughNobodyLookedItUp() {
    db.deleteBranch(branch.name());
    db.call(
        BranchesGrpc.getUndeleteBranchMethod(),
        BranchName.newBuilder().setName(branch.name()).build());
    assertThat(flow(branch)).isEqualTo(1);
  }

  private static CompletableFuture<Long> increment(Transaction tx) {
    return tx.getAsync("a", false)
        .thenApply(
            found -> {
              long flow = (long) found.orElseThrow().props().get("flow") + 1;
              tx.set("a", Map.of("flow", flow));
              return flow;
            });
  }

  private static long flow(Branch branch) {
    return (long) branch.run(STRONG, tx -> tx.get("a")).orElseThrow().props().get("flow");
  }

  private static long write(Branch branch, Consumer<Transaction> edits) {
    try (Transaction tx = branch.transaction(STRONG)) {
      edits.accept(tx);
      return tx.commit();
    }
  }
}
