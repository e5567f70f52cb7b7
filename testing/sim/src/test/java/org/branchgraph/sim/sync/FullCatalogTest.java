package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.api.ErrorCode.INVALID_ARGUMENT;
import static org.branchgraph.sim.client.ClientError.codeOf;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchRulesGrpc;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ChangeRuleRequest;
import org.branchgraph.api.DeleteBranchesRequest;
import org.branchgraph.api.ForkRequest;
import org.branchgraph.api.LabelSet;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.api.Rule;
import org.branchgraph.api.SetLabelsRequest;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every node holds the whole catalog in its heap, so all its tables share one limit. */
class FullCatalogTest {
  private static final long HEAP_BYTES = 16 << 20;
  private static final SimSpec SPEC = SimSpec.of(1);
  private static final Map<String, String> MANY_LABELS =
      IntStream.range(0, 500).boxed().collect(Collectors.toMap(i -> "p" + i, i -> "" + i % 100));

  /** Each adds the item with a number. */
  enum Filling {
    FORKS((site, i) -> fork(site, "s" + i + "-", 20, Map.of())),
    LABELS((site, i) -> fork(site, "s" + i + "-", 2, MANY_LABELS)),
    LINES(FullCatalogTest::addGeneration),
    TAGS(FullCatalogTest::addTag),
    RULES(FullCatalogTest::addRule),
    WRITERS(FullCatalogTest::addWriters);

    @SuppressWarnings("ImmutableEnumChecker") // The lambdas have no state.
    final ObjIntConsumer<Site> add;

    Filling(ObjIntConsumer<Site> add) {
      this.add = add;
    }
  }

