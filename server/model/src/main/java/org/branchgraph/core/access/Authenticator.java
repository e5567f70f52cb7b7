package org.branchgraph.core.access;

import static org.branchgraph.core.runtime.Done.DONE;
import static org.branchgraph.core.runtime.Failure.Kind.DENIED;

import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Revoked;
import org.branchgraph.core.catalog.Table;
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

  private final Catalog catalog;
  private final Batcher<Done, CatalogView> refreshes;

  public Authenticator(Lane lane, Catalog catalog) {
    this.catalog = catalog;
    refreshes =
        new Batcher<>(
            lane,
            unused -> {
              lane.sleep(REFRESH_PAUSE_MILLIS);
              return catalog.refresh(lane.deadline(REFRESH_MILLIS));
            });
  }

  /** Waits only for a token that the copy does not know, which may be a new one. */
  public Caller authenticate(String secret, Deadline deadline) {
    if (secret.isEmpty()) {
      throw DENIED.because("this call needs a token; ask an admin for a client.json with one");
    }
    if (catalog.view().get(Table.TOKENS, Tokens.hash(secret)) == null) {
      refreshes.submit(DONE).await(deadline, "the catalog");
    }
    return known(secret);
  }

  /** As {@link #authenticate}, but never waits. */
  public Caller known(String secret) {
    TokenRow row = catalog.view().get(Table.TOKENS, Tokens.hash(secret));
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
