package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.AppliedChunk;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.Run;
import org.branchgraph.api.RunStatus;
import org.branchgraph.pump.Moved;
import org.branchgraph.pump.Partner;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Restore;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.world.World;

/** Does random work on one of two clusters that sync with each other, and checks each sync. */
final class Operator {
  private static final List<String> NAMES = List.of("wet", "dry", "study", "x".repeat(500));
  private static final List<Long> NO_STAMP = List.of(0L);

  final Site site;
  private final World world;
  private final Pump pump;
  private final List<String> steps;
  private final List<Long> stamps = new ArrayList<>();
  private final boolean makesGarbage;
  private final boolean sends;
  private long lastExport;

  /** Without garbage it keeps every entity, and one that does not send only takes syncs. */
  Operator(World world, String name, List<String> steps, boolean makesGarbage, boolean sends) {
    this.makesGarbage = makesGarbage;
    this.sends = sends;
    this.world = world;
    this.steps = steps;
    site = new Site(world, SimSpec.of(1).withRetention(20_000).named(name));
    pump = new Pump(site.client.remote(), site.workers);
    edit("main", 10);
  }

  static Consumer<Moved> dyingAfter(int chunks) {
    return moved -> {
      if (moved.chunks() >= chunks) {
        throw new IllegalStateException("the command died");
      }
    };
  }

  void takeRandomStep(Operator other) {
    String any = world.pick(site.branchNames());
    String own = world.pick(site.ownBranchNames());
    String name = world.pick(NAMES);
    long past =
        world.pick(world.chance(0.6) ? NO_STAMP : stamps.reversed().stream().limit(8).toList());
    String sent = world.pick(List.of(own, "*"));
    switch (world.random().nextInt(sends ? 20 : 16)) {
      case 0, 1, 2, 3 -> attempt("edit", own, () -> edit(own, 3));
      case 4 -> attempt("enlarge", own, () -> enlarge(own));
      case 5, 6, 7 ->
          attempt(
              "fork %.5s at %s".formatted(name, past),
              any,
              () -> site.branch(any).forkAt(name, past));
      case 8 -> attempt("tag " + past, own, () -> site.tag(own, "t" + steps.size(), past));
      case 9, 10 -> attempt("delete", name, () -> site.client.deleteBranch(name));
      case 11 -> attempt("undelete", name, () -> undelete(name));
      case 12, 13, 14 -> attempt("merge into %.5s".formatted(own), any, () -> merge(any, own));
      case 15 -> attempt("wait", "", this::letTimePass);
      case 16, 17 -> sync(sent, other);
      default -> export(sent, other);
    }
  }

  /** A step that changes what a branch stands on, or takes commits back. */
  void rewrite() {
    String own = world.pick(site.ownBranchNames());
    String name = world.pick(NAMES);
    long past = world.pick(stamps.reversed().stream().limit(8).toList());
    Commits commits = new Commits(site);
    switch (world.random().nextInt(7)) {
      case 0, 1 -> attempt("rebase", own, () -> commits.rebase(own, Side.SOURCE));
      case 2 -> attempt("reset to " + past, own, () -> commits.reset(own, past));
      case 3 -> attempt("revert " + past, own, () -> commits.revert(own, past, Side.SOURCE));
      case 4 -> attempt("tag start of", own, () -> site.tag(own, "t" + steps.size(), startOf(own)));
      case 5 ->
          attempt(
              "fork %.5s at start of".formatted(name),
              own,
              () -> site.branch(own).forkAt(name, startOf(own)));
      default -> attempt("restore as %.5s".formatted(name), own, () -> restoreAlone(own, name));
    }
  }

  private long startOf(String branch) {
    return site.branch(branch).info().getForkedAt();
  }

  private void restoreAlone(String branch, String name) {
    if (!site.branchNames().contains(name)) {
      Restore.Loaded loaded =
          RestoredRelativesTest.backUp(site)
              .asMirror(branch, name, null, site.client.remote(), site.workers, moved -> {});
      RestoredRelativesTest.finish(site, loaded, name);
    }
  }

