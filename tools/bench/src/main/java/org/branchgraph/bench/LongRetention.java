package org.branchgraph.bench;

import java.time.Duration;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;

/**
 * Keeps the collector off a branch whose entities still lack their links. An open transaction would
 * save them too, but each pass would first flag all of them, and a failing node would end it.
 */
final class LongRetention {
  private static final Duration LENGTH = Duration.ofHours(24);

  private LongRetention() {}

  static void during(Database database, Branch branch, Runnable work) {
    var own = Duration.ofMillis(branch.info().getRetentionMillis());
    long clusters = Patience.status(database).getRetentionMillis();
    if (Math.max(own.toMillis(), clusters) >= LENGTH.toMillis()) {
      work.run();
      return;
    }
    set(branch, LENGTH);
    try {
      work.run();
    } finally {
      set(branch, own);
    }
  }

  private static void set(Branch branch, Duration retention) {
    Patience.get(
        () -> {
          branch.setRetention(retention);
          return retention;
        });
  }
}
