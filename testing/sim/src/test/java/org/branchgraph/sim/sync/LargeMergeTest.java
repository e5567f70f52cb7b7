package org.branchgraph.sim.sync;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Found;
import org.branchgraph.api.Get;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Room;
import org.branchgraph.pump.Merger;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;

/** Merges that are written in pieces. Tiny pieces stand in for size. */
class LargeMergeTest {
  private static final int REACHES = 60;
  private static final int PIECE_RECORDS = 7;

  @Test
  void piecesGiveTheSameGraphAndResultAsOneTransaction() {
    Site.play(
        60,
        site -> {
          site.scramble("main", 50);
          site.branch("main").forkMany(List.of("a", "b"), 0);
          site.scramble("a", site.world.random().nextInt(1, 40));
          site.scramble("b", site.world.random().nextInt(1, 40));
          site.branch("b").fork("c");
          Graph before = site.graph("b");
          Side prefer = site.world.pick(List.of(Side.NEITHER, Side.SOURCE, Side.TARGET));
          MergeRequest.Builder request = request(site, "a", "b").setPrefer(prefer);
          MergeResult dry =
              merge(site, request.clone().setDryRun(true).setPieceRecords(2).setRequestId(1));
          assertThat(site.graph("b")).isEqualTo(before);
          MergeResult pieces =
              merge(site, request.setPieceRecords(site.world.random().nextInt(1, 4)));
          MergeResult whole =
              merge(site, request(site, "a", "c").setPrefer(prefer).setPieceRecords(0));

          Graph after = site.graph("b");
          assertThat(after).isEqualTo(site.graph("c"));
          for (MergeResult result : List.of(dry, pieces)) {
            assertThat(result.getConflictsList())
                .containsExactlyInAnyOrderElementsOf(whole.getConflictsList());
            assertThat(result.getEntities())
                .isEqualTo(differing(before.entities(), after.entities()));
            assertThat(result.getLinks()).isEqualTo(differing(before.links(), after.links()));
          }
          site.assertSound();
        });
  }

  @Test
  void mergeWithoutRoomForItsSecondCopyIsRefusedBeforeItHoldsTheTarget() {
    Seeds.run(
        2,
        world -> {
          Site site =
              new Site(
                  world,
                  SimSpec.of(3).withShards(1, 1).withRules(rules -> rules.setBalance(false)));
          SimBranch wide = site.branch("main").fork("wide");
          for (int i = 0; i < 10 * PIECE_RECORDS; i++) {
            String id = "grid" + i;
            wide.write(
                tx -> tx.create(id, "Grid", Map.of(), ByteString.copyFrom(new byte[100_000])));
          }
          // Each piece fits above the reserve of 100 MiB, and all of them do not.
          for (SimNode node : site.cluster.nodes()) {
            node.host().store().setRoom(new Room(400 << 20, 106 << 20, 0));
            node.host().setDiskMillis(100);
          }
          world.sleep(2000);

          MergeRequest.Builder request = request(site, "wide", "main");
          assertThatThrownBy(() -> merge(site, request))
              .hasMessageContaining("no room for another");

          site.branch("main").write(tx -> tx.create("gauge", "Gauge", Map.of()));
          assertThat(site.branch("main").strong().scan()).hasSize(2);
          site.cluster.nodes().forEach(node -> node.host().store().setRoom(Room.ENDLESS));
          assertThat(merge(site, request).getEntities()).isEqualTo(10 * PIECE_RECORDS);
        });
  }

  @Test
  void requestThatIsSentAgainGetsTheFirstResult() {
    Site.play(
        6,
        site -> {
          wetScenario(site);
          MergeRequest.Builder request =
              request(site, "wet", "main")
                  .setPieceRecords(site.world.seed() % 2 == 0 ? 0 : PIECE_RECORDS);
          var rival = site.world.lane().spawn(() -> merge(site, request));
          MergeResult first = merge(site, request);
          assertThat(first.getEntities()).isEqualTo(2 * REACHES);
          assertThat(rival.await()).isEqualTo(first);

          site.branch("wet").write(tx -> tx.set("r0", Map.of("wet", 2)));
          assertThat(merge(site, request(site, "wet", "main")).getEntities()).isOne();
          assertThat(merge(site, request)).isEqualTo(first);
        });
  }

