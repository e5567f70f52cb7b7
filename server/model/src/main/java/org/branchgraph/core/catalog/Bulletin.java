package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Done.DONE;

import java.util.LinkedHashSet;
import java.util.Set;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;

/** Answers other nodes' long polls for the changes of a {@link StoredCatalog}. */
final class Bulletin {
  private static final long WAIT_MILLIS = 2000;

  /** The longest that a poll can take, with time for the answer to travel. */
  static final long POLL_MILLIS = WAIT_MILLIS + 1500;

  private final Lane lane;
  private final StoredCatalog stored;
  private final Set<Promise<Done>> waiters = new LinkedHashSet<>();

  Bulletin(Lane lane, StoredCatalog stored) {
    this.lane = lane;
    this.stored = stored;
  }

  /** Call it whenever the catalog has changed. */
  void announce() {
    if (stored.urgentVersion() == stored.current().version()) {
      waiters.forEach(waiter -> waiter.complete(DONE));
      waiters.clear();
    }
  }

  /** Answers when there is news, or after a while. */
  CatalogAnswer poll(CatalogQuestion question) {
    if (question.getVersion() >= stored.urgentVersion()) {
      Promise<Done> woken = new Promise<>();
      waiters.add(woken);
      woken.endsBy(lane.deadline(WAIT_MILLIS));
      waiters.remove(woken);
    }
    return stored.answer(question).build();
  }
}
