package org.branchgraph.torture.check;

import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.torture.check.Event.Census;
import org.branchgraph.torture.check.Event.Level;
import org.branchgraph.torture.check.Event.Outcome;
import org.branchgraph.torture.check.Event.StaleCall;
import org.branchgraph.torture.check.Event.Txn;

/**
 * The judgement of a history.
 *
 * @param violations the first few of each promise
 * @param judged for each promise, the cases that could have broken it
 * @param broken for each promise, those that did
 * @param counts how much of each kind of work was done
 */
public record Verdict(
    List<Violation> violations,
    Map<Promise, Long> judged,
    Map<Promise, Long> broken,
    Map<Evidence, Long> counts,
    Duration lagMax) {
  /** Under faults a call may also fail to find out that its branch is gone. */
  private static final Set<String> UNANSWERED = Set.of("UNAVAILABLE", "OUTCOME_UNKNOWN");

  public enum Evidence {
    STRONG_COMMITS,
    WEAK_COMMITS,
    WEAK_READS,
    PAST_READS,
    MIRROR_READS,
    REFUSALS,
    FORKS,
    SYNCS,
    BACKUPS,
    FAULTS,
    GROUPS_KEPT,
    GROUPS_COLLECTED;

    public long countIn(History history) {
      return history.all(Event.class).filter(event -> isEvidence(event, this)).count();
    }
  }

  /**
   * What a history is held to.
   *
   * @param callMax the longest that a call may take
   * @param least the work that it must hold
   * @param tested the promises for which it must hold a case
   */
  public record Demands(Duration callMax, Map<Evidence, Long> least, Set<Promise> tested) {}

  public static Verdict of(History history, Demands demands) {
    return of(history, demands, new Tally());
  }

  static Verdict of(History history, Demands demands, Tally tally) {
    var model = new Model(history);
    Snapshots.check(history, model, tally);
    Cycles.check(history, model, tally);
    Ordering.check(history, tally);
    Refusals.check(history, model, tally);
    Duration lagMax = Timing.check(history, model, demands.callMax(), tally);
    history.all(Event.Study.class).forEach(study -> ThreeWay.check(study, tally));
    history.all(Census.class).forEach(census -> checkCensus(census, tally));
    history
        .all(StaleCall.class)
        .filter(call -> !UNANSWERED.contains(call.error()))
        .forEach(
            call ->
                tally.judge(
                    Promise.DELETED_BRANCHES, call.error().equals("NOT_FOUND"), call::toString));
    history
        .all(Event.Surprise.class)
        .forEach(one -> tally.fail(Promise.NO_SURPRISES, one.description()));
    history.all(Event.Fault.class).forEach(survived -> tally.count(Promise.NO_SURPRISES));
    Map<Evidence, Long> counts = checkProgress(history, demands, tally);
    return new Verdict(List.copyOf(tally.violations), tally.judged, tally.broken, counts, lagMax);
  }

  public boolean passed() {
    return violations.isEmpty();
  }

  private static Map<Evidence, Long> checkProgress(History history, Demands demands, Tally tally) {
    Map<Evidence, Long> counts = new EnumMap<>(Evidence.class);
    for (Evidence kind : Evidence.values()) {
      counts.put(kind, kind.countIn(history));
    }
    demands
        .least()
        .forEach(
            (kind, least) ->
                tally.judge(
                    Promise.PROGRESS,
                    counts.getOrDefault(kind, 0L) >= least,
                    () -> "%s %s, of at least %s".formatted(counts.get(kind), kind, least)));
    for (Promise promise : demands.tested()) {
      tally.judge(
          Promise.PROGRESS, tally.judged.containsKey(promise), () -> "nothing tested " + promise);
    }
    return counts;
  }

  private static void checkCensus(Census census, Tally tally) {
    boolean whole = census.found() == census.size();
    Promise promise =
        switch (census.standing()) {
          case REACHABLE, HELD, YOUNG -> Promise.COLLECTION;
          case GARBAGE, OVERDUE -> Promise.GARBAGE;
          case MIRRORED -> Promise.MIRRORS;
        };
    boolean allowed =
        switch (census.standing()) {
          case REACHABLE, HELD, YOUNG, MIRRORED -> whole;
          case GARBAGE -> whole || census.found() == 0;
          case OVERDUE -> census.found() == 0;
        };
    tally.judge(
        promise,
        allowed,
        () ->
            "%s was %s, and showed %s of its %s records"
                .formatted(census.group(), census.standing(), census.found(), census.size()));
  }

  private static boolean isEvidence(Event event, Evidence kind) {
    return switch (kind) {
      case STRONG_COMMITS -> event instanceof Txn txn && txn.wrote() && txn.level() == Level.STRONG;
      case WEAK_COMMITS -> event instanceof Txn txn && txn.wrote() && txn.level() == Level.WEAK;
      case WEAK_READS -> hasRead(event, Level.WEAK);
      case PAST_READS -> hasRead(event, Level.PAST);
      case MIRROR_READS ->
          hasRead(event, Level.MIRROR)
              || (event instanceof Census census && census.standing() == Event.Standing.MIRRORED);
      case REFUSALS -> event instanceof Txn txn && txn.outcome() != Outcome.COMMITTED;
      case FORKS -> event instanceof Event.Fork;
      case SYNCS -> event instanceof Event.Sync;
      case BACKUPS -> event instanceof Event.Backup;
      case FAULTS -> event instanceof Event.Fault;
      case GROUPS_KEPT ->
          event instanceof Census census && census.standing() == Event.Standing.REACHABLE;
      case GROUPS_COLLECTED -> event instanceof Census census && census.found() == 0;
    };
  }

  private static boolean hasRead(Event event, Level level) {
    return event instanceof Txn txn && txn.level() == level && !txn.reads().isEmpty();
  }
}