  @Test
  void underFaultsNobodySeesPartOfItAndNoEditIsLost() {
    Seeds.run(
        24,
        world -> {
          Site site = new Site(world, SimSpec.of(world.pick(List.of(3, 5))));
          wetScenario(site);
          site.client.withTimeout(120_000);
          SimBranch main = site.branch("main");
          long start = main.latestStamp();
          Nemesis nemesis = Nemesis.start(site.cluster, Nemesis.someFaults(world), 400);
          var storm =
              world.start(
                  () -> {
                    world.sleep(20_000);
                    nemesis.stop();
                  });
          var editing =
              world.start(
                  () ->
                      IntStream.range(0, 20)
                          .forEach(i -> main.write(tx -> tx.add("r3", Map.of("count", 1)))));
          MergeRequest.Builder request = request(site, "wet", "main");
          var merging = world.lane().spawn(() -> insist(site, request));
          SortedMap<Long, Boolean> seen = new TreeMap<>();
          List<SimBranch> forks = new ArrayList<>();
          var watching = world.start(() -> watch(site, merging, seen));
          while (!merging.isDone() && forks.size() < 20) {
            ClientError.codeOf(() -> forks.add(main.fork("f" + world.millis())));
            world.sleep(world.random().nextInt(1, 300));
          }
          MergeResult result = merging.await();
          Promise.awaitAll(List.of(watching, editing, storm));
          site.cluster.awaitHealthy();

          assertThat(result.getEntities()).isEqualTo(2 * REACHES);
          assertThat(result.getLinks()).isEqualTo(REACHES);
          forks.forEach(
              fork -> seen.put(fork.info().getForkedAt(), fork.read(LargeMergeTest::isMerged)));
          for (long stamp : List.of(start, result.getStamp() - 1, result.getStamp())) {
            seen.put(stamp, isMerged(main.at(stamp)));
          }
          seen.forEach((stamp, merged) -> assertThat(merged).isEqualTo(stamp >= result.getStamp()));
          assertThat(main.<Long>read(tx -> tx.number("r3", "count"))).isEqualTo(20);
          site.assertSound();
        });
  }

  @Test
  void anotherNodeFinishesWhatTheDriverLeftAndWeakReadsGoOnMeanwhile() {
    Site.play(
        12,
        site -> {
          wetScenario(site);
          SimNode driver = site.cluster.node(0);
          SimClient others = site.cluster.client(site.cluster.node(1), site.cluster.node(2));
          SimBranch main = others.branch("main");
          MergeRequest request = request(site, "wet", "main").build();
          site.world.start(
              () ->
                  ClientError.codeOf(
                      () ->
                          site.cluster
                              .client(driver)
                              .callOnce(MergesGrpc.getMergeMethod(), request)));
          while (!isHeld(site)) {
            site.world.sleep(1);
          }
          driver.crash();

          int reads = 0;
          for (; isHeld(site); reads++) {
            isMerged(main.weak());
            site.world.sleep(100);
          }
          assertThat(reads).isGreaterThan(10);
          assertThat(main.read(LargeMergeTest::isMerged)).isTrue();
          assertThat(Merger.merge(others.remote(), request, progress -> {}).getLinks())
              .isEqualTo(REACHES);
          main.write(tx -> tx.set("r0", Map.of("flow", 9)));
        });
  }

  @Test
  void editsThatBearOnItAreMergedWithAndCannotStarveIt() {
    Site.play(
        12,
        site -> {
          wetScenario(site);
          SimBranch main = site.branch("main");
          MergeRequest.Builder request = request(site, "wet", "main").setPrefer(Side.TARGET);
          var merging = site.world.lane().spawn(() -> merge(site, request));
          Map<String, Long> deletedAt = new HashMap<>();
          long last = 1;
          for (int i = 0; !merging.isDone(); i++) {
            long value = ++last;
            main.write(tx -> tx.set("r0", Map.of("wet", value)));
            String id = "r" + (i + 1);
            if (i < REACHES - 1 && ClientError.codeOf(() -> site.remove("main", id)) == null) {
              deletedAt.put(id, main.latestStamp());
            }
          }
          assertThat(merging.await().getConflictCount()).isGreaterThan(1);
          Graph merged = site.graph("main");
          assertThat(main.<Long>read(tx -> tx.number("r0", "wet"))).isEqualTo(last);
          assertThat(merged.entities())
              .doesNotContainKeys(deletedAt.keySet().toArray(String[]::new));
          site.assertSound();
        });
  }

  @Test
  void diffSyncAndPruningFindItsRecordsAndTheSpoolGoes() {
    Pair.play(
        3,
        SimSpec.of(3).withRetention(5000),
        pair -> {
          Site site = pair.source;
          // Large enough for its changes to be found through the journal.
          site.branch("main")
              .write(
                  tx -> {
                    for (int i = 0; i < 600; i++) {
                      tx.create("pad" + i, "Pad", Map.of("text", "x".repeat(10_000)));
                      tx.link("root", "contains", "pad" + i);
                    }
                  });
          wetScenario(site);
          pair.sync(1000, "main");
          merge(site, request(site, "wet", "main"));
          pair.sync(1000, "main");
          assertThat(pair.target.digest("origin/main")).isEqualTo(site.digest("wet"));
          site.age();
          assertThat(site.digest("main")).isEqualTo(site.digest("wet"));
          site.world.sleep(400_000);
          site.client.collect(false);
          assertThat(site.cluster.node(0).gateway().catalog().view().branches()).hasSize(2);
          site.assertSound();
        });
  }

