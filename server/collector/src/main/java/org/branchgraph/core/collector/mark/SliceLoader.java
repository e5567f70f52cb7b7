package org.branchgraph.core.collector.mark;

import static org.branchgraph.core.collector.mark.MarkCalls.TIMEOUT_MILLIS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.route.Router;

/** Fetches one range of hashes of every layer from the shards' leaders. */
final class SliceLoader {
  private static final int SCANS_MIN = 36;
  private static final int AT_ONCE_MIN = 12;
  private static final int AT_ONCE_MAX = 48;
  private static final long BUSY_MILLIS = 250;

  /** One node takes the sample, where dozens of workers scan together. */
  private static final int SAMPLES_AT_ONCE_MAX = 256;

  /** A failed scan costs all that the mark has loaded, so it outlasts a passing loss of a shard. */
  private static final long SHARD_WAIT_MILLIS = 60_000;

  private final Router router;
  private final Lane lane;
  private final ScanRequest slice;
  private final Consumer<ScanPage> pages;

  /**
   * @param slice a request without its range
   * @param pages may wait, or throw to end the load
   */
  SliceLoader(Router router, ScanRequest.Builder slice, Consumer<ScanPage> pages) {
    this.router = router;
    this.pages = pages;
    slice.getPlanBuilder().clearWorkers();
    this.slice = slice.build();
    lane = router.lane();
  }

  void load(CatalogView catalog) {
    int most = slice.getSample() ? SAMPLES_AT_ONCE_MAX : AT_ONCE_MAX;
    int atOnce = Math.clamp(catalog.rows(CatalogTable.NODES, "").size() / 4, AT_ONCE_MIN, most);
    List<ScanRequest> left = catalog.shards().stream().map(this::request).toList();
    while (!left.isEmpty()) {
      left = load(left, atOnce);
    }
  }

  private ScanRequest request(Shard shard) {
    return ScanRanges.from(slice.toBuilder().setTo(shard.getTo()).build(), shard.getFrom());
  }

  /** Returns what it left of the large layers that it met among small ones, to be cut in turn. */
  private List<ScanRequest> load(List<ScanRequest> ranges, int atOnce) {
    List<ScanRequest> scans = new ArrayList<>();
    int parts = Math.ceilDiv(SCANS_MIN, ranges.size() * slice.getSlices());
    ranges.forEach(range -> scans.addAll(ScanRanges.cut(range, parts)));
    // So that the scans under way at one time fall on different nodes.
    Collections.shuffle(scans, lane.random());
    List<ScanRequest> large = new ArrayList<>();
    Parallel.forEach(lane, scans, atOnce, scan -> load(scan, large));
    return large;
  }

  /** Goes by position, so that it follows a shard that splits or moves meanwhile. */
  private void load(ScanRequest first, List<ScanRequest> large) {
    for (ScanRequest request = first; ScanRanges.start(request) < request.getTo(); ) {
      int layer = ScanRanges.firstLayer(request);
      ScanPage page = scan(request);
      pages.accept(page);
      if (page.getBusy()) {
        lane.sleep(BUSY_MILLIS);
        continue;
      }
      request = request.toBuilder().setFrom(page.getResume()).build();
      long nextLayer = Keys.firstPosition(layer + 1);
      if (ScanRanges.firstLayer(request) == layer && !ScanRanges.isWithinLayer(first)) {
        large.add(request.toBuilder().setTo(Math.min(nextLayer, first.getTo())).build());
        request = ScanRanges.from(request, nextLayer);
      }
    }
  }

  private ScanPage scan(ScanRequest request) {
    // A sample has nothing to lose, and someone waits for a dry run.
    boolean patient = !slice.getSample() && !slice.getPlan().getDryRun();
    Deadline deadline = lane.deadline(patient ? SHARD_WAIT_MILLIS : TIMEOUT_MILLIS);
    return router.routed(
        deadline,
        map ->
            router.slowLeaderCall(
                map.shardAt(ScanRanges.start(request)).getId(), MarkCalls.SCAN, request, deadline));
  }
}
