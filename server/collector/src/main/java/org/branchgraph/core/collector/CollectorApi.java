package org.branchgraph.core.collector;

import static org.branchgraph.core.net.Exchange.CONTROL_SLOT;

import com.google.protobuf.MessageLite;
import org.branchgraph.api.CollectorGrpc;
import org.branchgraph.api.Pass;
import org.branchgraph.api.RunPassRequest;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.route.Router;

/** Takes the public calls to the coordinator. */
public final class CollectorApi {
  private static final long ANSWER_MILLIS = 8 * Coordinator.WAIT_MILLIS;

  private final Rpc rpc;
  private final Catalog catalog;
  private final Router router;

  private CollectorApi(Rpc rpc, Catalog catalog, Router router) {
    this.rpc = rpc;
    this.catalog = catalog;
    this.router = router;
  }

  public static void register(Api api, Rpc rpc, Catalog catalog, Router router) {
    CollectorApi calls = new CollectorApi(rpc, catalog, router);
    api.serve(
        CollectorGrpc.getRunPassMethod(),
        Caller.Role.WRITER,
        (caller, request, deadline) -> calls.run(request, deadline));
    api.serve(
        CollectorGrpc.getGetCollectionMethod(),
        Caller.Role.READER,
        (caller, request, deadline) ->
            calls.send(calls.coordinator(deadline), Coordinator.STATUS, request, deadline).await());
  }

  /** A request stays with the node that has its pass, for as long as that node answers. */
  private Pass run(RunPassRequest request, Deadline deadline) {
    if (catalog.view().get(CatalogTable.NODES, request.getNode()) != null) {
      Promise<Pass> reply = send(request.getNode(), Coordinator.RUN, request, deadline);
      if (reply.settle() == null) {
        return reply.await();
      }
    }
    return send(coordinator(deadline), Coordinator.RUN, request, deadline).await();
  }

  private String coordinator(Deadline deadline) {
    return new Appointment(rpc, catalog, router).coordinator(deadline);
  }

  private <Q extends MessageLite, R extends MessageLite> Promise<R> send(
      String node, Method<Q, R> method, Q request, Deadline deadline) {
    return rpc.call(node, CONTROL_SLOT, method, request, deadline.within(ANSWER_MILLIS));
  }
}
