package org.branchgraph.core.shard.witness;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.Int64Value;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.HostNoise;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.RevivalLog;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StatusRequest;
import org.branchgraph.core.shard.route.Bundles;
import org.branchgraph.core.shard.route.Router;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses a panel when a branch asks for one, and ends it when it is unused or worn out. It is a
 * duty of the catalog's leader. Its timers only decide what things cost.
 */
public final class PanelKeeper {
  public static final long PERIOD_MILLIS = 1000;
  private static final Logger LOG = LoggerFactory.getLogger(PanelKeeper.class);
  private static final int SEATS_MAX = 5;
  private static final int SEATS_MIN = 3;
  private static final long UNUSED_MILLIS = 60_000;
  private static final long STEP_MILLIS = 5000;

  /** Readers do without one witness, and ask all leaders while a panel is replaced. */
  private static final int FAULTY_ROUNDS_MAX = 10;

  private final Lane lane;
  private final Catalog catalog;
  private final Router router;
  private final PanelCalls calls;
  private int faultyRounds;

  public PanelKeeper(Catalog catalog, Router router) {
    this.catalog = catalog;
    this.router = router;
    lane = router.lane();
    calls = new PanelCalls(router.rpc());
  }

  /** Without replicas, a commit would come to depend on more nodes than its own. */
  static boolean mayHavePanel(CatalogView view) {
    return ClusterVersion.isInForce(ClusterVersion.SINCE_0_6_0, view)
        && catalogNodes(view).size() >= SEATS_MIN;
  }

  public void round() {
    try {
      if (catalog.view().get(PanelCalls.PANEL, "") instanceof WitnessPanel panel) {
        review(panel);
      }
      for (Map.Entry<String, Int64Value> row :
          catalog.view().rows(PanelCalls.FLOORS, "").entrySet()) {
        if (row.getValue().getValue() == 0) {
          enrol(Integer.parseInt(row.getKey()));
        }
      }
    } catch (Failure failure) {
      // Readers ask all leaders meanwhile, and `status` names whatever is down.
      LOG.debug("The witnesses are not in order yet: {}", failure.getMessage());
    }
  }

  private void review(WitnessPanel panel) {
    List<WitnessReply> serving =
        callAll(panel.getSeatsList(), WitnessRequest.Kind.PROBE).stream()
            .filter(reply -> reply.failure() == null && reply.await().getToken() != 0)
            .map(Promise::await)
            .toList();
    CatalogView view = catalog.view();
    List<String> seated = panel.getSeatsList().stream().map(WitnessSeat::getNode).toList();
    int faulty = seated.size() - serving.size();
    boolean isAmiss = faulty > 0 || leavesMemberOut(view, seated);
    faultyRounds = isAmiss ? faultyRounds + 1 : 0;
    if (serving.size() < PanelCalls.WRITE_QUORUM) {
      end(panel, true);
    } else if (serving.stream().allMatch(reply -> reply.getIdleMillis() > UNUSED_MILLIS)) {
      end(panel, false);
    } else if (faulty > 1 || faultyRounds > FAULTY_ROUNDS_MAX) {
      requireAllLeaders();
      end(panel, true);
    }
  }

  /** No panel could follow without them, and this one may serve again once a cut has healed. */
  private void requireAllLeaders() {
    StatusRequest proof = StatusRequest.newBuilder().setConfirm(true).build();
    for (String layer : catalog.view().rows(PanelCalls.FLOORS, "").keySet()) {
      highestClock(Integer.parseInt(layer), ShardCalls.LEADER_STATUS, proof);
    }
  }

  /** Whether a new panel would seat more of the catalog's members, which a cut may leave alone. */
  private boolean leavesMemberOut(CatalogView view, List<String> seated) {
    List<String> members = catalogNodes(view);
    return members.stream().filter(seated::contains).count() < SEATS_MAX
        && members.stream()
            .filter(node -> !seated.contains(node) && router.rpc().reaches(node))
            .anyMatch(
                node ->
                    view.get(CatalogTable.NODES, node) instanceof NodeRow row
                        && !row.getAbsent()
                        && !row.getRetiring());
  }

  private void end(WitnessPanel panel, boolean isStillWanted) {
    List<Promise<WitnessReply>> replies = callAll(panel.getSeatsList(), WitnessRequest.Kind.LEAVE);
    int left = 0;
    for (int i = 0; i < replies.size(); i++) {
      left += replies.get(i).failure() == null || isGivenUp(panel, panel.getSeats(i)) ? 1 : 0;
    }
    if (left < PanelCalls.WRITE_QUORUM) {
      throw UNAVAILABLE.because("too few witnesses have left their panel");
    }
    catalog.change(
        lane.deadline(STEP_MILLIS),
        update -> {
          if (Objects.equals(panel, update.get(PanelCalls.PANEL, ""))) {
            update.remove(PanelCalls.PANEL, "");
            for (String layer : update.rows(PanelCalls.FLOORS, "").keySet()) {
              if (isStillWanted) {
                update.put(PanelCalls.FLOORS, layer, Int64Value.getDefaultInstance());
              } else {
                update.remove(PanelCalls.FLOORS, layer);
              }
            }
          }
        });
    faultyRounds = 0;
  }

