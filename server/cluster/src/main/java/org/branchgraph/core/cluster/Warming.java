package org.branchgraph.core.cluster;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import java.util.List;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Warms a node up, at most once: when it starts into a busy cluster, which meanwhile leaves its
 * work with the others, or when a quiet cluster prepares for a load. It lives on the control lane.
 */
public final class Warming {
  /** Answers whether the node is still at it. */
  private static final Method<Empty, BoolValue> PREPARE =
      new Method<>("cluster.warm-up", Empty.parser(), BoolValue.parser());

  /** A load that has just ended, such as an import, shows in the surveys for so long. */
  private static final long CALMING_MILLIS = 4000;

  private static final long POLL_MILLIS = 500;

  private enum State {
    COLD,
    JOINING,
    PREPARING,
    OVER
  }

  private final Lane lane;
  private @Nullable WarmUp warmUp;
  private volatile State state = State.COLD;
  private boolean hasWarmerPeers = true;
  private boolean busy;

  Warming(Rpc rpc) {
    lane = rpc.lane();
    rpc.serve(PREPARE, (slot, request) -> BoolValue.of(prepare()));
  }

  /** Has all cold nodes warm up, unless the cluster is busy. Returns whether some still do. */
  public static boolean prepareAll(Rpc rpc, CatalogView view) {
    if (!ClusterVersion.isInForce(ClusterVersion.SINCE_0_6_0, view)) {
      return false;
    }
    Deadline deadline = rpc.lane().deadline(CALMING_MILLIS + 2 * POLL_MILLIS);
    List<Promise<BoolValue>> answers =
        NodeRoster.present(view).stream()
            .map(
                node ->
                    rpc.call(
                        node, Exchange.CONTROL_SLOT, PREPARE, Empty.getDefaultInstance(), deadline))
            .toList();
    return answers.stream().anyMatch(Warming::saysUnderWay);
  }

  private static boolean saysUnderWay(Promise<BoolValue> answer) {
    try {
      return answer.await().getValue();
    } catch (Failure silent) {
      return false;
    }
  }

  void use(WarmUp next) {
    warmUp = next;
  }

  /** A founder's peers are all as cold as it is, however soon the load begins. */
  void noteFounding() {
    hasWarmerPeers = false;
  }

  /** The first word of the cluster's pace says whether the node has started into a busy one. */
  void hear(ClusterLoad pace) {
    if (pace == ClusterLoad.PACE_UNKNOWN) {
      return;
    }
    busy = pace == ClusterLoad.BUSY;
    if (busy && hasWarmerPeers) {
      start(State.JOINING);
    } else if (busy && state == State.PREPARING) {
      stop();
    }
    hasWarmerPeers = false;
  }

  private boolean prepare() {
    Deadline patience = lane.deadline(CALMING_MILLIS);
    while (busy && state == State.COLD && !patience.passed()) {
      lane.sleep(POLL_MILLIS);
    }
    if (!busy) {
      start(State.PREPARING);
    }
    return state == State.PREPARING;
  }

  private void start(State next) {
    if (state == State.COLD && warmUp != null) {
      state = next;
      var unused = warmUp.start(() -> state == next).whenComplete((done, error) -> stop());
    }
  }

  /** Work that has come here all the same needs the processor more, and warms the node as well. */
  void stopIfBusy(NodeReportOrBuilder report) {
    if (state == State.JOINING && Census.requestsLed(report) >= Census.BUSY_REQUESTS) {
      stop();
    }
  }

  void stop() {
    state = State.OVER;
  }

  /** Whether the node had better leave the lead to others. Those that prepare all do so at once. */
  boolean isUnderWay() {
    return state == State.JOINING;
  }
}
