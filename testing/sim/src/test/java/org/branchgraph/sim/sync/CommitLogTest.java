package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.branchgraph.api.Begin;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.LogPage;
import org.branchgraph.api.LogRequest;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** A branch's log has each of its commits once, in the order of their stamps. */
class CommitLogTest {
  @Test
  void itListsRandomCommitsWithTheirChangesAcrossShardsAndSplits() {
    Site.play(
        6,
        site -> {
          var commits = new Commits(site);
          long start = site.scramble("main", 10, true);
          site.branch("main").fork("wet");
          Map<String, List<Long>> made =
              Map.of("main", new ArrayList<>(), "wet", new ArrayList<>());
          for (int i = 0; i < 30; i++) {
            String name = site.world.pick(List.of("main", "wet"));
            site.scramble(name, 3);
            made.get(name).addFirst(set(site, name, i));
            site.world.sleep(site.world.pick(List.of(0, 0, 1500)));
            if (i % 10 == 5) {
              site.cluster.splitAt(
                  Keys.firstPosition(site.branch(name).id())
                      + site.world.random().nextLong(1, 1L << 32));
            }
          }
          for (String name : List.of("main", "wet")) {
            List<Long> stamps = commits.stamps(Commits.of(name).setSince(start));
            assertThat(stamps)
                .isSortedAccordingTo(Comparator.reverseOrder())
                .doesNotHaveDuplicates()
                .containsSubsequence(made.get(name));
            assertThat(
                    commits.stamps(
                        Commits.of(name).setSince(stamps.get(5)).setUntil(stamps.get(2))))
                .isEqualTo(stamps.subList(2, 5));
            String id = site.world.pick(Site.IDS);
            List<Long> ofEntity = commits.stamps(Commits.of(name).setSince(start).setId(id));
            assertThat(ofEntity)
                .isSubsetOf(stamps)
                .doesNotHaveDuplicates()
                .doesNotContainAnyElementsOf(made.get(name));
            long before = start;
            for (long stamp : stamps.reversed()) {
              // Had the log left a commit out, this would have its changes too.
              DiffPage expected = commits.diff(name, before, stamp);
              assertThat(commits.get(name, stamp).getChanges()).isEqualTo(expected);
              assertThat(!changes(expected, id) || ofEntity.contains(stamp)).isTrue();
              before = stamp;
            }
          }
          assertThat(commits.get("wet", start)).isEqualTo(commits.get("main", start));
          assertThat(ClientError.codeOf(() -> commits.get("wet", made.get("main").getFirst())))
              .isEqualTo(ErrorCode.NOT_FOUND);
        });
  }

  @Test
  void aWatcherSeesEveryCommitOnceAndWholeUnderFaults() {
    Site.play(
        8,
        site -> {
          long start = site.populate("main", "r", 8);
          SimBranch main = site.branch("main");
          Nemesis nemesis = Nemesis.start(site.cluster, Nemesis.someFaults(site.world), 2500);
          SortedSet<Long> acknowledged = new TreeSet<>();
          long end = site.world.millis() + 15_000;
          Runnable writer =
              () -> {
                while (site.world.millis() < end) {
                  int first = site.world.random().nextInt(7);
                  Map<String, Object> props = Map.of("flow", site.world.random().nextLong());
                  acknowledged.add(
                      main.write(
                          tx -> List.of(first, first + 1).forEach(i -> tx.set("r" + i, props))));
                  site.world.sleep(100);
                }
              };
          var writers = Stream.generate(() -> site.world.start(writer)).limit(3).toList();
          List<CommitInfo> seen = new ArrayList<>();
          LogRequest rest =
              follow(site, Commits.of("main").setSince(start).setFollow(true).build(), end, seen);
          nemesis.stop();
          Promise.awaitAll(writers);
          follow(site, rest, site.world.millis() + 15_000, seen);

          assertThat(seen)
              .isNotEmpty()
              .allMatch(commit -> commit.getChanges().getEntitiesCount() == 2)
              .extracting(CommitInfo::getStamp)
              .containsExactlyElementsOf(acknowledged);
        });
  }

  @Test
  void itHasMessagesAndAuthorsAlsoOfMergesOfAnySize() {
    Site.play(
        2,
        site -> {
          var commits = new Commits(site);
          SimTransaction tx =
              site.branch("main").fork("wet").begin(Begin.newBuilder().setMessage("A wet year"));
          tx.set("root", Map.of("rain", 2));
          tx.commit();
          site.populate("wet", "r", 5);
          long before = site.branch("main").latestStamp();
          new Merges(site).merge("wet", "main");

          List<CommitInfo> own = commits.log(Commits.of("wet"));
          assertThat(own).extracting(CommitInfo::getMessage).containsExactly("", "A wet year");
          String author = own.getFirst().getAuthor();
          assertThat(author).isNotEmpty();
          assertThat(commits.log(Commits.of("main").setSince(before).setAuthor(author)))
              .extracting(CommitInfo::getMessage)
              .containsExactly("Merge wet");
          assertThat(commits.log(Commits.of("main").setAuthor("nobody"))).isEmpty();
          SimTransaction wordy =
              site.branch("wet").begin(Begin.newBuilder().setMessage("x".repeat(4097)));
          wordy.set("root", Map.of("rain", 3));
          assertThat(ClientError.codeOf(wordy::commit)).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        });
  }

