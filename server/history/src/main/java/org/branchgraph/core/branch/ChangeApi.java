package org.branchgraph.core.branch;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.ByteString;
import java.util.random.RandomGenerator;
import org.branchgraph.api.ChangeOutcome;
import org.branchgraph.api.ChangesGrpc;
import org.branchgraph.api.ResolveChangeRequest;
import org.branchgraph.api.Ticket;
import org.branchgraph.core.access.Tokens;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.ClientChange;
import org.branchgraph.core.catalog.Receipt;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.route.Router;

/** The calls before and after a {@link ClientChange}. */
public record ChangeApi(Catalog catalog, Clock clock, Router router, RandomGenerator secrets) {

  public void register(Api api) {
    api.serve(
        ChangesGrpc.getBeginChangeMethod(),
        Caller.Role.READER,
        (caller, request, deadline) -> begin(deadline));
    api.serve(ChangesGrpc.getResolveChangeMethod(), Caller.Role.WRITER, this::resolve);
  }

  /** A copy that lags a little costs the caller a conflict at worst, so it need not be fresh. */
  private Ticket begin(Deadline deadline) {
    if (!catalog.isInReach()) {
      catalog.refresh(deadline);
    }
    byte[] seed = new byte[Tokens.SEED_BYTES];
    secrets.nextBytes(seed);
    return Ticket.newBuilder()
        .setVersion(catalog.view().version())
        .setSeed(ByteString.copyFrom(seed))
        .build();
  }

  private ChangeOutcome resolve(Caller caller, ResolveChangeRequest request, Deadline deadline) {
    long id = request.getRequestId();
    if (id == 0 || request.getVersion() == 0) {
      throw INVALID_ARGUMENT.because("only a change with an id and a ticket can be resolved");
    }
    Receipt receipt =
        new ClientChange(catalog, clock, caller.token(), id, request.getVersion(), deadline)
            .resolve();
    new Lifecycle(catalog, clock, router).awaitShards(receipt, deadline);
    return ChangeOutcome.newBuilder().setStamp(receipt.getStamp()).build();
  }
}
