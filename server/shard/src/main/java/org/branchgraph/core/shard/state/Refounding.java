package org.branchgraph.core.shard.state;

import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.log.Epochs;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.shard.Progress;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Store;

/** Makes what a replica has stored the first state of its group's next epoch. */
public final class Refounding {
  private Refounding() {}

  public static void prepare(Store store, Shard group) {
    byte[] key = new MetaKeys(group.getId()).progress();
    byte[] stored = Invariants.present(store.get(Column.META, key), "a survivor's state");
    Progress.Builder next = Protos.parse(Progress.parser(), stored).toBuilder();
    next.setAppliedIndex(Epochs.startOfNext(next.getAppliedIndex()));
    next.clearFormerEra().setRevived(next.getVersion() >= ClusterVersion.SINCE_0_4_1);
    next.getShardBuilder()
        .setRevival(group.getRevival())
        .clearMembers()
        .addAllMembers(group.getMembersList());
    Batch batch = new Batch();
    batch.put(Column.META, key, next.build().toByteArray());
    store.write(batch);
  }
}
