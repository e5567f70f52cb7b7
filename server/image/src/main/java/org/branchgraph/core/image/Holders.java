package org.branchgraph.core.image;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;

/** The calls with which keepers and replicas fill and tend parts. */
record Holders(Rpc rpc) {
  private static final long TRY_MILLIS = 1500;
  private static final long PATIENCE_MILLIS = 4000;

  /**
   * Tries again for a while. False if the holder stays silent, or has lost or given up its part.
   */
  <Q extends MessageLite> boolean tell(String holder, Method<Q, Empty> method, Q request) {
    Deadline deadline = rpc.lane().deadline(PATIENCE_MILLIS);
    for (int tries = 0;
        send(holder, method, request).settle() instanceof Failure failure;
        tries++) {
      if (!failure.isTransient() || deadline.passed()) {
        return false;
      }
      rpc.lane().sleep(deadline.pauseMillis(tries));
    }
    return true;
  }

  <Q extends MessageLite> Promise<Empty> send(String node, Method<Q, Empty> method, Q request) {
    return rpc.call(node, ImageCalls.SLOT, method, request, rpc.lane().deadline(TRY_MILLIS));
  }
}
