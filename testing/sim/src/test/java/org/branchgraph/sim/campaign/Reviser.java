package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.CONFLICT;
import static org.branchgraph.api.ErrorCode.DENIED;
import static org.branchgraph.api.ErrorCode.EXPIRED;
import static org.branchgraph.api.ErrorCode.NOT_FOUND;
import static org.branchgraph.api.ErrorCode.OUTCOME_UNKNOWN;
import static org.branchgraph.api.ErrorCode.UNAVAILABLE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.branchgraph.api.ActivitiesGrpc;
import org.branchgraph.api.ActivityReport;
import org.branchgraph.api.ActivityRequest;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.CommitRange;
import org.branchgraph.api.CommitsGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.LogPage;
import org.branchgraph.api.LogRequest;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.TokenRole;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.client.SimUser;
import org.branchgraph.sim.model.Mirrors;
import org.branchgraph.sim.world.World;

/**
 * The only writer of a trunk and of a fork of it, who commits, reverts, resets, picks and rebases.
 * So the model knows both branches at every stamp. Work that was cancelled must leave no trace.
 */
final class Reviser {
  private static final int GAUGES = 4;
  private static final long CLOCK_ERROR_MILLIS = 1000;

  /** A commit. It began at that time, and so has no earlier stamp. */
  private record Step(long stamp, long beganMillis, Facts before, Facts after) {}

  /** What a mirror showed. */
  private record Reflection(Line line, long stamp, Facts facts) {}

  /** All that one name has shown. */
  private record Line(String name, List<Step> steps) {
    Facts now() {
      return steps.getLast().after();
    }

    Facts at(long stamp) {
      return steps.reversed().stream()
          .filter(step -> step.stamp() <= stamp)
          .findFirst()
          .orElseThrow()
          .after();
    }
  }

  private final World world;
  private final Mirrors mirrors;
  private final String name;
  private final Insistence user;
  private final Insistence admin;
  private final Line trunk;
  private final Line fork;
  private final List<Reflection> reflections = new ArrayList<>();
  private Facts forkPoint;

  /** The index of the fork's first step since it was last made anew. */
  private int firstOwnStep = 1;

  private boolean mayBeCancelled;
  private long numbers;

  /** The cluster must be healthy, and the trunk empty. */
  Reviser(Mirrors mirrors, String name, String trunkName) {
    this.mirrors = mirrors;
    this.name = name;
    SimCluster cluster = mirrors.source();
    world = cluster.world();
    admin = new Insistence(world, cluster.client().withTimeout(3000));
    SimClient client = SimUser.create(admin.client(), name, TokenRole.WRITER).via(cluster.nodes());
    user = new Insistence(world, client.withTimeout(3000));
    Facts empty = new Facts(new TreeMap<>());
    trunk = new Line(trunkName, new ArrayList<>(List.of(new Step(0, 0, empty, empty))));
    for (int i = 0; i < GAUGES; i++) {
      commit(trunk, trunk.now().with("gauge/" + i, 0L));
    }
    forkPoint = trunk.now();
    BranchInfo made = client.branch(trunkName).fork(name + "/fork").info();
    Step start = new Step(made.getForkedAt(), 0, forkPoint, forkPoint);
    fork = new Line(made.getName(), new ArrayList<>(List.of(start)));
    edit(fork);
  }

  void step() {
    Line line = world.pick(List.of(trunk, fork));
    int size = line.steps().size();
    int index = world.random().nextInt(Math.max(1, size - 4), size);
    Step past = line.steps().get(index);
    var range = CommitRange.newBuilder().setFirst(past.stamp()).setLast(past.stamp());
    var request = MergeRequest.newBuilder().setSource(line.name());
    switch (world.random().nextInt(9)) {
      case 0 -> replay(request.setRevert(range), line, past.after(), past.before(), past);
      case 1 -> replay(request.setResetTo(past.stamp()), line, line.now(), past.after(), past);
      case 2 -> {
        Line other = line.equals(fork) ? trunk : fork;
        replay(request.setPick(range), other, past.before(), past.after(), past);
      }
      case 3 -> rebase();
      case 4 -> checkLog(line, index);
      default -> edit(line);
    }
    if (world.chance(0.3)) {
      unlessFaulty(() -> check(line));
    }
  }

  void cancelWork() {
    mayBeCancelled = true;
    unlessFaulty(this::cancel);
  }

  /** Once every node has answered a cancellation, no transaction from before it can commit. */
  void forgetATransaction() {
    mayBeCancelled = true;
    unlessFaulty(
        () -> {
          SimTransaction tx = handle(trunk).weak();
          tx.set("gauge/0", Map.of("level", -1L));
          tx.get("root");
          if (cancel().getSilentCount() == 0) {
            assertThat(ClientError.codeOf(tx::commit)).isIn(DENIED, UNAVAILABLE, OUTCOME_UNKNOWN);
          }
          tx.rollback();
        });
  }

  void sync() {
    for (Line line : List.of(trunk, fork)) {
      ErrorCode answer = ClientError.codeOf(() -> reflect(line));
      // A rebase deletes the branch that is being sent, and a fault can outlast retention.
      assertThat(answer).isIn(null, UNAVAILABLE, OUTCOME_UNKNOWN, CONFLICT, NOT_FOUND, EXPIRED);
    }
  }

  /** The cluster must be healthy. */
  void finish() {
    mayBeCancelled = false;
    rebase();
    for (Line line : List.of(trunk, fork)) {
      check(line);
      reflect(line);
      assertThat(reflections.getLast().facts()).isEqualTo(line.now());
    }
    for (Reflection seen : reflections) {
      assertThat(seen.facts())
          .as("the mirror of %s at %d", seen.line().name(), seen.stamp())
          .isEqualTo(seen.line().at(seen.stamp()));
    }
  }

