package org.branchgraph.bench;

import com.google.common.util.concurrent.RateLimiter;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.pump.Moved;
import org.branchgraph.pump.NodeCalls;
import org.branchgraph.pump.Pump;

/** A run's two syncs: that of the branch which the others inherit from, and the timed one. */
record SyncPhase(
    Database source, Config partner, String origin, Result result, Consumer<String> progress) {
  private static final double LINES_PER_SECOND = 0.2;

  void mirror(List<String> branches) {
    progress.accept("Mirroring " + String.join(", ", branches) + " to the partner");
    try (Database target = Database.connect(partner)) {
      var mirrors = new Mirrors(source, target, origin);
      long start = System.nanoTime();
      mirrors.sync(branches, 0, moved -> {});
      result.put("first_sync_seconds", Tasks.secondsSince(start));
    }
  }

  Pump.Result sync(List<String> branches) {
    progress.accept("Syncing all branches");
    try (Database target = Database.connect(partner)) {
      var mirrors = new Mirrors(source, target, origin);
      var lines = RateLimiter.create(LINES_PER_SECOND);
      lines.acquire();
      result.put("sync_from_unix_millis", System.currentTimeMillis());
      long start = System.nanoTime();
      var chunkSeconds = new DoubleSummaryStatistics();
      Pump.Result sent =
          mirrors.sync(
              branches,
              0,
              sofar -> {
                chunkSeconds.accept(Tasks.secondsSince(start));
                if (lines.tryAcquire()) {
                  progress.accept("  " + describe(sofar, start));
                }
              });
      double seconds = Tasks.secondsSince(start);
      progress.accept("Synced " + describe(sent.moved(), start));
      result.put("sync_records", sent.moved().records());
      result.put("sync_chunks", sent.moved().chunks());
      result.put("sync_repeated_calls", sent.moved().calls().repeated());
      if (chunkSeconds.getCount() > 0) {
        result.put("sync_first_chunk_seconds", chunkSeconds.getMin());
        result.put("sync_last_chunk_seconds", chunkSeconds.getMax());
      }
      result.put("sync_seconds", seconds);
      result.put("sync_records_per_second", sent.moved().records() / seconds);
      return sent;
    }
  }

  /** At the stamps that were sent, since other programs may have written since. */
  void compare(Pump.Result sent, Findings findings) {
    progress.accept("Comparing digests");
    try (Database target = Database.connect(partner)) {
      new Mirrors(source, target, origin)
          .differing(sent)
          .forEach(branch -> findings.add(branch + " has another digest than its mirror"));
      result.put("digests_compared", sent.branches().size());
    }
  }

  private static String describe(Moved moved, long start) {
    NodeCalls calls = moved.calls();
    long count = Math.max(1, calls.succeeded());
    return String.format(
        Locale.ROOT,
        "%,d records in %,d chunks and %.1f s; %,d calls and %,d repeated; the mean call cut for"
            + " %d ms and delivered for %d, of which the partner took %d and wrote for %d",
        moved.records(),
        moved.chunks(),
        Tasks.secondsSince(start),
        calls.succeeded(),
        calls.repeated(),
        calls.cuttingMillis() / count,
        calls.deliveringMillis() / count,
        calls.partnerMillis() / count,
        calls.writingMillis() / count);
  }
}
