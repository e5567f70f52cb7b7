package org.branchgraph.sim;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.branchgraph.sim.world.World;
import org.branchgraph.testing.SeedFailures;
import org.jspecify.annotations.Nullable;

/**
 * Plays a script under many seeds, on as many cores as the heap has room for. {@code -Dsim.seed=N}
 * plays that seed alone, and {@code -Dsim.seeds=COUNT} plays so many from there on.
 */
public final class Seeds {
  private static final long HEAP_BYTES_PER_SEED = 256 << 20;

  private static final int TOGETHER = 3;

  private static final ForkJoinPool POOL =
      new ForkJoinPool(
          Math.clamp(
              Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SEED,
              1,
              Runtime.getRuntime().availableProcessors()));

  private Seeds() {}

  public static void run(int usualCount, Consumer<World> script) {
    forEach(usualCount, seed -> World.run(seed, script));
  }

  /**
   * For a known issue that only some seeds show. It costs few of them while the bug is there, and
   * any change of the schedule is most unlikely to hide it from all.
   */
  public static void runUntilOneFails(int countMax, Consumer<World> script) {
    if (Long.getLong("sim.seed") != null || Integer.getInteger("sim.seeds") != null) {
      run(countMax, script);
    } else {
      for (int from = 1; from <= countMax; from += TOGETHER) {
        play(from, Math.min(TOGETHER, countMax - from + 1), seed -> World.run(seed, script));
      }
    }
  }

  public static void forEach(int usualCount, LongConsumer test) {
    Long first = Long.getLong("sim.seed");
    long from = first == null ? 1 : first;
    int count = Integer.getInteger("sim.seeds", first == null ? usualCount : 1);
    play(from, count, test);
  }

  private static void play(long from, int count, LongConsumer test) {
    List<AssertionError> failures =
        POOL.submit(
                () ->
                    LongStream.range(from, from + count)
                        .parallel()
                        .mapToObj(seed -> failureOf(seed, test))
                        .filter(Objects::nonNull)
                        .toList())
            .join();
    if (!failures.isEmpty()) {
      throw new SeedFailures(failures, count);
    }
  }

  private static @Nullable AssertionError failureOf(long seed, LongConsumer test) {
    try {
      test.accept(seed);
      return null;
    } catch (AssertionError failure) {
      return failure;
    } catch (RuntimeException failure) {
      return new AssertionError("seed %s: %s".formatted(seed, failure), failure);
    }
  }
}
