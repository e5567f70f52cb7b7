package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.CommitRange;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

/** An entity that was collected, deleted and brought back is still the same one to a merge. */
class ReturnsAfterDeletionTest {
  /** Main has collected a dam, which has a tag from before it was made and one from after. */
  private record Past(Site site, long without, long with) {
    long reset(String branch, long stamp) {
      return new Commits(site).reset(branch, stamp).getStamp();
    }

    void merge(String source, String target) {
      assertThat(new Merges(site).merge(source, target).getConflictsList()).isEmpty();
    }

    /** A new fork inherits the dam's remains through a rebase, and deletes them by undoing that. */
    void forkAndDelete(String name) {
      long before = site.branch("main").forkAt(name, without).write(tx -> tx.keep("r0"));
      site.tag(name, "before", before);
      new Commits(site).rebase(name, Side.NEITHER);
      reset(name, before);
    }

    void assertDam(String branch, boolean present) {
      assertThat(site.graph(branch).entities().containsKey("dam")).as("the dam").isEqualTo(present);
    }
  }

  @Test
  void deletionMergesIntoABranchThatAResetGaveTheEntityBack() {
    play(
        past -> {
          past.forkAndDelete("wet");
          past.reset("main", past.without());
          past.reset("main", past.with());
          past.merge("wet", "main");
          past.assertDam("main", false);
        });
  }

  @Test
  void soItDoesAfterAPick() {
    play(
        past -> {
          past.forkAndDelete("wet");
          past.forkAndDelete("dry");
          var creation = CommitRange.newBuilder().setAfter(past.without()).setLast(past.with());
          new Commits(past.site()).run("main", "dry", request -> request.setPick(creation));
          past.assertDam("dry", true);
          past.merge("wet", "dry");
          past.assertDam("dry", false);
        });
  }

  @Test
  void namesakeThatAResetGaveBackIsStillANewEntity() {
    play(
        past -> {
          past.forkAndDelete("wet");
          long made = past.site().branch("main").write(tx -> tx.create("dam", "Dam", Map.of()));
          past.site().branch("main").write(tx -> tx.delete("dam"));
          past.reset("main", made);
          past.merge("wet", "main");
          past.assertDam("main", true);
        });
  }

  private static void play(Consumer<Past> script) {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withRetention(3000));
          long without = site.populate("main", "r", 1);
          site.tag("main", "without", without);
          long with = site.branch("main").write(tx -> tx.create("dam", "Dam", Map.of()));
          site.tag("main", "with", with);
          site.age();
          assertThat(site.hasRemainsOf("dam")).isTrue();
          script.accept(new Past(site, without, with));
          site.assertSound();
        });
  }
}
