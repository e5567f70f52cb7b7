package org.branchgraph.core.sync;

import org.branchgraph.api.ForgetPartnerRequest;
import org.branchgraph.api.Released;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.ClientChange;
import org.branchgraph.core.catalog.Receipt;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.sync.chunk.Retries;
import org.branchgraph.core.sync.lineage.SyncPins;
import org.branchgraph.core.sync.lineage.SyncedGoals;
import org.branchgraph.core.sync.receive.DeliveryTransitions;
import org.branchgraph.core.sync.receive.UnfinishedLoads;

/**
 * Removes all that is kept for a partner. That may be most of the catalog, so one update decides it
 * and later ones remove the rest. A copy of the request finds the receipt, and goes on with those.
 */
record PartnerForgetting(Rpc rpc, Catalog catalog, Clock clock, Caller caller) {
  Released forget(ForgetPartnerRequest request, Deadline deadline) {
    String partner = request.getId();
    ClientChange change = ClientChange.of(caller.token(), request, catalog, clock, deadline);
    Receipt receipt = change.make(update -> decide(change, update, partner));
    long decidedIn = receipt.getMadeIn();
    for (boolean more = true; more; ) {
      more =
          Retries.update(
              catalog,
              deadline,
              update ->
                  SyncPins.releaseRest(update, partner, decidedIn)
                      || UnfinishedLoads.giveUpRest(
                          update, transitions(update), partner, decidedIn));
    }
    return Protos.parse(Released.parser(), receipt.getReply());
  }

  private Receipt.Builder decide(ClientChange change, Catalog.Update update, String partner) {
    int pins =
        SyncPins.releaseAll(change, update, partner)
            + UnfinishedLoads.giveUp(update, transitions(update), partner);
    SyncedGoals.forget(update, partner);
    CatalogScalar.PARTNERS_FORGOTTEN.set(update, CatalogScalar.PARTNERS_FORGOTTEN.in(update) + 1);
    return Receipt.newBuilder()
        .setReply(Released.newBuilder().setPins(pins).build().toByteString());
  }

  private DeliveryTransitions transitions(Catalog.Update update) {
    return new DeliveryTransitions(rpc, clock, caller, update, 0);
  }
}
