package org.branchgraph.sim.sync;

import static java.util.Collections.disjoint;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Origins;
import org.branchgraph.api.Tag;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Two clusters work, sync and back up at random. Each chain restores to what its cluster was. */
class RoundTripTest {
  private static final String UNSURE = "deleted or collected";
  private static final String NO_BASE = "is no longer stored";

  /** What a merge would do, or else why it is refused. */
  private record Trial(MergeResult result, String refusal) {
    /** The conflicts but those in which a side is as named, without the values that they show. */
    Set<String> disputes(String... without) {
      return result.getConflictsList().stream()
          .filter(each -> disjoint(List.of(without), List.of(each.getSource(), each.getTarget())))
          .map(each -> String.join(" ", each.getKind(), each.getId(), each.getName()))
          .collect(Collectors.toSet());
    }

    /** Whether it shows one of the two known issues. */
    boolean isWary() {
      return refusal.contains(NO_BASE) || !doubts().isEmpty();
    }

    List<MergeConflict> doubts() {
      return result.getConflictsList().stream()
          .filter(each -> List.of(each.getSource(), each.getTarget()).contains(UNSURE))
          .toList();
    }

    /** An entity that a target may have collected comes back with more than a deleted one. */
    MergeResult apartFrom(List<MergeConflict> doubts) {
      Set<String> ids = doubts.stream().map(MergeConflict::getId).collect(Collectors.toSet());
      MergeResult.Builder rest = result.toBuilder().clearConflicts().clearConflictCount();
      result.getConflictsList().stream()
          .filter(each -> !each.getKind().equals("entity") || !ids.contains(each.getId()))
          .forEach(rest::addConflicts);
      boolean bringsMore = doubts.stream().anyMatch(each -> each.getTarget().equals(UNSURE));
      return (bringsMore ? rest.clearEntities().clearLinks() : rest).build();
    }
  }

  /** What the bugs of {@link UnpinnedBasesTest} may have kept out of a heir's backups. */
  private enum Lacks {
    NOTHING,
    /** It cannot tell who has removed an entity since a branch that was restored alone began. */
    PROOF_OF_DELETIONS,
    /** With mirrors, a base may also be one that only retention or a mirror holds. */
    BASES_TOO
  }

  /** What became of a merge that both clusters were to make. */
  private enum Outcome {
    COMPARED,
    DOUBTED
  }

  /** The files of a backup and of those that it goes on from, and what they must restore to. */
  private record Chain(
      List<Manifest> manifests,
      List<ByteString> chunks,
      Map<String, String> snapshots,
      Map<String, Trial> merges) {}

  @Test
  void everyChainRestoresToTheSameSnapshotsAndMerges() {
    playAll(24, false);
  }

  @Test
  void soItDoesAfterRebasesRevertsAndRestoresOfSingleBranches() {
    playAll(12, true);
  }

  private static void playAll(int seeds, boolean rewrites) {
    Multiset<Outcome> outcomes = ConcurrentHashMultiset.create();
    Seeds.run(
        seeds,
        world -> {
          List<String> steps = new ArrayList<>();
          Throwable failure = catchThrowable(() -> play(world, steps, rewrites, outcomes));
          if (failure != null) {
            throw new AssertionError(failure.getMessage() + "\nafter " + steps, failure);
          }
        });

    assertThat(outcomes.count(Outcome.DOUBTED))
        .as("later merges that only the heir doubts, of %s", outcomes)
        .isLessThanOrEqualTo(4 + outcomes.size() / 20);
  }

  private static boolean hasGarbage(World world) {
    return world.seed() % 2 == 0;
  }

  private static boolean isTwoWay(World world) {
    return world.seed() % 4 >= 2;
  }

  private static void play(
      World world, List<String> steps, boolean rewrites, Multiset<Outcome> outcomes) {
    List<Operator> both =
        List.of(
            new Operator(world, "home", steps, hasGarbage(world), true),
            new Operator(world, "lab", steps, hasGarbage(world), isTwoWay(world)));
    List<List<Chain>> chains = List.of(new ArrayList<>(), new ArrayList<>());
    for (int step = 0; step < 100; step++) {
      int side = world.random().nextInt(2);
      if (world.chance(0.1)) {
        backUp(both.get(side), chains.get(side));
      } else if (rewrites && world.chance(0.25)) {
        both.get(side).rewrite();
      } else {
        both.get(side).takeRandomStep(both.get(1 - side));
      }
    }
    List<Site> heirs = new ArrayList<>();
    for (int side = 0; side < 2; side++) {
      Operator operator = both.get(side);
      Chain last = backUp(operator, chains.get(side));
      Site heir = restore(operator, last, "last" + side);
      assertStudiesComeHome(both.get(1 - side).site, operator.site, last, heir);
      restore(operator, world.pick(chains.get(side)), "any" + side);
      operator.site.assertSound();
      heirs.add(heir);
    }
    // Each cluster collects at its own time.
    for (int side = 0; side < 2 && !hasGarbage(world); side++) {
      assertSameFuture(both.get(side).site, heirs.get(side), outcomes);
    }
  }

