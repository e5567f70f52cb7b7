package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Done.DONE;

import org.branchgraph.core.cluster.SetAside.History;
import org.branchgraph.core.runtime.Lane;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Erases distrusted data when its room is needed, if other nodes hold all that it held. It lives on
 * the control lane.
 */
record Clearance(NodeParts parts, Survey survey) {
  private static final Logger LOG = LoggerFactory.getLogger(Clearance.class);
  private static final long PAUSE_MILLIS = 2000;

  /** Data is distrusted only as a node starts. */
  void start() {
    if (holdsAny()) {
      lane().every(PAUSE_MILLIS, this::makeRoom);
    }
  }

  private void makeRoom() {
    if (!lacksRoom() || !holdsAny()) {
      return;
    }
    Census census = survey.census();
    if (census.groups().stream().allMatch(Census.Group::hasMajority)) {
      History history = History.of(census.view);
      lane()
          .offload(
              () -> {
                parts.setAside().eraseDataOf(history);
                return DONE;
              })
          .await();
      LOG.info("Deleted the data that was set aside, to make room; a majority holds every shard");
    }
  }

  private boolean lacksRoom() {
    return parts.store().room().isFull()
        || !parts.replication().withoutRoom(lane().nanos()).isEmpty();
  }

  private boolean holdsAny() {
    return parts.setAside().holdsDataOf(History.of(parts.catalog().view()));
  }

  private Lane lane() {
    return parts.rpc().lane();
  }
}