  /** By an operator. A node that is only silent may be serving readers behind a cut. */
  private boolean isGivenUp(WitnessPanel panel, WitnessSeat seat) {
    CatalogView view = catalog.view();
    NodeRow node = view.get(CatalogTable.NODES, seat.getNode());
    return node == null
        || (node.getAbsent()
            && (node.getRetiring() || RevivalLog.all(view).size() > panel.getRevivals()));
  }

  private void enrol(int layer) {
    Deadline deadline = lane.deadline(STEP_MILLIS);
    String key = Integer.toString(layer);
    if (catalog.view().branch(layer) == null) {
      catalog.change(deadline, update -> update.remove(PanelCalls.FLOORS, key));
      return;
    } else if (catalog.view().get(PanelCalls.PANEL, "") == null) {
      choose(deadline);
    }
    CatalogView view = catalog.view();
    if (view.get(PanelCalls.PANEL, "") instanceof WitnessPanel panel) {
      Enrolment.Builder enrolment =
          Enrolment.newBuilder().setPanel(panel).setSince(view.versionOf(PanelCalls.PANEL, ""));
      AdminCommand command = AdminCommand.newBuilder().setEnrolment(enrolment).build();
      long floor = highestClock(layer, ShardCalls.ADMIN_COMMAND, command);
      catalog.change(
          lane.deadline(STEP_MILLIS),
          update -> {
            if (Objects.equals(panel, update.get(PanelCalls.PANEL, ""))) {
              update.put(PanelCalls.FLOORS, key, Int64Value.of(floor));
            }
          });
    }
  }

  /** Calls all leaders of the layer, and returns a stamp above all that they had logged. */
  private <Q extends MessageLite> long highestClock(
      int layer, Method<Q, ReplicaStatus> method, Q request) {
    Deadline deadline = lane.deadline(STEP_MILLIS);
    Bundles bundles = new Bundles(router);
    return router
        .routed(
            deadline,
            map -> bundles.statusesOf(layer, map.shardsOf(layer), method, request, deadline))
        .stream()
        .mapToLong(ReplicaStatus::getClock)
        .reduce(0, Math::max);
  }

  private void choose(Deadline deadline) {
    CatalogView view = catalog.view();
    List<WitnessSeat> asked =
        candidates(view).stream()
            .limit(2 * SEATS_MAX)
            .map(node -> WitnessSeat.newBuilder().setNode(node).build())
            .toList();
    List<Promise<WitnessReply>> replies = callAll(asked, WitnessRequest.Kind.JOIN);
    WitnessPanel.Builder panel = WitnessPanel.newBuilder().setRevivals(RevivalLog.all(view).size());
    for (int i = 0; i < asked.size() && panel.getSeatsCount() < SEATS_MAX; i++) {
      if (replies.get(i).failure() == null) {
        panel.addSeats(asked.get(i).toBuilder().setToken(replies.get(i).await().getToken()));
      }
    }
    if (panel.getSeatsCount() < SEATS_MIN) {
      throw UNAVAILABLE.because("too few nodes answer for a panel of witnesses");
    }
    catalog.change(
        deadline,
        update -> {
          if (update.get(PanelCalls.PANEL, "") == null) {
            update.put(PanelCalls.PANEL, "", panel.build());
          }
        });
  }

  /**
   * The catalog's members come first, so that the side of a cut which has the catalog can commit.
   * Nodes on quiet hosts of their own follow.
   */
  private List<String> candidates(CatalogView view) {
    List<String> members = catalogNodes(view);
    List<NodeRow> nodes = new ArrayList<>(view.rows(CatalogTable.NODES, "").values());
    nodes.removeIf(node -> node.getAbsent() || node.getRetiring());
    Collections.shuffle(nodes, lane.random());
    nodes.sort(
        Comparator.comparing((NodeRow node) -> !members.contains(node.getAddress()))
            .thenComparing(node -> HostNoise.grade(view, node)));
    Set<String> hosts = new HashSet<>();
    List<NodeRow> best = new ArrayList<>();
    for (NodeRow node : nodes) {
      if (members.contains(node.getAddress()) || !node.getSlow()) {
        if (hosts.add(node.getHost()) || members.contains(node.getAddress())) {
          best.add(node);
        }
      }
    }
    return Stream.concat(best.stream(), nodes.stream())
        .map(NodeRow::getAddress)
        .distinct()
        .toList();
  }

  private static List<String> catalogNodes(CatalogView view) {
    return view.get(CatalogTable.CATALOG_GROUP, "0") instanceof Shard group
        ? group.getMembersList().stream().map(Member::getNode).toList()
        : List.of();
  }

  /** Waits until each call has ended, one way or the other. */
  private List<Promise<WitnessReply>> callAll(List<WitnessSeat> seats, WitnessRequest.Kind kind) {
    WitnessRequest request = WitnessRequest.newBuilder().setKind(kind).build();
    List<Promise<WitnessReply>> replies =
        seats.stream().map(seat -> calls.call(seat, request)).toList();
    replies.forEach(Promise::settle);
    return replies;
  }
}
