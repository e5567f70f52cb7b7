package org.branchgraph.bench;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The first of the entities gives {@code amount} to each other one that is written. */
record Transfer(int[] entities, int writes, long amount, @Nullable String hub) {
  static final String HUB_LINK = "reports";

  /** Transfers that read may overdraw, so those that do not must be let to do the same work. */
  static final long AMOUNT_MIN = -1_000_000_000_000L;

  List<String> ids() {
    return Arrays.stream(entities).mapToObj(Basin::id).toList();
  }

  long change(int index) {
    return index == 0 ? -amount * (writes - 1) : amount;
  }

  void book(Scenario scenario) {
    for (int i = 0; i < writes; i++) {
      scenario.move(entities[i], change(i));
    }
    scenario.acknowledged().add(Acknowledged.Kind.ADDED_LINKS, hub == null ? 0 : 1);
  }
}
