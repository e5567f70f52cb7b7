package org.branchgraph.core.cluster;

import org.branchgraph.core.cluster.status.Census;
import org.jspecify.annotations.Nullable;

/**
 * Warms up a node that starts into a busy cluster, which meanwhile leaves its work with the others.
 * One that starts into a quiet cluster is no colder than they are. It lives on the control lane.
 */
final class Warming {
  private @Nullable WarmUp pending;
  private volatile boolean underWay;

  void use(WarmUp warmUp) {
    pending = warmUp;
  }

  /** For a founder, whose peers are all as cold as it is, however soon the load begins. */
  void skip() {
    pending = null;
  }

  /** The first word of the cluster's pace decides. */
  void hear(ClusterLoad pace) {
    WarmUp warmUp = pending;
    if (warmUp != null && pace != ClusterLoad.PACE_UNKNOWN) {
      pending = null;
      if (pace == ClusterLoad.BUSY) {
        underWay = true;
        var unused = warmUp.start(() -> underWay).whenComplete((done, error) -> stop());
      }
    }
  }

  /** Work that has come here all the same needs the processor more, and warms the node as well. */
  void stopIfBusy(NodeReportOrBuilder report) {
    if (Census.requestsLed(report) >= Census.BUSY_REQUESTS) {
      stop();
    }
  }

  void stop() {
    underWay = false;
  }

  boolean isUnderWay() {
    return underWay;
  }
}
