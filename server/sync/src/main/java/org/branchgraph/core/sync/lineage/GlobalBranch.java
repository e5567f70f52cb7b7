package org.branchgraph.core.sync.lineage;

import org.branchgraph.api.Descent;
import org.branchgraph.api.GlobalSnapshot;

/** A branch by the cluster that commits to it, and its id there. Its copies have the same name. */
public record GlobalBranch(long cluster, int id) {
  public static GlobalBranch of(GlobalSnapshot snapshot) {
    return new GlobalBranch(snapshot.getCluster(), snapshot.getBranch());
  }

  public static GlobalBranch of(Descent.Segment segment) {
    return new GlobalBranch(segment.getCluster(), segment.getBranch());
  }

  public GlobalSnapshot at(long stamp) {
    return GlobalSnapshot.newBuilder().setCluster(cluster).setBranch(id).setStamp(stamp).build();
  }
}
