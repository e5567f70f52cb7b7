package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.sync.Colleagues.ADMIN;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.CommitRange;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Selection;
import org.branchgraph.api.Snapshot;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.world.World;
import org.branchgraph.testing.KnownIssue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Differences from the base, merges of earlier snapshots, and the authors of merges. In the model a
 * snapshot is a set of commits, each of which has created one entity.
 */
class ReviewTest {
  private static final List<String> FORKS = List.of("a", "b", "c");

  /** A pick has the entity and the author of its original. */
  private record Work(String entity, String author, long stamp, @Nullable Work original) {}

  private record State(long stamp, Set<Work> works) {}

  @Test
  void aMergeBringsWhatWasReviewedAndNamesItsAuthors() {
    Pair.play(6, pair -> new Play(pair).run());
  }

  private static final class Play {
    private final Pair pair;
    private final World world;
    private final Site site;
    private final Colleagues team;
    private final Map<String, List<State>> states = new TreeMap<>();
    private final Map<String, List<Work>> ownWorks = new HashMap<>();
    private final List<List<Object>> mergesIntoMain = new ArrayList<>();
    private int entities;

    Play(Pair pair) {
      this.pair = pair;
      world = pair.world;
      site = pair.source;
      team = new Colleagues(site);
      states.put("main", new ArrayList<>());
      record("main", site.branch("main").latestStamp(), Set.of());
    }

    void run() {
      team.beginFaults();
      for (int i = 0; i < 50; i++) {
        step();
      }
      team.endFaults();
      states.keySet().stream().filter(FORKS::contains).forEach(team::delete);
      pair.sync(3, "main");
      assertThat(mergesIn(site, "main")).containsAll(mergesIntoMain);
      List<List<Object>> all = mergesIn(site, "main");
      assertThat(mergesIn(pair.target, "origin/main")).isEqualTo(all);
      assertThat(mergesIn(site.restoredAs("heir"), "main")).isEqualTo(all);
    }

    private void step() {
      String fork = world.pick(FORKS);
      String user = world.pick(Colleagues.NAMES);
      String one = world.pick(List.copyOf(states.keySet()));
      String other = world.pick(List.of("main", world.pick(List.copyOf(states.keySet()))));
      int choice = world.random().nextInt(20);
      if (!states.containsKey(fork)) {
        team.fork(user, "main", fork, Map.of());
        states.put(fork, new ArrayList<>());
        ownWorks.remove(fork);
        record(fork, team.branch(user, fork).info().getForkedAt(), now("main"));
      } else if (choice < 8 || one.equals(other)) {
        edit(user, one);
      } else if (choice < 15) {
        merge(user, one, other);
      } else if (choice == 15 && ownWorks.containsKey(one)) {
        pick(user, one, other);
      } else if (choice == 16) {
        long stamp = team.merge(ADMIN, team.request(fork, fork).setRebaseAt(0)).getStamp();
        record(fork, stamp, Sets.union(now(fork), now("main")));
      } else if (choice == 17) {
        team.delete(fork);
        states.remove(fork);
      } else if (choice == 18) {
        team.patiently(() -> pair.sync(3, "main"));
      } else {
        team.patiently(() -> site.client.collect(false));
      }
    }

    private Set<Work> now(String branch) {
      return states.get(branch).getLast().works();
    }

    private void record(String branch, long stamp, Set<Work> works) {
      states.get(branch).add(new State(stamp, Set.copyOf(works)));
      assertThat(team.patiently(() -> site.graph(branch)).entities().keySet())
          .as(branch)
          .containsExactlyInAnyOrderElementsOf(Sets.union(entitiesOf(works), Set.of("root")));
    }

    private void edit(String user, String branch) {
      String id = "e" + entities++;
      long stamp =
          team.branch(user, branch)
              .write(
                  tx -> {
                    tx.create(id, "Reach", Map.of());
                    tx.link("root", "contains", id);
                  });
      Work work = new Work(id, user, stamp, null);
      ownWorks.computeIfAbsent(branch, _ -> new ArrayList<>()).add(work);
      record(branch, stamp, Sets.union(now(branch), Set.of(work)));
    }

