package org.branchgraph.core.cluster.hosting;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.NodeState;
import org.branchgraph.core.cluster.Tenancy;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Which replica owns which positions of this node's store. They share it, so no replica may start
 * on positions that another still holds, and what none holds any more is erased.
 */
final class StoreRangeOwners {
  private final Store store;
  private final Vacancies vacancies;
  private final SortedMap<Integer, Tenancy> byGroup = new TreeMap<>();

  StoreRangeOwners(Store store, Vacancies vacancies) {
    this.vacancies = vacancies;
    this.store = store;
    new NodeState(store).tenancies().forEach(each -> byGroup.put(each.getGroup(), each));
  }

  List<Tenancy> all() {
    return List.copyOf(byGroup.values());
  }

  @Nullable Tenancy of(int group) {
    return byGroup.get(group);
  }

  boolean isVacant(Shard shard) {
    return byGroup.values().stream().noneMatch(each -> overlap(each, shard));
  }

  static boolean overlap(Tenancy tenancy, Shard shard) {
    return tenancy.getFrom() < shard.getTo() && shard.getFrom() < tenancy.getTo();
  }

  static boolean overlap(Tenancy one, Tenancy other) {
    return one.getFrom() < other.getTo() && other.getFrom() < one.getTo();
  }

  void add(Shard shard, Member member) {
    Tenancy.Builder tenancy = Tenancy.newBuilder().setGroup(shard.getId()).setMember(member);
    place(tenancy.setRevival(shard.getRevival()), shard);
  }

  void addChild(Shard child, Tenancy parent) {
    place(parent.toBuilder().setGroup(child.getId()), child);
  }

  private void place(Tenancy.Builder tenancy, Shard shard) {
    put(tenancy.setFrom(shard.getFrom()).setTo(shard.getTo()).build(), new Batch());
  }

  /** After a split. The rest is erased unless the child is here: a snapshot can skip its birth. */
  void shrink(Tenancy tenancy, long to) {
    Batch batch = new Batch();
    vacate(tenancy, to, batch);
    put(tenancy.toBuilder().setTo(to).build(), batch);
  }

  void handTo(Tenancy tenancy, Shard revived) {
    Tenancy.Builder heir = tenancy.toBuilder().setMember(revived.getMembers(0));
    put(heir.setRevival(revived.getRevival()).build(), new Batch());
  }

  void remove(Tenancy tenancy) {
    Batch batch = new Batch();
    vacate(tenancy, tenancy.getFrom(), batch);
    batch.clear(KeyRange.ofGroup(tenancy.getGroup()));
    batch.delete(Column.META, NodeState.tenancyKey(tenancy.getGroup()));
    store.write(batch);
    byGroup.remove(tenancy.getGroup());
  }

  private void put(Tenancy tenancy, Batch batch) {
    batch.put(Column.META, NodeState.tenancyKey(tenancy.getGroup()), tenancy.toByteArray());
    store.write(batch);
    byGroup.put(tenancy.getGroup(), tenancy);
  }

  private void vacate(Tenancy tenancy, long from, Batch batch) {
    RangeSet<Long> vacated = TreeRangeSet.create(List.of(Range.closedOpen(from, tenancy.getTo())));
    for (Tenancy other : byGroup.values()) {
      if (other.getGroup() != tenancy.getGroup()) {
        vacated.remove(Range.closedOpen(other.getFrom(), other.getTo()));
      }
    }
    for (Range<Long> range : vacated.asRanges()) {
      vacancies.erase(range.lowerEndpoint(), range.upperEndpoint(), batch);
    }
  }
}