  void note(String what, String branch) {
    steps.add("%s: %s %.10s".formatted(site.cluster.spec().name(), what, branch));
  }

  /** Many a random step is not possible, and is refused. */
  private void attempt(String what, String branch, Runnable step) {
    ErrorCode refusal = ClientError.codeOf(step);
    if (refusal == null) {
      note(what, branch);
    } else {
      assertThat(refusal)
          .isIn(
              ErrorCode.NOT_FOUND,
              ErrorCode.ALREADY_EXISTS,
              ErrorCode.EXPIRED,
              ErrorCode.INVALID_ARGUMENT);
    }
  }

  private void edit(String branch, int edits) {
    stamps.add(site.scramble(branch, edits, !makesGarbage));
  }

  /** Two such versions are more than a chunk holds. */
  private void enlarge(String branch) {
    if (world.seed() % 9 == 0) {
      Map<String, String> props = Map.of("series", steps.size() + "x".repeat(2 << 20));
      stamps.add(site.branch(branch).write(tx -> tx.set("root", props)));
    }
  }

  private void undelete(String name) {
    site.client.call(
        BranchesGrpc.getUndeleteBranchMethod(), BranchName.newBuilder().setName(name).build());
  }

  private void merge(String source, String target) {
    Side prefer = world.pick(List.of(Side.SOURCE, Side.TARGET));
    History.send(site, History.request(source, target).setPrefer(prefer));
  }

  private void letTimePass() {
    world.sleep(world.random().nextLong(30_000));
    site.client.collect(false);
  }

  private void sync(String pattern, Operator to) {
    note("sync", pattern);
    int size = world.pick(List.of(0, 5));
    if (world.chance(0.3)) {
      Throwable death =
          catchThrowable(
              () -> pump.sync(to.site.client.remote(), "", List.of(pattern), size, dyingAfter(2)));
      assertThat(death == null ? "the command died" : death.getMessage())
          .isEqualTo("the command died");
    }
    if (world.chance(0.9)) {
      assertMirrored(
          pump.sync(to.site.client.remote(), "", List.of(pattern), size, moved -> {}), to);
    }
  }

  /** If the increment is refused at either end, it sends the whole state. */
  private void export(String pattern, Operator to) {
    ErrorCode refusal = ClientError.codeOf(() -> export(pattern, lastExport, to));
    if (refusal != null) {
      assertThat(refusal).isEqualTo(ErrorCode.EXPIRED);
      export(pattern, 0, to);
    }
  }

  private void export(String pattern, long since, Operator to) {
    note("export since " + since, pattern);
    List<ByteString> chunks = new ArrayList<>();
    Pump.Result sent =
        pump.export(List.of(pattern), since, 5, moved -> {}, (wave, c) -> chunks.add(c.bytes()));
    Collections.shuffle(chunks, world.random());
    Partner partner = new Partner(to.site.client.remote(), "");
    List<Run> runs = partner.apply(chunks).stream().map(AppliedChunk::getRun).distinct().toList();
    List<RunStatus> unpublished = partner.settle(runs);
    if (since != 0
        && unpublished.stream().anyMatch(each -> each.getState() == RunStatus.State.REFUSED)) {
      export(pattern, 0, to);
      return;
    }
    assertThat(unpublished).isEmpty();
    assertMirrored(sent, to);
    lastExport = sent.branches().getFirst().getSnapshot().getStamp();
  }

  private void assertMirrored(Pump.Result sent, Operator to) {
    for (NamedSnapshot goal : sent.branches()) {
      long stamp = goal.getSnapshot().getStamp();
      assertThat(to.site.digest("origin/" + goal.getName()))
          .isEqualTo(site.digest(goal.getName(), stamp));
      to.stamps.add(stamp);
    }
  }
}