    private void merge(String user, String source, String target) {
      State reviewed = world.pick(states.get(source).reversed().stream().limit(3).toList());
      Set<Work> held = now(target);
      assertThat(team.patiently(() -> reviewedEntities(source, reviewed.stamp(), target)))
          .isEqualTo(
              Sets.difference(
                  entitiesOf(reviewed.works()),
                  entitiesOf(Sets.intersection(reviewed.works(), held))));
      String named = source + "@" + reviewed.stamp();
      long stamp = team.merge(user, team.request(named, target)).getStamp();
      Set<Work> brought = Sets.difference(reviewed.works(), held);
      if (!brought.isEmpty()) {
        assertNoted(
            target,
            stamp,
            user,
            named,
            brought.stream()
                .filter(work -> work.original() == null || !held.contains(work.original())));
      }
      record(target, stamp, Sets.union(held, brought));
    }

    private Set<String> reviewedEntities(String source, long stamp, String target) {
      Snapshot from = site.inspector.snapshots(List.of(source), stamp).getFirst().getSnapshot();
      Snapshot into = site.inspector.snapshots(List.of(target), 0).getFirst().getSnapshot();
      Set<String> ids = new HashSet<>();
      site.inspector.review(
          from,
          into,
          Selection.getDefaultInstance(),
          page -> page.getEntitiesList().forEach(change -> ids.add(change.getId())));
      return ids;
    }

    private void pick(String user, String source, String target) {
      Work work = world.pick(ownWorks.get(source));
      var range = CommitRange.newBuilder().setFirst(work.stamp()).setLast(work.stamp());
      long stamp = team.merge(user, team.request(source, target).setPick(range)).getStamp();
      assertNoted(target, stamp, user, source + "@" + work.stamp(), Stream.of(work));
      record(
          target,
          stamp,
          Sets.union(now(target), Set.of(new Work(work.entity(), work.author(), stamp, work))));
    }

    private void assertNoted(
        String target, long stamp, String user, String from, Stream<Work> brought) {
      List<String> authors = brought.map(Work::author).distinct().sorted().toList();
      List<Object> expected = List.of(stamp, user, from, authors, false);
      assertThat(summary(team.patiently(() -> new Commits(site).get(target, stamp))))
          .isEqualTo(expected);
      if (target.equals("main")) {
        mergesIntoMain.add(expected);
      }
    }
  }

  private static Set<String> entitiesOf(Set<Work> works) {
    return works.stream().map(Work::entity).collect(Collectors.toSet());
  }

  private static List<Object> summary(CommitInfo merge) {
    return List.of(
        merge.getStamp(),
        merge.getAuthor(),
        merge.getMergedFrom(),
        List.copyOf(merge.getMergedAuthorsList()),
        merge.getMergedAuthorsPartial());
  }

  private static List<List<Object>> mergesIn(Site site, String branch) {
    return new Commits(site)
        .log(Commits.of(branch)).stream()
            .filter(commit -> !commit.getMergedFrom().isEmpty())
            .map(ReviewTest::summary)
            .toList();
  }

  private static long set(Colleagues team, String user, String branch, String prop, int value) {
    return team.branch(user, branch).write(tx -> tx.set("root", Map.of(prop, value)));
  }

