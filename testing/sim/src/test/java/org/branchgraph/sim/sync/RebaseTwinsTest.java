package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.AlterBranchRequest;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.Edit;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Revision;
import org.branchgraph.api.SetQuotaRequest;
import org.branchgraph.api.SettingsGrpc;
import org.branchgraph.api.Tag;
import org.branchgraph.api.TokenRole;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimUser;
import org.branchgraph.sim.control.Admin;
import org.branchgraph.sim.model.Dice;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * Two forks live through the same random history, and one of them is rebased now and then onto its
 * parent, which never changes. No call may tell them apart.
 */
class RebaseTwinsTest {
  private static final String PLAIN = "plain";
  private static final String REBASED = "rebased";

  @Test
  void aRebaseOntoAnUnchangedParentAltersNoOtherResult() {
    Pair.play(8, SimSpec.of(3).withRetention(120_000), pair -> new History(pair).play(50));
  }

  private static final class History {
    private final Pair pair;
    private final World world;
    private final List<String> forks = new ArrayList<>();

    /** Each has a stamp of both twins, by name, within retention. */
    private final List<Map<String, Long>> moments = new ArrayList<>();

    /** Likewise, of the twins' own commits. */
    private final List<Map<String, Long>> commits = new ArrayList<>();

    private Site site;
    private int serial;
    private boolean hasWaitedSinceCollection;

    History(Pair pair) {
      this.pair = pair;
      site = pair.source;
      world = site.world;
      site.scramble("main", 15, true);
      site.branch("main").forkMany(List.of(PLAIN, REBASED), 0);
      site.client.call(
          SettingsGrpc.getSetQuotaMethod(),
          SetQuotaRequest.newBuilder().setUser("admin").setBranches(6).build());
      noteMoment();
    }

    void play(int steps) {
      List<Runnable> common =
          List.of(
              this::edit,
              this::edit,
              this::rebase,
              this::rebase,
              this::tag,
              this::readThePast,
              this::follow,
              this::reset,
              this::fork,
              this::merge,
              this::undeleteAndPurge,
              this::protect,
              this::untag,
              this::revert,
              this::pick,
              this::mergeWithTheParent,
              this::limitLife);
      List<Runnable> rare =
          List.of(this::collect, this::sync, this::revive, this::restore, this::exceedQuota);
      for (int step = 0; step < steps; step++) {
        world.pick(world.chance(0.12) ? rare : common).run();
        same("the graph", site::graph);
        same("the tags", this::tagged);
        forks.forEach(fork -> same("a fork", name -> site.graph(name + fork)));
        noteMoment();
      }
      site.assertSound();
      both(site.client::deleteBranch);
      same("purge", names()::purge);
      same("undelete", names()::undelete);
    }

    private void edit() {
      String suffix = forks.isEmpty() || world.chance(0.7) ? "" : world.pick(forks);
      Graph graph = site.graph(PLAIN + suffix);
      Dice dice = new Dice(world, Stream.concat(Stream.of("root"), Site.IDS.stream()).toList());
      List<Edit> edits =
          Stream.generate(() -> dice.edit(graph))
              .filter(edit -> graph.apply(edit) == null)
              .limit(3)
              .toList();
      Map<String, Long> stamps =
          ofBoth(name -> site.branch(name + suffix).write(tx -> edits.forEach(tx::edit)));
      if (suffix.isEmpty()) {
        commits.add(stamps);
      }
    }

    private void revert() {
      if (!commits.isEmpty()) {
        Map<String, Long> commit = world.pick(commits);
        sameResult(
            "a revert", name -> new Commits(site).revert(name, commit.get(name), Side.SOURCE));
      }
    }

    private void pick() {
      if (!commits.isEmpty() && !forks.isEmpty()) {
        Map<String, Long> commit = world.pick(commits);
        String fork = world.pick(forks);
        sameResult(
            "a pick",
            name -> new Commits(site).pick(name, commit.get(name), name + fork, Side.SOURCE));
      }
    }

