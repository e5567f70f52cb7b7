package org.branchgraph.torture.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Counts the cases that could have broken each promise, and keeps the first few that did. */
final class Tally {
  private static final int KEPT_PER_PROMISE = 5;

  final Map<Promise, Long> judged = new EnumMap<>(Promise.class);
  final Map<Promise, Long> broken = new EnumMap<>(Promise.class);
  final List<Violation> violations = new ArrayList<>();

  void judge(Promise promise, boolean held, Supplier<String> evidence) {
    count(promise);
    if (!held && broken.merge(promise, 1L, Long::sum) <= KEPT_PER_PROMISE) {
      violations.add(new Violation(promise, evidence.get()));
    }
  }

  /** For a case whose failure would show in another check. */
  void count(Promise promise) {
    judged.merge(promise, 1L, Long::sum);
  }

  void fail(Promise promise, String evidence) {
    judge(promise, false, () -> evidence);
  }
}
