package org.branchgraph.core.collector;

import static org.branchgraph.core.net.Exchange.CONTROL_SLOT;

import com.google.protobuf.MessageLite;
import org.branchgraph.api.CollectorGrpc;
import org.branchgraph.api.Pass;
import org.branchgraph.api.RunPassRequest;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.transaction.Gateway;

/** Takes the public calls to the coordinator. */
public final class CollectorApi {
  private static final long ANSWER_MILLIS = 8 * Coordinator.WAIT_MILLIS;

  private final Gateway gateway;

  private CollectorApi(Gateway gateway) {
    this.gateway = gateway;
  }

  public static void register(Api api, Gateway gateway) {
    CollectorApi calls = new CollectorApi(gateway);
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
    if (gateway.catalog().view().get(CatalogTable.NODES, request.getNode()) != null) {
      Promise<Pass> reply = send(request.getNode(), Coordinator.RUN, request, deadline);
      if (reply.settle() == null) {
        return reply.await();
      }
    }
    return send(coordinator(deadline), Coordinator.RUN, request, deadline).await();
  }

  private String coordinator(Deadline deadline) {
    return gateway.router().leaderOf(Coordinator.seat(gateway.catalog().view()), deadline);
  }

  private <Q extends MessageLite, R extends MessageLite> Promise<R> send(
      String node, Method<Q, R> method, Q request, Deadline deadline) {
    return gateway.rpc().call(node, CONTROL_SLOT, method, request, deadline.within(ANSWER_MILLIS));
  }
}
