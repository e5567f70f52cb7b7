package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.branchgraph.sim.sync.LoadByFilesTest.commitToTwin;
import static org.branchgraph.sim.sync.LoadByFilesTest.play;
import static org.branchgraph.sim.sync.LoadByFilesTest.rows;
import static org.branchgraph.sim.sync.LoadByFilesTest.send;
import static org.branchgraph.sim.sync.LoadByFilesTest.spool;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.branchgraph.api.Edit;
import org.branchgraph.api.EndLoadRequest;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.LoadState.Phase;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.pump.BulkLoad;
import org.branchgraph.pump.LoadAttempts;
import org.branchgraph.pump.LoadAttempts.Outcome;
import org.branchgraph.pump.LoadSpool;
import org.branchgraph.pump.Remote;
import org.branchgraph.pump.SoleSender;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.client.SimBranch;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Whatever befalls an import at any of its calls, its branch ends free, with all rows or none. */
class LoadEndingsTest {
  private static final int ALL = 61;
  private static final long HOLD_OF_THE_DEAD_MILLIS = 70_000;

  private enum Mishap {
    NONE,
    KILLED,
    FAILS,
    LOSES_THE_ANSWER,
    SLEEPS_PAST_ITS_LEASE,
    ABANDONED,
    ABANDONED_FOR_ANOTHER,
    RUN_AGAIN_MEANWHILE,
    NODE_FAULT
  }

  @Test
  void branchEndsFreeWithAllRowsOrNone() {
    play(
        6,
        site -> {
          List<Edit> rows = rows(site.world);
          commitToTwin(site, rows);
          List<Edit> bad = new ArrayList<>(rows);
          ((Edits) bad::add).link("e1", "to", "nobody");
          SimBranch bystander = site.branch("main").fork("bystander");
          for (Mishap mishap : Mishap.values()) {
            SimBranch branch = site.branch("main").fork(mishap.name());
            boolean isBad = site.world.chance(0.2);
            Import first = new Import(site, branch, isBad ? bad : rows, mishap);
            Promise<Done> running = site.world.start(first::run);
            while (!running.isDone()) {
              assertAllOrNothing(branch);
              if (mishap != Mishap.NODE_FAULT) {
                bystander.write(tx -> tx.set("root", Map.of("n", site.world.random().nextInt())));
              }
              site.world.sleep(first.isAsleep ? 5000 : 200);
            }
            running.await();

            boolean isLoaded = assertSettled(site, first);
            assertThat(isBad && isLoaded).isFalse();
            Import again = new Import(site, branch, rows, Mishap.NONE);
            again.run();
            assertThat(again.outcome).isEqualTo(isLoaded ? Outcome.DECLINED : Outcome.COMMITTED);
            assertThat(site.digest(branch.name())).isEqualTo(site.digest("twin"));
          }
          site.cluster.awaitHealthy();
          site.assertSound();
        });
  }

  @Test
  void lostAnswerFindsItsCommitAfterAnotherLoadWasTried() {
    play(
        1,
        site -> {
          List<LoadSpool> all = spool(rows(site.world), 1);
          BulkLoad load = LoadByFilesTest.begin(site);
          send(site, load, all.getFirst());
          long stamp = LoadByFilesTest.committed(LoadByFilesTest.commit(load, all));

          for (String job : List.of("job", "another")) {
            BulkLoad later = new BulkLoad(site.client.remote(), "main", job);
            assertThat(later.beginAnew("").getRefusal().getBranchInUse()).isTrue();
          }

          assertThat(LoadByFilesTest.committed(LoadByFilesTest.commit(load, all))).isEqualTo(stamp);
        });
  }

  @Test
  void shortLeaseOutlastsSlowRowsAndAnOutage() {
    play(
        1,
        site -> {
          Import slow = new Import(site, site.branch("main"), rows(site.world), Mishap.NONE);
          slow.beforeSending =
              () -> {
                slow.beforeSending = () -> fail("a second attempt has begun");
                site.world.sleep(90_000);
                site.cluster.nodes().forEach(SimNode::crash);
                site.world.sleep(90_000);
                site.cluster.nodes().forEach(SimNode::start);
                site.world.sleep(20_000);
              };
          slow.run();
          assertThat(slow.outcome).isEqualTo(Outcome.COMMITTED);
        });
  }

  private static void assertAllOrNothing(SimBranch branch) {
    ErrorCode code = ClientError.codeOf(() -> assertThat(branch.weak().scan().size()).isIn(1, ALL));
    assertThat(code).isIn(null, ErrorCode.UNAVAILABLE, ErrorCode.EXPIRED);
  }