    private void mergeWithTheParent() {
      Merges merges = new Merges(site);
      sameResult(
          "a merge into the parent",
          name -> merges.run(merges.request(name, "main").setDryRun(true)));
      sameResult("a merge of the parent", name -> merges.merge("main", name));
    }

    private void untag() {
      List<String> tags = tagged(PLAIN).keySet().stream().sorted().toList();
      if (!tags.isEmpty()) {
        Tag.Builder tag = Tag.newBuilder().setName(world.pick(tags));
        both(
            name ->
                site.client.call(BranchesGrpc.getDeleteTagMethod(), tag.setBranch(name).build()));
      }
    }

    private void limitLife() {
      var ttl = AlterBranchRequest.newBuilder().setTtlMillis(Duration.ofDays(30).toMillis());
      both(
          name -> site.client.call(BranchesGrpc.getAlterBranchMethod(), ttl.setName(name).build()));
    }

    private void rebase() {
      BranchInfo before = site.branch(REBASED).info();
      names().rebase(REBASED);
      assertThat(site.branch(REBASED).info())
          .returns(before.getOwner(), BranchInfo::getOwner)
          .returns(before.getParentId(), BranchInfo::getParentId)
          .returns(before.getWritersList(), BranchInfo::getWritersList)
          .returns(before.getExpiresUnixMillis(), BranchInfo::getExpiresUnixMillis);
    }

    /** It takes half of retention, so a second time would let the collector in unseen. */
    private void exceedQuota() {
      if (hasWaitedSinceCollection) {
        collect();
      }
      hasWaitedSinceCollection = true;
      limitBytes(1);
      same(
          "a refusal for the quota",
          name -> ClientError.codeOf(() -> names().setFlow(name, "root", 1)));
      limitBytes(-1);
    }

    private void limitBytes(long bytes) {
      site.client.call(
          SettingsGrpc.getSetQuotaMethod(),
          SetQuotaRequest.newBuilder().setUser("admin").setBytes(bytes).build());
      world.sleep(30_000);
    }

    private void tag() {
      Map<String, Long> moment = world.pick(moments);
      String tag = "tag" + serial++;
      both(name -> site.tag(name, tag, moment.get(name)));
    }

    private Map<String, Graph> tagged(String name) {
      return site
          .client
          .call(BranchesGrpc.getListTagsMethod(), BranchName.newBuilder().setName(name).build())
          .getTagsList()
          .stream()
          .collect(Collectors.toMap(Tag::getName, tag -> names().graphAt(name, tag.getStamp())));
    }

    private void readThePast() {
      Map<String, Long> moment = world.pick(moments);
      same("the past", name -> names().graphAt(name, moment.get(name)));
      for (String id : Site.IDS) {
        same(
            "the history of " + id,
            name ->
                names().history(name, id).stream()
                    .filter(revision -> revision.getStamp() > moment.get(name))
                    .map(Revision::getChange)
                    .toList());
      }
    }

    private void follow() {
      Map<String, Long> moment = world.pick(moments);
      same(
          "a watch",
          name ->
              names().watch(name, moment.get(name)).stream()
                  .map(commit -> names().changes(name, commit))
                  .filter(changes -> changes.getEntitiesCount() + changes.getLinksCount() > 0)
                  .toList());
    }

    private void reset() {
      Map<String, Long> moment = world.pick(moments);
      both(name -> new Commits(site).reset(name, moment.get(name)));
    }

    private void fork() {
      String suffix = "/" + serial++;
      if (same(
              "a fork's refusal",
              name -> ClientError.codeOf(() -> site.branch(name).fork(name + suffix)))
          == null) {
        forks.add(suffix);
      }
    }

    private void merge() {
      if (!forks.isEmpty()) {
        List<String> ends = List.of("", world.pick(forks));
        int source = world.random().nextInt(2);
        same(
            "a merge's conflicts",
            name ->
                Set.copyOf(
                    new Merges(site)
                        .mergeAnyWay(name + ends.get(source), name + ends.get(1 - source))
                        .getConflictsList()));
      }
    }

