package org.branchgraph.pump;

import java.util.function.Consumer;
import org.branchgraph.api.MergeProgress;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.MergesGrpc;

/** Sees a merge through, however long it takes and whichever nodes fail meanwhile. */
public final class Merger {
  private Merger() {}

  /** The request must have a random id. */
  public static MergeResult merge(
      Remote remote, MergeRequest request, Consumer<MergeProgress> progress) {
    while (true) {
      MergeResult result = remote.call(MergesGrpc.getMergeMethod(), request);
      if (!result.hasProgress()) {
        return result;
      }
      progress.accept(result.getProgress());
    }
  }
}
