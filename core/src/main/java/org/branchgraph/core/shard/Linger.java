package org.branchgraph.core.shard;

import org.branchgraph.core.runtime.Lane;

/**
 * How long one lane's leaders leave between log entries, so that each entry carries more. Clients
 * that wait for their answers make small entries, and get no pause. When any shard here has large
 * ones the processor is what is short, so the quiet shards pause too.
 */
final class Linger {
  private static final int COMMANDS_MIN = 20;
  private static final int COMMANDS_PER_MILLI = 8;
  private static final int MILLIS_MAX = 5;
  private static final long WINDOW_NANOS = 50_000_000;

  private final Lane lane;
  private long windowBeganNanos;
  private long commands;
  private long squares;
  private long millis;

  Linger(Lane lane) {
    this.lane = lane;
    windowBeganNanos = lane.nanos();
  }

  void noteApplied(Entry entry) {
    long size = entry.getCommandsCount();
    commands += size;
    squares += size * size;
    long now = lane.nanos();
    if (now - windowBeganNanos >= WINDOW_NANOS) {
      // The size of the entry that the average command travelled in.
      long typical = commands == 0 ? 0 : squares / commands;
      millis = typical < COMMANDS_MIN ? 0 : Math.min(MILLIS_MAX, typical / COMMANDS_PER_MILLI);
      windowBeganNanos = now;
      commands = 0;
      squares = 0;
    }
  }

  long millis() {
    return millis;
  }
}
