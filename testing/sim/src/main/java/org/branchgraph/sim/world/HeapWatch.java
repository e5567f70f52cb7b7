package org.branchgraph.sim.world;

import java.lang.reflect.Array;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.WeakHashMap;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Fails the run if a node holds too much outside its {@link HeapBudget}.
 *
 * <p>It counts the node's fibers, and the {@linkplain LargeArrays large arrays} in what its fibers
 * and workers have returned, which include every page that its replicas serve. An array counts for
 * as long as anything can reach it, so it does not matter who keeps it, or under which account.
 * Garbage is collected before a run fails, so the verdict does not depend on the collector's
 * timing.
 */
public final class HeapWatch {
  /** A fiber's stack, when it waits a few calls deep. */
  private static final long FIBER_BYTES = 2 << 10;

  /** The budget and the caches leave about this share of the heap. */
  private static final int HEAP_SHARE = 8;

  /** A node is given the test's whole heap unless told otherwise, and is held to a small one. */
  private static final long HEAP_BYTES_MAX = 512 << 20;

  private record Origin(Class<?> work, long bytes) {}

  private final World world;
  private final Map<Object, Origin> arrays = new WeakHashMap<>();
  private final Map<Class<?>, Integer> fibersByBody = new HashMap<>();
  private @Nullable HeapBudget budget;
  private long fibers;

  /** It may include arrays that are garbage by now. */
  private long arrayBytes;

  HeapWatch(World world) {
    this.world = world;
  }

  /** Until this is called, nothing is counted. */
  public void holdTo(HeapBudget nodesBudget) {
    budget = nodesBudget;
  }

  <T> Promise<T> watchFiber(Object body, Promise<T> result) {
    if (budget != null) {
      Class<?> work = body.getClass();
      countFibers(work, 1);
      result.onDone(
          done -> {
            countFibers(work, -1);
            if (done.failure() == null) {
              watchResult(work, done.await());
            }
          });
      check();
    }
    return result;
  }

  void watchResult(Class<?> work, Object result) {
    if (budget != null) {
      LargeArrays.in(result, array -> add(work, array));
      check();
    }
  }

  private void countFibers(Class<?> work, int change) {
    fibers += change;
    fibersByBody.merge(work, change, Integer::sum);
  }

  private void add(Class<?> work, Object array) {
    long bytes = (long) Array.getLength(array) * (array instanceof long[] ? Long.BYTES : 1);
    if (arrays.putIfAbsent(array, new Origin(work, bytes)) == null) {
      arrayBytes += bytes;
    }
  }

  private void check() {
    HeapBudget watched = budget;
    if (watched == null || !isOver(watched)) {
      return;
    }
    recount();
    if (isOver(watched)) {
      System.gc();
      recount();
    }
    if (isOver(watched)) {
      budget = null;
      world.fail(
          new AssertionError(
              "a node holds over %s KiB outside its heap budget, of which it has drawn %s KiB. KiB by origin: %s"
                  .formatted(allowance(watched) >> 10, watched.heldBytes() >> 10, byOrigin())));
    }
  }

  private boolean isOver(HeapBudget watched) {
    return arrayBytes + fibers * FIBER_BYTES - watched.heldBytes() > allowance(watched);
  }

  private static long allowance(HeapBudget watched) {
    return Math.min(watched.heapBytes(), HEAP_BYTES_MAX) / HEAP_SHARE;
  }

  /** Iterating passes over the cleared entries, which the map itself drops only later. */
  private void recount() {
    arrayBytes = 0;
    for (Origin origin : arrays.values()) {
      arrayBytes += origin.bytes();
    }
  }

  private Map<String, Long> byOrigin() {
    Map<String, Long> bytes = new TreeMap<>();
    arrays.values().forEach(each -> bytes.merge(name("results", each.work), each.bytes, Long::sum));
    fibersByBody.forEach(
        (body, count) -> bytes.merge(name("fibers", body), count * FIBER_BYTES, Long::sum));
    bytes.values().removeIf(each -> each < 100 << 10);
    bytes.replaceAll((origin, each) -> each >> 10);
    return bytes;
  }

  private static String name(String what, Class<?> lambda) {
    return what + " of " + lambda.getNestHost().getSimpleName();
  }
}
