package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.CommitsGrpc;
import org.branchgraph.api.Edit;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.LoadState;
import org.branchgraph.api.LoadState.Phase;
import org.branchgraph.api.LogRequest;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Room;
import org.branchgraph.pump.BulkLoad;
import org.branchgraph.pump.LoadSpool;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimWorkers;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** A branch that is loaded by files, beside its twin that gets the same rows by a commit. */
class LoadByFilesTest {
  private static final SimSpec SPEC =
      SimSpec.of(4).withShards(3, 1).withRules(rules -> rules.setBalance(false));
  private static final String BY_CODE = "MATCH (r:Reach {code: 3}) RETURN r.n ORDER BY r.n";
  private static final int RUN_BYTES = 6000;

  @Test
  void givesWhatACommitGives() {
    play(
        4,
        site -> {
          List<Edit> rows = rows(site.world);
          SimBranch main = site.branch("main");
          main.weak().query("CREATE INDEX FOR (r:Reach) ON (r.code)");
          commitToTwin(site, rows);
          // Caches, filters and lists that the load must not leave as they are.
          assertThat(main.strong().query(BY_CODE)).isEmpty();
          site.graph("main");
          site.client.collect(false);
          long before = main.latestStamp();

          long stamp = committed(load(site, rows));

          assertSameAsTwin(site, before, stamp);
          assertThat(main.strong().query(BY_CODE))
              .isNotEmpty()
              .isEqualTo(site.branch("twin").strong().query(BY_CODE));
          assertThat(log(site)).containsExactly(stamp);
          for (String name : List.of("main", "twin")) {
            site.branch(name).fork(name + "-wet").write(tx -> tx.set("e1", Map.of("n", -1)));
            site.branch(name).write(tx -> tx.set("e2", Map.of("n", -2)));
            new Merges(site).merge(name + "-wet", name);
          }
          site.client.collect(false);
          assertThat(site.digest("main")).isEqualTo(site.digest("twin"));
          assertThat(site.restoredAs("heir").digest("main")).isEqualTo(site.digest("twin"));
        });
  }

  @Test
  void outlastsFaultsAtAnyStep() {
    play(
        12,
        site -> {
          List<Edit> rows = rows(site.world);
          commitToTwin(site, rows);
          long before = site.branch("main").latestStamp();
          Promise<LoadState> load = site.world.lane().spawn(() -> load(site, rows));
          Promise<Done> reader = site.world.start(() -> readAllOrNothing(site, load));
          for (int faults = 0; faults < 6 && !load.isDone(); faults++) {
            site.world.sleep(site.world.random().nextInt(700));
            strike(site);
          }
          long stamp = committed(load.await());
          reader.await();
          assertSameAsTwin(site, before, stamp);
        });
  }

  @Test
  void replicasThatEachMissedRowsFetchThemFromEachOther() {
    play(
        3,
        site -> {
          List<Edit> rows = rows(site.world);
          commitToTwin(site, rows);
          long before = site.branch("main").latestStamp();
          BulkLoad load = begin(site);
          List<LoadSpool> parts = spool(rows, site.cluster.nodes().size());
          for (int i = 0; i < parts.size(); i++) {
            site.cluster.node(i).cutPower();
            assertThat(send(site, load, parts.get(i)).getPhase()).isEqualTo(Phase.OPEN);
            site.cluster.node(i).start();
            site.cluster.awaitHealthy();
          }
          assertSameAsTwin(site, before, committed(commit(load, parts)));
        });
  }

  @Test
  void nodeThatMissedTheWholeLoadGetsSnapshots() {
    play(
        3,
        site -> {
          List<Edit> rows = rows(site.world);
          commitToTwin(site, rows);
          long before = site.branch("main").latestStamp();
          SimNode absent = site.cluster.leaderOf(shardOfMain(site).getId());
          absent.crash();
          long stamp = committed(load(site, rows));
          absent.start();
          assertSameAsTwin(site, before, stamp);
        });
  }

