package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.BranchInfo;
import org.junit.jupiter.api.Test;

class SharedLoopsTest {
  private static final int MOST = (Runtime.getRuntime().availableProcessors() + 1) / 2;

  @Test
  void manyClientsHaveNoMoreThreadsThanOne() {
    List<Loops> clients = new ArrayList<>();
    Set<Loop> used = new HashSet<>();
    for (int i = 0; i < 3 * MOST; i++) {
      clients.add(new Loops(1));
      used.add(clients.get(i).next());
      assertThat(used).contains(clients.get(i).next());
    }
    assertThat(used).hasSize(MOST);

    var wide = new Loops(1000);
    Set<Loop> ofWide = new HashSet<>();
    used.forEach(each -> ofWide.add(wide.next()));
    assertThat(ofWide).isEqualTo(used);
    wide.close();
    clients.forEach(Loops::close);
  }

  @Test
  void closingOneClientEndsItsCallsAndNoOthers() throws IOException {
    try (var node = new ScriptedNode()) {
      Config config = Config.of(List.of(node.address()), "t");
      List<Database> clients = new ArrayList<>();
      for (int i = 0; i <= MOST; i++) {
        clients.add(Database.connect(config));
        assertThat(commitThrough(clients.get(i))).isEqualTo(1);
      }
      while (!clients.isEmpty()) {
        Database closed = clients.remove(0);
        closed.close();
        assertThatThrownBy(() -> commitThrough(closed)).hasMessageContaining("closed");
        clients.forEach(open -> assertThat(commitThrough(open)).isEqualTo(1));
      }
      try (var later = Database.connect(config)) {
        assertThat(commitThrough(later)).isEqualTo(1);
      }
    }
  }

  private static long commitThrough(Database db) {
    Transaction tx =
        db.branch(BranchInfo.newBuilder().setId(1).build()).transaction(Isolation.WEAK);
    tx.keep("root");
    return tx.commitAsync().join();
  }
}
