package org.branchgraph.core.collector.mark;

import com.google.protobuf.Empty;
import org.branchgraph.core.net.Method;

/**
 * The mark's calls. The first three go to a shard's slot, the others to a worker's control lane.
 */
final class MarkCalls {
  static final long TIMEOUT_MILLIS = 15_000;

  /** Of calls to different nodes whose answers are large. */
  static final int AT_ONCE = 64;

  static final Method<ScanRequest, ScanPage> SCAN =
      new Method<>("mark.scan", ScanRequest.parser(), ScanPage.parser());
  static final Method<NamesRequest, Names> NAMES =
      new Method<>("mark.names", NamesRequest.parser(), Names.parser());
  static final Method<JournalRequest, JournalPage> JOURNAL =
      new Method<>("mark.journal", JournalRequest.parser(), JournalPage.parser());

  static final Method<MarkPlan, Empty> BEGIN =
      new Method<>("mark.begin", MarkPlan.parser(), Empty.parser());
  static final Method<ShareId, WorkerState> POLL =
      new Method<>("mark.poll", ShareId.parser(), WorkerState.parser());
  static final Method<Sightings, Sightings> ANCESTORS =
      new Method<>("mark.ancestors", Sightings.parser(), Sightings.parser());
  static final Method<Sightings, Empty> SHORTCUTS =
      new Method<>("mark.shortcuts", Sightings.parser(), Empty.parser());
  static final Method<CatchUpRequest, SightingsPage> CATCH_UP =
      new Method<>("mark.catch-up", CatchUpRequest.parser(), SightingsPage.parser());
  static final Method<Sightings, Empty> REACH =
      new Method<>("mark.reach", Sightings.parser(), Empty.parser());
  static final Method<SuspectsRequest, SuspectsPage> SUSPECTS =
      new Method<>("mark.suspects", SuspectsRequest.parser(), SuspectsPage.parser());
  static final Method<Sightings, Sightings> UNMARKED =
      new Method<>("mark.unmarked", Sightings.parser(), Sightings.parser());
  static final Method<ShareId, Empty> END =
      new Method<>("mark.end", ShareId.parser(), Empty.parser());

  private MarkCalls() {}
}
