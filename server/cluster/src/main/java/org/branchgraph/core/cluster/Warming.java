package org.branchgraph.core.cluster;

import com.google.common.base.Enums;
import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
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
  /** Answers with the name of a {@link Warmth}. */
  private static final Method<Empty, StringValue> PREPARE =
      new Method<>("cluster.warm-up", Empty.parser(), StringValue.parser());

  /** A busy cluster warms a node up within so many reports of its pace. */
  private static final int BUSY_REPORTS_TO_WARM = 60;

  /** How far a node has got. */
  public enum Warmth {
    WARMING,
    WARM,
    /** It could not begin, was cut short, or does not answer. */
    COLD
  }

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
  private volatile boolean busy;
  private volatile boolean finished;
  private int busyReports;

  Warming(Rpc rpc) {
    lane = rpc.lane();
    rpc.serve(PREPARE, (slot, request) -> StringValue.of(prepare().name()));
  }

  /** Has all cold nodes warm up, unless the cluster is busy. Returns how far each has got. */
  public static List<Warmth> prepareAll(Rpc rpc, CatalogView view) {
    if (!ClusterVersion.isInForce(ClusterVersion.SINCE_0_6_0, view)) {
      return List.of();
    }
    Deadline deadline = rpc.lane().deadline(CALMING_MILLIS + 2 * POLL_MILLIS);
    List<Promise<StringValue>> answers =
        NodeRoster.present(view).stream()
            .map(
                node ->
                    rpc.call(
                        node, Exchange.CONTROL_SLOT, PREPARE, Empty.getDefaultInstance(), deadline))
            .toList();
    return answers.stream().map(Warming::warmthIn).toList();
  }

  private static Warmth warmthIn(Promise<StringValue> answer) {
    try {
      return Enums.getIfPresent(Warmth.class, answer.await().getValue()).or(Warmth.COLD);
    } catch (Failure silent) {
      return Warmth.COLD;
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
    busyReports += busy && state == State.OVER && busyReports < BUSY_REPORTS_TO_WARM ? 1 : 0;
    if (busy && hasWarmerPeers) {
      start(State.JOINING);
    } else if (busy && state == State.PREPARING) {
      stop();
    }
    hasWarmerPeers = false;
  }

  private Warmth prepare() {
    Deadline patience = lane.deadline(CALMING_MILLIS);
    while (busy && state == State.COLD && !patience.passed()) {
      lane.sleep(POLL_MILLIS);
    }
    if (!busy) {
      start(State.PREPARING);
    }
    if (state == State.PREPARING) {
      return Warmth.WARMING;
    }
    return finished || warmUp == null || busyReports >= BUSY_REPORTS_TO_WARM
        ? Warmth.WARM
        : Warmth.COLD;
  }

  private void start(State next) {
    if (state == State.COLD && warmUp != null) {
      state = next;
      var unused = warmUp.start(() -> state == next).whenComplete((done, error) -> end(error));
    }
  }

  private void end(@Nullable Throwable error) {
    finished = error == null;
    stop();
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

  boolean isColdInBusyCluster() {
    return busy && state == State.COLD && warmUp != null;
  }

  /** Whether the node had better leave the lead to others. Those that prepare all do so at once. */
  boolean isUnderWay() {
    return state == State.JOINING;
  }
}
