package org.branchgraph.core.query.push;

import com.google.common.collect.Iterators;
import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.query.run.Remote;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.QueryMemory;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Decides, while a walk is being made in the ordinary way, whether and when to have a table answer
 * it. Nobody knows a walk's size beforehand. Small ones are cheapest as they are, and tables are
 * worth making only once ordinary walks have cost about as much.
 */
final class WalkRace implements Remote.Race {
  /** About one call to another node. All costs are in links that are read. */
  private static final int SMALL_COST = 48;

  /** What the walks of a view must have cost before a patch is made for it. */
  private static final int PATCH_COST = 1024;

  /** The same for the table, and for all views that would share it. */
  private static final int TABLE_COST = 8192;

  /** The ordinary walk holds its results meanwhile, so from here on it waits for the table. */
  private static final int LARGE_COST = 32_768;

  /** Walks do without a table that is late. It is finished for the next one. */
  private static final long WARMING_MILLIS = 600_000;

  private final RemoteSnapshot snapshot;
  private final Sites sites;
  private final Remote.Walk walk;
  private final QueryMemory memory;
  private final Meter meter;
  private @Nullable FragmentRequest request;
  private @Nullable Promise<FragmentReply> reply;
  private Remote.@Nullable Walked answer;
  private List<Sites.Tally> tallies = List.of();
  private long cost;
  private boolean open = true;

  WalkRace(
      RemoteSnapshot snapshot, Sites sites, Remote.Walk walk, QueryMemory memory, Meter meter) {
    this.snapshot = snapshot;
    this.sites = sites;
    this.walk = walk;
    this.memory = memory;
    this.meter = meter;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public Remote.@Nullable Walked answer() {
    return answer;
  }

  @Override
  public void spend(int links) {
    cost += links;
    // A table's answer counts as a read of the whole branch.
    if (!open || cost < (snapshot.mayConflict() ? LARGE_COST : SMALL_COST)) {
      return;
    }
    request = request == null ? snapshot.request(walk) : request;
    if (request == null) {
      open = false;
      return;
    }
    tallies = tallies.isEmpty() ? sites.walksOn(request.getView()) : tallies;
    Sites.Tally ofTable = tallies.getFirst();
    Sites.Tally ofView = tallies.getLast();
    ofTable.cost += links;
    ofView.cost += links;
    boolean waits = cost >= LARGE_COST || ofView.answered;
    if (reply == null && (waits || (ofTable.cost >= TABLE_COST && ofView.cost >= PATCH_COST))) {
      reply = start(request);
    }
    if (reply != null && (waits || reply.isDone())) {
      open = false;
      FragmentReply last = reply.await(snapshot.deadline(), "a walk");
      ofView.answered = last.getOutcome() == FragmentReply.Outcome.ANSWERED;
      answer = ofView.answered && snapshot.relyOn(request) ? decode(last) : null;
    }
  }

  private Promise<FragmentReply> start(FragmentRequest asked) {
    Lane lane = sites.router.lane();
    boolean outlasts = sites.warming.isDone();
    Deadline deadline = outlasts ? lane.deadline(WARMING_MILLIS) : snapshot.deadline();
    Promise<FragmentReply> started =
        lane.spawn(() -> sites.forWalk(asked, deadline).ask(asked, deadline));
    sites.warming = outlasts ? started : sites.warming;
    return started;
  }

  private Remote.PathStep step(PathSteps steps, int index) {
    meter.tick(1);
    return new Remote.PathStep(
        steps.getPrevious(index),
        new NodeValue(steps.getEnds(index)),
        steps.getTypeNames(steps.getTypes(index)),
        steps.getIncoming(index));
  }

  private Remote.Walked decode(FragmentReply last) {
    memory.add(
        last.getSerializedSize()
            + (long) Pages.DECODED_GROWTH * last.getSteps().getSerializedSize());
    QueryMemory current = memory.part();
    return new Remote.Walked(
        IntStream.range(0, last.getSteps().getEndsCount())
            .mapToObj(i -> step(last.getSteps(), i))
            .toList(),
        Iterators.transform(
            last.getFindingsList().iterator(),
            encoded -> {
              current.clear();
              return FragmentCodec.findings(encoded, current, meter);
            }));
  }
}
