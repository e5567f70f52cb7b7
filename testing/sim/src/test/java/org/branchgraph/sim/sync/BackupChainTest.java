package org.branchgraph.sim.sync;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Tag;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.pump.Moved;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Restore;
import org.branchgraph.pump.StoredChunk;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * Every backup that succeeds restores, with its tags, to exactly the state that it was taken of.
 */
class BackupChainTest {
  private static final List<String> NAMES = List.of("wet-1", "wet-2", "dry", "x".repeat(512));
  private static final long MONTH_MILLIS = Duration.ofDays(30).toMillis();

  /** A branch as its readers see it. */
  private record State(Graph graph, Map<String, Graph> tags) {}

  /**
   * A backup, and the branches that it stands for together with those that it is restored with.
   *
   * @param after the stamp of the last of those, or 0
   */
  private record Backup(
      Manifest manifest, long after, List<ByteString> chunks, Map<String, State> states) {}

  @Test
  void anyBackupOfARandomHistoryRestoresToItsOwnState() {
    playRandomHistories(false);
  }

  @Test
  void backupsThatDoNotGoOnFromEachOtherRestoreTogether() {
    playRandomHistories(true);
  }

  private static void playRandomHistories(boolean breaksChains) {
    Seeds.run(
        40,
        world -> {
          Home home = new Home(world);
          home.breaksChains = breaksChains;
          assertThatCode(
                  () -> {
                    for (int step = 0; step < 60; step++) {
                      home.takeRandomStep();
                    }
                    home.backUp(
                        home.backups.isEmpty() ? 0 : home.lastStamp(), breaksChains ? "main" : "*");
                    home.restoreAfterFailures(home.backups.getLast(), "last");
                    home.restoreAfterFailures(world.pick(home.backups), "any");
                  })
              .as(home.steps::toString)
              .doesNotThrowAnyException();
        });
  }

  @Test
  void tagOnAnOlderStampSendsAgainOnlyWhatFollowsTheBackupBeforeIt() {
    Seeds.run(
        2,
        world -> {
          Home home = new Home(world);
          home.site.populate("main", "r", 200);
          home.backUp(0, "*");
          long calibrated = home.site.populate("main", "gauge", 1);
          home.site.remove("main", "gauge0");
          home.backUp(home.lastStamp(), "*");
          home.tag("main", calibrated);

          assertThat(home.backUp(home.lastStamp(), "*").records()).isBetween(1L, 10L);
          assertThat(home.backUp(home.lastStamp(), "*").records()).isZero();
          home.restoreAfterFailures(home.backups.getLast(), "new");
        });
  }

  @Test
  void partnerWorksOnAMirrorOfAClusterWhoseClockWasOnceAheadAndAgesNothing() {
    Seeds.run(
        3,
        world -> {
          Home home = new Home(world);
          home.backUp(0, "*");
          Backup early = home.backups.getLast();
          home.startOnAClockThatIsAhead();
          home.site.populate("main", "r", 2);
          Site lab = new Site(world, SimSpec.of(3).named("lab"));
          long before = lab.populate("main", "own", 1);
          lab.remove("main", "own0");
          sync(home.site, lab, false);

          lab.branch("origin/main").forkWithLeap("study");
          lab.remove("study", "r0");
          assertThat(lab.graph("study").live()).contains("r1").doesNotContain("r0");
          lab.client.collect(false);
          assertThat(lab.branch("main").at(before).get("own0")).isNotNull();

          Site heir = home.restoreAfterFailures(early, "heir");
          heir.populate("main", "since", 1);
          Graph ahead = lab.graph("origin/main");
          assertThatThrownBy(() -> sync(heir, lab, false)).hasMessageContaining("--take-over");
          assertThat(lab.graph("origin/main")).isEqualTo(ahead);
          sync(heir, lab, true);
          assertThat(lab.graph("origin/main")).isEqualTo(heir.graph("main"));
          heir.populate("main", "later", 1);
          sync(heir, lab, false);
          assertThat(lab.graph("origin/main")).isEqualTo(heir.graph("main"));
        });
  }

  private static void sync(Site from, Site to, boolean takeOver) {
    new Pump(from.client.remote(), from.workers, takeOver)
        .sync(to.client.remote(), "", List.of("main"), 0, moved -> {});
  }

  /** The cluster that is backed up. */
  private static final class Home {
    final World world;
    final Site site;
    final List<String> steps = new ArrayList<>();
    final List<Backup> backups = new ArrayList<>();
    final List<Long> stamps = new ArrayList<>();

