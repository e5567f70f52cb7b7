package org.branchgraph.cli;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.branchgraph.api.CutRequest;
import org.branchgraph.api.SyncPlan;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.backup.Backup;
import org.branchgraph.backup.ObjectStore;
import org.branchgraph.backup.Repository;
import org.branchgraph.cli.sync.Transfer;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.ExpiredException;
import org.branchgraph.client.Isolation;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Poll;
import org.branchgraph.pump.Moved;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Workers;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups in a repository, in a folder and on a real S3 server. */
class RepositoryTest {
  static final String THROUGH_COMMAND = "Chunks pass through this command";

  private static LocalCluster source;
  private static Database db;
  @TempDir private Path dir;

  @BeforeAll
  static void start() {
    source = SyncCommandsTest.oneNode();
    db = source.connect();
    put(db.branch("main"), "reach", 1);
  }

  @AfterAll
  static void stop() {
    db.close();
    source.close();
  }

  @Test
  void backupsOnAFaultyS3ServerAreIncrementalAndRestoreAndExpire() throws IOException {
    assumeTrue(S3Server.isInstalled(), "SeaweedFS's `weed` is not on the PATH");
    try (S3Server s3 = new S3Server(dir);
        LocalCluster heir = SyncCommandsTest.oneNode()) {
      List<Object> repo =
          List.of("--repo", "s3://lab/our graph", "--endpoint", s3.faultyEndpoint());
      Branch wet = db.branch("main").fork("on-s3");
      assertThat(progress(source, "backup", repo)).doesNotContain(THROUGH_COMMAND);
      put(wet, "dam", 2);
      String stamp = on(source, "backup", repo).get("stamp_text").asText();
      String saved = digest(source, "on-s3");
      put(wet, "dam", 3);
      on(source, "backup", repo, "--keep", "30d");
      assertThat(kinds(repo)).containsExactly("true", "false", "false");
      assertThat(Cli.json(flat("backup", "verify", repo)).get("ok").asBoolean()).isTrue();

      assertThat(failure(heir, "backup", repo)).contains("another cluster's backups");
      assertThat(progress(heir, "restore", repo, "--at", stamp)).doesNotContain(THROUGH_COMMAND);
      assertThat(digest(heir, "on-s3")).isEqualTo(saved);
      on(heir, "backup", repo, "--keep", "1ms");
      assertThat(kinds(repo)).containsExactly("true");
      assertThat(Cli.json(flat("backup", "verify", repo)).get("ok").asBoolean()).isTrue();

      try (ObjectStore store = ObjectStore.at("s3://lab", s3.endpoint())) {
        List<String> keys = IntStream.range(0, 1100).mapToObj(i -> "many/" + i).toList();
        Transfer.workers().forEach(keys, key -> store.put(key, new byte[1]));
        assertThat(store.list("many/")).map(ObjectStore.Listed::key).hasSameElementsAs(keys);
      }
      System.setProperty("aws.secretAccessKey", "wrong");
      assertThat(failure(source, "backup", repo)).contains("s3://lab/our graph/", "403");
    }
  }

  @Test
  void oneBranchComesBackIntoItsRunningClusterAndStillMerges() {
    List<Object> repo = List.of("--repo", dir.resolve("new/folder"));
    Branch trunk = db.branch("main").fork("trunk");
    Branch study = trunk.fork("study");
    put(study, "weir", 1);
    on(source, "tag", "create", "first", "--branch", "study");
    String tagged = digest(source, "study");
    put(study, "weir", 2);
    String last = digest(source, "study");
    on(source, "backup", repo);
    assertThat(failure(source, "restore", repo, "--branch", "study")).contains("--as");
    on(source, "restore", repo, "--branch", "study", "--at", "first", "--as", "study-then");
    assertThat(digest(source, "study-then")).isEqualTo(tagged);

    Instant beforeDeletion = Instant.now();
    db.deleteBranch("study");
    put(trunk, "reach", 7);
    on(source, "backup", repo);
    assertThat(failure(source, "restore", repo, "--branch", "study")).contains("an earlier one");
    for (String name : List.of("study", "study-again")) {
      on(source, "restore", repo, "--branch", "study", "--at", beforeDeletion, "--as", name);
      assertThat(digest(source, name)).isEqualTo(last);
    }

    assertThat(db.branches()).noneMatch(each -> each.name().startsWith("restoring"));
    on(source, "merge", "study", "--into", "trunk");
    put(db.branch("study"), "reach", 7);
    assertThat(digest(source, "trunk")).isEqualTo(digest(source, "study"));
  }