  /** Both clusters really make the same merges and rebases, and revert and reset some of those. */
  private static void assertSameFuture(Site original, Site heir, Multiset<Outcome> outcomes) {
    World world = original.world;
    for (int step = 0; step < 8; step++) {
      String target = world.pick(original.ownBranchNames());
      String source = world.chance(0.3) ? target : world.pick(original.ownBranchNames());
      String merge = "%.10s into %.10s".formatted(source, target);
      Trial inOriginal = attempt(original, source, target, true);
      if (!inOriginal.refusal().isEmpty()) {
        continue;
      }
      Trial inHeir = attempt(heir, source, target, true);
      if (inHeir.isWary() && !inHeir.equals(inOriginal)) {
        assertSameMerges(Map.of(merge, inHeir), Map.of(merge, inOriginal), Lacks.BASES_TOO);
        outcomes.add(Outcome.DOUBTED);
        continue;
      }
      outcomes.add(Outcome.COMPARED);
      int undo = world.random().nextInt(4);
      List<List<String>> digests =
          Stream.of(original, heir).map(site -> mergeAndUndo(site, source, target, undo)).toList();
      assertThat(digests.getLast()).as("later, " + merge).isEqualTo(digests.getFirst());
    }
    heir.assertSound();
  }

  private static List<String> mergeAndUndo(Site site, String source, String target, int undo) {
    long before = site.branch(target).write(tx -> tx.set("root", Map.of("undo", undo)));
    Trial made = attempt(site, source, target, false);
    assertThat(made.refusal()).isEmpty();
    String merged = site.digest(target);
    if (undo == 0) {
      new Commits(site).reset(target, before);
    } else if (undo == 1 && !source.equals(target) && made.result().getEntities() > 0) {
      new Commits(site).revert(target, made.result().getStamp(), Side.SOURCE);
    }
    return List.of(merged, site.digest(target));
  }

  private static Chain backUp(Operator operator, List<Chain> earlier) {
    Site site = operator.site;
    World world = site.world;
    Chain before =
        earlier.isEmpty() || world.chance(hasGarbage(world) ? 0.4 : 0.1)
            ? null
            : world.chance(0.2) ? world.pick(earlier) : earlier.getLast();
    long since = before == null ? 0 : before.manifests().getLast().getStamp();
    Pump pump = new Pump(site.client.remote(), site.workers);
    if (world.chance(0.2)) {
      assertThatThrownBy(
              () -> pump.backup(List.of("*"), since, Operator.dyingAfter(1), (w, c) -> {}))
          .hasMessage("the command died");
    }
    List<ByteString> chunks = new ArrayList<>(before == null ? List.of() : before.chunks());
    List<Manifest> manifests = new ArrayList<>(before == null ? List.of() : before.manifests());
    manifests.add(
        pump.backup(List.of("*"), since, m -> {}, (w, c) -> chunks.add(c.bytes())).manifest());
    long stamp = manifests.getLast().getStamp();
    operator.note("back up since %s at %s".formatted(since, stamp), "");
    Map<String, String> snapshots = snapshots(site, stamp);
    Map<String, Trial> merges = merges(site, site.ownBranchNames());
    boolean swept = !snapshots.equals(snapshots(site, 0));
    earlier.add(new Chain(manifests, chunks, snapshots, swept ? Map.of() : merges));
    return earlier.getLast();
  }

  private static Site restore(Operator operator, Chain chain, String name) {
    operator.note("restore " + chain.manifests().getLast().getStamp(), "");
    Site heir = new Site(operator.site.world, operator.site.cluster.spec().named(name));
    assertThat(heir.restore(chain.chunks(), chain.manifests()).getLostTagsList()).isEmpty();
    assertThat(snapshots(heir, 0)).isEqualTo(chain.snapshots());
    List<Manifest.Entry> entries = chain.manifests().getLast().getBranchesList();
    Lacks lacks =
        entries.stream().anyMatch(Manifest.Entry::hasMirrorOf)
            ? Lacks.BASES_TOO
            : entries.stream().map(Manifest.Entry::getOrigin).anyMatch(Origins::isRestoring)
                ? Lacks.PROOF_OF_DELETIONS
                : Lacks.NOTHING;

    assertSameMerges(merges(heir, heir.ownBranchNames()), chain.merges(), lacks);
    heir.assertSound();
    return heir;
  }

