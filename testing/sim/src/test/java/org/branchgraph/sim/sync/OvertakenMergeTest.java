package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The target adds something during a merge, which would have stopped had it come before. */
class OvertakenMergeTest {
  @Test
  void aLinkThatLeadsAReachElsewhere() {
    race(
        1,
        merges -> {
          merges.draw("main", "root>a", "root>b", "root>c", "root>d");
          merges.site().branch("main").write(tx -> tx.link("a", "flows", "b", "0", Map.of()));
          merges.site().branch("main").fork("wet").write(tx -> lead(tx, "c"));
          merges.site().branch("main").write(tx -> tx.unlink("a", "flows", "b", "0"));
        },
        tx -> lead(tx, "d"));
  }

  @Test
  void aLinkBelowOneThatTheSourceRemoved() {
    race(
        1,
        merges -> cutApart(merges, "root>left", "root", "left"),
        tx -> tx.link("left", "to", "lake"));
  }

  @Test
  void aLinkAboveOneThatTheSourceRemoved() {
    race(
        1,
        merges -> cutApart(merges, "left>lake", "left", "lake"),
        tx -> tx.link("root", "to", "left"));
  }

  @Test
  void aPropThatLeavesNoRoomForTheSources() {
    race(
        20_000,
        merges -> {
          merges.draw("main", "root>a");
          var wet = merges.site().branch("main").fork("wet");
          wet.write(tx -> tx.set("a", props("wet")));
        },
        tx -> tx.set("a", props("dry")));
  }

  /** The base has 0, the source 1 and the target 2, so the values end the conflict or keep it. */
  @ParameterizedTest
  @CsvSource({"TARGET,0,1,0", "TARGET,1,1,0", "TARGET,3,3,1", "SOURCE,0,1,0", "SOURCE,3,1,1"})
  void aPropInConflictIsJudgedByItsLastValue(Side prefer, int last, int merged, int conflicts) {
    Site.play(
        16,
        site -> {
          Merges merges = new Merges(site);
          site.populate("main", "r", 4);
          SimBranch main = site.branch("main");
          main.fork("wet")
              .write(tx -> IntStream.range(0, 4).forEach(i -> tx.set("r" + i, Map.of("flow", 1))));
          main.write(tx -> tx.set("r0", Map.of("flow", 2)));
          var request = merges.request("wet", "main").setPieceRecords(1).setPrefer(prefer);
          var merging = site.world.lane().spawn(() -> merges.run(request));
          site.world.sleep(site.world.random().nextInt(200));

          long setAt = main.write(tx -> tx.set("r0", Map.of("flow", last)));

          MergeResult result = merging.await();
          boolean overtaken = setAt < result.getStamp();
          assertThat(main.strong().number("r0", "flow")).isEqualTo(overtaken ? merged : last);
          assertThat(result.getConflictsList())
              .hasSize(overtaken ? conflicts : 1)
              .allMatch(each -> each.getTarget().equals(Integer.toString(overtaken ? last : 2)));
        });
  }

  @Test
  void anyPropsThatTheTargetGetsMeanwhileGiveWhatAMergeAtOneInstantWould() {
    Site.play(
        12,
        site -> {
          Merges merges = new Merges(site);
          site.populate("main", "r", 12);
          SimBranch main = site.branch("main");
          FewProps props = new FewProps(site, 12, 3);
          props.write(main.fork("wet"), 15);
          site.branch("wet").write(tx -> tx.setContent("r0", ByteString.copyFromUtf8("survey")));
          Side prefer = site.world.pick(List.of(Side.SOURCE, Side.TARGET));
          var request = merges.request("wet", "main").setPieceRecords(2).setPrefer(prefer);

          var merging = site.world.lane().spawn(() -> merges.run(request));
          while (!merging.isDone()) {
            props.write(main, 2);
            site.world.sleep(site.world.random().nextInt(20));
          }

          MergeResult result = merging.await();
          main.forkAt("twin", result.getStamp() - 1);
          MergeResult atOnce = merges.merge("wet", "twin", prefer);
          assertThat(new Names(site).graphAt("main", result.getStamp()))
              .isEqualTo(site.graph("twin"));
          assertThat(result)
              .returns(atOnce.getEntities(), MergeResult::getEntities)
              .returns(atOnce.getConflictCount(), MergeResult::getConflictCount);
          assertThat(result.getConflictsList())
              .containsExactlyInAnyOrderElementsOf(atOnce.getConflictsList());
        });
  }

  private static Map<String, Object> props(String prefix) {
    return IntStream.range(0, 26_000).boxed().collect(Collectors.toMap(i -> prefix + i, _ -> 1));
  }

  private static void lead(SimTransaction tx, String end) {
    tx.unlink("a", "flows", "b", "0");
    tx.link("a", "flows", end, "0", Map.of());
  }

  /** The source alone still reaches the lake, by a link that the target has removed. */
  private static void cutApart(Merges merges, String path, String source, String target) {
    merges.draw("main", "root>right>lake", path);
    merges.site().branch("main").fork("wet");
    merges.cut("wet", source, target);
    merges.cut("main", "right", "lake");
  }

  private static void race(
      int pieceRecords, Consumer<Merges> prepare, Consumer<SimTransaction> addition) {
    Site.play(
        16,
        site -> {
          Merges merges = new Merges(site);
          prepare.accept(merges);
          var request = merges.request("wet", "main").setPieceRecords(pieceRecords);
          var merging =
              site.world.lane().spawn(() -> stampOf(() -> merges.run(request).getStamp()));
          site.world.sleep(site.world.random().nextInt(200));

          long addedAt = stampOf(() -> site.branch("main").write(addition));

          long mergedAt = merging.await();
          if (addedAt != 0) {
            assertThat(mergedAt).isLessThan(addedAt);
          } else {
            assertThat(mergedAt).isPositive();
          }
        });
  }

  /** 0 if it is refused for the limit on props. */
  private static long stampOf(LongSupplier change) {
    try {
      return change.getAsLong();
    } catch (RuntimeException refused) {
      assertThat(refused).hasMessageContaining("would be too many");
      return 0;
    }
  }
}
