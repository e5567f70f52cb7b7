package org.branchgraph.core.access;

import static org.branchgraph.core.runtime.Done.DONE;
import static org.branchgraph.core.runtime.Failure.Kind.DENIED;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.function.Supplier;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Revoked;
import org.branchgraph.core.catalog.TokenRow;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;

/** Tells one lane whom a token stands for, from this node's copy of the catalog. */
public final class Authenticator {
  private static final long REFRESH_MILLIS = 2000;

  /** Bounds the work that strangers can make for the catalog. */
  private static final long REFRESH_PAUSE_MILLIS = 20;

  private static final long START_MILLIS = 1000;

  private final Lane lane;
  private final Catalog catalog;
  private final TokenCopy copy;
  private final Supplier<String> nodeTokenHash;
  private final Batcher<Done, CatalogView> refreshes;

  public Authenticator(Lane lane, Catalog catalog, TokenCopy copy, Supplier<String> nodeTokenHash) {
    this.lane = lane;
    this.catalog = catalog;
    this.copy = copy;
    this.nodeTokenHash = nodeTokenHash;
    refreshes =
        new Batcher<>(
            lane,
            unused -> {
              lane.sleep(REFRESH_PAUSE_MILLIS);
              return catalog.refresh(lane.deadline(REFRESH_MILLIS));
            });
  }

  /**
   * Waits only for a token that the copy does not know, which may be a new one, or for a copy that
   * may be old.
   */
  public Caller authenticate(String secret, Deadline deadline) {
    if (secret.isEmpty()) {
      throw DENIED.because("this call needs a token; ask an admin for a client.json with one");
    } else if (secret.startsWith(Tokens.NODE_PREFIX)) {
      if (!Tokens.hash(secret).equals(nodeTokenHash.get())) {
        // No denial, so that the client tries its other nodes.
        throw UNAVAILABLE.because(
            "that is not this node's key; name a node of its host with --via");
      }
      return Caller.NODE_KEY;
    }
    copy.requireBelieved(lane, deadline.within(START_MILLIS));
    if (catalog.view().get(CatalogTable.TOKENS, Tokens.hash(secret)) == null) {
      refreshes.submit(DONE).await(deadline, "the catalog");
    }
    return known(secret);
  }

  /** As {@link #authenticate}, but never waits. */
  public Caller known(String secret) {
    TokenRow row = catalog.view().get(CatalogTable.TOKENS, Tokens.hash(secret));
    if (row == null) {
      throw DENIED.because("this cluster has no such token; ask an admin for one");
    } else if (row.getInfo().getRevoked()) {
      throw Revoked.denial();
    }
    return new Caller(
        row.getInfo().getUser(),
        Caller.Role.valueOf(row.getInfo().getRole().name()),
        Tokens.number(row));
  }
}
