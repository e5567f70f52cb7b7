package org.branchgraph.bench;

import java.time.Duration;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;

/**
 * Keeps the collector off a branch, such as one whose entities still lack their links. An open
 * transaction would save them too, but each pass would first flag all of them, and a failing node
 * would end it.
 */
final class LongRetention implements AutoCloseable {
  private static final Duration LENGTH = Duration.ofHours(24);

  private final Database database;
  private final Branch branch;
  private final Duration own;
  private volatile boolean isSet;

  LongRetention(Database database, Branch branch) {
    this.database = database;
    this.branch = branch;
    this.own = Duration.ofMillis(branch.info().getRetentionMillis());
  }

  void begin() {
    long clusters = Patience.status(database).getRetentionMillis();
    if (Math.max(own.toMillis(), clusters) < LENGTH.toMillis()) {
      set(LENGTH);
      isSet = true;
    }
  }

  /** Gives the branch its own retention back, if it has not got that already. */
  void end() {
    if (isSet) {
      set(own);
      isSet = false;
    }
  }

  @Override
  public void close() {
    end();
  }

  private void set(Duration retention) {
    Patience.get(
        () -> {
          branch.setRetention(retention);
          return retention;
        });
  }
}
