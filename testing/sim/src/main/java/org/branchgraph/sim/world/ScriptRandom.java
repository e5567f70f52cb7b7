package org.branchgraph.sim.world;

import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Lane;

/**
 * Gives each fiber of the script a random source of its own, a child of its starter's. Its choices
 * then do not depend on when the others run.
 */
final class ScriptRandom {
  private RandomSource current;

  /** That source serves whatever runs outside the script's fibers, as taps do. */
  ScriptRandom(RandomSource outside) {
    current = outside;
  }

  RandomSource current() {
    return current;
  }

  /** Lets the starter run the body in a new fiber of that lane. */
  <T, R> R spawn(Lane lane, Supplier<T> body, Function<Supplier<T>, R> starter) {
    RandomSource own = current.child("fiber");
    Executor scheduler = step -> lane.execute(() -> resume(own, step));
    RandomSource outer = current;
    current = own;
    try {
      return starter.apply(() -> Fiber.scheduledBy(scheduler, body));
    } finally {
      current = outer;
    }
  }

  private void resume(RandomSource own, Runnable step) {
    RandomSource outer = current;
    current = own;
    step.run();
    current = outer;
  }
}
