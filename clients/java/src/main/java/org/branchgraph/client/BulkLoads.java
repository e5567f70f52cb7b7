package org.branchgraph.client;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import org.branchgraph.api.LoadRefusal;
import org.branchgraph.api.LoadState;
import org.branchgraph.pump.BulkLoad;
import org.branchgraph.pump.Remote;

/** The way to a {@link BulkLoad}. */
public final class BulkLoads {
  /** Fewer entities and links are committed sooner than a load is opened and sealed. */
  public static final int ROWS_MIN = 50_000;

  private BulkLoads() {}

  /** A node that lacks the calls counts as one that awaits the end of the upgrade. */
  public static BulkLoad into(Branch branch, String job) {
    Remote cluster =
        new Remote() {
          @Override
          public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
            try {
              return branch.database().call(method, request, timeout);
            } catch (NotOfferedException e) {
              var answer = LoadState.newBuilder().setPhase(LoadState.Phase.UNSUPPORTED).build();
              return method.parseResponse(answer.toByteString().newInput());
            }
          }
        };
    return new BulkLoad(cluster, branch.ref(), job);
  }

  /** The error for a load that has been undone. */
  public static BranchgraphException failure(LoadRefusal refusal) {
    String message = "the load was undone and has left nothing, since " + refusal.getMessage();
    if (refusal.getOverQuota()) {
      return new QuotaExceededException(message);
    }
    return refusal.getInterrupted() || refusal.getBranchInUse()
        ? new UnavailableException(message + "; run the import again")
        : new InvalidArgumentException(message);
  }

  /** Undoes the load that holds the branch, whoever began it. False if none is left to undo. */
  public static boolean abandon(Branch branch) {
    try {
      return into(branch, "").undo().getPhase() == LoadState.Phase.UNDONE;
    } catch (NotFoundException e) {
      return false;
    }
  }
}
