package org.branchgraph.core.transaction.session;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.List;
import org.branchgraph.api.Anchors;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.Edit;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.transaction.Transaction;

/** Watches a transaction's edits for those that write files and arrays. */
final class Uploads {
  private Uploads() {}

  static int chunksAmong(List<Edit> edits) {
    int chunks = 0;
    for (int i = 0; i < edits.size(); i++) {
      chunks += Chunks.isChunk(edits.get(i).getPut().getId()) ? 1 : 0;
    }
    return chunks;
  }

  /**
   * Returns whether the edits only make chunks. Refuses them while a node may run a release that
   * would merge chunks as it does other entities.
   */
  static boolean admit(Transaction open, List<Edit> edits) {
    boolean onlyChunks = true;
    for (int i = 0; i < edits.size(); i++) {
      Edit edit = edits.get(i);
      boolean makesChunk = (edit.hasPut() || edit.hasLink()) && Chunks.isChunk(Anchors.of(edit));
      onlyChunks &= makesChunk;
      if ((makesChunk || edit.hasChunks())
          && !ClusterVersion.isInForce(
              ClusterVersion.SINCE_0_6_0, open.layers().catalog().view())) {
        throw INVALID_ARGUMENT.because(
            "files and arrays need release 0.6.0 on all nodes; run `branchgraph upgrade finish`");
      }
    }
    return onlyChunks;
  }
}
