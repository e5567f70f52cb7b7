package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.api.RunStatus.State;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.SimNetwork.Tap;
import org.junit.jupiter.api.Test;

/** Sync through exported chunks, and the executions that a simpler design gets wrong. */
class ChunkSetsTest {
  @Test
  void chunksMayComeInAnyOrderAnyNumberOfTimesAndAtOnce() {
    Pair.play(
        8,
        pair -> {
          List<ByteString> chunks = new ArrayList<>();
          long stamp = 0;
          for (int set = 0; set < 3; set++) {
            pair.source.scramble("main", 20);
            pair.source.branch("main").fork("s" + set);
            pair.source.scramble("s" + pair.world.random().nextInt(set + 1), 10);
            pair.source.scramble("main", 5);
            Pair.Export export = pair.export(stamp, 6, "*");
            chunks.addAll(export.chunks());
            stamp = export.stamp();
          }
          chunks.addAll(chunks.stream().filter(unused -> pair.world.chance(0.5)).toList());
          Collections.shuffle(chunks, pair.world.random());

          pair.target.workers.forEach(Lists.partition(chunks, 3), pair::apply);
          pair.assertMirrored("main", "s0", "s1", "s2");
          assertThat(pair.apply(chunks)).isEmpty();
          pair.assertMirrored("main", "s0", "s1", "s2");
          assertThat(pair.partner.holdings().getUnfinishedList()).isEmpty();
        });
  }

  @Test
  void wholeStateLandsOnAnOlderMirrorInPlaceWithItsDeletions() {
    Pair.play(
        3,
        pair -> {
          pair.source.populate("main", "r", 20);
          pair.apply(pair.export(0, 9, "main").chunks());
          int id = pair.target.branch("origin/main").id();
          pair.source.branch("main").fork("wet");
          pair.source.remove("main", "r4");
          pair.source.scramble("wet", 10);

          assertThat(pair.apply(pair.export(0, 9, "wet").chunks())).isEmpty();
          pair.source.scramble("wet", 10);
          assertThat(pair.apply(pair.export(0, 9, "main", "wet").chunks())).isEmpty();
          pair.assertMirrored("main", "wet");
          assertThat(pair.target.branch("origin/main").id()).isEqualTo(id);
        });
  }

  @Test
  void runThatReplacesAnAbandonedOneErasesItFromEveryShard() {
    Pair.play(
        4,
        pair -> {
          Pair.Export base = pair.export(0, 0, "main");
          pair.apply(base.chunks());
          pair.splitMirrorOfMain();
          pair.source.populate("main", "ghost", 20);
          List<ByteString> abandoned = pair.export(base.stamp(), 5, "main").chunks();
          assertThat(pair.apply(abandoned.subList(1, abandoned.size())))
              .containsExactly(State.INCOMPLETE);
          IntStream.range(0, 20).forEach(i -> pair.source.remove("main", "ghost" + i));
          pair.source.populate("main", "real", 1);

          assertThat(pair.apply(pair.export(base.stamp(), 1, "main").chunks())).isEmpty();
          pair.assertMirrored("main");
          assertThat(pair.apply(abandoned)).isEmpty();
          pair.assertMirrored("main");
        });
  }

  @Test
  void pruningUnderAStalledRunSparesThePublishedStamp() {
    Pair.play(
        2,
        SimSpec.of(3).withRetention(5000),
        pair -> {
          pair.source.populate("main", "r", 20);
          Graph published = pair.source.graph("main");
          pair.sync(0, "main");
          IntStream.range(0, 20).forEach(i -> pair.source.remove("main", "r" + i));
          pair.syncAndDie(4, 10, "main");

          pair.target.age();
          assertThat(pair.target.graph("origin/main")).isEqualTo(published);
          pair.sync(0, "main");
          pair.target.age();
          pair.assertMirrored("main");
        });
  }

  @Test
  void nodeWithAnOldCatalogDoesNotReadAMirrorAtAStampThatWasPruned() {
    Pair.play(
        4,
        SimSpec.of(3).withRetention(3000),
        pair -> {
          pair.source.populate("main", "r", 3);
          pair.source.branch("main").write(tx -> tx.set("r0", Map.of("flow", 9)));
          pair.sync(0, "main");
          Graph first = pair.source.graph("main");
          SimCluster target = pair.target.cluster;
          SimNode stale = target.node(2);
          SimBranch mirror = target.client(stale).branch("origin/main");
          SimClient others = target.client(target.node(0), target.node(1));
          pair.world
              .network()
              .tap(
                  (from, to, frame) ->
                      from.equals(stale.address())
                              && Frames.isRequest(frame)
                              && Frames.slot(frame) == Exchange.CONTROL_SLOT
                          ? Tap.DROP
                          : 0);
          for (long flow = 10; flow < 14; flow++) {
            Map<String, Long> props = Map.of("flow", flow);
            pair.source.branch("main").write(tx -> tx.set("r0", props));
            pair.pump.sync(others.remote(), "", List.of("main"), 0, moved -> {});
            pair.world.sleep(15_000);
          }
          ErrorCode error =
              ClientError.codeOf(() -> assertThat(Site.graph(mirror.weak())).isEqualTo(first));
          assertThat(error).isIn(null, ErrorCode.UNAVAILABLE);
        });
  }

