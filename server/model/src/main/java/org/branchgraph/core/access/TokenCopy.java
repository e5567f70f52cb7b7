package org.branchgraph.core.access;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;

/**
 * Decides whether this node's copy of the tokens may be believed.
 *
 * <p>A revocation succeeds once every node has stored it, but a machine that is rolled back forgets
 * it. So a node whose folder may be old believes its copy only after it has caught up with the
 * catalog, or with a peer in service that believes its own. It lives on the control lane.
 */
public final class TokenCopy {
  private static final Method<Empty, Empty> VOUCH =
      new Method<>("tokens.vouch", Empty.parser(), Empty.parser());
  private static final int PEERS_AT_ONCE = 8;
  private static final long ROUND_MILLIS = 500;
  private static final long PATIENCE_MILLIS = 1000;
  private static final long CHECK_MILLIS = 20;

  private final Rpc rpc;
  private final CatalogService catalog;
  private final BooleanSupplier folderMayBeOld;
  private final Runnable requireNotResumed;
  private volatile boolean caughtUp;

  public TokenCopy(
      Rpc rpc, CatalogService catalog, BooleanSupplier folderMayBeOld, Runnable requireNotResumed) {
    this.requireNotResumed = requireNotResumed;
    this.rpc = rpc;
    this.catalog = catalog;
    this.folderMayBeOld = folderMayBeOld;
    rpc.serve(
        VOUCH,
        (slot, request) -> {
          if (!isBelieved() || catalog.view().version() == 0) {
            throw UNAVAILABLE.because("node " + rpc.self() + " has not heard the catalog either");
          } else if (catalog.view().get(CatalogTable.NODES, rpc.self()) instanceof NodeRow own
              && !hearsRevocations(own)) {
            throw UNAVAILABLE.because("node " + rpc.self() + " is leaving the cluster");
          }
          return request;
        });
  }

  /** Runs in a fiber, until the copy is believed. */
  public void catchUp() {
    Lane lane = rpc.lane();
    while (!isBelieved()) {
      Deadline deadline = lane.deadline(PATIENCE_MILLIS);
      attempt(() -> catalog.on(lane).refresh(deadline));
      somePeers().forEach(peer -> attempt(() -> copyFrom(peer, deadline)));
      lane.sleep(ROUND_MILLIS);
    }
  }

  /** For a fiber of any lane. Waits a moment for a node that has just started. */
  void requireBelieved(Lane caller, Deadline deadline) {
    while (!isBelieved()) {
      if (deadline.passed()) {
        throw UNAVAILABLE.because(
            "this node accepts no token yet: after a boot or a restore it may have forgotten a"
                + " revocation, and it has not heard the catalog since. To see what it waits for,"
                + " run `branchgraph status --node-key FILE` with its host's node-key.pem");
      }
      caller.sleep(CHECK_MILLIS);
    }
  }

  private boolean isBelieved() {
    requireNotResumed.run();
    return caughtUp || !folderMayBeOld.getAsBoolean();
  }

  private void attempt(Runnable catchingUp) {
    rpc.lane()
        .start(
            () -> {
              catchingUp.run();
              caughtUp = true;
            });
  }

  private void copyFrom(String peer, Deadline deadline) {
    rpc.call(peer, Exchange.CONTROL_SLOT, VOUCH, Empty.getDefaultInstance(), deadline).await();
    catalog.successions().fetch(peer);
  }

  /** A revocation may succeed without a node that retires, which has stored that it does. */
  private static boolean hearsRevocations(NodeRow node) {
    return !node.getRetiring();
  }

  private List<String> somePeers() {
    List<String> peers =
        new ArrayList<>(
            catalog.view().rows(CatalogTable.NODES, "").values().stream()
                .filter(TokenCopy::hearsRevocations)
                .map(NodeRow::getAddress)
                .filter(node -> !node.equals(rpc.self()))
                .toList());
    Collections.shuffle(peers, rpc.lane().random());
    return peers.subList(0, Math.min(PEERS_AT_ONCE, peers.size()));
  }
}
