package org.branchgraph.torture.check;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.torture.check.Event.Census;
import org.branchgraph.torture.check.Event.Level;
import org.branchgraph.torture.check.Event.Outcome;
import org.branchgraph.torture.check.Event.Txn;
import org.branchgraph.torture.check.Violation.Promise;

/**
 * The judgement of a history.
 *
 * @param violations the first few of each promise
 * @param counts how much of each kind of evidence there was
 */
public record Verdict(List<Violation> violations, Map<Evidence, Long> counts, Duration lagMax) {
  private static final int KEPT_PER_PROMISE = 5;

  public enum Evidence {
    STRONG_COMMITS,
    WEAK_COMMITS,
    WEAK_READS,
    PAST_READS,
    MIRROR_READS,
    REFUSALS,
    FORKS,
    SYNCS,
    FAULTS,
    GROUPS_KEPT,
    GROUPS_COLLECTED
  }

  /**
   * @param callMax the longest that a call may take
   * @param least the evidence that the history must hold
   */
  public static Verdict of(History history, Duration callMax, Map<Evidence, Long> least) {
    List<Violation> violations = new ArrayList<>();
    Map<Promise, Integer> broken = new EnumMap<>(Promise.class);
    Consumer<Violation> report =
        violation -> {
          if (broken.merge(violation.promise(), 1, Integer::sum) <= KEPT_PER_PROMISE) {
            violations.add(violation);
          }
        };
    var model = new Model(history);
    Snapshots.check(history, model, report);
    Cycles.check(history, model, report);
    Ordering.check(history, report);
    Duration lagMax = Timing.check(history, model, callMax, report);
    history.all(Census.class).forEach(census -> checkCensus(census, report));
    history
        .all(Event.Surprise.class)
        .forEach(one -> report.accept(new Violation(Promise.NO_SURPRISES, one.description())));
    Map<Evidence, Long> counts = new EnumMap<>(Evidence.class);
    for (Evidence kind : Evidence.values()) {
      long count = history.all(Event.class).filter(event -> isEvidence(event, kind)).count();
      counts.put(kind, count);
      if (count < least.getOrDefault(kind, 0L)) {
        String evidence = "%d %s, of at least %d".formatted(count, kind, least.get(kind));
        report.accept(new Violation(Promise.PROGRESS, evidence));
      }
    }
    return new Verdict(List.copyOf(violations), counts, lagMax);
  }

  public boolean passed() {
    return violations.isEmpty();
  }

  private static void checkCensus(Census census, Consumer<Violation> report) {
    boolean whole = census.found() == census.size();
    boolean allowed =
        switch (census.standing()) {
          case REACHABLE, HELD, YOUNG, MIRRORED -> whole;
          case GARBAGE -> whole || census.found() == 0;
          case OVERDUE -> census.found() == 0;
        };
    if (!allowed) {
      report.accept(
          new Violation(
              census.standing() == Event.Standing.MIRRORED ? Promise.MIRRORS : Promise.COLLECTION,
              "%s was %s, and showed %d of its %d records"
                  .formatted(census.group(), census.standing(), census.found(), census.size())));
    }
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
      case REFUSALS -> event instanceof Txn txn && txn.outcome() == Outcome.REFUSED;
      case FORKS -> event instanceof Event.Fork;
      case SYNCS -> event instanceof Event.Sync;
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
