package org.branchgraph.sim.campaign;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.sim.client.SimBranch;

/** Forks branches, now and from the past, and deletes some. The others work on what it has made. */
final class Branching implements Workload {
  private static final int ALIVE_MAX = 5;

  private final List<SimBranch> alive = new ArrayList<>();
  private final Set<Integer> doomed = new HashSet<>();

  private int names;

  Branching(SimBranch main) {
    alive.add(main);
  }

  /** {@code main} comes first. */
  List<SimBranch> alive() {
    return List.copyOf(alive);
  }

  boolean mayBeDeleted(SimBranch branch) {
    return doomed.contains(branch.id());
  }

  @Override
  public void step(User user) {
    if (alive.size() >= ALIVE_MAX) {
      SimBranch victim = alive.remove(user.world().random().nextInt(1, alive.size()));
      doomed.add(victim.id());
      user.client().deleteBranch(victim.name());
    } else if (user.world().chance(0.3)) {
      user.withPastStamp(stamp -> fork(user, stamp));
    } else {
      fork(user, 0);
    }
  }

  private void fork(User user, long at) {
    long askedMillis = at == 0 ? user.world().millis() : 0;
    List<String> wanted = List.of("fork-" + names++, "fork-" + names++);
    for (SimBranch fork :
        user.branch().forkMany(wanted.subList(0, user.world().random().nextInt(1, 3)), at)) {
      user.history()
          .forks
          .add(new History.Fork(fork, user.branch().id(), askedMillis, user.world().millis()));
      alive.add(fork);
    }
  }
}
