package org.branchgraph.bench;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;

/** One thread's random choices, weighted and skewed as a workload says. */
final class Draws {
  private final Workload workload;
  private final Scenarios scenarios;
  private final SplittableRandom random;
  private final Skew entities;
  private final Skew forks;

  Draws(Workload workload, Scenarios scenarios, SplittableRandom random) {
    this.workload = workload;
    this.scenarios = scenarios;
    this.random = random;
    this.entities =
        new Skew(workload.graph().live(), workload.entityZipf(), workload.seed(), random);
    Workload.Branches branches = workload.branches();
    this.forks = new Skew(Math.max(1, branches.count()), branches.zipf(), workload.seed(), random);
  }

  SplittableRandom random() {
    return random;
  }

  boolean chance(double share) {
    return random.nextDouble() < share;
  }

  /** An index into the weights. */
  int weighted(double[] weights) {
    double sum = 0;
    for (double weight : weights) {
      sum += weight;
    }
    double point = random.nextDouble(sum);
    int index = 0;
    while (index < weights.length - 1 && (point -= weights[index]) >= 0) {
      index++;
    }
    return index;
  }

  Scenario scenario() {
    return chance(workload.branches().mainShare())
        ? scenarios.main()
        : scenarios.all().get(1 + forks.next());
  }

  Scenario mainOr(Scenario fork) {
    return chance(workload.branches().mainShare()) ? scenarios.main() : fork;
  }

  /** Draws scenarios by these weights, of which the first is for {@code main}. */
  Supplier<Scenario> scenariosBy(double[] weights) {
    DiscreteSampler sampler = AliasMethodDiscreteSampler.of(random::nextLong, weights);
    return () -> scenarios.all().get(sampler.sample());
  }

  int entity() {
    return entities.next();
  }

  int anyEntity() {
    return random.nextInt(workload.graph().live());
  }

  int hub() {
    return random.nextInt(workload.graph().hubs());
  }

  int[] distinctEntities(int count) {
    Set<Integer> drawn = new LinkedHashSet<>();
    // Under heavy skew the rarer ranks might never come up.
    for (int tries = 0; drawn.size() < count; tries++) {
      drawn.add(tries < 100 * count ? entity() : anyEntity());
    }
    return drawn.stream().mapToInt(Integer::intValue).toArray();
  }
}
