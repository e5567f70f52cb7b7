package org.branchgraph.core.merge.land;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.branchgraph.api.MergeProgress;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.cluster.hosting.RoomCheck;
import org.branchgraph.core.commits.MergeNotes;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.Entities;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.Ending;
import org.branchgraph.core.merge.base.SourcePin;
import org.branchgraph.core.merge.decide.LateTargetProps;
import org.branchgraph.core.merge.decide.Merge;
import org.branchgraph.core.merge.job.Endings;
import org.branchgraph.core.merge.job.JobLease;
import org.branchgraph.core.merge.sides.LaterSteps;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Outcome;
import org.branchgraph.core.merge.sides.StoredReader;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;

/**
 * A merge of any size. It is worked out against a snapshot while the target goes on, and the target
 * is frozen only to make sure that its newer commits have no bearing, and to be written.
 */
public final class LargeMerge {
  private static final int FIBERS = 8;

  /** On the disks: the spool, the stage, and the target's own. */
  private static final int COPIES = 3;

  /** After so many have been overtaken by the target's commits, it is frozen from the start. */
  private static final int OPEN_ATTEMPTS = 2;

  private static final int CATCH_UPS_MAX = 5;
  private static final long CAUGHT_UP = 200 * Stamps.MILLISECOND;

  /** Rules that take longer do not hold the target's writers, unless the outcome is in question. */
  private static final long QUICK_RULES = 3 * Stamps.SECOND;

  /** If the outcome changes during so many, slow rules hold the writers after all. */
  private static final int OPEN_EVALUATIONS = 3;

  /**
   * @param holds whether the outcome is still right after the target's commits
   * @param refusal by the rules
   */
  private record Verdict(boolean holds, @Nullable MergeResult refusal) {
    static final Verdict OVERTAKEN = new Verdict(false, null);
    static final Verdict PASSED = new Verdict(true, null);
  }

  private final JobLease driver;
  private final Caller caller;
  private final Rpc rpc;
  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final Views views;
  private final ViewReader reader;
  private final Transactions transactions;
  private final Merge.Factory merges;
  private final RuleGuard rules;
  private final MergeRequest request;
  private final SourcePin source;
  private final Landing landing;

  /** The target's stamp up to which the outcome is known to hold. */
  private long checked;

  /** Since the rules were last evaluated, the target has taken a commit. */
  private boolean hasUnjudgedCommit;

  /** Since then, it has taken another merge, or the outcome has been revised. */
  private boolean hasUnjudgedMerge;

  private @Nullable OutcomeSpool lastSpool;

  public LargeMerge(
      Rpc rpc,
      Catalog catalog,
      Clock clock,
      Router router,
      Views views,
      ViewReader reader,
      Transactions transactions,
      Merge.Factory merges,
      RuleGuard rules,
      Landing landing,
      JobLease driver,
      Caller caller,
      MergeRequest request,
      SourcePin source) {
    this.driver = driver;
    this.caller = caller;
    this.request = request;
    this.source = source;
    this.rpc = rpc;
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    this.views = views;
    this.reader = reader;
    this.transactions = transactions;
    this.merges = merges;
    this.rules = rules;
    this.landing = landing;
  }

  public void run() {
    try {
      long mergedAt = decide() ? driver.job().getEnding().getResult().getStamp() : 0;
      landing.finish();
      source.release(mergedAt, driver.step());
    } finally {
      landing.unstage();
      driver.stop();
    }
  }

  /** Returns whether the source's snapshot has become a base. */
  private boolean decide() {
    try {
      for (int attempts = 0; ; attempts++) {
        if (attempts >= OPEN_ATTEMPTS) {
          landing.freeze();
        }
        Merge merge = attempt();
        if (merge != null) {
          return merge.marks();
        }
        landing.thaw();
        landing.unstage();
      }
    } catch (Failure failure) {
      Ending ending = endingAfter(failure);
      // The row settles a commit in doubt. Without an ending, the request will begin anew.
      driver.change((update, job) -> Endings.propose(job, ending));
      return driver.job().getEnding().getResult().getStamp() != 0 && !driver.job().getCopied();
    }
  }

  private @Nullable Ending endingAfter(Failure failure) {
    if (failure.isTransient() && lastSpool instanceof OutcomeSpool spool) {
      Failure inSpool = spool.lackOfRoom();
      Failure noRoom = inSpool != null ? inSpool : lackOfRoomInTarget(spool);
      if (noRoom != null) {
        return Endings.withoutRoom(request, noRoom, COPIES * spool.flushedBytes());
      }
    }
    return Endings.ifLasting(failure);
  }

  /** For the stage if that is still to come, and for the records, which nothing could take back. */
  private @Nullable Failure lackOfRoomInTarget(OutcomeSpool spool) {
    int copies = landing.isStaged() || driver.job().getEpoch() != 0 ? 1 : 2;
    return RoomCheck.refusal(
        rpc, catalog.view(), driver.job().getTarget(), copies * spool.flushedBytes());
  }

