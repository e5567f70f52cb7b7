package org.branchgraph.core.cluster.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.NodeState;
import org.branchgraph.core.cluster.Tenancy;
import org.branchgraph.core.cluster.Vacancy;
import org.branchgraph.core.shard.StoredShards;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;

/**
 * Divides the store of a node that is not running into what it keeps and what it gives up. A
 * replica with any damage loses its state and nothing else: its log stays, and so does its vote.
 *
 * @param whole all that is kept
 * @param damaged the ranges of each group whose state is given up
 * @param vacancies the positions among those
 */
public record Salvage(
    List<KeyRange> whole, SortedMap<Integer, List<KeyRange>> damaged, List<Vacancy> vacancies) {
  /** Throws as the store does if it cannot read what the node knows of itself. */
  public static Salvage of(Store store, Predicate<KeyRange> isWhole) {
    Map<Integer, List<KeyRange>> groups = new TreeMap<>();
    for (Tenancy tenancy : new NodeState(store).tenancies()) {
      groups.put(tenancy.getGroup(), List.of(KeyRange.ofGroup(tenancy.getGroup())));
    }
    List<Shard> shards = StoredShards.all(store);
    for (Shard shard : shards) {
      List<KeyRange> ranges = new ArrayList<>(KeyRange.ofRecords(shard.getFrom(), shard.getTo()));
      ranges.add(KeyRange.ofGroup(shard.getId()));
      groups.put(shard.getId(), ranges);
    }
    KeyRange own = KeyRange.ofGroup(KeyRange.NODE_GROUP);
    store.forEachValue(own, value -> {});
    Salvage salvage =
        new Salvage(new ArrayList<>(List.of(own)), new TreeMap<>(), new ArrayList<>());
    groups.forEach(
        (group, ranges) -> {
          if (ranges.stream().allMatch(isWhole)) {
            salvage.whole.addAll(ranges);
          } else {
            salvage.damaged.put(group, ranges);
          }
        });
    shards.stream()
        .filter(shard -> salvage.damaged.containsKey(shard.getId()))
        .forEach(
            shard ->
                salvage.vacancies.add(
                    Vacancy.newBuilder().setFrom(shard.getFrom()).setTo(shard.getTo()).build()));
    return salvage;
  }

  /** Erases the damaged replicas' states, and leaves the marks that have them fetched again. */
  public void applyTo(Store store) {
    // One that counts as adopted would not bring back the rows that are erased here.
    store.parcels().names().forEach(store.parcels()::discard);
    Batch batch = new Batch();
    damaged.forEach(
        (group, ranges) -> {
          ranges.forEach(batch::clear);
          batch.put(Column.META, KeyRange.damageMark(group), new byte[0]);
        });
    vacancies.forEach(vacancy -> NodeState.put(vacancy, batch));
    store.write(batch);
    store.flush();
  }

  /**
   * Whether the damaged store could still be of use: some replica waits for the state that it gave
   * up, and no peer is known to have it.
   *
   * @param offered the groups whose state a peer has begun to send, and for which there was no room
   */
  public static boolean needsDamagedStore(Store store, List<Integer> offered) {
    return new NodeState(store)
        .tenancies().stream()
            .map(Tenancy::getGroup)
            .anyMatch(group -> store.hasDamageMark(group) && !offered.contains(group));
  }
}
