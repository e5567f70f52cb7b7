package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.api.AppliedChunk;
import org.branchgraph.api.Run;
import org.branchgraph.pump.Partner;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

/** A partner passes its mirrors on to a third cluster by files. */
class ExportedMirrorsTest {
  /** The stamp that the command prints, and the runs in the files. */
  private record Exported(long stamp, List<Run> runs) {}

  private record Relay(Pair pair, Site third, Pump pump) {
    void change(String... branches) {
      List.of(branches).forEach(branch -> pair.source.scramble(branch, 3, true));
      pair.sync(0, branches);
    }

    Exported passOn(long since, String... branches) {
      List<ByteString> chunks = new ArrayList<>();
      Pump.Result sent =
          pump.export(List.of(branches), since, 0, m -> {}, (w, cut) -> chunks.add(cut.bytes()));
      Partner partner = new Partner(third.client.remote(), "");
      List<Run> runs = partner.apply(chunks).stream().map(AppliedChunk::getRun).distinct().toList();
      assertThat(partner.settle(runs)).isEmpty();
      long stamp = 0;
      for (var goal : sent.branches()) {
        stamp = Math.max(stamp, goal.getSnapshot().getStamp());
        assertThat(third.graph("origin/" + goal.getName()))
            .isEqualTo(pair.target.graph(goal.getName()));
      }
      return new Exported(stamp, runs);
    }
  }

  @Test
  void mirrorThatTheEarlierExportLackedTravelsWhole() {
    play(
        relay -> {
          long monday = relay.passOn(0, "origin/main").stamp();
          relay.pump.backup(List.of("origin/*"), 0, moved -> {}, (wave, chunk) -> {});
          relay.change("main", "wet");
          relay.passOn(monday, "origin/*");
        });
  }

  @Test
  void exportWithTheSameStampForAnotherPartnerVouchesForNothing() {
    play(
        relay -> {
          long monday = relay.passOn(0, "origin/main").stamp();
          Pair.export(relay.pump, 0, 0, "origin/*");
          relay.change("main", "wet");
          relay.passOn(monday, "origin/*");
        });
  }

  @Test
  void mirrorsAtTwoStampsEachGoOnFromTheirOwn() {
    play(
        relay -> {
          relay.change("main");
          long monday = relay.passOn(0, "origin/*").stamp();
          relay.change("main");
          Exported tuesday = relay.passOn(monday, "origin/*");
          assertThat(tuesday.runs()).extracting(Run::getBaseStamp).containsExactly(monday);

          relay.change("main", "wet");
          assertOnlyChanges(relay.passOn(tuesday.stamp(), "origin/*"));
        });
  }

  @Test
  void mirrorsGoOnBesideTheClustersOwnBranches() {
    play(
        relay -> {
          long monday = relay.passOn(0, "main").stamp();
          long tuesday = relay.passOn(monday, "main", "origin/*").stamp();
          relay.change("main", "wet");
          assertOnlyChanges(relay.passOn(tuesday, "main", "origin/*"));
        });
  }

  @Test
  void mirrorsThatAreExportedOneByOneGoOnFromTheSameStamp() {
    play(
        relay -> {
          long monday = relay.passOn(0, "origin/main").stamp();
          assertThat(relay.passOn(0, "origin/wet").stamp()).isEqualTo(monday);
          relay.change("main", "wet");
          assertOnlyChanges(relay.passOn(monday, "origin/main"));
          assertOnlyChanges(relay.passOn(monday, "origin/wet"));
        });
  }

  private static void assertOnlyChanges(Exported set) {
    assertThat(set.runs()).isNotEmpty().allMatch(run -> run.getBase().equals(run.getBranch()));
  }

  private static void play(Consumer<Relay> script) {
    Pair.play(
        2,
        SimSpec.of(1),
        pair -> {
          Site third = new Site(pair.world, SimSpec.of(1).named("third"));
          Pump pump = new Pump(pair.target.client.remote(), pair.target.workers);
          Relay relay = new Relay(pair, third, pump);
          pair.source.branch("main").forkAt("wet", pair.source.populate("main", "r", 3));
          relay.change("main", "wet");
          script.accept(relay);
        });
  }
}
