package org.branchgraph.sim.sync;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * A history's own random numbers. Drawn from the world's, which also times every message, a seed
 * would stand for another history after any change to the system, and a failure would just vanish.
 */
record Choices(RandomGenerator random) {
  Choices(long seed) {
    this(new SplittableRandom(seed));
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T pick(List<T> among) {
    return among.get(random.nextInt(among.size()));
  }
}