    /** Whether some backups are made whole, and yet restored with the earlier ones. */
    boolean breaksChains;

    Home(World world) {
      this.world = world;
      site = new Site(world, SimSpec.of(world.chance(0.7) ? 1 : 3).withRetention(20_000));
      stamps.add(site.scramble("main", 10));
    }

    void takeRandomStep() {
      String branch = world.pick(site.branchNames());
      String name = world.pick(NAMES);
      long past = world.chance(0.5) ? 0 : world.pick(stamps.reversed().stream().limit(8).toList());
      switch (world.random().nextInt(16)) {
        case 0, 1, 2, 3 -> attempt("edit", branch, () -> stamps.add(site.scramble(branch, 4)));
        case 4, 5 -> attempt("fork " + past, branch, () -> site.branch(branch).forkAt(name, past));
        case 6, 7 -> attempt("tag " + past, branch, () -> tag(branch, past));
        case 8 -> attempt("delete", name, () -> site.client.deleteBranch(name));
        case 9 -> attempt("undelete", name, () -> undelete(name));
        case 10 -> attempt("untag", branch, () -> untag(branch));
        case 11 -> attempt("wait", "", this::letTimePass);
        default -> backUpAtRandom(branch);
      }
    }

    /** Many a random step is not possible, and is refused. */
    private void attempt(String what, String branch, Runnable step) {
      try {
        step.run();
        steps.add(what + " " + branch.substring(0, Math.min(5, branch.length())));
      } catch (ClientError refusal) {
        assertThat(refusal.code())
            .isIn(ErrorCode.NOT_FOUND, ErrorCode.ALREADY_EXISTS, ErrorCode.EXPIRED);
      }
    }

    private void letTimePass() {
      if (world.chance(0.2)) {
        startOnAClockThatIsAhead();
      } else {
        world.sleep(world.random().nextLong(30_000));
        site.client.collect(false);
      }
    }

    void startOnAClockThatIsAhead() {
      site.restartWithClockError(MONTH_MILLIS);
      site.restartWithClockError(0);
    }

    void tag(String branch, long stamp) {
      Tag.Builder tag = Tag.newBuilder().setBranch(branch).setName("t" + steps.size());
      site.client.call(BranchesGrpc.getCreateTagMethod(), tag.setStamp(stamp).build());
    }

    private void untag(String branch) {
      tags(site, branch).stream()
          .limit(1)
          .forEach(tag -> site.client.call(BranchesGrpc.getDeleteTagMethod(), tag));
    }

    private void undelete(String name) {
      site.client.call(
          BranchesGrpc.getUndeleteBranchMethod(), BranchName.newBuilder().setName(name).build());
    }

    private void backUpAtRandom(String branch) {
      long since = backups.isEmpty() || world.chance(0.1) ? 0 : lastStamp();
      if (since != 0 && world.chance(0.2)) {
        since = world.pick(backups).manifest().getStamp();
      }
      String pattern =
          world.pick(
              List.of(
                  "*", breaksChains ? branch : "*", breaksChains ? branch : "*", "[mw]*", branch));
      if (world.chance(0.1)) {
        steps.add("unfinished backup");
        Throwable unused =
            catchThrowable(() -> pump().backup(List.of("*"), 0, fuse(1), (w, c) -> {}));
      }
      Moved unused = backUp(since, pattern);
    }

    long lastStamp() {
      return backups.getLast().manifest().getStamp();
    }

    Moved backUp(long after, String pattern) {
      long since = breaksChains && world.chance(0.6) ? 0 : after;
      List<ByteString> chunks = new ArrayList<>();
      Pump.Backup made =
          pump().backup(List.of(pattern), since, m -> {}, (wave, c) -> chunks.add(c.bytes()));
      Manifest manifest = made.manifest();
      steps.add("backup %.5s since %d at %d".formatted(pattern, since, manifest.getStamp()));
      assertThat(manifest.getSince()).isEqualTo(since);
      Map<String, State> states = new TreeMap<>(after == 0 ? Map.of() : backupAt(after).states());
      String names = pattern.replace("*", ".*");
      states.keySet().removeIf(name -> name.matches(names));
      for (String name : site.branchNames()) {
        if (name.matches(names)) {
          states.put(name, state(site, name, manifest.getStamp()));
        }
      }
      backups.add(new Backup(manifest, after, chunks, states));
      return made.written().moved();
    }