  @Test
  void aChainGoesOnlyOnceAllOfItIsOldAndAFailedBackupIsNeverListed() {
    Instant[] now = {Instant.now()};
    ObjectStore store = ObjectStore.at(dir.toString(), null);
    Repository repository = new Repository(store, Transfer.workers(), () -> now[0]);
    Pump pump = new Pump(db::call, Transfer.workers());
    assertThatThrownBy(
            () ->
                repository.backUp(
                    pump,
                    Instant.MIN,
                    moved -> {
                      throw new IllegalStateException("the command died");
                    }))
        .hasMessage("the command died");
    List<ObjectStore.Listed> abandoned = store.list("chunks/");
    assertThat(repository.list()).isEmpty();

    for (int kept : List.of(1, 2, 3, 4, 5, 6, 4, 5)) {
      Instant limit = now[0].minus(Duration.ofDays(3));
      repository.backUp(pump, limit.plusSeconds(1), moved -> {});
      repository.removeBefore(limit.minusSeconds(1));
      assertThat(repository.list()).hasSize(kept).first().matches(Backup::isFull);
      assertThat(repository.verify()).isEmpty();
      now[0] = now[0].plus(Duration.ofDays(1));
    }
    assertThat(store.list("chunks/")).doesNotContainAnyElementsOf(abandoned);
  }

  @Test
  void anInterruptedBackupIsFinishedAndThenBroughtUpToDate() {
    try (LocalCluster own = SyncCommandsTest.oneNode();
        LocalCluster heir = SyncCommandsTest.oneNode();
        Database large = own.connect()) {
      fill(large.branch("main"), 60);
      AtomicLong seconds = new AtomicLong(Instant.now().getEpochSecond());
      ObjectStore store = ObjectStore.at(dir.toString(), null);
      Repository repository =
          new Repository(
              store, Workers.threads(1), () -> Instant.ofEpochSecond(seconds.addAndGet(5)));
      Pump pump = new Pump(large::call, Workers.threads(1));
      Consumer<Moved> fuse = moved -> checkState(moved.bytes() < 40 << 20, "the command died");
      assertThatThrownBy(() -> repository.backUp(pump, Instant.MIN, fuse))
          .hasMessage("the command died");
      assertThat(repository.list()).isEmpty();
      store.delete(store.list("chunks/").getFirst().key());
      put(large.branch("main"), "later", 1);

      Moved moved = repository.backUp(pump, Instant.MIN, sofar -> {}).written().moved();

      assertThat(moved.bytes()).isLessThan(30 << 20);
      assertThat(repository.list()).map(Backup::isFull).containsExactly(true, false);
      assertThat(repository.verify()).isEmpty();
      assertThat(store.list("unfinished/")).isEmpty();
      assertThat(progress(heir, "restore", "--repo", dir)).doesNotContain(THROUGH_COMMAND);
      assertThat(digest(heir, "main")).isEqualTo(digest(own, "main"));
    }
  }

  @Test
  void anInterruptedBackupOfABranchThatIsErasedSinceGivesWayToANewOne() {
    try (LocalCluster own = SyncCommandsTest.oneNode();
        Database large = own.connect()) {
      fill(large.branch("main"), 20);
      put(large.branch("main").fork("doomed"), "weir", 1);
      AtomicLong seconds = new AtomicLong(Instant.now().getEpochSecond());
      Repository repository =
          new Repository(
              ObjectStore.at(dir.toString(), null),
              Workers.threads(1),
              () -> Instant.ofEpochSecond(seconds.addAndGet(5)));
      Pump pump = new Pump(large::call, Workers.threads(1));
      Consumer<Moved> fuse = moved -> checkState(moved.bytes() < 6 << 20, "the command died");
      assertThatThrownBy(() -> repository.backUp(pump, Instant.MIN, fuse))
          .hasMessage("the command died");

      CutRequest.Builder cut = CutRequest.newBuilder();
      SyncPlan plan = pump.planBackup(List.of("doomed"), 0);
      cut.addPiecesBuilder().setRun(plan.getWavesList().getLast().getRuns(0).getRun());
      large.deleteBranch("doomed");
      on(own, "branch", "purge", "doomed");
      on(own, "retention", "1s");
      ThrowingCallable read = () -> large.call(SyncSourceGrpc.getCutChunksMethod(), cut.build());
      assertThat(
              Poll.until(
                  Duration.ofMinutes(3), () -> catchThrowable(read) instanceof ExpiredException))
          .isTrue();
      on(own, "retention", "1h");

      repository.backUp(pump, Instant.MIN, sofar -> {});

      assertThat(repository.list()).map(Backup::isFull).containsExactly(true);
      assertThat(repository.verify()).isEmpty();
    }
  }