  /** Null if a commit on the target has spoiled the outcome. */
  private @Nullable Merge attempt() {
    driver.report(MergeProgress.Phase.COMPARING, () -> 0f);
    driver.change(
        (update, job) -> {
          OutcomeSpool.discard(update, job.getSpool());
          job.setSpool(OutcomeSpool.create(update, rpc));
        });
    checked = landing.latest();
    driver.lease(
        () -> {
          source.lease();
          transactions.lease(checked);
        });
    View target = targetAt(checked);
    Merge merge =
        merges.create(
            request,
            source,
            MergeSide.of(reader, target, driver::step),
            () -> target,
            side -> side,
            driver::step);
    driver.report(MergeProgress.Phase.COMPARING, merge::shareDone);
    OutcomeSpool spool = landing.openSpool();
    lastSpool = spool;
    MergeResult result =
        readingTarget(() -> merge.decide(() -> target, FIBERS, whileWanted(merge, spool)));
    boolean hasRules = rules.takeTurn(merge, spool, driver.job().getTarget());
    if (!merge.writes()) {
      MergeResult refusal = hasRules ? judge(result, spool) : null;
      MergeResult idle = merge.isWanted() ? result.toBuilder().setStamp(checked).build() : result;
      endWithoutCommit(refusal != null ? refusal : idle);
      return merge;
    }
    MergeNotes.record(request.getMessage(), caller.user(), request.getRequestId())
        .ifPresent(spool::write);
    spool.flush();
    Failure noRoom = lackOfRoomInTarget(spool);
    if (noRoom != null) {
      throw noRoom;
    }
    // A stage gains nothing if the target is frozen already.
    if (driver.job().getEpoch() == 0) {
      stageIfPossible(() -> landing.stage(spool, merge.receipt(result).getKey()));
    }
    Verdict verdict = hasRules ? freezeUnderRules(merge, result, spool) : freeze(merge, spool);
    if (!verdict.holds()) {
      return null;
    } else if (verdict.refusal() instanceof MergeResult refusal) {
      endWithoutCommit(refusal);
      return merge;
    }
    MergeResult restated = merge.restated(result);
    Version receipt = merge.receipt(restated);
    if (!restated.equals(result)) {
      spool.replace(List.of(receipt));
    }
    stageIfPossible(() -> landing.stageLast(receipt));
    landing.commit(caller, source, rules, restated, spool.settledAt());
    return merge;
  }

  private void endWithoutCommit(MergeResult result) {
    driver.change(
        (update, job) -> {
          source.requireNoRevival(update);
          job.setCopied(true).getEndingBuilder().setResult(result);
        });
  }

  private void stageIfPossible(Runnable staging) {
    try {
      staging.run();
    } catch (Failure failure) {
      // A shard has split, or has not heard from this node for long.
      if (failure.kind() != Failure.Kind.CONFLICT) {
        throw failure;
      }
      landing.unstage();
    }
  }

  private static Outcome whileWanted(Merge merge, Outcome outcome) {
    return new Outcome() {
      @Override
      public void write(Version version) {
        // A dry run reads back its links too.
        if (merge.isWanted() || (!merge.isStopped() && version.getContent().isEmpty())) {
          outcome.write(version);
        }
      }

      @Override
      public void keep(ByteString key) {
        if (merge.isWanted()) {
          outcome.keep(key);
        }
      }

      @Override
      public MergeSide written() {
        return outcome.written();
      }
    };
  }

  /**
   * Evaluates the rules while the target is open, and again once it is frozen if anything has
   * changed. Slow rules are spared that for plain commits, which they do not bind, and are repeated
   * for other changes while the target is still open, as long as that may help.
   */
  private Verdict freezeUnderRules(Merge merge, MergeResult result, OutcomeSpool spool) {
    if (!holdsUntil(landing.latest(), merge, spool) || !catchUp(merge, spool)) {
      return Verdict.OVERTAKEN;
    }
    boolean areQuick;
    int evaluations = 0;
    do {
      long began = clock.now();
      if (judge(merge.restated(result), spool) instanceof MergeResult refusal) {
        return new Verdict(true, refusal);
      }
      areQuick = clock.now() - began <= QUICK_RULES;
      if (!areQuick && !catchUp(merge, spool)) {
        return Verdict.OVERTAKEN;
      }
    } while (!areQuick && hasUnjudgedMerge && ++evaluations < OPEN_EVALUATIONS);
    Verdict frozen = freeze(merge, spool);
    return frozen.holds() && (hasUnjudgedMerge || (hasUnjudgedCommit && areQuick))
        ? new Verdict(true, judge(merge.restated(result), spool))
        : frozen;
  }