  @Test
  void aMergeThatLosesItsNodeLeavesOnlyTheBasePinned() {
    Site.play(
        16,
        site -> {
          wetScenario(site);
          merge(site, request(site, "wet", "main"));
          SimBranch wet = site.branch("wet");
          Supplier<List<Pin>> pins =
              () ->
                  List.copyOf(
                      Pins.on(site.cluster.node(1).gateway().catalog().view(), wet.id()).values());
          site.world.sleep(1000);
          Pin firstBase = Iterables.getOnlyElement(pins.get());
          wet.write(
              tx -> IntStream.range(0, REACHES).forEach(i -> tx.set("r" + i, Map.of("wet", 2))));
          SimNode driver = site.cluster.node(0);
          MergeRequest again =
              request(site, "wet", "main")
                  .setPieceRecords(site.world.seed() % 4 == 0 ? 0 : PIECE_RECORDS)
                  .build();
          SimClient client = site.cluster.client(driver);
          site.world.start(
              () -> ClientError.codeOf(() -> client.callOnce(MergesGrpc.getMergeMethod(), again)));
          while (pins.get().equals(List.of(firstBase))) {
            site.world.sleep(1);
          }
          Pin tried = pins.get().getLast();
          boolean untilCommitted = site.world.seed() % 2 == 1;
          while (untilCommitted && !isHeld(site)) {
            site.world.sleep(1);
          }
          driver.crash();

          site.world.sleep(400_000);
          boolean merged = site.branch("main").<Long>read(tx -> tx.number("r0", "wet")) == 2;
          assertThat(merged || !untilCommitted).isTrue();
          assertThat(pins.get()).containsExactly(merged ? tried : firstBase);
        });
  }

  /** Whether a merge into main is committed, and not yet written. */
  private static boolean isHeld(Site site) {
    CatalogView catalog = site.cluster.node(1).gateway().catalog().view();
    return requireNonNull(catalog.branch(Charter.MAIN_ID)).getReadableUntil() != 0;
  }

  /** Changes every reach, and gives each a gauge. */
  private static void wetScenario(Site site) {
    site.populate("main", "r", REACHES);
    site.branch("main")
        .fork("wet")
        .write(
            tx -> {
              for (int i = 0; i < REACHES; i++) {
                tx.set("r" + i, Map.of("wet", 1));
                tx.create("g" + i, "Gauge", Map.of("wet", 1));
                tx.link("r" + i, "has", "g" + i);
              }
            });
  }

  private static void watch(Site site, Promise<?> until, Map<Long, Boolean> seen) {
    SimBranch main = site.cluster.client().branch(site.branch("main"));
    while (!until.isDone()) {
      ClientError.codeOf(
          () -> {
            SimTransaction tx = site.world.chance(0.5) ? main.weak() : main.strong();
            boolean merged = isMerged(tx);
            assertThat(seen.put(tx.snapshot(), merged)).isNotEqualTo(!merged);
            tx.rollback();
          });
      site.world.sleep(site.world.random().nextInt(1, 30));
    }
  }

  /** Fails if the snapshot has part of the merge. */
  private static boolean isMerged(SimTransaction tx) {
    Get.Builder get = Get.newBuilder().setLinks(true);
    IntStream.range(0, REACHES).forEach(i -> get.addIds("r" + i).addIds("g" + i));
    long facts = 0;
    for (Found found : tx.get(get.build())) {
      facts += found.getLinks().getLinksCount();
      facts +=
          found.getEntity().getPropsList().stream()
              .filter(prop -> prop.getName().equals("wet"))
              .count();
    }
    assertThat(facts).isIn(0L, 3L * REACHES);
    return facts > 0;
  }

  private static <K, V> long differing(Map<K, V> one, Map<K, V> other) {
    return Sets.union(one.keySet(), other.keySet()).stream()
        .filter(key -> !Objects.equals(one.get(key), other.get(key)))
        .count();
  }

  private static MergeRequest.Builder request(Site site, String source, String target) {
    return MergeRequest.newBuilder()
        .setSource(source)
        .setTarget(target)
        .setPieceRecords(PIECE_RECORDS)
        .setRequestId(site.world.random().nextLong());
  }

  private static MergeResult merge(Site site, MergeRequest.Builder request) {
    return Merger.merge(site.client.remote(), request.build(), progress -> {});
  }

  private static MergeResult insist(Site site, MergeRequest.Builder request) {
    while (true) {
      try {
        return merge(site, request);
      } catch (ClientError error) {
        assertThat(error.code()).isIn(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN);
      }
    }
  }
}
