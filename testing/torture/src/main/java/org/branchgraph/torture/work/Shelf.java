package org.branchgraph.torture.work;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.branchgraph.client.Branch;

/** The branches that clients are using. One is taken off only when nobody holds it. */
final class Shelf {
  /** A branch, and the stamp of a recent commit on it. */
  static final class Slot {
    private final Branch branch;
    private final ReadWriteLock inUse = new ReentrantReadWriteLock();
    private volatile long recentStamp;

    private Slot(Branch branch, long stamp) {
      this.branch = branch;
      this.recentStamp = stamp;
    }

    Branch branch() {
      return branch;
    }

    long recentStamp() {
      return recentStamp;
    }

    void committed(long stamp) {
      recentStamp = stamp;
    }
  }

  private final List<Slot> slots = new CopyOnWriteArrayList<>();

  /** The first branch stays for good. */
  void add(Branch branch, long stamp) {
    slots.add(new Slot(branch, stamp));
  }

  int size() {
    return slots.size();
  }

  /** Holds a random branch while the work runs; the first one half of the time. */
  void withAny(SplittableRandom random, Consumer<Slot> work) {
    List<Slot> now = List.copyOf(slots);
    Slot slot = now.get(random.nextBoolean() ? 0 : random.nextInt(now.size()));
    with(List.of(slot), held -> held.forEach(work));
  }

  void withAll(Consumer<List<Slot>> work) {
    with(List.copyOf(slots), work);
  }

  /** Waits until nobody holds the oldest fork, and returns it. Nobody will again. */
  Branch takeOldestFork() {
    Slot slot = slots.remove(1);
    slot.inUse.writeLock().lock();
    return slot.branch;
  }

  private static void with(List<Slot> wanted, Consumer<List<Slot>> work) {
    List<Slot> held = wanted.stream().filter(slot -> slot.inUse.readLock().tryLock()).toList();
    try {
      work.accept(held);
    } finally {
      held.forEach(slot -> slot.inUse.readLock().unlock());
    }
  }
}
