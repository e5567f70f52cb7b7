package org.branchgraph.core.cluster.hosting;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.branchgraph.core.cluster.NodeState;
import org.branchgraph.core.cluster.Vacancy;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;

/** Erases what replicas leave behind, and sees to it that the store frees the space. */
final class Vacancies {
  private static final long PAUSE_MILLIS = 5000;

  private final Lane lane;
  private final Store store;
  private final Queue<Vacancy> owed;

  Vacancies(Lane lane, Store store) {
    this.lane = lane;
    this.store = store;
    owed = new ArrayDeque<>(new NodeState(store).vacancies());
  }

  void start() {
    lane.every(PAUSE_MILLIS, this::reclaim);
  }

  void erase(long from, long to, Batch batch) {
    Vacancy vacancy = Vacancy.newBuilder().setFrom(from).setTo(to).build();
    KeyRange.ofRecords(from, to).forEach(batch::clear);
    NodeState.put(vacancy, batch);
    owed.add(vacancy);
  }

  private void reclaim() {
    for (int left = owed.size(); left > 0; left--) {
      Vacancy vacancy = owed.remove();
      List<KeyRange> ranges = KeyRange.ofRecords(vacancy.getFrom(), vacancy.getTo());
      if (lane.offload(() -> ranges.stream().map(store::reclaim).toList())
          .await()
          .contains(false)) {
        owed.add(vacancy);
      } else if (!owed.contains(vacancy)) {
        Batch batch = new Batch();
        batch.delete(Column.META, NodeState.keyOf(vacancy));
        store.write(batch);
      }
    }
  }
}
