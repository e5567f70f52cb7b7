package org.branchgraph.sim.world;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The random numbers of one part of a run. Sources form a tree under the run's seed, and drawing
 * from one changes no other. So one more message leaves a seed its workload and its faults.
 */
public final class RandomSource implements RandomGenerator {
  private final long seed;
  private final SplittableRandom numbers;
  private final Map<String, Integer> childrenByName = new HashMap<>();

  RandomSource(long seed) {
    this.seed = seed;
    numbers = new SplittableRandom(seed);
  }

  /** A new source, which depends only on this one's seed and on how many have had that name. */
  public RandomSource child(String name) {
    long path = (long) name.hashCode() << 32 | childrenByName.merge(name, 1, Integer::sum);
    return new RandomSource(mix(mix(seed) ^ path));
  }

  @Override
  public long nextLong() {
    return numbers.nextLong();
  }

  public boolean chance(double probability) {
    return probability > 0 && nextDouble() < probability;
  }

  public <T> T pick(List<T> choices) {
    return choices.get(nextInt(choices.size()));
  }

  private static long mix(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
