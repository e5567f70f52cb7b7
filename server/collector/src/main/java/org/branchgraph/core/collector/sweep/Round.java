package org.branchgraph.core.collector.sweep;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.branchgraph.core.collector.mark.Fingerprints;
import org.branchgraph.core.collector.scan.StepTimes.Count;
import org.branchgraph.core.collector.scan.StepTimes.Step;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;

/**
 * Condemns and removes the small components that one lot of surveys has found. A {@link Crew}
 * shares each step, and all of it ends before the next begins, since components share their
 * targets' flags.
 *
 * <p>A commit costs about as much for each shard as for a hundred records. Flags need not be set
 * together, so each shard gets its own in a commit of its own. A component and its targets lie on
 * random shards, so a deletion is made large enough to give each of them that many records.
 */
final class Round {
  private static final int FLAGS_PER_CALL = 4000;
  private static final int FLAG_CALLS_PER_NODE = 2;
  private static final int RECORDS_PER_SHARD = 128;
  private static final int COMMIT_RECORDS_MIN = 1000;
  private static final int COMMIT_RECORDS_MAX = 100_000;
  private static final int DELETIONS_PER_NODE = 4;

  private final BranchAccess branch;
  private final long old;
  private final Crew crew;
  private final Sweep.Terms terms;
  private final Flags flags;
  private final List<FlagReport> flagged = new ArrayList<>();

  Round(BranchAccess branch, long old, Crew crew, Sweep.Terms terms, Flags flags) {
    this.branch = branch;
    this.old = old;
    this.crew = crew;
    this.terms = terms;
    this.flags = flags;
  }

  /** Flags what the snapshot showed, and returns the stamp from which on all the flags show. */
  long condemn(SweptBranch surveyed, List<Garbage> garbage) {
    List<FlagRequest> requests =
        offLane(
            () ->
                byRange(
                    surveyed,
                    flatten(garbage, Garbage::getUnflaggedList),
                    flatten(garbage, Garbage::getTargetsList)));
    crew.share(
        SweepService.CONDEMN,
        requests,
        FLAG_CALLS_PER_NODE,
        flags::condemn,
        (request, report) -> flagged.add(report));
    return LongStream.concat(
            flagged.stream().mapToLong(FlagReport::getNewest),
            garbage.stream().mapToLong(Garbage::getFlaggedAt))
        .max()
        .orElseThrow();
  }

  /** Divides the garbage by whether its flags, unlike this round's, all lie behind the fence. */
  Map<Boolean, List<Garbage>> byReadiness(List<Garbage> garbage, long fenced) {
    return offLane(
        () -> {
          LongSet ready = new LongOpenHashSet();
          for (FlagReport report : flagged) {
            IntStream.range(0, report.getTargetsCount())
                .filter(i -> report.getStamps(i) <= fenced)
                .forEach(i -> ready.add(report.getTargets(i)));
          }
          return garbage.stream()
              .collect(
                  Collectors.partitioningBy(
                      each ->
                          each.getUnflaggedCount() == 0
                              && each.getFlaggedAt() <= fenced
                              && each.getTargetsList().stream()
                                  .allMatch(id -> ready.contains(Fingerprints.of(id)))));
        });
  }

  /**
   * Tells the ids as they go, lifts the flags that are left, and returns those that were spared.
   *
   * @param claimed stay, with their components
   */
  List<String> remove(
      List<Garbage> garbage, Set<String> claimed, long fenced, Consumer<List<String>> removals) {
    List<Garbage> going =
        claimed.isEmpty()
            ? garbage
            : offLane(
                () ->
                    garbage.stream()
                        .filter(each -> membersOf(each).stream().noneMatch(claimed::contains))
                        .toList());
    LongSet gone = new LongOpenHashSet();
    terms.times.run(
        Step.DELETE,
        () ->
            delete(
                going,
                fenced,
                removals.andThen(ids -> ids.forEach(id -> gone.add(Fingerprints.of(id))))));
    return terms.times.get(
        Step.LIFT, () -> lift(garbage, id -> !gone.contains(Fingerprints.of(id))));
  }