  @Test
  void theSnapshotStaysTheBasePastRetention() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withRetention(20_000));
          Colleagues team = new Colleagues(site);
          site.branch("main").fork("wet");
          set(team, "pete", "wet", "area", 1);
          String reviewed = "wet@" + site.branch("wet").latestStamp();
          set(team, "ruth", "wet", "area", 2);
          assertThat(team.merge("olga", team.request(reviewed, "main")).getEntities()).isOne();
          assertThat(team.merge("olga", team.request(reviewed, "main")).getEntities()).isZero();
          assertThat(site.graph("main").entities().get("root").number("area")).isOne();

          site.age();
          set(team, "pete", "wet", "depth", 3);
          MergeResult rest = team.merge("olga", team.request("wet", "main"));
          assertThat(site.graph("main")).isEqualTo(site.graph("wet"));
          CommitInfo merge = new Commits(site).get("main", rest.getStamp());
          assertThat(merge.getMergedAuthorsList()).contains("pete").isSubsetOf("pete", "ruth");
          assertThat(merge.getMergedAuthorsPartial()).isTrue();
        });
  }

  @Test
  void aPickOfWhatTheTargetHasMergedBringsNoAuthor() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1));
          Colleagues team = new Colleagues(site);
          site.branch("main").forkMany(List.of("wet", "dry"), 0);
          long stamp = set(team, "ruth", "dry", "area", 1);
          new Commits(site).pick("dry", stamp, "wet", MergeRequest.Side.NEITHER);
          set(team, "pete", "wet", "depth", 2);
          team.merge("olga", team.request("dry", "main"));
          long merged = team.merge("olga", team.request("wet", "main")).getStamp();
          assertThat(new Commits(site).get("main", merged).getMergedAuthorsList())
              .containsExactly("pete");
        });
  }

  @Test
  void aNoteStandsInForTheLogOfAForkThatIsGone() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(1));
          Colleagues team = new Colleagues(site);
          site.branch("main").fork("wet").fork("detail");
          set(team, "ruth", "detail", "area", 1);
          team.merge("pete", team.request("detail", "wet"));
          team.delete("detail");
          team.call(ADMIN, BranchesGrpc.getPurgeBranchMethod(), team.named("detail"));
          long stamp = team.merge("olga", team.request("wet", "main")).getStamp();
          CommitInfo merge = new Commits(site).get("main", stamp);
          assertThat(merge.getMergedAuthorsList()).containsExactly("ruth");
          assertThat(merge.getMergedAuthorsPartial()).isFalse();
          assertThat(merge.getMessage()).isEqualTo("Merge wet");
        });
  }

  @Test
  void aNoteDoesNotStandInForCommitsFromBeforeItsBase() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withRetention(20_000));
          Colleagues team = new Colleagues(site);
          site.branch("main").fork("study");
          set(team, "ruth", "study", "area", 1);
          site.age();
          site.branch("study").fork("variant");
          set(team, "pete", "study", "depth", 2);
          team.merge("pete", team.request("study", "variant"));
          long stamp = team.merge("olga", team.request("variant", "main")).getStamp();
          CommitInfo merge = new Commits(site).get("main", stamp);
          assertThat(merge.getMergedAuthorsList()).containsExactly("pete");
          assertThat(merge.getMergedAuthorsPartial()).isTrue();
        });
  }

  @Test
  @KnownIssue(cause = "authors are read from the log", failsWith = "the authors of old commits")
  void aMergeNamesAnAuthorWhoseCommitIsPastRetention() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withRetention(20_000));
          Colleagues team = new Colleagues(site);
          site.branch("main").fork("study");
          set(team, "ruth", "study", "area", 1);
          site.age();
          long stamp = team.merge("olga", team.request("study", "main")).getStamp();
          assertThat(new Commits(site).get("main", stamp).getMergedAuthorsList())
              .as("the authors of old commits")
              .containsExactly("ruth");
        });
  }

  @Test
  void aTagFromBeforeARebaseIsMergedPastRetention() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withRetention(20_000));
          Colleagues team = new Colleagues(site);
          set(team, "pete", "main", "depth", 1);
          site.branch("main").fork("wet");
          long reviewed = set(team, "ruth", "wet", "area", 1);
          site.tag("wet", "reviewed", reviewed);
          set(team, "pete", "main", "depth", 2);
          team.merge(ADMIN, team.request("wet", "wet").setRebaseAt(0));
          site.age();
          site.age();
          assertThat(team.merge("olga", team.request("wet@" + reviewed, "main")).getEntities())
              .isOne();
          assertThat(site.graph("main")).isEqualTo(site.graph("wet"));
        });
  }

  @Test
  void aReadableStampKeepsItsBaseWhenTheForkIsUpdatedAgain() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withRetention(600_000));
          Colleagues team = new Colleagues(site);
          site.branch("main").fork("wet");
          set(team, "pete", "main", "depth", 1);
          team.merge("olga", team.request("main", "wet"));
          set(team, "pete", "main", "depth", 2);
          site.age();
          long reviewed = set(team, "ruth", "wet", "area", 1);
          team.merge("olga", team.request("main", "wet"));
          world.sleep(300_000);
          site.client.collect(false);
          assertThat(team.merge("olga", team.request("wet@" + reviewed, "main")).getEntities())
              .isOne();
          assertThat(site.graph("main")).isEqualTo(site.graph("wet"));
        });
  }

  @Test
  @KnownIssue(
      cause = "only 32 past bases of two branches are pinned",
      failsWith = "from-fork-point")
  void aReadableStampKeepsItsBaseThroughManyUpdates() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withRetention(600_000));
          Colleagues team = new Colleagues(site);
          site.branch("main").fork("wet");
          long[] updates = new long[40];
          for (int i = 0; i < updates.length; i++) {
            updates[i] = set(team, "pete", "main", "depth", i);
          }
          world.sleep(400_000);
          team.merge("olga", team.request("main@" + updates[0], "wet"));
          long reviewed = set(team, "ruth", "wet", "area", 1);
          for (int i = 1; i < updates.length; i++) {
            team.merge("olga", team.request("main@" + updates[i], "wet"));
            world.sleep(1000);
          }
          world.sleep(300_000);
          site.client.collect(false);
          assertThat(team.merge("olga", team.request("wet@" + reviewed, "main")).getEntities())
              .isOne();
        });
  }

  private static Reviewed mergeAsReviewed(Site site, String source, String target) {
    Reviewed review = Reviewed.of(site, source, target);
    review.assertIsWhatWasMerged(
        new Merges(site).merge(source, target, MergeRequest.Side.SOURCE).getStamp());
    return review;
  }

  /** Either side may collect these, since neither inherits them. */
  private static void shareFromAFork(Merges merges, String... paths) {
    merges.site().branch("main").fork("wet");
    merges.draw("wet", paths);
    merges.merge("wet", "main");
  }

  private static void playCollecting(Consumer<Site> script) {
    Seeds.run(2, world -> script.accept(new Site(world, SimSpec.of(1).withRetention(3000))));
  }

  @Test
  void theReviewShowsAnEditToWhatTheSourceHasCollected() {
    playCollecting(
        site -> {
          Merges merges = new Merges(site);
          shareFromAFork(merges, "root>town", "root>dam");
          site.branch("wet").write(tx -> tx.set("dam", Map.of("height", 9999)));
          merges.cut("wet", "root", "dam");
          site.branch("main").write(tx -> tx.link("town", "owns", "dam"));
          site.age();
          assertThat(site.graph("wet").entities()).doesNotContainKey("dam");
          assertThat(mergeAsReviewed(site, "wet", "main").ids()).containsExactly("dam");
        });
  }

  @Test
  void theReviewShowsWhatANewLinkBringsBack() {
    playCollecting(
        site -> {
          Merges merges = new Merges(site);
          shareFromAFork(merges, "root>town", "root>dam>weir", "root>lock");
          site.branch("wet").write(tx -> tx.link("town", "owns", "dam"));
          merges.cut("main", "root", "dam");
          merges.cut("main", "root", "lock");
          site.age();
          assertThat(mergeAsReviewed(site, "wet", "main").ids()).containsExactly("dam", "weir");
        });
  }

  @Test
  void theReviewKeepsWhatAPutUnderACollectedIdKeeps() {
    playCollecting(
        site -> {
          Merges merges = new Merges(site);
          shareFromAFork(merges, "root>dam");
          site.branch("wet").write(tx -> tx.set("dam", Map.of("height", 1, "width", 2)));
          merges.merge("wet", "main");
          merges.cut("wet", "root", "dam");
          site.age();
          assertThat(site.graph("wet").entities()).doesNotContainKey("dam");
          site.branch("wet")
              .write(
                  tx -> {
                    tx.put("dam", "", Map.of("height", 3), ByteString.EMPTY);
                    tx.link("root", "to", "dam");
                  });
          assertThat(mergeAsReviewed(site, "wet", "main").ids()).containsExactly("dam");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withTwoBasesTheReviewShowsWhatDiffersFromTheTarget(boolean undoes) {
    playCollecting(
        site -> {
          Merges merges = new Merges(site);
          merges.draw("main", "root>a");
          site.branch("main").fork("wet").write(tx -> tx.set("a", Map.of("km", 1)));
          merges.draw("wet", "root>dam");
          long reviewed = site.branch("wet").latestStamp();
          site.branch("main").write(tx -> tx.set("a", Map.of("depth", 7)));
          merges.merge("main", "wet");
          merges.merge("wet@" + reviewed, "main");
          if (undoes) {
            merges.cut("wet", "root", "dam");
            site.branch("wet")
                .write(
                    tx -> {
                      tx.set("a", Map.of("km", 0));
                      tx.delete("dam");
                    });
          }
          assertThat(mergeAsReviewed(site, "wet", "main").ids())
              .isEqualTo(undoes ? List.of("a", "dam") : List.of());
        });
  }
}
