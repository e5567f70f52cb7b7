package org.branchgraph.core.merge.land;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import java.util.List;
import java.util.stream.Stream;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Rule;
import org.branchgraph.api.Violations;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.MergeRules;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.decide.Merge;
import org.branchgraph.core.merge.rules.RuleChecker;
import org.branchgraph.core.merge.sides.Conflicts;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Outcome;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.transaction.Overlay;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;

/**
 * Holds one attempt of a merge to its target's rules, once the outcome is decided.
 *
 * <p>Any commit may bear on a rule. So a small merge commits only if its target has had none since,
 * and a {@link LargeMerge} evaluates again under its freeze. Every merge under rules also writes
 * one record, {@link #TURN}, so that none lands unseen by one that began before the rules.
 */
public final class RuleGuard {
  private static final String KIND = "rule";

  /** It has two texts, so it is no marker. */
  private static final ByteString TURN = Keys.of(Keys.ROOT, Part.MERGED, "turn under rules", "");

  private final Catalog catalog;
  private final Views views;
  private final RuleChecker checker;
  private final MergeRequest request;
  private List<Rule> rules = List.of();

  public RuleGuard(Catalog catalog, Views views, RuleChecker checker, MergeRequest request) {
    this.catalog = catalog;
    this.views = views;
    this.checker = checker;
    this.request = request;
  }

  /** Both steps, for a merge in a transaction, which may not have read all shards lately. */
  @Nullable MergeResult refusal(
      Merge merge, MergeResult result, Outcome outcome, Transaction tx, Deadline deadline) {
    if (isBound()) {
      // Also without rules, since there may be some before this commits.
      tx.read(List.of(Spans.of(TURN)), 0, false);
    }
    int target = tx.branch().getId();
    if (!takeTurn(merge, outcome, target)) {
      return null;
    } else if (merge.writes() && !tx.countAsRead(tx.wholeView())) {
      throw Failure.Kind.CONFLICT.because("the target has moved on");
    }
    long latest = views.latest(tx.branch(), tx.deadline()).stamp();
    return refusal(result, outcome, target, latest, deadline);
  }

  boolean hasRules(int target) {
    return !rulesOf(catalog.view(), target).isEmpty();
  }

  /** Takes up the rules that the target has now. Returns whether they have a say in this merge. */
  boolean takeTurn(Merge merge, Outcome outcome, int target) {
    rules = rulesOf(catalog.view(), target);
    boolean isJudged = !rules.isEmpty() && !merge.isRepeat() && !merge.isStopped();
    if (isJudged && merge.writes()) {
      outcome.write(Records.of(TURN, Int64Value.of(request.getRequestId())));
    }
    return isJudged;
  }

  /**
   * The result of a merge that would break a rule. Null if it may go on. Unless it is a dry run,
   * the stamp must have been taken after {@link #takeTurn}.
   */
  @Nullable MergeResult refusal(
      MergeResult result, Outcome outcome, int target, long stamp, Deadline deadline) {
    MergeSide written = outcome.written();
    Overlay overlay = new Overlay(spans -> written.pages(spans, 0, false));
    Violations broken =
        overlay.all() instanceof List<Version> all && all.isEmpty()
            ? Violations.getDefaultInstance()
            : checker.check(rules, target, stamp, overlay, deadline);
    return broken.getCount() > 0 ? refusal(broken, result) : null;
  }

  /** A large merge may take hours. */
  void requireUnchanged(CatalogView current, int target) {
    if (!rules.equals(rulesOf(current, target))) {
      throw UNAVAILABLE.because("the target's rules were changed during the merge; try again");
    }
  }

  private boolean isBound() {
    return request.hasPick() || request.getKindCase() == MergeRequest.KindCase.KIND_NOT_SET;
  }

  private List<Rule> rulesOf(CatalogView current, int target) {
    return isBound() ? MergeRules.of(current, target) : List.of();
  }

  private static MergeResult refusal(Violations broken, MergeResult result) {
    Stream<MergeConflict> violations =
        broken.getViolationsList().stream()
            .map(
                each ->
                    MergeConflict.newBuilder()
                        .setKind(KIND)
                        .setId(each.getId())
                        .setName(each.getRule())
                        .setSource(each.getExample())
                        .build());
    return MergeResult.newBuilder()
        .addAllConflicts(
            Stream.concat(violations, result.getConflictsList().stream())
                .limit(Conflicts.LISTED_MAX)
                .toList())
        .setConflictCount(broken.getCount() + result.getConflictCount())
        .build();
  }
}
