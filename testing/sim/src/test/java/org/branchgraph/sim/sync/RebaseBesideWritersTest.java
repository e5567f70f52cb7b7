package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.api.TokenRole;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.client.SimUser;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rebase of a branch that is being written ends soon, and gives what one at an instant would. */
class RebaseBesideWritersTest {
  @Test
  void itEndsSoonAndRefusesNoCommit() {
    Site.play(
        4,
        site -> {
          site.branch("main").fork("wet");
          site.populate("wet", "r", 20);
          site.populate("main", "a", 1);
          SimBranch old = site.branch("wet");
          AtomicLong flow = new AtomicLong();
          long began = site.world.millis();

          rebaseBeside(
              site,
              Side.NEITHER,
              () -> {
                old.write(tx -> tx.set("r0", Map.of("flow", flow.get() + 1)));
                flow.incrementAndGet();
              });

          assertThat(site.world.millis() - began).as("the rebase's time").isLessThan(10_000);
          assertThat(site.branch("wet").<Long>read(tx -> tx.number("r0", "flow")))
              .isEqualTo(flow.get());
        });
  }

  @Test
  void mergesFromItsBranchDoNotHoldItUp() {
    Site.play(
        3,
        site -> {
          SimBranch old = site.branch("main").fork("wet");
          site.populate("wet", "r", 20);
          long began = site.world.millis();
          Merges merges = new Merges(site);
          for (int i = 0; i < 12; i++) {
            site.world.start(
                () -> {
                  while (site.world.millis() - began < 500) {
                    ClientError.codeOf(
                        () -> merges.run(merges.request("wet", "main").setDryRun(true)));
                    site.world.sleep(1);
                  }
                });
          }

          rebaseBeside(
              site,
              Side.NEITHER,
              () -> old.write(tx -> tx.set("r0", Map.of("flow", site.world.millis()))));

          assertThat(site.world.millis() - began).as("the rebase's time").isLessThan(3000);
        });
  }

  @Test
  void aValueThatIsChangedBackMeanwhileIsNoChange() {
    Site.play(
        12,
        site -> {
          Names names = new Names(site);
          site.populate("main", "r", 1);
          SimBranch old = site.branch("main").fork("wet");
          site.populate("wet", "dam", 3);
          names.setFlow("main", "r0", 2);
          Side prefer = site.world.pick(List.of(Side.SOURCE, Side.TARGET));

          MergeResult result =
              rebaseBeside(
                  site,
                  prefer,
                  () ->
                      old.write(
                          tx -> tx.set("r0", Map.of("flow", site.world.random().nextInt(3)))));

          assertAsAtOneInstant(site, prefer, result);
        });
  }

  @Test
  void anyEditsGiveWhatAMergeOfTheLastStateWould() {
    Site.play(
        16,
        site -> {
          site.scramble("main", 20, true);
          SimBranch old = site.branch("main").fork("wet");
          site.scramble("wet", 4);
          site.scramble("main", site.world.random().nextInt(1, 5));
          Side prefer = site.world.pick(List.of(Side.SOURCE, Side.TARGET));

          MergeResult result =
              rebaseBeside(site, prefer, () -> site.scramble(old.info().getRef(), 1));

          assertAsAtOneInstant(site, prefer, result);
          site.assertSound();
        });
  }

  @Test
  void writersOfALargeBranchWaitOnlyForItsLastMoment() {
    Site.play(2, site -> assertShortFreeze(site, "r0"));
  }

  @Test
  void soDoThoseWhoWriteWhatTheParentHasChanged() {
    Site.play(2, site -> assertShortFreeze(site, "a0"));
  }

  @Test
  void soDoTheyAfterOneCommitThatHasItMergedAnew() {
    Site.play(
        2,
        site -> {
          AtomicInteger commits = new AtomicInteger();
          assertShortFreeze(
              site,
              tx -> {
                tx.set("r0", Map.of("flow", site.world.millis()));
                if (commits.incrementAndGet() == 20) {
                  tx.unlink("root", "contains", "a0");
                  tx.delete("a0");
                }
              });
        });
  }