  @Test
  void aBackupIsNotListedIfAChunkThatWasReportedIsNotThere() {
    ObjectStore store = ObjectStore.at(dir.toString(), null);
    Repository repository = new Repository(store, Workers.threads(1), Instant::now);
    Pump pump = new Pump(db::call, Workers.threads(1));
    Consumer<Moved> lose = moved -> store.list("chunks/").forEach(each -> store.delete(each.key()));

    assertThatThrownBy(() -> repository.backUp(pump, Instant.MIN, lose))
        .hasMessageContaining("is missing");
    assertThat(repository.list()).isEmpty();

    repository.backUp(pump, Instant.MIN, moved -> {});
    assertThat(repository.list()).isNotEmpty();
    assertThat(repository.verify()).isEmpty();
  }

  @Test
  void aFolderThatOnlyTheCommandSeesIsServedByIt() throws IOException {
    // This path leads to the folder in this process alone.
    try (var _ = Files.newDirectoryStream(dir);
        Stream<Path> open = Files.list(Path.of("/proc/self/fd"))) {
      Files.createFile(dir.resolve("here"));
      Path own = open.filter(each -> Files.exists(each.resolve("here"))).findFirst().orElseThrow();
      List<Object> repo = List.of("--repo", own.resolve("backups"));

      assertThat(progress(source, "backup", repo)).contains(THROUGH_COMMAND, "does not see");
      assertThat(progress(source, "restore", repo, "--branch", "main", "--as", "unseen"))
          .contains(THROUGH_COMMAND);
    }
    assertThat(digest(source, "unseen")).isEqualTo(digest(source, "main"));
  }

  @Test
  void nodesWriteNoFileForAWriter() {
    Path config = dir.resolve("olga.json");
    on(source, "token", "create", "olga", "--role", "writer", "--out", config);
    Cli run = Cli.run("backup", "--repo", dir.resolve("backups"), "--config", config);
    assertThat(run.exitCode()).isZero();
    assertThat(run.err()).contains(THROUGH_COMMAND, "only for an admin");
  }

  /** With so many MiB that do not compress. */
  static void fill(Branch branch, int mebibytes) {
    Random random = new Random(1);
    byte[] content = new byte[128 << 10];
    for (int commit = 0; commit < mebibytes; commit++) {
      String prefix = "scan/" + commit + "/";
      branch.run(
          Isolation.WEAK,
          tx -> {
            for (int i = 0; i < 8; i++) {
              random.nextBytes(content);
              tx.put(prefix + i, "Scan", Map.of(), ByteString.copyFrom(content));
              tx.keep(prefix + i);
            }
            return null;
          });
    }
  }

  @Test
  void listAndVerifyTakeAConfigLikeTheBackupItself() {
    List<Object> repo = List.of("--repo", dir);
    on(source, "backup", repo);
    assertThat(on(source, "backup", "list", repo).get("backups")).hasSize(1);
    assertThat(on(source, "backup", "verify", repo).get("ok").asBoolean()).isTrue();
  }

  @Test
  void damageIsFoundAndNoBackupGoesOnFromAChainThatLacksAChunk() throws IOException {
    List<Object> repo = List.of("--repo", dir);
    assertThat(Cli.run(flat("backup", "verify", repo)).err()).contains("no whole backup");
    on(source, "backup", repo);
    String key = ObjectStore.at(dir.toString(), null).list("chunks/").getFirst().key();
    byte[] bytes = Files.readAllBytes(dir.resolve(key));
    bytes[bytes.length - 1] ^= 1;
    Files.write(dir.resolve(key), bytes);

    Cli verified = Cli.run(flat("backup", "verify", repo));
    assertThat(verified.exitCode()).isOne();
    assertThat(verified.out()).contains(key + " is damaged");
    Files.delete(dir.resolve(key));
    assertThat(Cli.run(flat("backup", "verify", repo)).out()).contains(key + " is missing");
    on(source, "backup", repo);
    assertThat(kinds(repo)).containsExactly("true", "true");
  }

