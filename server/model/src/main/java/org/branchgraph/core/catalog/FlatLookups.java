package org.branchgraph.core.catalog;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Flat copies of what every request looks up in an edition, several times, since each walk down a
 * persistent tree misses the processor's cache, and of what every node looks up periodically, which
 * would cost more the larger the cluster is. They fill as they are used. Thread-safe.
 */
final class FlatLookups {
  private static final int BRANCH_SLOTS = 8192;

  /** A branch may be in any of so many slots. With one, those that share it evict each other. */
  private static final int WAYS = 4;

  private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(Branch[].class);

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Ranges(long[] starts, Shard[] shards) {}

  private final @Nullable Branch[] branches;
  private volatile @Nullable Ranges ranges;
  private final Map<String, List<Shard>> shardsByNode = new ConcurrentHashMap<>();
  private volatile @Nullable SortedMap<String, NodeRow> nodes;

  FlatLookups() {
    branches = new Branch[BRANCH_SLOTS];
  }

  private FlatLookups(FlatLookups earlier) {
    branches = earlier.branches.clone();
    ranges = earlier.ranges;
    shardsByNode.putAll(earlier.shardsByNode);
    nodes = earlier.nodes;
  }

  /** For the next edition, which must forget what it changes before anyone uses it. */
  FlatLookups copy() {
    return new FlatLookups(this);
  }

  void forgetBranch(int id) {
    Arrays.fill(branches, firstSlot(id), firstSlot(id) + WAYS, null);
  }

  /** For a row that has changed, come or gone. Most nodes have no part in it. */
  void forgetShard(@Nullable Shard before, @Nullable Shard after) {
    ranges = null;
    Stream.of(before, after)
        .filter(Objects::nonNull)
        .flatMap(shard -> shard.getMembersList().stream())
        .forEach(member -> shardsByNode.remove(member.getNode()));
  }

  void forgetNodes() {
    nodes = null;
  }

  List<Shard> shardsOn(String node, Function<String, List<Shard>> search) {
    return shardsByNode.computeIfAbsent(node, search);
  }

  SortedMap<String, NodeRow> nodes(Supplier<SortedMap<String, NodeRow>> search) {
    SortedMap<String, NodeRow> known = nodes;
    if (known == null) {
      known = search.get();
      nodes = known;
    }
    return known;
  }

  @Nullable Branch branch(int id) {
    for (int slot = firstSlot(id), end = slot + WAYS; slot < end; slot++) {
      Branch branch = (Branch) SLOT.getAcquire(branches, slot);
      if (branch != null && branch.getId() == id) {
        return branch;
      }
    }
    return null;
  }

  Branch remember(Branch branch) {
    int slot = firstSlot(branch.getId());
    for (int last = slot + WAYS - 1; slot < last && branches[slot] != null; ) {
      slot++;
    }
    SLOT.setRelease(branches, slot, branch);
    return branch;
  }

  @Nullable Shard shardAt(long position, SortedMap<Long, Shard> byStart) {
    Ranges known = ranges;
    if (known == null) {
      long[] starts = byStart.keySet().stream().mapToLong(Long::longValue).toArray();
      known = new Ranges(starts, byStart.values().toArray(Shard[]::new));
      ranges = known;
    }
    int found = Arrays.binarySearch(known.starts(), position);
    int floor = found < 0 ? -found - 2 : found;
    return floor < 0 || position >= known.shards()[floor].getTo() ? null : known.shards()[floor];
  }

  private static int firstSlot(int id) {
    return HashCommon.mix(id) & (BRANCH_SLOTS - WAYS);
  }
}
