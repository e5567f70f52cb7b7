package org.branchgraph.core.shard.state;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.api.CommitId;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.shard.CommitAttempt;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Prepared;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that a shard has prepared, and whose decisions it has not applied. A fault can
 * leave thousands, and settling each must not cost more for that, so no look-up walks them.
 */
public final class Prepares {
  public record Undecided(Prepared prepared, Locks.Hold hold) {}

  private final Locks locks;
  private final Map<CommitAttempt, Undecided> byAttempt = new LinkedHashMap<>();
  private final ListMultimap<CommitId, Prepared> byCommit = ArrayListMultimap.create(0, 1);
  private final Int2ObjectMap<SortedMultiset<Long>> stampsByLayer = new Int2ObjectOpenHashMap<>();

  Prepares(Locks locks) {
    this.locks = locks;
  }

  /** Takes its locks. */
  void add(Prepared prepared) {
    CommitRequest request = prepared.getRequest();
    Locks.Hold hold = locks.take(request, ReadWriteSet.of(request), prepared.getStamp());
    Undecided earlier = byAttempt.put(CommitAttempt.of(request), new Undecided(prepared, hold));
    Invariants.check(earlier == null, "an attempt is prepared once");
    byCommit.put(request.getId(), prepared);
    stampsByLayer
        .computeIfAbsent(request.getLayer(), unused -> TreeMultiset.<Long>create())
        .add(prepared.getStamp());
  }

  /** Releases its locks; null if it is not here. */
  @Nullable Prepared remove(CommitAttempt attempt) {
    Undecided removed = byAttempt.remove(attempt);
    if (removed == null) {
      return null;
    }
    Prepared prepared = removed.prepared();
    byCommit.remove(attempt.id(), prepared);
    int layer = prepared.getRequest().getLayer();
    SortedMultiset<Long> stamps = stampsByLayer.get(layer);
    Invariants.check(
        stamps.remove(prepared.getStamp()), "a prepare holds back its layer's safe stamp");
    if (stamps.isEmpty()) {
      stampsByLayer.remove(layer);
    }
    locks.release(removed.hold());
    return prepared;
  }

  public @Nullable Undecided get(CommitAttempt attempt) {
    return byAttempt.get(attempt);
  }

  void clear() {
    List.copyOf(byAttempt.keySet()).forEach(this::remove);
  }

  public Collection<Undecided> all() {
    return byAttempt.values();
  }

  /** Whether another transaction than the owner's has prepared a commit with this id. */
  public boolean hasOtherOwner(CommitId id, long owner) {
    return !byAttempt.isEmpty()
        && byCommit.containsKey(id)
        && of(id).stream().anyMatch(other -> other.getRequest().getClaim().getOwner() != owner);
  }

  public List<Prepared> of(CommitId id) {
    return byCommit.get(id);
  }

  /** The highest stamp below all prepares of the layer; for layer 0, of every layer. */
  public long below(int layer) {
    return layer == 0 && !stampsByLayer.isEmpty()
        ? stampsByLayer.values().stream().mapToLong(Prepares::below).min().orElse(Long.MAX_VALUE)
        : below(stampsByLayer.get(layer));
  }

  Set<Integer> layers() {
    return stampsByLayer.keySet();
  }

  private static long below(@Nullable SortedMultiset<Long> stamps) {
    return stamps == null ? Long.MAX_VALUE : stamps.elementSet().first() - 1;
  }
}