  private @Nullable MergeResult judge(MergeResult result, OutcomeSpool spool) {
    hasUnjudgedCommit = false;
    hasUnjudgedMerge = false;
    return rules.refusal(result, spool, driver.job().getTarget(), checked, driver.whileItLasts());
  }

  /** Freezes the target, unless the outcome is spoiled before, and follows all of its commits. */
  private Verdict freeze(Merge merge, OutcomeSpool spool) {
    if (!catchUp(merge, spool)) {
      return Verdict.OVERTAKEN;
    }
    landing.freeze();
    return holdsUntil(landing.latest(), merge, spool) ? Verdict.PASSED : Verdict.OVERTAKEN;
  }

  /** Says whether the outcome holds for the target's commits until a moment ago. */
  private boolean catchUp(Merge merge, OutcomeSpool spool) {
    for (int rounds = 0; rounds < CATCH_UPS_MAX && clock.now() - checked > CAUGHT_UP; rounds++) {
      if (!holdsUntil(landing.latest(), merge, spool)) {
        return false;
      }
    }
    return true;
  }

  private boolean holdsUntil(long stamp, Merge merge, OutcomeSpool spool) {
    View later = targetAt(stamp);
    ViewDiff delta =
        new ViewDiff(router, reader, targetAt(checked), later, Part::isMerged).withRemains();
    LateTargetProps.Step props = merge.propsBetween(targetAt(checked), later, spool);
    Predicate<ChangePage> bears =
        page ->
            (request.hasResetTo() && !page.list().isEmpty())
                || touches(page, props, spool)
                || merge.isStopped()
                || overfills(page, later, merge, spool)
                || merge.cutsOffWith(page, later, spool);
    LaterSteps steps = merge.laterSteps();
    boolean holds =
        readingTarget(
            () ->
                steps.count(
                    () -> StoredReader.pages(delta, steps).map(this::noted).noneMatch(bears)));
    checked = stamp;
    return holds;
  }

  private ChangePage noted(ChangePage commits) {
    hasUnjudgedCommit |= !commits.list().isEmpty();
    hasUnjudgedMerge |= commits.list().stream().anyMatch(each -> each.part() == Part.MERGED);
    return commits;
  }

  /** A prop is decided anew, and so has no bearing unless the merge rests on all of its entity. */
  private boolean touches(
      ChangePage page, LateTargetProps.@Nullable Step props, OutcomeSpool spool) {
    List<Span> affected = page.list().stream().flatMap(LargeMerge::affected).distinct().toList();
    if (!spool.touches(affected)) {
      return false;
    }
    List<ByteString> keys =
        page.list().stream()
            .filter(each -> each.part() == Part.PROP)
            .map(RecordChange::key)
            .toList();
    Set<Span> ofProps = keys.stream().map(Spans::of).collect(toSet());
    if (props == null
        || spool.touches(affected.stream().filter(span -> !ofProps.contains(span)).toList())) {
      return true;
    }
    Set<ByteString> touched = spool.touched(keys);
    LateTargetProps.Revision revision = props.revise(touched);
    if (!revision.settled().containsAll(touched)) {
      return true;
    } else if (revision.writes().isEmpty()) {
      return false;
    } else if (!spool.canReplace()) {
      return true;
    }
    hasUnjudgedMerge = true;
    spool.replace(revision.writes());
    stageIfPossible(() -> landing.restage(revision.writes()));
    return false;
  }

  /** Each side's props may be within the limits, and not both together. */
  private static boolean overfills(ChangePage page, View later, Merge merge, OutcomeSpool spool) {
    List<String> grown =
        page.list().stream()
            .filter(
                change ->
                    change.part() == Part.PROP && size(change.after()) > size(change.before()))
            .map(change -> Keys.entity(change.key()))
            .distinct()
            .toList();
    return spool.touches(Lists.transform(grown, Entities::body))
        && merge.overfillsAny(grown, later, spool);
  }

  private static int size(@Nullable ByteString value) {
    return value == null ? 0 : value.size();
  }

  /**
   * A header bears on all of its entity's records, and each of them on the header. So do the
   * records of files and arrays, which are decided together.
   */
  public static Stream<Span> affected(RecordChange change) {
    String id = Keys.entity(change.key());
    return change.part() == Part.HEADER || Slots.isLayoutOrLink(change.key())
        ? Stream.of(Spans.entity(id, Part.HEADER, Part.IN))
        : Stream.of(Spans.of(Keys.header(id)), Spans.of(change.key()));
  }

  private <T> T readingTarget(Supplier<T> work) {
    T result = work.get();
    Snapshot read = Snapshots.of(driver.job().getTarget(), checked);
    return new Snapshots(catalog, views).reading(List.of(read), driver.step(), catalog -> result);
  }

  private View targetAt(long stamp) {
    return Snapshots.view(catalog.view(), Snapshots.of(driver.job().getTarget(), stamp));
  }
}
