package org.branchgraph.core.shard;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/** The commits of a replica that have a stamp but are not in the store yet: logged, or prepared. */
final class Locks {
  /** One commit's locks. */
  static final class Hold {
    final Footprint footprint;
    final long stamp;

    /** Present for a prepare, which may be waiting for other shards. */
    final @Nullable Claim claim;

    final Promise<Done> released = new Promise<>();

    private Hold(Footprint footprint, long stamp, @Nullable Claim claim) {
      this.footprint = footprint;
      this.stamp = stamp;
      this.claim = claim;
    }

    /**
     * A prepare's stamp may still rise, so what it read must not change meanwhile. A logged commit
     * has its place, and any later write comes after it.
     */
    boolean guardsReads() {
      return claim != null;
    }
  }

  private final Long2ObjectMap<List<Hold>> byPosition = new Long2ObjectOpenHashMap<>();
  private final Set<Hold> all = new LinkedHashSet<>();
  private final List<Hold> scanning = new ArrayList<>();

  Hold take(CommitRequest request, Footprint footprint, long stamp) {
    Hold hold =
        new Hold(footprint, stamp, request.getParticipantsCount() > 0 ? request.getClaim() : null);
    all.add(hold);
    if (footprint.hasScans() && hold.guardsReads()) {
      scanning.add(hold);
    }
    footprint
        .positions()
        .forEach(at -> byPosition.computeIfAbsent(at, unused -> new ArrayList<>(2)).add(hold));
    return hold;
  }

  void release(Hold hold) {
    all.remove(hold);
    scanning.remove(hold);
    for (LongIterator each = hold.footprint.positions().iterator(); each.hasNext(); ) {
      long position = each.nextLong();
      List<Hold> holds = byPosition.get(position);
      holds.remove(hold);
      if (holds.isEmpty()) {
        byPosition.remove(position);
      }
    }
    hold.released.complete(Done.DONE);
  }

  /** A hold that passes the test and writes what the footprint reads, or guards what it writes. */
  @Nullable Hold clashing(Footprint footprint, Predicate<Hold> counts) {
    for (LongIterator each = footprint.positions().iterator(); each.hasNext(); ) {
      long position = each.nextLong();
      for (Hold hold : at(position)) {
        boolean clashes =
            footprint.readsWritesOf(hold.footprint, position)
                || (hold.guardsReads() && hold.footprint.readsWritesOf(footprint, position));
        if (clashes && counts.test(hold)) {
          return hold;
        }
      }
    }
    for (Hold hold : footprint.hasScans() ? all : scanning) {
      if (counts.test(hold)
          && (footprint.scansWritesOf(hold.footprint)
              || (hold.guardsReads() && hold.footprint.scansWritesOf(footprint)))) {
        return hold;
      }
    }
    return null;
  }

  List<Hold> at(long position) {
    return byPosition.getOrDefault(position, List.of());
  }

  @Nullable Hold anyPrepare() {
    return all.stream().filter(hold -> hold.claim != null).findFirst().orElse(null);
  }

  boolean isEmpty() {
    return all.isEmpty();
  }
}
