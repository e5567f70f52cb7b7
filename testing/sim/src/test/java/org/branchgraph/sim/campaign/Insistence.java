package org.branchgraph.sim.campaign;

import static org.branchgraph.api.ErrorCode.CONFLICT;
import static org.branchgraph.api.ErrorCode.EXPIRED;
import static org.branchgraph.api.ErrorCode.OUTCOME_UNKNOWN;
import static org.branchgraph.api.ErrorCode.UNAVAILABLE;

import io.grpc.MethodDescriptor;
import org.branchgraph.api.BeginChangeRequest;
import org.branchgraph.api.ChangeFields;
import org.branchgraph.api.ChangesGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.api.Ticket;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.world.World;
import org.jspecify.annotations.Nullable;

/** Calls until the cluster gives an answer that faults do not explain. */
record Insistence(World world, SimClient client) {
  private static final long RETRY_MILLIS = 100;

  static boolean isOpen(@Nullable ErrorCode answer) {
    return answer == UNAVAILABLE || answer == OUTCOME_UNKNOWN;
  }

  <Q, R> R call(MethodDescriptor<Q, R> method, Q request) {
    while (true) {
      try {
        return client.call(method, request);
      } catch (ClientError error) {
        if (!isOpen(error.code()) || error.callsForNewRequest(request)) {
          throw error;
        }
        world.sleep(RETRY_MILLIS);
      }
    }
  }

  /** Sees a merge of any kind through, under one id. */
  MergeResult merge(MergeRequest.Builder request) {
    request.setRequestId(world.random().nextLong());
    MergeResult result;
    do {
      result = call(MergesGrpc.getMergeMethod(), request.build());
    } while (result.hasProgress());
    return result;
  }

  Ticket ticket() {
    return call(ChangesGrpc.getBeginChangeMethod(), BeginChangeRequest.getDefaultInstance());
  }

  /** Makes a change to the catalog exactly once. */
  <Q, R> R change(MethodDescriptor<Q, R> method, Q request) {
    while (true) {
      try {
        return call(method, ChangeFields.with(request, world.random().nextLong(), ticket()));
      } catch (ClientError error) {
        // A ticket from a node that lags conflicts without need, and a fault can outlast retention.
        if (error.code() != CONFLICT
            && error.code() != EXPIRED
            && !error.callsForNewRequest(request)) {
          throw error;
        }
        world.sleep(RETRY_MILLIS);
      }
    }
  }
}