  @ParameterizedTest
  @EnumSource
  void whatUsersCanStoreIsBackedUpAgainAndAgainAndRestoredOnTheSameHeap(Filling filling) {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.source.restartWithHeap(HEAP_BYTES);
          pair.target.restartWithHeap(HEAP_BYTES);
          pair.source.populate("main", "r", 3);
          fill(pair.source, filling);

          for (int night = 0; night < 5; night++) {
            pair.pump.backup(List.of("*"), 0, _ -> {}, (_, _) -> {});
          }
          pair.source.restoreInto(pair.target);

          assertThat(pair.target.branchNames()).isEqualTo(pair.source.branchNames());
          assertThat(pair.target.digest("main")).isEqualTo(pair.source.digest("main"));
        });
  }

  @Test
  void anOverfullCatalogStartsAndShrinks() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SPEC);
          fork(site, "s", 200, MANY_LABELS);
          site.restartWithHeap(HEAP_BYTES);

          assertThat(codeOf(() -> site.branch("main").fork("wet"))).isEqualTo(INVALID_ARGUMENT);
          assertThatThrownBy(() -> site.restoredAs("heir"))
              .hasMessageContaining("a node with this heap has for one request");
          site.client.protect("s0", "olga");
          for (int i = 1; i < 200; i++) {
            var request = SetLabelsRequest.newBuilder().setBranch("s" + i);
            site.client.call(
                BranchesGrpc.getSetLabelsMethod(),
                request.addAllRemove(MANY_LABELS.keySet()).build());
          }

          assertThat(site.branch("main").fork("wet").name()).isEqualTo("wet");
        });
  }

  @Test
  void anOverfullCatalogStillRebasesAndMergesInPieces() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SPEC);
          fork(site, "s", 1200, Map.of());
          site.populate("s1", "r", 30);
          site.restartWithHeap(HEAP_BYTES);

          merge(
              site, MergeRequest.newBuilder().setSource("s1").setTarget("main").setPieceRecords(5));
          new Commits(site).rebase("s2", MergeRequest.Side.NEITHER);

          assertThat(site.digest("s2")).isEqualTo(site.digest("s1"));
          assertThat(codeOf(() -> site.branch("main").fork("wet"))).isEqualTo(INVALID_ARGUMENT);
        });
  }

  @Test
  void anUndeletionNeedsTheRoomOfAFork() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SPEC);
          site.restartWithHeap(HEAP_BYTES);
          fork(site, "old", 40, Map.of());
          IntStream.range(0, 40).forEach(i -> site.client.deleteBranch("old" + i));
          fill(site, Filling.FORKS);

          assertThatThrownBy(() -> IntStream.range(0, 40).forEach(i -> undelete(site, "old" + i)))
              .hasMessageContaining("the catalog is full");
          site.client.deleteBranch("s0-0");
          site.client.deleteBranch("s0-1");
          undelete(site, "old39");

          assertThat(site.branchNames()).contains("old39");
        });
  }

  @Test
  void aPlanDrawsForTheAncestorsThatItSends() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SPEC);
          for (int generation = 0; generation < 120; generation++) {
            addGeneration(site, generation);
          }
          site.restartWithHeap(HEAP_BYTES);
          Pump pump = new Pump(site.client.remote(), site.workers);

          assertThatThrownBy(() -> pump.planBackup(List.of("*"), 0))
              .hasMessageContaining("a node with this heap has for one request");
          assertThat(pump.planBackup(List.of("s119-0"), 0)).isNotNull();
        });
  }

  @Test
  void aDeletionDrawsForEachNameThatItIsGiven() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SPEC);
          site.restartWithHeap(HEAP_BYTES);
          fork(site, "s", 10, Map.of());

          assertThatThrownBy(() -> deleteFirst(site, 12_000))
              .hasMessageContaining("a node with this heap has for one request");
          assertThat(deleteFirst(site, 2000)).isEqualTo(10);
        });
  }

  @Test
  void setsThatWaitForTheirBaseStopAtTheLimitAndCanBeGivenUp() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.target.restartWithHeap(HEAP_BYTES);
          pair.source.populate("main", "r", 3);
          long monday = pair.export(0, 0, "main").stamp();
          pair.source.populate("main", "t", 3);
          fork(pair.source, "s", 150, MANY_LABELS);
          List<ByteString> tuesday = pair.export(monday, 0, "*").chunks();

          assertThatThrownBy(() -> pair.apply(tuesday)).hasMessageContaining("the catalog is full");
          pair.target.forgetPartners();

          pair.sync(0, "main", "s0");
          pair.assertMirrored("main", "s0");
        });
  }

  @Test
  void labelsThatThePartnerRefusesStopNoOtherSyncAndNoneOnceTheyAreRemoved() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.target.restartWithHeap(HEAP_BYTES);
          fill(pair.target, Filling.RULES);
          fork(pair.source, "s", 50, MANY_LABELS);

          assertThatThrownBy(() -> pair.sync(0, "*")).hasMessageContaining("the catalog is full");
          assertThatThrownBy(() -> pair.sync(0, "*")).hasMessageContaining("the catalog is full");
          pair.sync(0, "main");
          for (int i = 0; i < 50; i++) {
            var request = SetLabelsRequest.newBuilder().setBranch("s" + i);
            pair.source.client.call(
                BranchesGrpc.getSetLabelsMethod(),
                request.addAllRemove(MANY_LABELS.keySet()).build());
          }
          pair.sync(0, "*");

          pair.assertMirrored("main", "s0", "s49");
        });
  }

  @Test
  void morePinsThanOneUpdateRemovesAreAllForgotten() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SPEC);
          fork(site, "s", 1000, Map.of());
          Pump pump = new Pump(site.client.remote(), site.workers);
          for (int plan = 0; plan < 11; plan++) {
            pump.planBackup(List.of("*"), 0);
          }
          CatalogView before = site.cluster.node(0).gateway().catalog().view();

          site.forgetPartners();

          CatalogView after = site.cluster.node(0).gateway().catalog().view();
          assertThat(before.keys(CatalogTable.PINS)).hasSizeGreaterThan(11_000);
          assertThat(after.keys(CatalogTable.PINS)).isEmpty();
          assertThat(after.version() - before.version()).isGreaterThanOrEqualTo(3);
        });
  }

  private static void fill(Site site, Filling filling) {
    assertThatThrownBy(() -> IntStream.range(0, 10_000).forEach(i -> filling.add.accept(site, i)))
        .hasMessageContaining("the catalog is full");
  }

  static void fork(Site site, String prefix, int count, Map<String, String> labels) {
    ForkRequest.Builder request = site.branch("main").forkRequest();
    LabelSet set = LabelSet.newBuilder().putAllLabels(labels).build();
    IntStream.range(0, count).forEach(i -> request.addNames(prefix + i).putLabels(prefix + i, set));
    site.client.call(BranchesGrpc.getForkWithLabelsMethod(), request.build());
  }

  private static void merge(Site site, MergeRequest.Builder request) {
    site.client.call(MergesGrpc.getMergeMethod(), request.build());
  }

  private static int deleteFirst(Site site, int count) {
    var request = DeleteBranchesRequest.newBuilder();
    IntStream.range(0, count).forEach(i -> request.addNames("s" + i));
    return site.client.call(BranchesGrpc.getDeleteBranchesMethod(), request.build()).getCount();
  }

  private static void undelete(Site site, String name) {
    site.client.call(
        BranchesGrpc.getUndeleteBranchMethod(), BranchName.newBuilder().setName(name).build());
  }

  /** Each fork of the last generation is forked, and deleted. */
  private static void addGeneration(Site site, int number) {
    for (int line = 0; line < 20; line++) {
      String parent = number == 0 ? "main" : "s%s-%s".formatted(number - 1, line);
      site.branch(parent).fork("s%s-%s".formatted(number, line));
      if (number > 0) {
        site.client.deleteBranch(parent);
      }
    }
    // The janitor tells shards of up to 500 deletions at once, which is too much for this heap.
    site.world.sleep(200);
  }

  /** Labels take most of the room, since thousands of tags would take long. */
  private static void addTag(Site site, int number) {
    if (number == 0) {
      fork(site, "s", 68, MANY_LABELS);
    }
    site.tag("main", number + "t".repeat(400), 0);
  }

  private static void addRule(Site site, int number) {
    String branch = "ruled" + number / 8;
    if (number % 8 == 0) {
      site.branch("main").fork(branch);
    }
    String query = "MATCH (r:Reach) WHERE r.code = '%s' RETURN r".formatted("x".repeat(3800));
    Rule.Builder rule = Rule.newBuilder().setName("r" + number).setQuery(query);
    site.client.call(
        BranchRulesGrpc.getChangeRuleMethod(),
        ChangeRuleRequest.newBuilder().setBranch(branch).setCreate(rule).build());
  }

  private static void addWriters(Site site, int number) {
    site.branch("main").fork("guarded" + number);
    site.client.protect(
        "guarded" + number,
        IntStream.range(0, 2000).mapToObj(i -> "user" + i).toArray(String[]::new));
  }
}
