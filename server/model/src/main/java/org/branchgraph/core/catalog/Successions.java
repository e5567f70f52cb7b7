package org.branchgraph.core.catalog;

import java.util.List;
import org.branchgraph.core.log.Epochs;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;

/** Takes the catalog into a new {@linkplain Epochs epoch}. It lives on the control lane. */
public final class Successions {
  private static final Method<CatalogQuestion, CatalogAnswer> COPY =
      new Method<>("catalog.copy", CatalogQuestion.parser(), CatalogAnswer.parser());
  private static final long COPY_MILLIS = 3000;

  private final Lane lane;
  private final Store store;
  private final StoredCatalog copy;
  private final CatalogService service;

  Successions(Rpc rpc, Store store, StoredCatalog copy, CatalogService service) {
    lane = rpc.lane();
    this.store = store;
    this.copy = copy;
    this.service = service;
    rpc.serve(
        COPY,
        (slot, question) -> {
          copy.requireSameCluster(question);
          return copy.answer(question).build();
        });
  }

  /** Brings this node's copy up to that node's. */
  public void fetch(String node) {
    service.ask(node, COPY, null, lane.deadline(COPY_MILLIS));
  }

  /** All of this node's copy. */
  public Delta whole() {
    return copy.current().whole();
  }

  /**
   * The catalog that this node's member would have with these further entries of its log. The lost
   * members may have committed them. If it is older than the committed one, or has gone another
   * way, that is returned.
   */
  public Delta foresee(List<byte[]> entries, Delta committed) {
    return service.requireMember().foresee(entries, committed);
  }

  /** Makes the copy the first state of the group, whose member here must be closed. */
  public void refound(Shard group) {
    Delta whole = copy.current().whole();
    long applied = CatalogMachine.progressIn(store).getAppliedIndex();
    long index = Epochs.startOfNext(Math.max(whole.getVersion(), applied));
    Batch erase = new Batch();
    erase.clear(KeyRange.ofGroup(CatalogMachine.GROUP));
    store.write(erase);
    CatalogProgress.Builder start = CatalogProgress.newBuilder().setFoundedAs(group);
    start.setAppliedIndex(index).setForgotten(whole.getVersion());
    CatalogMachine.found(store, whole, start.build());
  }
}
