package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.collector.Scene.cut;
import static org.branchgraph.sim.collector.Scene.draw;
import static org.branchgraph.sim.collector.Scene.entities;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** The mark sees what every live branch sees. */
class SharedEntitiesTest {
  @Test
  void forkOfATimeBeforeItsParentBeganKeepsWhatItReaches() {
    Scene.play(
        scene -> {
          long linked = draw(scene.main, "root>dam>turbine");
          cut(scene.main, "root", "dam");
          scene.main.fork("study").forkMany(List.of("retry"), linked);
          scene.age();
          scene.collect();
          assertThat(entities(scene.main)).containsExactly("dam", "turbine");
        });
  }

  @Test
  void entityThatAForkGaveAnotherTypeIsStillShared() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>dam>turbine", "root>gauge>reading");
          SimBranch fork = scene.main.fork("fork").fork("grandchild");
          fork.write(
              tx -> {
                tx.put("dam", "Weir", Map.of(), ByteString.EMPTY);
                tx.put("gauge", "Probe", Map.of(), ByteString.EMPTY);
                tx.link("root", "also", "dam");
              });
          cut(scene.client.branch("fork"), "root", "dam");
          cut(fork, "root", "dam");
          cut(scene.main, "root", "dam");
          scene.age();
          assertThat(scene.pass(true).getGarbageList()).isEmpty();
          scene.collect();
          assertThat(entities(scene.main)).containsExactly("dam", "gauge", "reading", "turbine");
        });
  }

  @Test
  void dryRunListsNoEntityOfWhichOnlyATraceIsLeft() {
    Scene.play(
        scene -> {
          SimBranch fork = scene.main.fork("fork");
          draw(fork, "gauge");
          fork.write(tx -> tx.delete("gauge"));
          scene.awaitTraces(1);
          draw(scene.main, "gauge");
          scene.age();
          assertThat(scene.pass(true).getGarbageList())
              .noneMatch(each -> each.getBranch().equals("fork"));
        });
  }
}