  @Test
  @KnownIssue(
      cause = "only props are decided anew one by one, so the branch is merged anew while frozen",
      failsWith = "the freeze")
  void soDoThoseWhoKeepWritingAContentThatTheParentHasChanged() {
    Site.play(
        2,
        site ->
            assertShortFreeze(
                site,
                tx -> tx.setContent("a0", ByteString.copyFromUtf8("at " + site.world.millis()))));
  }

  @Test
  void anyPropsThatALargeBranchGetsMeanwhileGiveWhatOneMergeWould() {
    Site.play(
        12,
        site -> {
          site.populate("main", "r", 30);
          SimBranch old = site.branch("main").fork("wet");
          site.populate("wet", "dam", 10);
          FewProps props = new FewProps(site, 30, site.world.pick(List.of(3, 1000)));
          if (site.world.chance(0.5)) {
            List<String> ends =
                site.world.pick(List.of(List.of("main", "wet"), List.of("wet", "main")));
            props.write(site.branch(ends.getFirst()), 20);
            new Merges(site).merge(ends.getFirst(), ends.getLast());
            site.populate("wet", "weir", 10);
          }
          props.write(old, 10);
          props.write(site.branch("main"), 30);
          Side prefer = site.world.pick(List.of(Side.SOURCE, Side.TARGET));

          MergeResult result =
              rebaseBeside(
                  site,
                  request -> request.setPieceRecords(4).setPrefer(prefer),
                  () -> props.write(old, 2));

          assertAsAtOneInstant(site, prefer, result);
          assertThat(new Commits(site).log(Commits.of("wet")))
              .extracting(CommitInfo::getStamp, CommitInfo::getAuthor, CommitInfo::getMessage)
              .containsExactly(tuple(result.getStamp(), "admin", "Rebase wet"));
        });
  }

  @ParameterizedTest
  @CsvSource({"main,wet", "wet,main"})
  void latePropsAreJudgedFromTheLastMergeWithTheParent(String source, String target) {
    Site.play(
        2,
        site -> {
          site.populate("main", "r", 1);
          SimBranch old = site.branch("main").fork("wet");
          new Names(site).setFlow(source, "r0", 2);
          new Merges(site).merge(source, target);
          site.populate("wet", "dam", 100);
          AtomicInteger commits = new AtomicInteger();

          MergeResult result =
              rebaseBeside(
                  site,
                  request -> request.setPieceRecords(4),
                  () ->
                      old.write(
                          tx ->
                              tx.set("r0", Map.of("flow", commits.incrementAndGet() < 5 ? 2 : 0))));

          assertThat(site.branch("wet").<Long>read(tx -> tx.number("r0", "flow"))).isZero();
          assertAsAtOneInstant(site, Side.NEITHER, result);
        });
  }

  private static void assertShortFreeze(Site site, String written) {
    assertShortFreeze(site, tx -> tx.set(written, Map.of("flow", site.world.millis())));
  }

  private static void assertShortFreeze(Site site, Consumer<SimTransaction> edit) {
    site.populate("main", "a", 1);
    SimBranch old = site.branch("main").fork("wet");
    site.populate("wet", "r", 1500);
    new Names(site).setFlow("main", "a0", 1);
    site.branch("main").write(tx -> tx.setContent("a0", ByteString.copyFromUtf8("survey")));
    long began = site.world.millis();
    AtomicLong lastCommit = new AtomicLong(began);

    MergeResult result =
        rebaseBeside(
            site,
            request -> request.setPieceRecords(10).setPrefer(Side.SOURCE),
            () -> {
              old.write(edit);
              lastCommit.set(site.world.millis());
            });

    long ended = site.world.millis();
    assertAsAtOneInstant(site, Side.SOURCE, result);
    assertThat(ended - lastCommit.get()).as("the freeze").isLessThan((ended - began) / 4);
  }