  @Test
  void badRowIsNamedAndLeavesNothing() {
    play(
        6,
        site -> {
          SimBranch main = site.branch("main");
          main.write(tx -> tx.setContent("root", ByteString.copyFromUtf8("kept")));
          String empty = site.digest("main");
          List<Edit> rows = rows(site.world);
          List<Edit> bad = new ArrayList<>(rows);
          boolean dangles = site.world.seed() % 2 == 0;
          if (dangles) {
            ((Edits) bad::add).link("e1", "to", "nobody");
          } else {
            ((Edits) bad::add).create("e1", "Lake", Map.of());
          }

          LoadState state = load(site, bad);

          assertThat(state.getPhase()).isEqualTo(Phase.UNDONE);
          assertThat(state.getRefusal().getMissingIdsList())
              .isEqualTo(dangles ? List.of("nobody") : List.of());
          assertThat(site.digest("main")).isEqualTo(empty);
          site.world.await(
              "no row to be left", 30_000, () -> storedIds(site).equals(Set.of("root")));
          assertThat(log(site)).hasSize(1);

          commitToTwin(site, rows);
          long before = main.latestStamp();
          assertSameAsTwin(site, before, committed(load(site, rows)));
        });
  }

  @Test
  void refusedLoadLeavesNothingWhateverFails() {
    play(
        6,
        site -> {
          String empty = site.digest("main");
          List<Edit> rows = rows(site.world);
          ((Edits) rows::add).link("e1", "to", "nobody");
          Promise<LoadState> load = site.world.lane().spawn(() -> load(site, rows));
          for (int faults = 0; faults < 6 && !load.isDone(); faults++) {
            site.world.sleep(site.world.random().nextInt(700));
            strike(site);
          }
          assertThat(load.await().getRefusal().getMissingIdsList()).containsExactly("nobody");
          assertThat(site.digest("main")).isEqualTo(empty);
          site.world.await(
              "no row to be left", 120_000, () -> storedIds(site).equals(Set.of("root")));
          site.populate("main", "p", 9);
        });
  }

  @Test
  void nodeThatLosesItsDiskMidwayGetsAllRows() {
    play(
        3,
        site -> {
          List<Edit> rows = rows(site.world);
          commitToTwin(site, rows);
          long before = site.branch("main").latestStamp();
          Promise<LoadState> load = site.world.lane().spawn(() -> load(site, rows));
          site.world.sleep(site.world.random().nextInt(3000));
          SimNode node = site.world.pick(site.cluster.nodes());
          node.crash();
          node.wipe();
          node.start();
          assertSameAsTwin(site, before, committed(load.await()));
        });
  }

  @Test
  void forksAreSyncedMeanwhileAndTheLoadAfterwards() {
    Pair.play(
        2,
        SPEC,
        pair -> {
          Site site = pair.source;
          site.branch("main").fork("wet");
          pair.sync(0, "main");
          List<LoadSpool> all = spool(rows(site.world), 1);
          BulkLoad load = begin(site);
          send(site, load, all.getFirst());
          site.populate("wet", "dam", 5);
          pair.sync(0, "wet");
          pair.assertMirrored("wet");

          committed(commit(load, all));
          pair.sync(0, "main");
          pair.assertMirrored("main", "wet");
        });
  }

  @Test
  void branchThatIsDeletedMidwayComesBackEmpty() {
    play(
        2,
        site -> {
          site.branch("main").fork("wet");
          String empty = site.digest("wet");
          BulkLoad load = new BulkLoad(site.client.remote(), "wet", "job");
          load.begin("");
          send(site, load, spool(rows(site.world), 1).getFirst());
          site.client.deleteBranch("wet");
          site.world.sleep(5000);
          assertThat(new Names(site).undelete("wet")).isNull();

          assertThat(load.begin("").getPhase()).isEqualTo(Phase.UNDONE);
          assertThat(site.digest("wet")).isEqualTo(empty);
          site.populate("wet", "p", 3);
        });
  }

  @Test
  void neverTakesABranchThatIsWrittenAsItOpens() {
    play(
        10,
        site -> {
          SimBranch main = site.branch("main");
          BulkLoad load = new BulkLoad(site.client.remote(), "main", "job");
          Promise<LoadState> opened = site.world.lane().spawn(() -> load.begin(""));
          site.world.sleep(site.world.random().nextInt(1200));
          Promise<Long> written = site.world.lane().spawn(() -> site.populate("main", "p", 9));
          if (opened.await().getPhase() == Phase.OPEN) {
            site.world.sleep(1000);
            assertThat(written.isDone()).isFalse();
            assertThat(load.undo().getPhase()).isEqualTo(Phase.UNDONE);
          } else {
            assertThat(opened.await().getRefusal().getBranchInUse()).isTrue();
          }
          written.await();
          assertThat(main.strong().scan()).hasSize(10);
          assertThat(load.beginAnew("").getRefusal().getBranchInUse()).isTrue();
          assertThat(main.strong().scan()).hasSize(10);
        });
  }