  @Test
  void aRestoreDoesNotPassOverABackupWhoseChainHasAGap() {
    List<Object> repo = List.of("--repo", dir);
    List<String> stamps =
        Stream.generate(() -> on(source, "backup", repo).get("stamp_text").asText())
            .limit(3)
            .toList();
    ObjectStore store = ObjectStore.at(dir.toString(), null);
    store.list("indexes/").stream()
        .map(ObjectStore.Listed::key)
        .filter(key -> key.startsWith("indexes/" + stamps.get(1)))
        .forEach(store::delete);

    assertThat(failure(source, "restore", repo, "--branch", "main", "--as", "gap"))
        .contains(stamps.getLast(), "is missing");
    on(source, "restore", repo, "--branch", "main", "--as", "gap", "--at", stamps.getFirst());
  }

  @Test
  void aDrillThatBacksUpFirstIsNotWhatARestoreGives() {
    List<Object> repo = List.of("--repo", dir);
    try (LocalCluster drill = SyncCommandsTest.oneNode();
        Database drilled = drill.connect()) {
      String real = on(source, "backup", repo).get("stamp_text").asText();
      on(drill, "restore", repo);
      Instant afterIt = Instant.now();
      put(drilled.branch("main"), "trial", 1);
      String trial = on(drill, "backup", repo).get("stamp_text").asText();
      assertThat(failure(source, "backup", repo)).contains("--take-over");

      assertThat(failure(drill, "restore", repo, "--branch", "main", "--as", "any"))
          .contains(real, trial);
      on(drill, "restore", repo, "--branch", "main", "--as", "named", "--at", trial);
      assertThat(digest(drill, "named")).isEqualTo(digest(drill, "main"));
      assertThat(progress(drill, "backup", repo)).contains("--take-over");
      ObjectStore store = ObjectStore.at(dir.toString(), null);
      assertThat(new Repository(store, Transfer.workers(), Instant::now).removeBefore(afterIt))
          .isEmpty();

      on(source, "backup", repo, "--take-over");
      on(drill, "restore", repo, "--branch", "main", "--as", "any");
      assertThat(digest(drill, "any")).isEqualTo(digest(source, "main"));
    }
  }

  @Test
  void whatAFailedBackupHasLeftGoesEvenIfTheNextOneFailsToo() throws IOException {
    ObjectStore store = ObjectStore.at(dir.toString(), null);
    Pump pump = new Pump(db::call, Workers.threads(1));
    Consumer<Moved> fuse = moved -> checkState(moved.chunks() == 0, "no room");
    assertThatThrownBy(
            () ->
                new Repository(store, Workers.threads(1), Instant::now)
                    .backUp(pump, Instant.MIN, fuse))
        .hasMessage("no room");
    List<String> left = store.list("chunks/").stream().map(ObjectStore.Listed::key).toList();
    for (String key : left) {
      Files.setLastModifiedTime(dir.resolve(key), FileTime.fromMillis(0));
    }

    Files.createFile(dir.resolve("indexes"));
    failure(source, "backup", "--repo", dir, "--keep", "30d");
    assertThat(store.list("chunks/"))
        .map(ObjectStore.Listed::key)
        .doesNotContainAnyElementsOf(left);
  }

  /** For each backup, whether it is full. */
  private static List<String> kinds(List<Object> repo) {
    return Cli.json(flat("backup", "list", repo)).get("backups").findValuesAsText("full");
  }

  private static void put(Branch branch, String id, int level) {
    branch.run(
        Isolation.STRONG,
        tx -> {
          tx.put(id, "Thing", Map.of("level", level), ByteString.EMPTY);
          tx.keep(id);
          return null;
        });
  }

  private static String digest(LocalCluster cluster, String branch) {
    return on(cluster, "digest", "--branch", branch).get("digest").asText();
  }

  private static JsonNode on(LocalCluster cluster, Object... arguments) {
    return Cli.json(flat(List.of(flat(arguments)), "--config", cluster.clientConfig()));
  }

  private static String progress(LocalCluster cluster, Object... arguments) {
    Cli run = Cli.run(flat(List.of(flat(arguments)), "--config", cluster.clientConfig()));
    assertThat(run.exitCode()).as(run.err()).isZero();
    return run.err();
  }

  private static String failure(LocalCluster cluster, Object... arguments) {
    Cli run = Cli.run(flat(List.of(flat(arguments)), "--config", cluster.clientConfig()));
    assertThat(run.exitCode()).isNotZero();
    return run.err();
  }

  private static Object[] flat(Object... arguments) {
    return Stream.of(arguments)
        .flatMap(each -> each instanceof List<?> list ? list.stream() : Stream.of(each))
        .toArray();
  }
}
