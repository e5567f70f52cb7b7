package org.branchgraph.core.cluster.status;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.cluster.ClusterLoad;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.SurveyReply;
import org.branchgraph.core.cluster.SurveyRequest;
import org.branchgraph.core.cluster.time.TimeKeeper;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Asks every node for its report, through relays in a large cluster. It lives on the control lane.
 */
public final class NodeSurvey {
  public static final Method<SurveyRequest, NodeReport> REPORT =
      new Method<>("cluster.report", SurveyRequest.parser(), NodeReport.parser());

  private static final Method<SurveyRequest, SurveyReply> RELAY =
      new Method<>("cluster.survey", SurveyRequest.parser(), SurveyReply.parser());
  private static final int FAN_OUT = 32;
  private static final long REPORT_MILLIS = 1000;
  private static final long RELAY_MILLIS = 2 * REPORT_MILLIS;

  /** From one of the placement controller's rounds to the next. */
  private static final long PACE_KNOWN_MILLIS = 1500;

  private final Rpc rpc;
  private final Lane lane;
  private final CatalogService catalog;
  private final Batcher<Boolean, Census> rounds;
  private Set<String> answered = Set.of();
  private @Nullable Census latest;
  private ClusterLoad pace = ClusterLoad.PACE_UNKNOWN;
  private Deadline paceKnownUntil;

  public NodeSurvey(Rpc rpc, CatalogService catalog) {
    this.rpc = rpc;
    this.catalog = catalog;
    lane = rpc.lane();
    paceKnownUntil = lane.deadline(0);
    rounds = new Batcher<>(lane, timings -> take(timings.contains(true)));
    rpc.serve(
        RELAY,
        (slot, request) ->
            SurveyReply.newBuilder().addAllReports(ask(request.getNodesList(), request)).build());
  }

  /** The state of the cluster, from reports made after this call, but for overloaded lanes'. */
  public Census census() {
    return rounds.submit(false).await();
  }

  /** The last that was taken here, however long ago. */
  public @Nullable Census latest() {
    return latest;
  }

  /** As {@link #census}, with the requests' latencies. */
  public Census timedCensus() {
    return rounds.submit(true).await();
  }

  private Census take(boolean timings) {
    CatalogView view = catalog.view();
    List<String> nodes = NodeRoster.all(view).stream().map(NodeRow::getAddress).toList();
    if (paceKnownUntil.passed()) {
      pace = ClusterLoad.PACE_UNKNOWN;
    }
    SurveyRequest terms = SurveyRequest.newBuilder().setPace(pace).setTimings(timings).build();
    List<NodeReport> reports = new ArrayList<>();
    if (nodes.size() <= FAN_OUT) {
      reports.addAll(ask(nodes, terms));
    } else {
      Promise.awaitAll(
              Lists.partition(nodes, FAN_OUT).stream()
                  .map(batch -> lane.spawn(() -> relay(batch, terms)))
                  .toList())
          .forEach(reports::addAll);
    }
    answered = reports.stream().map(NodeReport::getAddress).collect(Collectors.toSet());
    Census census = new Census(view, reports);
    latest = census;
    pace = census.isBusy() ? ClusterLoad.BUSY : ClusterLoad.QUIET;
    paceKnownUntil = lane.deadline(PACE_KNOWN_MILLIS);
    return census;
  }

  /** A relay that fails, or that cannot reach some nodes, does not make them look dead. */
  private List<NodeReport> relay(List<String> nodes, SurveyRequest terms) {
    String relay = nodes.stream().filter(answered::contains).findFirst().orElse(nodes.getFirst());
    List<NodeReport> reports = new ArrayList<>(askThrough(relay, nodes, terms));
    List<String> missing = new ArrayList<>(nodes);
    reports.forEach(report -> missing.remove(report.getAddress()));
    reports.addAll(ask(missing, terms));
    return reports;
  }

  /** What the nodes that the census lacks tell one that it has, which is picked at random. */
  public List<NodeReport> hearsay(Census census) {
    List<String> silent = new ArrayList<>();
    List<String> relays = new ArrayList<>();
    for (String node : NodeRoster.present(census.view)) {
      (census.report(node) == null ? silent : relays).add(node);
    }
    relays.remove(rpc.self());
    if (silent.isEmpty() || relays.isEmpty()) {
      return List.of();
    }
    String relay = relays.get(lane.random().nextInt(relays.size()));
    return askThrough(relay, silent, SurveyRequest.newBuilder().setPace(pace).build());
  }

  private List<NodeReport> askThrough(String relay, List<String> nodes, SurveyRequest terms) {
    SurveyRequest request = terms.toBuilder().addAllNodes(nodes).build();
    Promise<SurveyReply> reply =
        rpc.call(relay, Exchange.CONTROL_SLOT, RELAY, request, lane.deadline(RELAY_MILLIS));
    return reply.settle() == null ? reply.await().getReportsList() : List.of();
  }

  private List<NodeReport> ask(List<String> nodes, SurveyRequest terms) {
    SurveyRequest request = terms.toBuilder().clearNodes().setAsker(rpc.self()).build();
    Deadline deadline = lane.deadline(REPORT_MILLIS);
    List<Promise<NodeReport.Builder>> replies =
        nodes.stream().map(node -> lane.spawn(() -> timed(node, request, deadline))).toList();
    List<NodeReport.Builder> reports =
        replies.stream().filter(reply -> reply.settle() == null).map(Promise::await).toList();
    List<Long> trips =
        reports.stream()
            .filter(report -> !report.getAddress().equals(rpc.self()))
            .map(NodeReport.Builder::getTravelMillis)
            .toList();
    long usual = trips.isEmpty() ? 0 : TimeKeeper.lowerMedian(trips);
    return reports.stream()
        .map(report -> report.setLateMillis(Math.max(0, report.getTravelMillis() - usual)).build())
        .toList();
  }

  private NodeReport.Builder timed(String node, SurveyRequest request, Deadline deadline) {
    long sent = lane.nanos();
    NodeReport report = rpc.call(node, Exchange.CONTROL_SLOT, REPORT, request, deadline).await();
    return report.toBuilder()
        .setTravelMillis((lane.nanos() - sent) / 1_000_000 - report.getWorkMillis());
  }
}
