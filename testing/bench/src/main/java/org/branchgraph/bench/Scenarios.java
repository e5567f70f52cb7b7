package org.branchgraph.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;

/**
 * The branches that a mix runs on: {@code main} and one generation of forks.
 *
 * @param all {@code main}, then the forks
 * @param base a fork of {@code main} from before the mix, which nobody edits
 */
record Scenarios(List<Scenario> all, Deal deal, Branch base, String prefix, double forkSeconds) {
  private static final int FORKS_PER_CALL = 3_000;
  static final int WIDTH = 64;

  /** Forks from where {@code base} was forked, so that every generation starts alike. */
  static Scenarios fork(
      Database database,
      Clients clients,
      Team team,
      Workload.Branches shape,
      Scenario main,
      Branch base,
      String prefix) {
    long start = System.nanoTime();
    if (team.isFirst()) {
      forkChains(main.branch(), base.forkedAt(), shape, prefix);
    }
    double seconds = Tasks.secondsSince(start);
    team.meet("forked");
    Map<String, Branch> byName = new HashMap<>();
    Patience.get(database::branches).forEach(branch -> byName.put(branch.name(), branch));
    List<Scenario> all = new ArrayList<>(List.of(main));
    for (int i = 0; i < shape.count(); i++) {
      Branch fork = byName.computeIfAbsent(prefix + i, database::branch);
      all.add(clients.onFork(i, fork.info()));
    }
    return new Scenarios(List.copyOf(all), clients.deal(), base, prefix, seconds);
  }

  /** Which process checks a scenario: one that has its client, and for {@code main} the last. */
  int checkerOf(int scenario, int parts) {
    return scenario == 0 ? parts - 1 : deal.firstOf(scenario - 1);
  }

  Scenario main() {
    return all.getFirst();
  }

  /** Names and globs that match them all. */
  List<String> branches() {
    return forks().isEmpty() ? List.of("main") : List.of("main", prefix + "*");
  }

  List<Scenario> forks() {
    return all.subList(1, all.size());
  }

  /** A branch that must never show this one's edits. */
  Branch siblingOf(Scenario scenario) {
    Scenario other = all.get(ThreadLocalRandom.current().nextInt(all.size()));
    return other == scenario ? base : other.branch();
  }

  void deleteForks(Database database) {
    Tasks.forEach(forks(), WIDTH, fork -> Patience.delete(database, fork.branch().name()));
  }

  private static void forkChains(Branch main, long at, Workload.Branches shape, String prefix) {
    int chains = Math.ceilDiv(shape.count(), shape.nesting());
    List<Branch> heads = new ArrayList<>();
    while (heads.size() < chains) {
      List<String> names =
          IntStream.range(heads.size(), Math.min(chains, heads.size() + FORKS_PER_CALL))
              .mapToObj(chain -> prefix + chain * shape.nesting())
              .toList();
      heads.addAll(main.forkMany(names, at, Duration.ZERO));
    }
    Tasks.forEach(
        chains,
        WIDTH,
        chain -> {
          Branch tip = heads.get(chain);
          int first = chain * shape.nesting();
          for (int i = first + 1; i < Math.min(shape.count(), first + shape.nesting()); i++) {
            tip = tip.fork(prefix + i);
          }
        });
  }
}
