package org.branchgraph.core.cluster.recovery;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.RevivalLog;
import org.branchgraph.core.cluster.NodeParts;
import org.branchgraph.core.cluster.NodeState;
import org.branchgraph.core.cluster.ServingLease;
import org.branchgraph.core.cluster.hosting.Hosting;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Store;

/**
 * Keeps clients from a cluster that a revival may yet set aside. It lives on the control lane.
 *
 * <p>A node that has agreed to a revival of the catalog, and not got it, cannot tell whether a
 * silent node has. If the lost nodes run meanwhile, it and they turn clients away. That changes
 * neither the catalog nor who gives way to whom.
 */
public final class InterruptedRevivals {
  /** Only a node of the same revival can answer. */
  private static final Method<Empty, Empty> REQUIRE_UNCLAIMED =
      new Method<>("cluster.require-unclaimed", Empty.parser(), Empty.parser());

  private static final Method<RevivalDoubt, Empty> PAUSE =
      new Method<>("cluster.pause-for-revival", RevivalDoubt.parser(), Empty.parser());
  private static final long ROUND_MILLIS = 250;
  private static final long ASK_MILLIS = 1000;
  private static final long PAUSE_MILLIS = 3000;

  private final Rpc rpc;
  private final Lane lane;
  private final Store store;
  private final NodeState state;
  private final CatalogService catalog;
  private final ServingLease servingLease;
  private final BooleanSupplier isClaimed;
  private RevivalDoubt doubt;
  private Promise<Done> rounds = Promise.of(Done.DONE);

  InterruptedRevivals(NodeParts parts, ServingLease servingLease, BooleanSupplier isClaimed) {
    rpc = parts.rpc();
    lane = rpc.lane();
    store = parts.store();
    state = new NodeState(store);
    catalog = parts.catalog();
    this.servingLease = servingLease;
    this.isClaimed = isClaimed;
    doubt = state.revivalDoubt();
    rpc.serve(REQUIRE_UNCLAIMED, (slot, request) -> requireUnclaimed());
    rpc.serve(PAUSE, (slot, told) -> pause(told));
  }

  void start() {
    if (rounds.isDone() && isOpen()) {
      rounds = lane.start(this::runRounds);
    }
  }

  /** Waits until the consent is on the disk. */
  void noteConsent(RevivalClaim claim) {
    RevivalDoubt earlier = isOpen() ? doubt : RevivalDoubt.getDefaultInstance();
    set(
        RevivalDoubt.newBuilder()
            .setClaim(claim.getId())
            .setRevivals(RevivalLog.ids(catalog.view()).size())
            .addAllUnheard(union(earlier.getUnheardList(), claim.getReceiversList()))
            .addAllLost(union(earlier.getLostList(), claim.getLostList())));
    Hosting.flush(lane, store);
    start();
  }

  /** An operator has said that its data is gone. Waits until that is on the disk. */
  public void declareLost(String node) {
    if (isOpen()) {
      stopWaitingFor(node);
      Hosting.flush(lane, store);
    }
  }

  private void stopWaitingFor(String node) {
    List<String> unheard = new ArrayList<>(doubt.getUnheardList());
    if (unheard.remove(node)) {
      set(doubt.toBuilder().clearUnheard().addAllUnheard(unheard));
    }
  }

  private boolean isOpen() {
    return doubt.getUnheardCount() > 0
        && doubt.getRevivals() == RevivalLog.ids(catalog.view()).size();
  }

  private void runRounds() {
    while (isOpen()) {
      if (!isClaimed.getAsBoolean()) {
        doubt.getUnheardList().forEach(node -> lane.start(() -> ask(node)));
      }
      doubt.getLostList().forEach(node -> lane.start(() -> pauseWith(node)));
      lane.sleep(ROUND_MILLIS);
    }
    if (doubt.getUnheardCount() == 0) {
      Hosting.flush(lane, store);
    }
  }

  private void ask(String node) {
    long claim = doubt.getClaim();
    call(node, REQUIRE_UNCLAIMED, Empty.getDefaultInstance());
    if (claim == doubt.getClaim()) {
      stopWaitingFor(node);
    }
  }

  private void pauseWith(String lost) {
    call(lost, PAUSE, doubt);
    if (isOpen()) {
      pause(doubt);
    }
  }

  private Empty requireUnclaimed() {
    if (isClaimed.getAsBoolean() || catalog.view().version() == 0) {
      throw UNAVAILABLE.because("node " + rpc.self() + " cannot rule the revival out yet");
    }
    return Empty.getDefaultInstance();
  }

  private Empty pause(RevivalDoubt told) {
    CatalogView view = catalog.view();
    if (view.version() == 0) {
      throw UNAVAILABLE.because("node " + rpc.self() + " is empty");
    }
    String names =
        told.getUnheardList().stream()
            .map(
                node ->
                    view.get(CatalogTable.NODES, node) instanceof NodeRow row
                        ? row.getName()
                        : node)
            .collect(Collectors.joining(", "));
    servingLease.exclude(
        "a revival was interrupted, and may have taken effect on %s; start those nodes, or if one's data is gone for good, run `branchgraph retire NODE --lost --node-key KEY`"
            .formatted(names),
        PAUSE_MILLIS);
    return Empty.getDefaultInstance();
  }

  private <Q extends MessageLite> void call(String node, Method<Q, Empty> method, Q request) {
    rpc.call(node, Exchange.CONTROL_SLOT, method, request, lane.deadline(ASK_MILLIS)).await();
  }

  private void set(RevivalDoubt.Builder next) {
    doubt = next.build();
    state.setRevivalDoubt(doubt);
  }

  private static List<String> union(List<String> some, List<String> others) {
    return Stream.concat(some.stream(), others.stream()).distinct().toList();
  }
}