  private void edit(Line line) {
    Facts next = line.now().with("gauge/" + world.random().nextInt(GAUGES), ++numbers);
    String first = next.levels().firstKey();
    if (world.chance(0.3)) {
      next = next.with("dam/" + numbers, numbers);
    } else if (first.startsWith("dam/") && world.chance(0.4)) {
      next = next.with(first, null);
    }
    commit(line, next);
  }

  private void commit(Line line, Facts next) {
    long began = world.millis();
    String scrap = Facts.SCRAP + ++numbers;
    try {
      long stamp =
          handle(line)
              .write(
                  tx -> {
                    tx.get("root");
                    line.now().editInto(next, tx);
                    tx.create(scrap, "", Map.of());
                  });
      line.steps().add(new Step(stamp, began, line.now(), next));
    } catch (ClientError error) {
      if (!isCancellation(error)) {
        throw error;
      }
    }
  }

  private void replay(
      MergeRequest.Builder request, Line target, Facts base, Facts source, Step past) {
    unlessExpired(past, () -> merge(request, target, base, source, target.now()));
  }

  private void rebase() {
    var request = MergeRequest.newBuilder().setSource(fork.name()).setRebaseAt(0);
    if (merge(request, fork, forkPoint, fork.now(), trunk.now())) {
      forkPoint = trunk.now();
      firstOwnStep = fork.steps().size();
    }
  }

  /** Returns whether it was made. */
  private boolean merge(
      MergeRequest.Builder request, Line line, Facts base, Facts source, Facts target) {
    long began = world.millis();
    Side prefer =
        request.hasResetTo()
            ? Side.NEITHER
            : world.pick(List.of(Side.NEITHER, Side.SOURCE, Side.TARGET));
    request.setTarget(line.name()).setPrefer(prefer).setPieceRecords(world.pick(List.of(0, 10)));
    MergeResult result;
    try {
      result = user.merge(request);
    } catch (ClientError error) {
      if (isCancellation(error)) {
        return false;
      }
      throw error;
    }
    Set<String> conflicts = target.conflicts(base, source);
    assertThat(result.getConflictsList())
        .as("the conflicts of %s", request)
        .extracting(MergeConflict::getId)
        .containsExactlyInAnyOrderElementsOf(conflicts);
    boolean made = conflicts.isEmpty() || prefer != Side.NEITHER;
    assertThat(result.getStamp() != 0).as("whether %s was made", request).isEqualTo(made);
    Facts merged = target.merge(base, source, prefer);
    if (made && !merged.equals(line.now())) {
      line.steps().add(new Step(result.getStamp(), began, line.now(), merged));
    }
    return made;
  }

  /** The log may have more, since the model leaves out what changed only scraps. */
  private void checkLog(Line line, int index) {
    if (line.equals(fork) && index < firstOwnStep) {
      return;
    }
    List<Step> steps = line.steps().subList(index, line.steps().size());
    LogRequest request =
        LogRequest.newBuilder()
            .setBranch(line.name())
            .setSince(steps.getFirst().stamp() - 1)
            .setAuthor(name)
            .build();
    unlessExpired(
        steps.getFirst(),
        () -> {
          LogPage page = admin.call(CommitsGrpc.getLogMethod(), request);
          List<CommitInfo> all = new ArrayList<>(page.getCommitsList());
          while (page.hasRest()) {
            page = admin.call(CommitsGrpc.getLogMethod(), page.getRest());
            all.addAll(page.getCommitsList());
          }
          assertThat(all.reversed())
              .extracting(CommitInfo::getStamp)
              .doesNotHaveDuplicates()
              .containsSubsequence(steps.stream().map(Step::stamp).toList());
        });
  }

  private void check(Line line) {
    SimTransaction tx = admin.client().branch(handle(line)).strong();
    assertThat(Facts.read(tx)).as(line.name()).isEqualTo(line.now());
    tx.rollback();
  }

  private void reflect(Line line) {
    SimBranch branch = handle(line);
    mirrors.sync(branch);
    SimTransaction tx = mirrors.of(branch).strong();
    Facts facts = Facts.read(tx);
    reflections.add(new Reflection(line, tx.snapshot(), facts));
    tx.rollback();
  }

  private ActivityReport cancel() {
    ActivityRequest request = ActivityRequest.newBuilder().setUser(name).build();
    return admin.client().call(ActivitiesGrpc.getCancelMethod(), request);
  }

  /** A node without the catalog may still give the name's holder from before a rebase. */
  private SimBranch handle(Line line) {
    BranchName request = BranchName.newBuilder().setName(line.name()).build();
    while (true) {
      BranchInfo info = admin.call(BranchesGrpc.getGetBranchMethod(), request);
      if (!info.getUnconfirmed()) {
        return user.client().branch(info);
      }
      world.sleep(100);
    }
  }

  private boolean isCancellation(ClientError error) {
    return mayBeCancelled && (error.code() == DENIED || error.code() == EXPIRED);
  }

  private void unlessFaulty(Runnable work) {
    try {
      work.run();
    } catch (ClientError error) {
      if (!Insistence.isOpen(error.code()) && error.code() != CONFLICT && !isCancellation(error)) {
        throw error;
      }
    }
  }

  private void unlessExpired(Step past, Runnable work) {
    try {
      work.run();
    } catch (ClientError error) {
      long kept = mirrors.source().spec().rules().getRetentionMillis() - CLOCK_ERROR_MILLIS;
      if (error.code() != EXPIRED || world.millis() - past.beganMillis() < kept) {
        throw error;
      }
    }
  }
}
