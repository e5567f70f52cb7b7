package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.model.Query;

/** A ring of links, in which neighbours swap places. Only its first entity hangs from the root. */
final class Ring implements Workload {
  private static final int SIZE = 8;

  @Override
  public void setUp(Edits tx) {
    for (int i = 0; i < SIZE; i++) {
      tx.create(id(i), "Ring", Map.of());
    }
    for (int i = 0; i < SIZE; i++) {
      tx.link(id(i), "next", id((i + 1) % SIZE));
    }
    tx.link("root", "holds", id(0));
  }

  @Override
  public void step(User user) {
    Recorded tx = user.strong();
    String a = id(user.world().random().nextInt(SIZE));
    String b = next(tx, a);
    user.hesitate();
    String c = next(tx, b);
    String d = next(tx, c);
    tx.unlink(a, "next", b);
    tx.unlink(b, "next", c);
    tx.unlink(c, "next", d);
    tx.link(a, "next", c);
    tx.link(c, "next", b);
    tx.link(b, "next", d);
    tx.commit();
  }

  @Override
  public void check(Graph snapshot) {
    assertThat(snapshot.reach(id(0), false, "next", SIZE)).as("the ring").hasSize(SIZE - 1);
    for (int i = 0; i < SIZE; i++) {
      assertThat(snapshot.arcsAt(id(i), false, "next")).hasSize(1);
    }
  }

  private static String next(Recorded tx, String id) {
    var links = tx.read(Query.links(id, false, "next", 0));
    assertThat(links).as("the links from %s in %s", id, tx).hasSize(1);
    return links.firstKey().target();
  }

  private static String id(int index) {
    return "ring/" + index;
  }
}
