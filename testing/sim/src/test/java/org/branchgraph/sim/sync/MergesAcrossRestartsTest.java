package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.branchgraph.api.AppliedChunk;
import org.branchgraph.api.TokenRole;
import org.branchgraph.pump.Partner;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Remote;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimUser;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Three clusters restart and lose power, but none goes back in time. All use partner tokens. */
class MergesAcrossRestartsTest {
  @Test
  void everyMergeBetweenHomeAndAPartnerSucceeds() {
    Seeds.run(3, world -> new Partners(world, false).work());
  }

  /** In a ring, a base may be a snapshot that was only ever synced to the third cluster. */
  @Test
  void noMergeInARingIsTakenForOneOfTwoHistories() {
    Seeds.run(3, world -> new Partners(world, true).work());
  }

  private record Member(String name, Site site, String branch) {
    Set<String> entities() {
      return new TreeSet<>(site.graph(branch).entities().keySet());
    }
  }

  private static final class Partners {
    private final World world;
    private final boolean ring;
    private final Member home;
    private final List<Member> members;
    private final Table<Member, Member, Remote> access = HashBasedTable.create();

    Partners(World world, boolean ring) {
      this.world = world;
      this.ring = ring;
      home = member("home", 3, "main");
      members = List.of(home, member("lab", 1, "study"), member("third", 1, "plan"));
      for (Member other : members.subList(1, 3)) {
        send(home, other);
        other.site().branch("home/main").fork(other.branch());
      }
    }

    private Member member(String name, int nodes, String branch) {
      return new Member(name, new Site(world, SimSpec.of(nodes).named(name)), branch);
    }

    void work() {
      for (int step = 0; step < 40; step++) {
        Member one = world.pick(members);
        Member other = world.pick(members);
        int dice = world.random().nextInt(4);
        if (dice == 0) {
          one.site().populate(one.branch(), step + "-", 1);
        } else if (dice == 1) {
          restart(one.site());
        } else if (!one.equals(other) && (ring || one.equals(home) || other.equals(home))) {
          merge(one, other);
        }
      }
    }

    /** Some eras end before the catalog has recorded them, and 36 starts fold timelines. */
    private void restart(Site site) {
      for (int left = world.pick(List.of(1, 1, 1, 1, 2, 36)); left > 0; left--) {
        site.cluster.nodes().forEach(world.chance(0.5) ? SimNode::crash : SimNode::cutPower);
        site.cluster.nodes().forEach(SimNode::start);
        site.cluster.awaitHealthy();
        world.sleep(world.pick(List.of(0, 0, 500, 3000)));
      }
    }

    private void send(Member from, Member to) {
      Remote partner = access.row(from).computeIfAbsent(to, unused -> admit(from, to.site()));
      Pump pump = new Pump(from.site().client.remote(), from.site().workers);
      if (world.chance(0.7)) {
        pump.sync(partner, "", List.of(from.branch()), 0, moved -> {});
      } else {
        List<ByteString> chunks = Pair.export(pump, 0, 0, from.branch()).chunks();
        Partner files = new Partner(partner, "");
        var runs = files.apply(chunks).stream().map(AppliedChunk::getRun).toList();
        assertThat(files.settle(runs)).isEmpty();
      }
    }

    private static Remote admit(Member from, Site to) {
      return SimUser.create(to.client, from.name(), TokenRole.PARTNER)
          .via(to.cluster.nodes())
          .remote();
    }

    private void merge(Member from, Member to) {
      send(from, to);
      Set<String> expected = to.entities();
      String mirror = from.name() + "/" + from.branch();

      var refusal = catchThrowable(() -> new Merges(to.site()).merge(mirror, to.branch()));

      if (ring && refusal != null) {
        assertThat(refusal).hasMessageContaining("is no longer stored");
      } else {
        assertThat(refusal).isNull();
        expected.addAll(from.entities());
      }
      assertThat(to.entities()).isEqualTo(expected);
    }
  }
}
