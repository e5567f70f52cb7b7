package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Failure.Kind.NO_REPLY;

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
  private final Consumer<String> onSuperseded;

  Successions(
      Rpc rpc, Store store, Ledger copy, CatalogService service, Consumer<String> onSuperseded) {
    this.onSuperseded = onSuperseded;
    lane = rpc.lane();
    this.store = store;
    this.copy = copy;
    this.service = service;
    rpc.serve(
        COPY,
        (slot, question) ->
            copy.answer(
                question, () -> CatalogAnswer.newBuilder().setDelta(copy.since(question)).build()));
  }

  /** Brings this node's copy up to the newest of theirs. Throws unless all of them answer. */
  public void gather(List<String> nodes) {
    Promise.awaitAll(nodes.stream().map(this::fetch).toList());
  }

  /**
   * A lost majority that returns has a leader of its own, and so hears of the new one only here.
   */
  public void follow(String node, long itsVersion, long itsLineage) {
    if (Epochs.isOfLater(itsVersion, copy.current().version())) {
      fetch(node);
    } else {
      follow(node, itsLineage);
    }
  }

  public void follow(String node, long itsLineage) {
    if (itsLineage > Lineage.of(copy.current())) {
      fetch(node);
    }
  }

  /**
   * Throws unless the copy may take this whole catalog. A node that has gone on from a revival
   * which a later one missed shares versions, terms and ids with the others, but not their meaning.
   */
  void requireSameLineage(String node, CatalogView whole) {
    CatalogView own = copy.current();
    if (Lineage.of(whole) < Lineage.of(own)) {
      throw NO_REPLY.because("the catalog has been revived meanwhile");
    } else if (Lineage.of(whole) > Lineage.of(own) && !Lineage.continues(whole, own)) {
      String reason = node + " goes on from a later revival, which missed the one of this data";
      onSuperseded.accept(reason);
      throw NO_REPLY.because(reason);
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
    Consumer<Catalog.Update> revival = update.andThen(draft -> Lineage.extend(draft, now));
    service.adopt(Draft.whole(last, Epochs.startOfNext(last.version()), revival));
  }

  /** Makes the copy the first state of the group, whose member here must be closed. */
  public void refound(Shard group) {
    Delta whole = copy.current().whole();
    Batch erase = new Batch();
    erase.clear(KeyRange.ofGroup(CatalogMachine.GROUP));
    store.write(erase);
    CatalogProgress.Builder start = CatalogProgress.newBuilder().setFoundedAs(group);
    start.setAppliedIndex(whole.getVersion()).setForgotten(whole.getVersion());
    CatalogMachine.found(store, whole, start.build());
  }
}