  @Test
  void abandonedLoadIsUndone() {
    play(
        1,
        site -> {
          BulkLoad load = begin(site);
          send(site, load, spool(rows(site.world), 1).getFirst());
          assertThat(site.branch("main").weak().scan()).hasSize(1);
          assertThat(site.client.collect(false).getProblem()).isEmpty();
          site.world.sleep(31 * 60_000);
          assertThat(load.begin("").getPhase()).isEqualTo(Phase.UNDONE);
          assertThat(storedIds(site)).containsExactly("root");
          site.populate("main", "p", 3);
        });
  }

  @Test
  void twoLoadsOnOneShardEndInTheOtherOrder() {
    play(
        2,
        site -> {
          List<Edit> rows = rows(site.world);
          commitToTwin(site, rows);
          List<LoadSpool> all = spool(rows, 1);
          List<BulkLoad> loads = new ArrayList<>();
          for (String name : List.of("first", "second")) {
            site.branch("main")
                .fork(name)
                .weak()
                .query("CREATE INDEX IF NOT EXISTS FOR (r:Reach) ON (r.code)");
            site.graph(name);
            assertThat(site.branch(name).strong().get("e1")).isNull();
            assertThat(site.branch(name).strong().query(BY_CODE)).isEmpty();
            loads.add(new BulkLoad(site.client.remote(), name, "job"));
            loads.getLast().begin("");
            send(site, loads.getLast(), all.getFirst());
          }
          committed(commit(loads.getLast(), all));
          assertThat(site.branch("first").weak().get("e1")).isNull();
          committed(commit(loads.getFirst(), all));

          for (String name : List.of("first", "second")) {
            assertThat(site.branch(name).strong().get("e1")).isNotNull();
            assertThat(site.graph(name)).isEqualTo(site.graph("twin"));
            assertThat(site.branch(name).strong().query(BY_CODE))
                .isEqualTo(site.branch("twin").strong().query(BY_CODE));
          }
        });
  }

  @Test
  void largeMergeAndLoadNeverBothWrite() {
    play(
        8,
        site -> {
          site.branch("main").fork("wet");
          site.populate("wet", "dam", 40);
          BulkLoad load = new BulkLoad(site.client.remote(), "main", "job");
          Promise<LoadState> opened = site.world.lane().spawn(() -> load.begin(""));
          site.world.sleep(site.world.random().nextInt(1000));
          Promise<Done> merged =
              site.world.start(
                  () -> History.send(site, History.request("wet", "main").setPieceRecords(10)));
          if (opened.await().getPhase() == Phase.OPEN) {
            send(site, load, spool(rows(site.world), 1).getFirst());
            site.world.sleep(1000);
            assertThat(merged.isDone()).isFalse();
            load.undo();
          }
          merged.await();
          assertThat(site.graph("main")).isEqualTo(site.graph("wet"));
        });
  }

