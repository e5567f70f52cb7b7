package org.branchgraph.sim.night;

import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.branchgraph.sim.night.Operation.Kind;

/**
 * What the users saw of the operations that began in some seconds, and what the machines spent.
 *
 * @param commits those that ended in these seconds, whenever they began
 */
record Period(
    long fromMillis,
    int seconds,
    List<Operation> operations,
    long commits,
    long computedNanos,
    long packets) {
  static final List<Kind> KINDS_WITH_LIMITS = List.of(Kind.EDIT, Kind.READ, Kind.STRONG);

  /** Stands for the time of an operation that has not ended. */
  private static final long UNFINISHED_MILLIS = 99_999;

  Period only(Predicate<Operation> wanted) {
    List<Operation> some = operations.stream().filter(wanted).toList();
    return new Period(fromMillis, seconds, some, commits, computedNanos, packets);
  }

  long p99Millis(Kind kind) {
    long[] times = only(each -> each.kind == kind).sortedMillis();
    return times.length == 0 ? 0 : times[(times.length - 1) * 99 / 100];
  }

  long longestMillis() {
    long[] times = sortedMillis();
    return times.length == 0 ? 0 : times[times.length - 1];
  }

  List<String> refusals() {
    return operations.stream().filter(Operation::isRefused).map(each -> each.refusal).toList();
  }

  long commitsPerSecond() {
    return commits / seconds;
  }

  /** Of a real core. */
  long microsPerCommit() {
    return computedNanos / Night.SLOWDOWN / 1000 / Math.max(1, commits);
  }

  private long[] sortedMillis() {
    return operations.stream()
        .mapToLong(each -> Math.min(UNFINISHED_MILLIS, each.endedMillis - each.beganMillis))
        .sorted()
        .toArray();
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%3d s: %d commits/s at %d us and %.1f packets; p99 %s ms, longest %d; %d of %d refused",
        fromMillis / 1000,
        commitsPerSecond(),
        microsPerCommit(),
        packets / 2.0 / Math.max(1, commits),
        KINDS_WITH_LIMITS.stream().map(this::p99Millis).toList(),
        longestMillis(),
        refusals().size(),
        operations.size());
  }
}
