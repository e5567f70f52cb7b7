package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.model.Graph;

/**
 * Write skew: a sluice is shut only while its twin is open, and each write touches one sluice.
 * Opening one is always safe, so that is also done blindly.
 */
final class Sluices implements Workload {
  private static final int PAIRS = 2;

  @Override
  public void setUp(Edits tx) {
    for (int i = 0; i < 2 * PAIRS; i++) {
      tx.create(id(i), "Sluice", Map.of("open", 1));
      tx.link("root", "holds", id(i));
    }
  }

  @Override
  public void step(User user) {
    int mine = user.world().random().nextInt(2 * PAIRS);
    if (user.world().chance(0.3)) {
      Recorded blind = user.world().chance(0.3) ? user.weakAhead() : user.weak();
      blind.set(id(mine), Map.of("open", 1, "by", user.number()));
      blind.commit();
      return;
    }
    Recorded tx = user.strong();
    boolean bothOpen = tx.number(id(mine), "open") + tx.number(id(mine ^ 1), "open") == 2;
    user.hesitate();
    tx.set(id(mine), Map.of("open", bothOpen ? 0 : 1));
    tx.commit();
  }

  @Override
  public void check(Graph snapshot) {
    for (int i = 0; i < 2 * PAIRS; i += 2) {
      long open =
          snapshot.entities().get(id(i)).number("open")
              + snapshot.entities().get(id(i + 1)).number("open");
      assertThat(open).as("open sluices of a pair").isPositive();
    }
  }

  private static String id(int index) {
    return "sluice/" + index;
  }
}