  /** Returns whether the branch has the rows. */
  private static boolean assertSettled(Site site, Import ended) {
    String name = ended.branch.name();
    if (ended.isDead || !ended.wasOpen) {
      site.world.await("the hold to end", HOLD_OF_THE_DEAD_MILLIS, () -> !isHeld(site, name));
    }
    assertThat(isHeld(site, name)).as("held after " + ended.mishap).isFalse();
    int entities = site.graph(name).entities().size();
    if (ended.outcome == Outcome.COMMITTED) {
      assertThat(entities).as("after " + ended.mishap).isEqualTo(ALL);
    } else if (ended.isDead || ended.mishap == Mishap.RUN_AGAIN_MEANWHILE) {
      assertThat(entities).isIn(1, ALL);
    } else {
      assertThat(entities).as("after " + ended.mishap).isOne();
      assertThat(ended.outcome).isNotEqualTo(Outcome.DECLINED);
    }
    return entities == ALL;
  }

  private static boolean isHeld(Site site, String name) {
    return site.client.branches().stream()
        .anyMatch(branch -> branch.getName().equals(name) && branch.getLoading());
  }

  /** One run of a whole import, which meets its mishap at a random call, or else at its last. */
  private static final class Import implements Remote, LoadAttempts.Timer {
    final Site site;
    final SimBranch branch;
    final List<Edit> rows;
    final Mishap mishap;
    Runnable beforeSending = () -> {};
    @Nullable Outcome outcome;
    boolean wasOpen;
    boolean isDead;
    boolean isAsleep;
    private int callsLeft;
    private boolean wasStruck;

    Import(Site site, SimBranch branch, List<Edit> rows, Mishap mishap) {
      this.site = site;
      this.branch = branch;
      this.rows = rows;
      this.mishap = mishap;
      callsLeft = site.world.random().nextInt(16);
    }

    void run() {
      LoadSpool all = spool(rows, 1).getFirst();
      BulkLoad load = new BulkLoad(this, branch.name(), "job");
      SoleSender sender =
          new SoleSender(
              load,
              all,
              "",
              () -> {
                wasOpen = true;
                beforeSending.run();
                return send(site, load, all);
              });
      try {
        outcome = LoadAttempts.run(sender, this, _ -> {}).outcome();
      } catch (CancellationException stopped) {
        assertThat(sender.isInDoubt()).isEqualTo(isDead && wasOpen);
      }
    }

    @Override
    public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
      boolean isDue = !wasStruck && (callsLeft-- == 0 || request instanceof EndLoadRequest);
      wasStruck |= isDue;
      boolean isAfter = mishap == Mishap.LOSES_THE_ANSWER || site.world.chance(0.5);
      if (isDue && !isAfter) {
        befall();
      }
      while (isAsleep) {
        site.world.sleep(1000);
      }
      if (isDead) {
        throw new CancellationException();
      }
      R answer = site.client.remote().call(method, request, timeout);
      if (isDue && isAfter) {
        befall();
      }
      return answer;
    }

    private void befall() {
      switch (mishap) {
        case NONE -> {}
        case KILLED -> {
          isDead = true;
          throw new CancellationException();
        }
        case FAILS, LOSES_THE_ANSWER -> throw new CancellationException();
        case SLEEPS_PAST_ITS_LEASE -> {
          isAsleep = true;
          site.world.sleep(HOLD_OF_THE_DEAD_MILLIS);
          assertThat(isHeld(site, branch.name())).isFalse();
          isAsleep = false;
        }
        case ABANDONED -> abandon();
        case ABANDONED_FOR_ANOTHER -> {
          abandon();
          BulkLoad another = new BulkLoad(site.client.remote(), branch.name(), "another");
          if (ClientError.codeOf(() -> another.beginAnew("")) == null) {
            assertThat(another.undo().getPhase()).isEqualTo(Phase.UNDONE);
          }
        }
        case RUN_AGAIN_MEANWHILE -> {
          abandon();
          new Import(site, branch, rows, Mishap.NONE).run();
        }
        case NODE_FAULT -> LoadByFilesTest.strike(site);
      }
    }

    private void abandon() {
      assertThat(ClientError.codeOf(new BulkLoad(site.client.remote(), branch.name(), "")::undo))
          .isIn(null, ErrorCode.NOT_FOUND);
    }

    @Override
    public Runnable every(Duration period, Runnable task) {
      AtomicBoolean isStopped = new AtomicBoolean();
      var _ =
          site.world.start(
              () -> {
                for (site.world.sleep(period.toMillis());
                    !isStopped.get();
                    site.world.sleep(period.toMillis())) {
                  task.run();
                }
              });
      return () -> isStopped.set(true);
    }
  }
}
