package org.branchgraph.core.catalog;

import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.core.log.Epochs;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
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
  private final Ledger copy;
  private final CatalogService service;

  Successions(Rpc rpc, Store store, Ledger copy, CatalogService service) {
    lane = rpc.lane();
    this.store = store;
    this.copy = copy;
    this.service = service;
    rpc.serve(
        COPY,
        (slot, question) -> {
          copy.requireSameCluster(question);
          return CatalogAnswer.newBuilder().setDelta(copy.since(question)).build();
        });
  }

  /** Brings this node's copy up to the newest of theirs. Throws unless all of them answer. */
  public void gather(List<String> nodes) {
    Promise.awaitAll(nodes.stream().map(this::fetch).toList());
  }

  /**
   * A lost majority that returns has a leader of its own, and so hears of the new one only here.
   */
  public void follow(String node, long itsVersion) {
    if (Epochs.isOfLater(itsVersion, copy.current().version())) {
      fetch(node);
    }
  }

  private Promise<Done> fetch(String node) {
    return lane.start(() -> service.ask(node, COPY, null, lane.deadline(COPY_MILLIS)));
  }

  /**
   * Begins the epoch in this node's copy, from that or from its member's state, whichever is newer.
   * The update must make this node the group's only member.
   */
  public void begin(long now, Consumer<Catalog.Update> update) {
    Edition members = new Ledger(store, CatalogMachine.GROUP).current();
    Edition last = members.version() > copy.current().version() ? members : copy.current();
    service.adopt(Draft.whole(last, Epochs.firstVersionAfter(last.version(), now), update));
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
