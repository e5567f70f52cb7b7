package org.branchgraph.core.image;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import java.util.List;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/** The calls with which keepers and replicas fill and tend parts. */
record Holders(Rpc rpc) {
  private static final long TRY_MILLIS = 1500;
  private static final long PATIENCE_MILLIS = 4000;

  /** When all nodes scan at once, a holder first has to shake hands with each. */
  private static final long PUT_PATIENCE_MILLIS = 12_000;

  /** False if the holder stays silent, or has lost or given up its part. */
  <Q extends MessageLite> boolean tell(String holder, Method<Q, Empty> method, Q request) {
    return ask(holder, method, request).settle() == null;
  }

  /** Tries again for a while, and returns the last try once it has ended. */
  <Q extends MessageLite, R extends MessageLite> Promise<R> ask(
      String holder, Method<Q, R> method, Q request) {
    Deadline deadline =
        rpc.lane().deadline(method.equals(ImageCalls.PUT) ? PUT_PATIENCE_MILLIS : PATIENCE_MILLIS);
    for (int tries = 0; ; tries++) {
      Promise<R> reply = send(holder, method, request);
      Failure failure = reply.settle();
      if (failure == null || !failure.isTransient() || deadline.passed()) {
        return reply;
      }
      rpc.lane().sleep(deadline.pauseMillis(tries));
    }
  }

  /** The answer of the first of the subject's keepers that gives one, if any does. */
  @Nullable ImageLayout askKeepers(CatalogView catalog, ImageDemand demand) {
    for (String keeper : Placement.keepersOf(catalog, demand.getSubject())) {
      Promise<ImageLayout> reply = ask(keeper, ImageCalls.DEMAND, demand);
      if (reply.failure() == null) {
        return reply.await();
      }
    }
    return null;
  }

  /** Sends it to the keepers that rank above this node, and says whether any has answered. */
  boolean reachEarlierKeeper(CatalogView catalog, ImageDemand demand) {
    List<Promise<ImageLayout>> replies =
        Placement.keepersOf(catalog, demand.getSubject()).stream()
            .takeWhile(keeper -> !keeper.equals(rpc.self()))
            .map(keeper -> send(keeper, ImageCalls.DEMAND, demand))
            .toList();
    return replies.stream().anyMatch(reply -> reply.settle() == null);
  }

  <Q extends MessageLite, R extends MessageLite> Promise<R> send(
      String node, Method<Q, R> method, Q request) {
    return rpc.call(node, ImageCalls.SLOT, method, request, rpc.lane().deadline(TRY_MILLIS));
  }
}