    /** First there may be attempts that are interrupted or lack a chunk, also of other backups. */
    Site restoreAfterFailures(Backup backup, String name) {
      Site fresh = new Site(world, SimSpec.of(world.chance(0.7) ? 1 : 3).named(name));
      for (Backup tried : List.of(world.pick(backups), backups.getLast(), backup)) {
        List<StoredChunk> chunks = chunksOf(tried);
        if (world.chance(0.5)) {
          steps.add("interrupted restore of " + tried.manifest().getStamp());
          assertThat(catchThrowable(() -> restore(fresh, tried, chunks, fuse(1))))
              .hasMessage("the command died");
        } else if (!tried.chunks().isEmpty() && tried == backup && world.chance(0.5)) {
          chunks.removeFirst();
          Throwable refusal = catchThrowable(() -> restore(fresh, tried, chunks, moved -> {}));
          if (refusal == null) {
            return checked(fresh, backup);
          }
          assertThat(refusal).hasMessageContaining("not whole");
        }
      }
      steps.add("restore " + backup.manifest().getStamp());
      restore(fresh, backup, chunksOf(backup), moved -> {});
      return checked(fresh, backup);
    }

    private static Site checked(Site fresh, Backup backup) {
      Map<String, State> found = new TreeMap<>();
      fresh.branchNames().forEach(branch -> found.put(branch, state(fresh, branch, 0)));
      if (!backup.states().containsKey("main")) {
        assertThat(requireNonNull(found.remove("main")).graph().live()).containsExactly("root");
      }
      assertThat(found).isEqualTo(backup.states());
      assertOneLayerForEachBranch(fresh.cluster.node(0).gateway().catalog().view());
      found.keySet().forEach(branch -> fresh.populate(branch, "after", 1));
      fresh.assertSound();
      return fresh;
    }

    /** Its later stamps may lie in a fork of that layer. */
    private static void assertOneLayerForEachBranch(CatalogView catalog) {
      assertThat(
              catalog
                  .branches()
                  .filter(each -> !each.getMirror() && each.hasDescent())
                  .filter(each -> each.getForkedAt() == each.getDescent().getOwn(0).getAfter())
                  .map(each -> each.getDescent().getOwn(0)))
          .doesNotHaveDuplicates();
    }

    private void restore(
        Site fresh, Backup backup, List<StoredChunk> chunks, Consumer<Moved> progress) {
      List<Manifest> manifests = chain(backup).stream().map(Backup::manifest).toList();
      Restore.Result result =
          new Restore(chunks, manifests).into(fresh.client.remote(), fresh.workers, progress);
      assertThat(result.restored().getLostTagsList()).isEmpty();
    }

    private List<StoredChunk> chunksOf(Backup backup) {
      List<StoredChunk> chunks = new ArrayList<>();
      chain(backup).forEach(each -> each.chunks().forEach(c -> chunks.add(StoredChunk.of(c))));
      Collections.shuffle(chunks, world.random());
      return chunks;
    }

    private List<Backup> chain(Backup last) {
      List<Backup> chain = new ArrayList<>(List.of(last));
      while (chain.getLast().after() != 0) {
        chain.add(backupAt(chain.getLast().after()));
      }
      return chain;
    }

    private Backup backupAt(long stamp) {
      return backups.stream().filter(b -> b.manifest().getStamp() == stamp).findAny().orElseThrow();
    }

    private Pump pump() {
      return new Pump(site.client.remote(), site.workers);
    }

    private static Consumer<Moved> fuse(int chunks) {
      return moved -> {
        if (moved.chunks() >= chunks) {
          throw new IllegalStateException("the command died");
        }
      };
    }

    private static State state(Site site, String branch, long stamp) {
      Map<String, Graph> tagged = new TreeMap<>();
      for (Tag tag : tags(site, branch)) {
        tagged.put(tag.getName() + "@" + tag.getStamp(), graphAt(site, branch, tag.getStamp()));
      }
      return new State(stamp == 0 ? site.graph(branch) : graphAt(site, branch, stamp), tagged);
    }

    private static Graph graphAt(Site site, String branch, long stamp) {
      var tx = site.branch(branch).at(stamp);
      Graph graph = Site.graph(tx);
      tx.rollback();
      return graph;
    }

    private static List<Tag> tags(Site site, String branch) {
      BranchName name = BranchName.newBuilder().setName(branch).build();
      return site.client.call(BranchesGrpc.getListTagsMethod(), name).getTagsList();
    }
  }
}