    private void undeleteAndPurge() {
      both(site.client::deleteBranch);
      same("undelete", names()::undelete);
      same("purge", names()::purge);
    }

    private void protect() {
      same("the writers", name -> site.branch(name).info().getWritersList());
      String user = "user" + serial++;
      SimClient stranger =
          SimUser.create(site.client, user, TokenRole.WRITER).via(site.cluster.nodes());
      same(
          "a stranger's refusal",
          name ->
              ClientError.codeOf(
                  () -> stranger.branch(name).write(tx -> tx.set("root", Map.of("by", user)))));
      both(name -> site.client.protect(name, "admin", user));
    }

    /**
     * Shared garbage goes once all the stored branches that share it let go, so one twin may keep
     * some longer. Both are then reset, and what is left is kept, so that they go on alike.
     */
    private void collect() {
      List<String> suffixes = Stream.concat(Stream.of(""), forks.stream()).toList();
      Map<String, Graph> before = Maps.toMap(suffixes, suffix -> site.graph(PLAIN + suffix));
      Multiset<String> ids = HashMultiset.create(site.graph("main").entities().keySet());
      before.values().forEach(graph -> ids.addAll(graph.entities().keySet()));
      Map<String, Long> stamps = new HashMap<>();
      suffixes.forEach(
          suffix ->
              both(name -> stamps.put(name + suffix, site.branch(name + suffix).latestStamp())));
      String tag = "tag" + serial++;
      stamps.forEach((name, stamp) -> site.tag(name, tag, stamp));
      site.age();
      hasWaitedSinceCollection = false;
      moments.clear();
      commits.clear();
      before.forEach(
          (suffix, whole) -> {
            both(name -> assertLostOnlyGarbage(site.graph(name + suffix), whole));
            same(
                "its own entities",
                name -> site.graph(name + suffix).only(id -> ids.count(id) == 1).entities());
            if (!site.graph(PLAIN + suffix).equals(site.graph(REBASED + suffix))) {
              both(name -> new Commits(site).reset(name + suffix, stamps.get(name + suffix)));
            }
            Graph left = site.graph(PLAIN + suffix);
            Set<String> garbage = Sets.difference(left.entities().keySet(), left.live());
            both(name -> site.branch(name + suffix).write(tx -> garbage.forEach(tx::keep)));
          });
    }

    private static void assertLostOnlyGarbage(Graph left, Graph whole) {
      assertThat(left.live()).isEqualTo(whole.live());
      assertThat(left).isEqualTo(whole.only(left.entities()::containsKey));
    }

    private void sync() {
      new Pump(site.client.remote(), site.workers)
          .sync(pair.target.client.remote(), "", List.of("*"), 0, moved -> {});
      same("the mirror", name -> pair.target.graph("origin/" + name));
    }

    private void revive() {
      collect();
      KeptStampTest.reviveWithout(site, shard -> world.chance(0.7), () -> names().rebase(REBASED));
      Admin.at(site.cluster).accept("*");
      site.cluster.awaitHealthy();
    }

    private void restore() {
      collect();
      site = site.restoredAs("heir" + serial++ + "-");
    }

    private void noteMoment() {
      moments.add(ofBoth(name -> site.branch(name).latestStamp()));
    }

    private Names names() {
      return new Names(site);
    }

    private static void both(Consumer<String> action) {
      List.of(PLAIN, REBASED).forEach(action);
    }

    private static Map<String, Long> ofBoth(Function<String, Long> stamp) {
      return Maps.toMap(List.of(PLAIN, REBASED), stamp::apply);
    }

    private static void sameResult(String what, Function<String, MergeResult> merge) {
      same(
          what,
          merge.andThen(
              result ->
                  List.of(
                      result.getEntities(),
                      result.getLinks(),
                      Set.copyOf(result.getConflictsList()))));
    }

    private static <T> T same(String what, Function<String, T> call) {
      T expected = call.apply(PLAIN);
      assertThat(call.apply(REBASED)).as(what).isEqualTo(expected);
      return expected;
    }
  }
}