  private void delete(List<Garbage> garbage, long fenced, Consumer<List<String>> removals) {
    DeletionRequest common =
        DeletionRequest.newBuilder()
            .setBranch(branch.at(branch.latest(terms.times).stamp()))
            .setOld(old)
            .setFenced(fenced)
            .build();
    long records = recordsPerCommit();
    crew.share(
        SweepService.DELETE,
        offLane(() -> batches(common, garbage, records)),
        Math.clamp(COMMIT_RECORDS_MAX / records, 1, DELETIONS_PER_NODE),
        request -> Deletion.run(branch, request),
        (request, removed) -> {
          terms.times.add(Count.DELETIONS, removed.getCommits());
          terms.times.add(Count.DELETION_TRIES, removed.getCommitTries());
          removals.accept(removed.getIdsList());
        });
  }

  /** It goes by the widest shard, which gets the most. */
  private long recordsPerCommit() {
    long first = Keys.firstPosition(branch.branch().getId());
    long widest =
        branch.shards().stream()
            .mapToLong(
                each ->
                    Math.min(each.getTo(), first + Spans.HASHES) - Math.max(each.getFrom(), first))
            .max()
            .orElseThrow();
    long wanted = Math.min(RECORDS_PER_SHARD * Spans.HASHES / widest, terms.recordsMax() / 4);
    return Math.clamp(wanted, COMMIT_RECORDS_MIN, COMMIT_RECORDS_MAX);
  }

  /**
   * In the order of hashes, so that entities without links keep to few shards. A large component
   * may lie on one shard, and goes alone.
   */
  private static List<DeletionRequest> batches(
      DeletionRequest common, List<Garbage> garbage, long recordsMax) {
    List<DeletionRequest.Builder> batches = new ArrayList<>();
    DeletionRequest.Builder open = null;
    long[] order =
        IntStream.range(0, garbage.size())
            .mapToLong(i -> Fingerprints.of(membersOf(garbage.get(i)).getFirst()) >>> 32 << 32 | i)
            .sorted()
            .toArray();
    for (long entry : order) {
      Garbage each = garbage.get((int) entry);
      if (each.getRecords() > COMMIT_RECORDS_MIN) {
        batches.add(common.toBuilder().addAllIds(membersOf(each)).setRecords(each.getRecords()));
        continue;
      } else if (open == null || open.getRecords() + each.getRecords() > recordsMax) {
        open = common.toBuilder();
        batches.add(open);
      }
      open.addAllIds(membersOf(each)).setRecords(open.getRecords() + each.getRecords());
    }
    return batches.stream().map(DeletionRequest.Builder::build).toList();
  }

  /** An entity that was removed took its own flags along. */
  private List<String> lift(List<Garbage> garbage, Predicate<String> isLeft) {
    List<String> spared =
        offLane(() -> flatten(garbage, Round::membersOf).stream().filter(isLeft).toList());
    flags.liftFromEntities(spared);
    Predicate<String> isDue = isLeft.and(id -> !flags.isStanding(Keys.sourcesCondemned(id)));
    List<FlagRequest> requests =
        offLane(
            () ->
                byRange(
                    branch.at(0),
                    List.of(),
                    flatten(garbage, Garbage::getTargetsList).stream().filter(isDue).toList()));
    crew.share(
        SweepService.LIFT,
        requests,
        FLAG_CALLS_PER_NODE,
        flags::liftFromTargets,
        (request, done) -> {});
    return spared;
  }

  private static List<FlagRequest> byRange(
      SweptBranch branch, List<String> entities, List<String> targets) {
    int ranges = Math.ceilDiv(entities.size() + targets.size(), FLAGS_PER_CALL);
    SortedMap<Integer, FlagRequest.Builder> requests = new TreeMap<>();
    Function<String, FlagRequest.Builder> requestFor =
        id ->
            requests.computeIfAbsent(
                Fingerprints.worker(Fingerprints.of(id), ranges),
                unused -> FlagRequest.newBuilder().setBranch(branch));
    entities.forEach(id -> requestFor.apply(id).addEntities(id));
    targets.forEach(id -> requestFor.apply(id).addTargets(id));
    return requests.values().stream().map(FlagRequest.Builder::build).toList();
  }

  static List<String> membersOf(Garbage garbage) {
    return ImmutableList.copyOf(
        Iterables.concat(garbage.getUnflaggedList(), garbage.getFlaggedList()));
  }

  private static List<String> flatten(List<Garbage> garbage, Function<Garbage, List<String>> ids) {
    return garbage.stream().flatMap(each -> ids.apply(each).stream()).toList();
  }

  /** A round may have millions of ids. */
  private <T> T offLane(Supplier<T> work) {
    return branch.lane().offload(work).await();
  }
}
