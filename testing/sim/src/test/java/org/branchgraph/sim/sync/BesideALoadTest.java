package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.sync.KeptStampTest.keptStamp;
import static org.branchgraph.sim.sync.KeptStampTest.reviveWithout;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.LoadState;
import org.branchgraph.api.Manifest;
import org.branchgraph.pump.BulkLoad;
import org.branchgraph.pump.LoadSpool;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.control.Admin;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;

/** An open load holds its own branch, and all other branches are as they would be without it. */
class BesideALoadTest {
  private static final SimSpec SPEC =
      SimSpec.of(3).withShards(2, 1).withRules(rules -> rules.setBalance(false));

  @Test
  void aRevivalKeepsWhatTheSurvivorHasOfOtherForksOnTheShard() {
    withAndWithoutALoadOn(
        "spare",
        (site, open) -> {
          Names names = new Names(site);
          AtomicLong last = new AtomicLong();
          List<Graph> work = new ArrayList<>();
          reviveWithout(
              site,
              shard -> false,
              () -> {
                open.run();
                site.populate("main", "news", 1);
                names.rebase("wet");
                last.set(site.populate("wet", "weir", 1));
                site.tag("wet", "work", 0);
                work.add(site.graph("wet"));
              });

          assertThat(keptStamp(site, "wet")).isGreaterThanOrEqualTo(last.get());
          Admin.at(site.cluster).accept("*");
          assertThat(site.graph("wet")).isEqualTo(work.getFirst());
        });
  }

  @Test
  void statusReportsNoLag() {
    withAndWithoutALoadOn(
        "spare",
        (site, open) -> {
          open.run();
          site.world.sleep(10_000);

          assertThat(site.cluster.status().getShardsList())
              .allSatisfy(shard -> assertThat(shard.getLagMillis()).isLessThan(5000));
        });
  }

  @Test
  void everyBackupHasAStampAboveItsCommits() {
    for (String loading : List.of("main", "spare")) {
      withAndWithoutALoadOn(
          loading,
          (site, open) -> {
            open.run();
            List<ByteString> chunks = new ArrayList<>();
            List<Manifest> chain = new ArrayList<>();
            for (int i = 0; i < 3; i++) {
              long commit = site.populate("wet", "weir" + i, 1);
              long since = chain.isEmpty() ? 0 : chain.getLast().getStamp();
              chain.add(backUp(site, "*", since, chunks));
              assertThat(chain.getLast().getStamp()).isGreaterThanOrEqualTo(commit);
            }

            Site heir = new Site(site.world, SPEC.named("heir"));
            heir.restore(chunks, chain);
            assertThat(heir.graph("wet")).isEqualTo(site.graph("wet"));
            assertThat(heir.graph(loading).entities()).containsOnlyKeys("root");
          });
    }
  }

  @Test
  void backupsOfTheLoadingBranchAloneLackTheLoadUntilItHasCommitted() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SPEC);
          BulkLoad load = LoadByFilesTest.begin(site);
          List<LoadSpool> rows = LoadByFilesTest.spool(LoadByFilesTest.rows(world), 1);
          LoadByFilesTest.send(site, load, rows.getFirst());
          List<ByteString> chunks = new ArrayList<>();
          Manifest first = backUp(site, "main", 0, chunks);
          Manifest second = backUp(site, "main", first.getStamp(), chunks);
          Site early = new Site(world, SPEC.named("early"));
          early.restore(chunks, List.of(first, second));
          assertThat(early.graph("main").entities()).containsOnlyKeys("root");

          LoadByFilesTest.committed(LoadByFilesTest.commit(load, rows));
          Manifest third = backUp(site, "main", second.getStamp(), chunks);

          Site late = new Site(world, SPEC.named("late"));
          late.restore(chunks, List.of(first, second, third));
          assertThat(late.graph("main")).isEqualTo(site.graph("main"));
        });
  }

  @Test
  void noTagLiesAboveALoadThatIsUndecided() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SPEC);
          long before = site.branch("main").latestStamp();
          LoadByFilesTest.begin(site);

          assertThat(ClientError.codeOf(() -> site.tag("main", "late", 0)))
              .isEqualTo(ErrorCode.UNAVAILABLE);
          site.tag("main", "early", before);
          assertThat(backUp(site, "*", 0, new ArrayList<>()).getBranches(0).getPinsList())
              .extracting(Manifest.Pin::getStamp)
              .containsExactly(before);
        });
  }

  private static Manifest backUp(Site site, String glob, long since, List<ByteString> chunks) {
    return new Pump(site.client.remote(), site.workers)
        .backup(List.of(glob), since, moved -> {}, (wave, chunk) -> chunks.add(chunk.bytes()))
        .manifest();
  }

  /** The script is given what opens the load, or in the twin does nothing. */
  private static void withAndWithoutALoadOn(String branch, BiConsumer<Site, Runnable> script) {
    for (boolean loads : List.of(false, true)) {
      Seeds.run(
          2,
          world -> {
            Site site = new Site(world, SPEC);
            site.branch("main").fork("spare");
            site.branch("main").fork("wet");
            site.populate("wet", "dam", 1);
            AtomicBoolean opened = new AtomicBoolean();
            script.accept(site, () -> opened.set(loads && opens(site, branch)));
            assertThat(opened.get()).isEqualTo(loads);
          });
    }
  }

  private static boolean opens(Site site, String branch) {
    return new BulkLoad(site.client.remote(), branch, "job").beginAnew("survey").getPhase()
        == LoadState.Phase.OPEN;
  }
}
