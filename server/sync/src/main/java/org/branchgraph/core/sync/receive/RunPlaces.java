package org.branchgraph.core.sync.receive;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.List;
import org.branchgraph.api.Run;
import org.branchgraph.api.RunPlace;
import org.branchgraph.api.SpreadRequest;
import org.branchgraph.core.branch.BranchNames;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.sync.lineage.Copies;
import org.branchgraph.core.sync.lineage.RunVerdict;
import org.branchgraph.core.sync.lineage.Runs;

/**
 * Tells a sender which nodes will store its runs, so that it can keep a queue for each. New mirrors
 * get their layers here, all in one update, which deals them out evenly, or over the shards of the
 * node that the sender prefers.
 */
public record RunPlaces(
    Rpc rpc, Catalog catalog, ChunkInbox inbox, String origin, Deadline deadline) {
  private static final int RUNS_MAX = 1024;

  public List<RunPlace> of(SpreadRequest request) {
    List<Run> runs = request.getPlacedList();
    if (runs.size() > RUNS_MAX || !runs.stream().allMatch(Run::getDirect)) {
      throw INVALID_ARGUMENT.because("one call may place 1,024 runs, and only of a direct sync");
    }
    for (Run run : runs) {
      Runs.check(run);
      BranchNames.check("mirror", Runs.mirrorName(origin, run));
    }
    CatalogView before = catalog.view();
    List<Run> founding =
        runs.stream()
            .distinct()
            .filter(run -> lacksLayer(Arrival.of(before, origin, run)))
            .toList();
    if (!founding.isEmpty() && !request.getPostponing()) {
      inbox.book(
          founding.size(),
          deadline,
          transitions -> {
            transitions.prefer(request.getPreferredNode());
            founding.forEach(run -> transitions.admit(transitions.arrival(origin, run), false));
          });
    }
    CatalogView after = catalog.view();
    return runs.stream().map(run -> placeOf(Arrival.of(after, origin, run))).toList();
  }

  private static boolean lacksLayer(Arrival arrival) {
    return !arrival.isPlaced() && arrival.verdict() instanceof RunVerdict.Found;
  }

  private RunPlace placeOf(Arrival arrival) {
    if (arrival.isPlaced()) {
      return placeOf(arrival.catalog(), arrival.delivery().getLayer());
    }
    return arrival.verdict() instanceof RunVerdict.Extend(Copies.Held held)
        ? placeOf(arrival.catalog(), held.layer())
        : RunPlace.getDefaultInstance();
  }

  private RunPlace placeOf(CatalogView catalog, int layer) {
    RunPlace.Builder place = RunPlace.newBuilder();
    for (Shard shard : catalog.shardsOf(layer)) {
      if (catalog.get(CatalogTable.NODES, queueOf(shard)) instanceof NodeRow node) {
        place
            .addPartsBuilder()
            .setFirstHash((int) Math.max(0, shard.getFrom() - Keys.firstPosition(layer)))
            .setNode(node.getClientAddress())
            .setLanes(node.getShardLanes());
      }
    }
    return place.build();
  }

  /**
   * A shard without a majority goes under a node that is down, and any other under one that is up.
   * So their chunks share no call and no queue.
   */
  private String queueOf(Shard shard) {
    List<String> nodes = shard.getMembersList().stream().map(Member::getNode).toList();
    boolean hasMajority = 2 * nodes.stream().filter(rpc::reaches).count() > nodes.size();
    return nodes.stream()
        .filter(node -> rpc.reaches(node) == hasMajority)
        .findFirst()
        .orElseThrow();
  }
}
