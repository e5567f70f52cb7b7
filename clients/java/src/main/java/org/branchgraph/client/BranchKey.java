package org.branchgraph.client;

/** What tells a branch from all that the cluster ever had, since an id alone is used again. */
record BranchKey(int id, long generation) {}
