package org.branchgraph.core.merge.sides;

import org.branchgraph.api.MergeRequest;

/** What a comparison of three snapshots is for. */
public enum MergeKind {
  MERGE,
  REBASE,
  PICK,
  REVERT;

  public static MergeKind of(MergeRequest request, boolean replays, boolean intoDraft) {
    if (!replays) {
      return intoDraft ? REBASE : MERGE;
    }
    return request.hasRevert() ? REVERT : PICK;
  }
}
