package org.branchgraph.core.cluster;

import com.google.common.base.Enums;
import com.google.protobuf.BoolValue;
import com.google.protobuf.StringValue;
import java.util.List;
import java.util.Set;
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
  /**
   * Is told whether the node will carry the load, and answers with the name of a {@link Warmth}.
   */
  private static final Method<BoolValue, StringValue> PREPARE =
      new Method<>("cluster.warm-up", BoolValue.parser(), StringValue.parser());

  /** Somebody waits for these. */
  private static final long PREPARING_MILLIS_MAX = 60_000;

  /** Enough to load the classes. Then the machine is left to the nodes that will have the work. */
  private static final long BRIEF_MILLIS_MAX = 30_000;

  /** A busy cluster warms a node up within so many reports of its pace. */
  private static final int BUSY_REPORTS_TO_WARM = 60;

  /** How far a node has got. */
  public enum Warmth {
    WARMING,
    /** As far as its work needs. */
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
  private volatile boolean isTimeUp;
  private volatile boolean isBrief;
  private int busyReports;

  Warming(Rpc rpc) {
    lane = rpc.lane();
    rpc.serve(PREPARE, (slot, request) -> StringValue.of(prepare(request.getValue()).name()));
  }

  /**
   * Has all cold nodes warm up, unless the cluster is busy. Returns how far each has got.
   *
   * @param loaded the nodes that will carry the load. The others warm up only briefly.
   */
  public static List<Warmth> prepareAll(Rpc rpc, CatalogView view, Set<String> loaded) {
    if (!ClusterVersion.isInForce(ClusterVersion.SINCE_0_6_0, view)) {
      return List.of();
    }
    Deadline deadline = rpc.lane().deadline(CALMING_MILLIS + 2 * POLL_MILLIS);
    List<Promise<StringValue>> answers =
        NodeRoster.present(view).stream()
            .map(
                node ->
                    rpc.call(
                        node,
                        Exchange.CONTROL_SLOT,
                        PREPARE,
                        BoolValue.of(loaded.contains(node)),
                        deadline))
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

  private Warmth prepare(boolean isLoaded) {
    Deadline patience = lane.deadline(CALMING_MILLIS);
    while (busy && state == State.COLD && !patience.passed()) {
      lane.sleep(POLL_MILLIS);
    }
    if (!busy && state == State.COLD && warmUp != null) {
      isBrief = !isLoaded;
      start(State.PREPARING);
      var unused = lane.start(() -> endAfter(isLoaded ? PREPARING_MILLIS_MAX : BRIEF_MILLIS_MAX));
    }
    if (state == State.PREPARING) {
      return Warmth.WARMING;
    }
    boolean isEnough = finished || (isBrief && isTimeUp && !isLoaded);
    return isEnough || warmUp == null || busyReports >= BUSY_REPORTS_TO_WARM
        ? Warmth.WARM
        : Warmth.COLD;
  }

  private void endAfter(long millis) {
    lane.sleep(millis);
    isTimeUp = state == State.PREPARING;
  }

  private void start(State next) {
    if (state == State.COLD && warmUp != null) {
      state = next;
      var unused =
          warmUp.start(() -> state == next && !isTimeUp).whenComplete((done, error) -> end(error));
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
    return busy && (state == State.COLD || (isBrief && !finished)) && warmUp != null;
  }

  /** Whether the node had better leave the lead to others. Those that prepare all do so at once. */
  boolean isUnderWay() {
    return state == State.JOINING;
  }
}
