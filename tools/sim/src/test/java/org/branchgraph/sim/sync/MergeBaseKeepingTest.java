package org.branchgraph.sim.sync;

import org.junit.jupiter.api.Test;

/** A snapshot that a later merge needs as its base stays stored. */
class MergeBaseKeepingTest {
  @Test
  void mirrorThatARestoredClusterTookOverKeepsItsBases() {
    History.play(
        2,
        home -> {
          History lab = home.another("lab");
          home.sync("main", lab, "home");
          lab.fork("home/main", "study");
          home.set("main", "r0", 5);
          home.sync("main", lab, "home");
          lab.merge("home/main", "study");
          home.set("main", "r0", 0);
          home.backUp();
          home.restored("again").sync("main", lab, "home");
          lab.age();
          lab.merge("home/main", "study");
        });
  }
}