  @Test
  void itHasTheCollectorsSweepsAndEndsAtRetention() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withRetention(20_000));
          var commits = new Commits(site);
          long made = site.branch("main").write(tx -> tx.create("litter", "", Map.of()));
          while (site.graph("main").entities().containsKey("litter")) {
            world.sleep(5000);
            site.client.collect(false);
          }

          CommitInfo sweep = Iterables.getOnlyElement(commits.log(Commits.of("main")));
          assertThat(sweep.getAuthor()).isEmpty();
          assertThat(commits.get("main", sweep.getStamp()).getChanges().getEntities(0).hasAfter())
              .isFalse();
          assertThat(
                  ClientError.codeOf(
                      () ->
                          commits.page(
                              Commits.of("main").setSince(made - 1).setFollow(true).build())))
              .isEqualTo(ErrorCode.EXPIRED);
        });
  }

  @Test
  void itFindsCommitsThatLieHoursApart() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1));
          site.branch("main").fork("wet");
          List<Long> made = new ArrayList<>();
          for (int i = 0; i < 4; i++) {
            made.addFirst(set(site, "wet", i));
            world.sleep(i * 20 * 60_000L);
          }
          assertThat(new Commits(site).stamps(Commits.of("wet"))).isEqualTo(made);
        });
  }

  @Test
  void theDiffOfOneCommitToALargeLayerIsWhole() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withShards(1, 1));
          site.populate("main", "r", 5000);
          var commits = new Commits(site);
          for (long stamp : Stream.generate(() -> site.scramble("main", 8)).limit(10).toList()) {
            // Only the first takes its keys from the log.
            assertThat(commits.diff("main", stamp - 1, stamp))
                .isEqualTo(commits.diff("main", stamp - 2, stamp));
          }
        });
  }

  @Test
  void aWatchGivesUpOnALargeEntityAtItsFirstPageAndGoesOn() {
    Site.play(
        2,
        site -> {
          String text = "x".repeat(1_500_000);
          site.branch("main")
              .write(tx -> tx.create("gauge", "Gauge", Map.of("a", text, "b", text, "c", text)));
          long since = set(site, "main", 0);
          for (int i = 0; i < 18; i++) {
            int reading = i;
            site.branch("main").write(tx -> tx.set("gauge", Map.of("q", reading)));
          }
          set(site, "main", 1);
          site.world.sleep(2000);
          List<CommitInfo> seen = new ArrayList<>();
          LogRequest watch = Commits.of("main").setSince(since).setFollow(true).build();
          Promise<Done> watching =
              site.world.start(() -> follow(site, watch, site.world.millis() + 3000, seen));
          long most = 0;
          for (; !watching.isDone(); site.world.sleep(1)) {
            for (SimNode node : site.cluster.nodes()) {
              most = Math.max(most, node.gateway().heap().heldBytes());
            }
          }
          assertThat(seen)
              .hasSize(19)
              .filteredOn(CommitInfo::hasChanges)
              .containsExactly(seen.getLast());
          assertThat(most)
              .as("the most memory in use")
              .isLessThanOrEqualTo(5L * Pages.COPIES * 3 * text.length());
        });
  }

  @Test
  void aMirrorsLogHasItsSyncs() {
    Pair.play(
        1,
        pair -> {
          List<Long> syncs = new ArrayList<>();
          for (int i = 0; i < 3; i++) {
            set(pair.source, "main", i);
            pair.sync(0, "main");
            syncs.add(pair.target.branch("origin/main").latestStamp());
          }
          var commits = new Commits(pair.target);
          List<CommitInfo> log = commits.log(Commits.of("origin/main")).reversed();
          assertThat(log).extracting(CommitInfo::getStamp).isEqualTo(syncs.subList(1, 3));
          assertThat(log).extracting(CommitInfo::getStampBefore).isEqualTo(syncs.subList(0, 2));
          LogRequest watch =
              Commits.of("origin/main").setSince(syncs.getFirst()).setFollow(true).build();
          assertThat(commits.page(watch).getCommitsList()).isEqualTo(log);
        });
  }

  private static LogRequest follow(
      Site site, LogRequest from, long untilMillis, List<CommitInfo> seen) {
    LogRequest rest = from;
    while (site.world.millis() < untilMillis) {
      try {
        LogPage page = new Commits(site).page(rest);
        seen.addAll(page.getCommitsList());
        rest = page.getRest();
      } catch (ClientError error) {
        assertThat(error.code()).as("%s", error).isEqualTo(ErrorCode.UNAVAILABLE);
      }
    }
    return rest;
  }

  private static long set(Site site, String branch, int value) {
    return site.branch(branch).write(tx -> tx.set("root", Map.of("step", value)));
  }

  private static boolean changes(DiffPage page, String id) {
    return page.getEntitiesList().stream().anyMatch(each -> each.getId().equals(id))
        || page.getLinksList().stream()
            .anyMatch(
                each ->
                    (each.hasAfter() ? each.getAfter() : each.getBefore()).getSource().equals(id));
  }
}
