package org.branchgraph.core.merge;

/** What a comparison of three snapshots is for. */
enum MergeKind {
  MERGE,
  REBASE,
  PICK,
  REVERT
}
