package org.branchgraph.core.transaction.commit;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.CommitRequest;

/**
 * Bounds how many of a lane's commits have conditions or adds on one entity at once. A shard lets
 * only so many be undecided, and each shard would pick other ones, so that few got in on all.
 */
public final class AddWindows {
  private static final int SIZE_MIN = 2;

  /** Less than a shard allows, since a commit is answered before its shards hear the decision. */
  private static final int SIZE_MAX = 192;

  /** So that the windows of a large commit take little memory. */
  private static final int ENTITIES_MAX = 256;

  private final Long2ObjectMap<Entity> entities = new Long2ObjectOpenHashMap<>();
  private final ListMultimap<Long, Long> waitingSince = LinkedListMultimap.create();
  private final Lane lane;

  public AddWindows(Lane lane) {
    this.lane = lane;
  }

  /** Makes the attempt once it has a place at each entity. All take them in one order. */
  long during(CommitRequest whole, Window.Applicant applicant, LongSupplier attempt) {
    long[] positions =
        whole.getOperationsList().stream()
            .mapToLong(each -> Keys.position(whole.getLayer(), each.getKey()))
            .sorted()
            .distinct()
            .limit(ENTITIES_MAX)
            .toArray();
    List<Entity> entered = new ArrayList<>(positions.length);
    try {
      enter(positions, applicant, entered);
      long stamp = attempt.getAsLong();
      entered.forEach(entity -> entity.limit.note(1, false));
      return stamp;
    } catch (Failure failure) {
      if (failure.kind() == Failure.Kind.LOCKED) {
        entered.forEach(entity -> entity.limit.note(1, true));
      }
      throw failure;
    } finally {
      entered.forEach(Entity::leave);
    }
  }

  private void enter(long[] positions, Window.Applicant applicant, List<Entity> entered) {
    Long since = lane.nanos();
    waitingSince.put(applicant.client(), since);
    try {
      for (long position : positions) {
        Entity entity = entities.computeIfAbsent(position, Entity::new);
        if (!entity.window.enter(applicant, () -> {})) {
          // Waiting has cost nothing, so the client may well try again.
          throw Failure.Kind.UNAVAILABLE.because(
              "many commits are adding to the same entities; try again");
        }
        entered.add(entity);
      }
    } finally {
      waitingSince.remove(applicant.client(), since);
    }
  }

  /** How long the client's oldest commit has waited for its places; 0 if none waits. */
  int waitedMillis(long client) {
    return waitingSince.containsKey(client)
        ? (int) ((lane.nanos() - waitingSince.get(client).getFirst()) / 1_000_000)
        : 0;
  }

  /** Other lanes want their share too. The smaller a window, the faster it grows in proportion. */
  private final class Entity {
    private final long position;
    private final Limit limit = new Limit(SIZE_MIN, SIZE_MAX, SIZE_MAX);
    private final Window window = new Window(limit);

    Entity(long position) {
      this.position = position;
    }

    void leave() {
      window.free(1);
      if (window.taken() == 0) {
        entities.remove(position);
      }
    }
  }
}