  @Test
  void earlyRunIsSpooledAndPublishedRunIgnoredAndRunWithAPassedBaseBuiltOnThatBase() {
    Pair.play(
        2,
        pair -> {
          Pair.Export first = pair.export(0, 0, "main");
          pair.source.populate("main", "r", 5);
          Graph second = pair.source.graph("main");
          Pair.Export early = pair.export(first.stamp(), 4, "main");
          pair.source.remove("main", "r2");
          Pair.Export lacksTheDeletion = pair.export(first.stamp(), 4, "main");

          assertThat(pair.apply(early.chunks())).containsExactly(State.EARLY);
          assertThat(pair.target.branchNames()).containsExactly("main");
          assertThat(pair.apply(first.chunks())).isEmpty();
          assertThat(pair.apply(first.chunks())).isEmpty();
          assertThat(pair.target.graph("origin/main")).isEqualTo(second);
          assertThat(pair.apply(lacksTheDeletion.chunks())).isEmpty();
          assertThat(pair.target.graph("origin/main")).isEqualTo(pair.source.graph("main"));
        });
  }

  @Test
  void runWhoseBaseTheMirrorSkippedIsRefused() {
    Pair.play(
        2,
        pair -> {
          long skipped = pair.export(0, 0, "main").stamp();
          pair.source.populate("main", "r", 5);
          Graph second = pair.source.graph("main");
          assertThat(pair.apply(pair.export(0, 0, "main").chunks())).isEmpty();
          pair.source.remove("main", "r2");

          Pair.Export lacksTheDeletion = pair.export(skipped, 4, "main");
          assertThat(pair.apply(lacksTheDeletion.chunks())).containsExactly(State.REFUSED);
          assertThat(pair.target.graph("origin/main")).isEqualTo(second);
        });
  }

  @Test
  void damagedChunkOrUnknownFormatIsRefusedAndChangesNothing() {
    Pair.play(
        1,
        pair -> {
          ByteString chunk = pair.export(0, 0, "main").chunks().getFirst();
          for (int at = 0; at < chunk.size(); at++) {
            byte[] damaged = chunk.toByteArray();
            damaged[at] ^= 8;
            assertThatThrownBy(() -> pair.apply(List.of(ByteString.copyFrom(damaged))))
                .hasMessageContaining(at < 4 ? "is no chunk" : at == 4 ? "format 12" : "checksum");
          }
          assertThat(pair.partner.holdings().getUnfinishedList()).isEmpty();
        });
  }

  @Test
  void restoredBranchesAreWritableAndKeepTheirDescent() {
    Pair.play(
        3,
        pair -> {
          pair.source.scramble("main", 40);
          pair.source.populate("main", "r", 3);
          pair.source.branch("main").fork("wet");
          Pair.Export full = pair.export(0, 0, "*");
          pair.source.scramble("main", 10);
          pair.source.remove("wet", "r1");
          pair.apply(pair.export(full.stamp(), 0, "*").chunks());
          pair.apply(full.chunks());

          pair.partner.restore(List.of());
          assertThat(pair.target.branchNames()).containsExactly("main", "wet");
          assertThat(pair.target.branch("wet").info().getParent()).isEqualTo("main");
          for (Site site : List.of(pair.source, pair.target)) {
            site.populate("main", "after", 2);
            site.client.call(
                MergesGrpc.getMergeMethod(),
                MergeRequest.newBuilder().setSource("wet").setTarget("main").build());
          }
          for (String name : List.of("main", "wet")) {
            assertThat(pair.target.graph(name)).isEqualTo(pair.source.graph(name));
            assertThat(pair.target.digest(name)).isEqualTo(pair.source.digest(name));
          }
          pair.target.assertSound();

          pair.apply(full.chunks());
          assertThat(ClientError.codeOf(() -> pair.partner.restore(List.of())))
              .isEqualTo(ErrorCode.ALREADY_EXISTS);
        });
  }
}