  @Test
  void loadThatOutlastsRetentionIsReadBackedUpAndSparedMeanwhile() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SPEC.withRules(rules -> rules.setRetentionMillis(60_000)));
          List<Edit> rows = rows(world);
          ((Edits) rows::add).create("unlinked", "Lake", Map.of());
          String empty = site.digest("main");
          site.branch("main").fork("wet");
          List<LoadSpool> all = spool(rows, 1);
          BulkLoad load = begin(site);
          send(site, load, all.getFirst());
          site.populate("wet", "dam", 5);
          site.remove("wet", "dam4");
          site.age();

          var reader = site.branch("main").weak();
          assertThat(reader.scan()).hasSize(1);
          reader.rollback();
          assertThat(site.cluster.status().getProblemsList().toString()).contains("An import");
          List<ByteString> chunks = new ArrayList<>();
          Manifest during = backUp(site, 0, chunks);
          Site heir = new Site(world, SPEC.named("heir"));
          heir.restore(chunks, List.of(during));
          assertThat(heir.digest("main")).isEqualTo(empty);
          assertThat(heir.digest("wet")).isEqualTo(site.digest("wet"));

          committed(commit(load, all));
          for (int pass = 0; pass < 4; pass++) {
            site.client.collect(false);
          }
          assertThat(site.graph("main").entities()).hasSize(62);
          Manifest after = backUp(site, during.getStamp(), chunks);
          assertThat(after.getSince()).isEqualTo(during.getStamp());
          Site later = new Site(world, SPEC.named("later"));
          later.restore(chunks, List.of(during, after));
          assertThat(later.digest("main")).isEqualTo(site.digest("main"));
          site.age();
          assertThat(site.graph("main").entities()).doesNotContainKey("unlinked").hasSize(61);
        });
  }

  private static Manifest backUp(Site site, long since, List<ByteString> chunks) {
    return new Pump(site.client.remote(), site.workers)
        .backup(List.of("*"), since, _ -> {}, (_, chunk) -> chunks.add(chunk.bytes()))
        .manifest();
  }

  @Test
  void waitsForTheUpgrade() {
    play(
        1,
        site -> {
          site.takeFirstVersion();
          assertThat(new BulkLoad(site.client.remote(), "main", "job").begin("").getPhase())
              .isEqualTo(Phase.UNSUPPORTED);
        });
  }

  static void play(int seeds, Consumer<Site> script) {
    Seeds.run(
        seeds,
        world -> {
          if (world.seed() % 3 == 0) {
            world.useRealStores();
          }
          script.accept(new Site(world, SPEC));
        });
  }

  static List<Edit> rows(World world) {
    List<Edit> rows = new ArrayList<>();
    Edits edits = rows::add;
    int count = 60;
    for (int i = 0; i < count; i++) {
      byte[] noise = new byte[world.pick(List.of(0, 30, 700))];
      world.random().nextBytes(noise);
      ByteString content = ByteString.copyFrom(Arrays.copyOf(noise, 2 * noise.length));
      edits.create("e" + i, "Reach", Map.of("n", i, "code", i % 7), content);
    }
    for (int i = 0; i < count; i++) {
      edits.link(i < 3 ? "root" : "e" + world.random().nextInt(i), "to", "e" + i);
      edits.link("e" + i, "near", "e" + world.random().nextInt(count), "1", Map.of("km", i));
    }
    return rows;
  }

  static void commitToTwin(Site site, List<Edit> rows) {
    site.branch("main").fork("twin").write(tx -> rows.forEach(tx::edit));
  }

  static List<LoadSpool> spool(List<Edit> rows, int parts) {
    List<LoadSpool> spools = new ArrayList<>();
    for (int i = 0; i < parts; i++) {
      spools.add(new LoadSpool(new LoadSpool.InMemory(), RUN_BYTES));
    }
    for (int i = 0; i < rows.size(); i++) {
      if (rows.get(i).hasCreate()) {
        spools.get(i % parts).add(rows.get(i).getCreate());
      } else {
        spools.get(i % parts).add(rows.get(i).getLink());
      }
    }
    return spools;
  }

  static BulkLoad begin(Site site) {
    BulkLoad load = new BulkLoad(site.client.remote(), "main", "job");
    assertThat(load.beginAnew("survey").getPhase()).isEqualTo(Phase.OPEN);
    return load;
  }

  static LoadState send(Site site, BulkLoad load, LoadSpool part) {
    return load.send(part, new SimWorkers(site.world, 2), _ -> {});
  }

  static LoadState commit(BulkLoad load, List<LoadSpool> parts) {
    return load.commit(
        parts.stream().mapToLong(LoadSpool::entities).sum(),
        parts.stream().mapToLong(LoadSpool::links).sum());
  }

  /** In any order, in one to three parts, of which one is sent twice as after an interruption. */
  static LoadState load(Site site, List<Edit> rows) {
    List<Edit> shuffled = new ArrayList<>(rows);
    Collections.shuffle(shuffled, site.world.random());
    List<LoadSpool> parts = spool(shuffled, 1 + site.world.random().nextInt(3));
    BulkLoad load = begin(site);
    for (LoadSpool part : parts) {
      send(site, load, part);
      site.world.sleep(site.world.random().nextInt(500));
    }
    send(site, load, site.world.pick(parts));
    return commit(load, parts);
  }

  static long committed(LoadState state) {
    assertThat(state.getPhase()).as(state.toString()).isEqualTo(Phase.COMMITTED);
    return state.getStamp();
  }

  private static void readAllOrNothing(Site site, Promise<LoadState> load) {
    SimBranch main = site.branch("main");
    while (!load.isDone()) {
      ErrorCode code = ClientError.codeOf(() -> assertThat(main.weak().scan().size()).isIn(1, 61));
      assertThat(code).isIn(null, ErrorCode.UNAVAILABLE, ErrorCode.EXPIRED);
      site.world.sleep(100);
    }
  }

  static void strike(Site site) {
    World world = site.world;
    ShardStatus shard = shardOfMain(site);
    SimNode node =
        world.chance(0.5) ? site.cluster.leaderOf(shard.getId()) : world.pick(site.cluster.nodes());
    switch (world.random().nextInt(7)) {
      case 0 -> forAWhile(world, node::crash, node::start);
      case 1 -> forAWhile(world, node::cutPower, node::start);
      case 2 -> forAWhile(world, node::pause, node::resume);
      case 3 -> {
        List<SimNode> all = site.cluster.nodes();
        forAWhile(world, () -> all.forEach(SimNode::cutPower), () -> all.forEach(SimNode::start));
      }
      case 4 ->
          forAWhile(
              world,
              () -> node.host().store().setRoom(new Room(1L << 30, 0, 0)),
              () -> node.host().store().setRoom(Room.ENDLESS));
      case 5 ->
          site.cluster.splitAt(
              Keys.firstPosition(site.branch("main").id()) + world.random().nextLong(1, 1L << 32));
      default -> move(site, shard);
    }
  }

  private static void move(Site site, ShardStatus shard) {
    site.cluster.nodes().stream()
        .filter(node -> !shard.getReplicasList().contains(node.name()))
        .map(node -> MoveRequest.newBuilder().setShard(shard.getId()).setTo(node.name()))
        .map(move -> move.setFrom(site.world.pick(shard.getReplicasList())).build())
        .forEach(
            move ->
                ClientError.codeOf(
                    () -> site.client.callOnce(ClusterGrpc.getMoveReplicaMethod(), move)));
  }

  private static void forAWhile(World world, Runnable fault, Runnable end) {
    fault.run();
    world.sleep(world.random().nextInt(1500));
    end.run();
  }

  private static ShardStatus shardOfMain(Site site) {
    return site.cluster.shardOf(site.branch("main"), "e" + site.world.random().nextInt(60));
  }

  private static List<Long> log(Site site) {
    LogRequest request = LogRequest.newBuilder().setBranch("main").build();
    return site.client.call(CommitsGrpc.getLogMethod(), request).getCommitsList().stream()
        .map(CommitInfo::getStamp)
        .toList();
  }

  private static Set<String> storedIds(Site site) {
    return storedIds(site.cluster.nodes(), site.branch("main").id());
  }

  static Set<String> storedIds(List<SimNode> nodes, int branch) {
    long from = Keys.firstPosition(branch);
    Set<String> ids = new TreeSet<>();
    for (SimNode node : nodes) {
      for (Column column : List.of(Column.GRAPH, Column.CONTENT)) {
        KeyRange layer = KeyRange.ofPositions(column, from, from + (1L << 32));
        try (Cursor version = node.host().store().scan(layer)) {
          for (; version.valid(); version.next()) {
            ByteString key = Keys.recordKey(version.key());
            ids.add(Keys.part(key).isBody() ? Keys.entity(key) : "a link");
          }
        }
      }
    }
    return ids;
  }

  /** The check compares all replicas. */
  static void assertSameAsTwin(Site site, long before, long stamp) {
    assertThat(site.digest("main", stamp - 1)).isEqualTo(site.digest("main", before));
    assertThat(site.digest("main", stamp)).isEqualTo(site.digest("twin"));
    assertThat(site.graph("main")).isEqualTo(site.graph("twin"));
    site.cluster.awaitHealthy();
    site.world.await(
        "all replicas to answer",
        120_000,
        () -> site.inspector.check(List.of("main")).unreachable().isEmpty());
    site.assertSound();
  }
}