  private static void assertStudiesComeHome(Site partner, Site original, Chain last, Site heir) {
    Map<String, String> studies = snapshots(partner, 0);
    Map<String, Trial> inHeir = merges(heir, syncHome(partner, heir));
    List<String> mirrors = syncHome(partner, original);
    Map<String, Trial> inOriginal = merges(original, mirrors);
    boolean swept =
        !studies.equals(snapshots(partner, 0)) || !last.snapshots().equals(snapshots(original, 0));
    if (!swept) {
      assertSameMerges(inHeir, inOriginal, Lacks.BASES_TOO);
    }
  }

  /** The heir answers as the original does, but for what it may lack. */
  private static void assertSameMerges(
      Map<String, Trial> inHeir, Map<String, Trial> inOriginal, Lacks lacks) {
    inOriginal.forEach(
        (merge, original) -> {
          Trial restored = requireNonNull(inHeir.get(merge), merge);
          if (!original.refusal().isEmpty()
              || (lacks == Lacks.BASES_TOO && restored.refusal().contains(NO_BASE))) {
            return;
          }
          assertThat(restored.refusal()).as(merge).isEmpty();
          if (lacks != Lacks.NOTHING && !restored.disputes().equals(restored.disputes(UNSURE))) {
            assertThat(restored.disputes()).as(merge).containsAll(original.disputes());
            List<MergeConflict> doubts = restored.doubts();
            assertThat(restored.apartFrom(doubts)).as(merge).isEqualTo(original.apartFrom(doubts));
          } else {
            assertThat(restored).as(merge).isEqualTo(original);
          }
        });
  }

  /** The digests of each branch, of its fork point and of its tags, and its parent. */
  private static Map<String, String> snapshots(Site site, long stamp) {
    Map<String, String> digests = new TreeMap<>();
    for (String name : site.ownBranchNames()) {
      digests.put(name, site.digest(name, stamp));
      BranchInfo info = site.branch(name).info();
      if (info.getForkedAt() != 0) {
        digests.put(
            name + " forked at " + info.getForkedAt(), site.digest(name, info.getForkedAt()));
      }
      // No mirror is restored, nor is a deleted branch's name.
      site.client.branches().stream()
          .filter(parent -> parent.getId() == info.getParentId() && !parent.getMirror())
          .forEach(parent -> digests.put("the parent of " + name, parent.getName()));
      BranchName branch = BranchName.newBuilder().setName(name).build();
      for (Tag tag : site.client.call(BranchesGrpc.getListTagsMethod(), branch).getTagsList()) {
        digests.put(name + "@" + tag.getName() + tag.getStamp(), site.digest(name, tag.getStamp()));
      }
    }
    return digests;
  }

  /** Returns the names of the mirrors. */
  private static List<String> syncHome(Site partner, Site home) {
    new Pump(partner.client.remote(), partner.workers)
        .sync(home.client.remote(), "back", List.of("*"), 0, moved -> {});
    return partner.ownBranchNames().stream().map(name -> "back/" + name).toList();
  }

  /** What each merge of a source into one of the cluster's own branches would do, if possible. */
  private static Map<String, Trial> merges(Site site, List<String> sources) {
    Map<String, Trial> results = new TreeMap<>();
    for (String source : sources) {
      for (String target : site.ownBranchNames()) {
        results.put(
            "%.10s into %.10s".formatted(source, target), attempt(site, source, target, true));
      }
    }
    return results;
  }

  /** A branch with itself stands for its rebase. */
  private static Trial attempt(Site site, String source, String target, boolean dryRun) {
    var request = History.request(source, target).setDryRun(dryRun).setPrefer(Side.SOURCE);
    // No mirror is restored, so none can be rebased onto.
    if (source.equals(target) && !site.branch(target).info().getParent().contains("/")) {
      request.setRebaseAt(0);
    }
    try {
      MergeResult result = History.send(site, request);
      return new Trial(dryRun ? result.toBuilder().clearStamp().build() : result, "");
    } catch (ClientError refusal) {
      return new Trial(MergeResult.getDefaultInstance(), refusal.toString());
    }
  }
}