  @Test
  void callsOutlastTheDeathOfItsNodeDuringTheFreeze() {
    Site.play(
        3,
        site -> {
          SimBranch old = site.branch("main").fork("wet");
          site.populate("wet", "r", 1);
          SimNode driver = site.cluster.bystander();
          SimBranch wet = site.cluster.client(site.cluster.leaderOf(0)).branch(old);
          MergeRequest request = new Merges(site).request("wet", "wet").setRebaseAt(0).build();
          site.world.start(
              () ->
                  ClientError.codeOf(
                      () ->
                          site.cluster
                              .client(driver)
                              .callOnce(MergesGrpc.getMergeMethod(), request)));
          while (!Rebases.isInDoubt(driver.gateway().catalog().view(), old.id(), Long.MAX_VALUE)) {
            site.world.sleep(1);
          }
          site.world.sleep(1);
          driver.crash();
          long died = site.world.millis();

          var fork = site.world.start(() -> wet.fork("wetter"));
          wet.write(tx -> tx.set("r0", Map.of("flow", 1)));
          fork.await();

          assertThat(site.world.millis() - died).isLessThan(10_000);
        });
  }

  @Test
  void aUserWhoMayNotWriteTheBranchCannotWriteItsDraft() {
    Site.play(
        1,
        site -> {
          site.branch("main").fork("wet");
          site.populate("wet", "r", 300);
          site.client.protect("wet", "admin");
          SimClient olga =
              SimUser.create(site.client, "olga", TokenRole.WRITER).via(site.cluster.nodes());
          var rebase =
              site.world.start(
                  () ->
                      new Commits(site)
                          .run(
                              "wet", "wet", request -> request.setRebaseAt(0).setPieceRecords(10)));
          SimBranch draft = olga.branch(BranchRef.of(awaitDraft(site)).text());

          assertThat(ClientError.codeOf(() -> draft.write(tx -> tx.create("hers", "", Map.of()))))
              .isEqualTo(ErrorCode.DENIED);
          rebase.await();
        });
  }

  private static Branch awaitDraft(Site site) {
    while (true) {
      Optional<Branch> draft =
          site.cluster
              .node(0)
              .gateway()
              .catalog()
              .view()
              .branches()
              .filter(each -> each.getName().isEmpty() && !each.getMirror())
              .findAny();
      if (draft.isPresent()) {
        return draft.get();
      }
      site.world.sleep(1);
    }
  }

  private static MergeResult rebaseBeside(Site site, Side prefer, Runnable commit) {
    return rebaseBeside(site, request -> request.setPrefer(prefer), commit);
  }

  /** The writer goes on until its branch is replaced. */
  static MergeResult rebaseBeside(
      Site site, UnaryOperator<MergeRequest.Builder> options, Runnable commit) {
    var rebase =
        site.world
            .lane()
            .spawn(
                () ->
                    new Commits(site)
                        .run("wet", "wet", request -> options.apply(request.setRebaseAt(0))));
    ErrorCode refusal = null;
    while (refusal == null && !rebase.isDone()) {
      refusal = ClientError.codeOf(commit);
      site.world.sleep(site.world.random().nextInt(20));
    }
    assertThat(refusal).as("the writer's refusal").isIn(null, ErrorCode.NOT_FOUND);
    return rebase.await();
  }

  private static void assertAsAtOneInstant(Site site, Side prefer, MergeResult rebase) {
    site.branch("wet").forkAt("last", rebase.getStamp() - 1);
    site.branch("main").fork("twin");
    MergeResult merge = new Merges(site).merge("last", "twin", prefer);
    assertThat(site.graph("wet")).isEqualTo(site.graph("twin"));
    assertThat(rebase)
        .returns(merge.getEntities(), MergeResult::getEntities)
        .returns(merge.getLinks(), MergeResult::getLinks);
    assertThat(rebase.getConflictsList())
        .containsExactlyInAnyOrderElementsOf(merge.getConflictsList());
  }
}
