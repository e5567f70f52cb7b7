package org.branchgraph.core.query.push;

import com.google.common.collect.AbstractIterator;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.image.HashRange;
import org.branchgraph.core.query.run.Remote;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.QueryMemory;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/** Has many sites run a fragment at once, and gives their answers in the order of hashes. */
final class RemoteScan extends AbstractIterator<Remote.Piece> {
  private static final int SITES_AT_ONCE = 32;

  /** A site runs ahead of the reader until its replies have this share of a request's room. */
  private static final int AHEAD_SHARE = 8;

  /** Findings take no more than this share of their room once they are encoded. */
  private static final int ENCODED_SHARE = 2;

  /** With fewer entities in the farthest layer, an image would save little. */
  private static final int IMAGE_ROWS_MIN = 4096;

  private final Sites sites;
  private final Lane lane;
  private final FragmentRequest shell;
  private final Supplier<Deadline> caller;
  private final Meter meter;
  private final QueryMemory ahead;
  private final QueryMemory current;
  private final Deque<Visit> visits = new ArrayDeque<>();
  private int atOnce;
  private long baseRows;

  RemoteScan(
      Sites sites,
      FragmentRequest shell,
      boolean stopsEarly,
      Supplier<Deadline> caller,
      QueryMemory memory,
      Meter meter) {
    this.sites = sites;
    this.shell = shell;
    this.caller = caller;
    this.meter = meter;
    lane = sites.router.lane();
    ahead = memory.part();
    current = memory.part();
    atOnce = stopsEarly ? 1 : SITES_AT_ONCE;
    sites.forScan(shell).forEach(site -> visits.add(new Visit(site)));
  }

  @Override
  protected Remote.@Nullable Piece computeNext() {
    current.clear();
    while (!visits.isEmpty()) {
      ahead.shrinkTo(Math.min(atOnce, visits.size()) * shell.getRoom() / ENCODED_SHARE);
      visits.stream().limit(atOnce).forEach(Visit::begin);
      Remote.Piece piece = visits.element().next();
      if (piece != null) {
        return piece;
      }
      visits.remove().successors().reversed().forEach(site -> visits.addFirst(new Visit(site)));
      atOnce = Math.min(SITES_AT_ONCE, atOnce + 1);
    }
    ahead.clear();
    if (baseRows >= IMAGE_ROWS_MIN) {
      sites.wantImage(shell, baseRows);
    }
    return endOfData();
  }

  /** The calls to one site. */
  private final class Visit {
    private final Sites.Site site;
    private final FragmentRequest.Builder rest;
    private final Deque<ByteString> findings = new ArrayDeque<>();
    private @Nullable Promise<Done> asking;
    private boolean declined;
    private boolean failed;

    Visit(Sites.Site site) {
      this.site = site;
      HashRange range = site.range();
      rest = shell.toBuilder().setFrom(range.from()).setTableFrom(range.from()).setTo(range.to());
    }

    Promise<Done> begin() {
      if (asking == null) {
        asking = lane.start(this::askAhead);
      }
      return asking;
    }

    private boolean hasRest() {
      return rest.getFrom() < rest.getTo();
    }

    private void askAhead() {
      Deadline deadline = caller.get();
      long bytes = 0;
      while (hasRest()
          && !declined
          && bytes < shell.getRoom() / AHEAD_SHARE
          && !Sites.hasLeft(deadline)) {
        FragmentReply reply = site.ask(rest.build(), deadline);
        failed = reply.getOutcome() == FragmentReply.Outcome.FAILED;
        declined = failed || reply.getOutcome() == FragmentReply.Outcome.DECLINED;
        if (reply.getOutcome() == FragmentReply.Outcome.ANSWERED) {
          findings.addAll(reply.getFindingsList());
          bytes += reply.getSerializedSize();
          baseRows += reply.getBaseRows();
          rest.setFrom(reply.getNext()).setTableFrom(reply.getTableFrom());
        }
      }
    }

    /** For after its end: the shards that take over from a holder that has failed. */
    List<Sites.Site> successors() {
      return hasRest()
          ? sites.shardsOf(shell.getView(), new HashRange(rest.getFrom(), rest.getTo()))
          : List.of();
    }

    /** Null at the end. */
    Remote.@Nullable Piece next() {
      while (findings.isEmpty() && hasRest() && !declined) {
        begin().await();
        asking = null;
        if (findings.isEmpty()) {
          caller.get().giveWay("scanning");
        }
      }
      if (!findings.isEmpty()) {
        return new Remote.Answered(FragmentCodec.findings(findings.remove(), current, meter));
      } else if (!hasRest() || (failed && site.isHolder())) {
        return null;
      }
      Span left = Spans.hashes(rest.getFrom(), rest.getTo());
      rest.setFrom(rest.getTo());
      return new Remote.Declined(left);
    }
  }
}
