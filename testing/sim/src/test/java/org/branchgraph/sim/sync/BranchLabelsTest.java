package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.sync.Colleagues.ADMIN;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.ListBranchesRequest;
import org.branchgraph.api.SetLabelsRequest;
import org.branchgraph.core.catalog.BranchLabels;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Labels against a model, and what they cost other nodes. */
class BranchLabelsTest {
  private static final List<String> BRANCHES = List.of("a", "b", "c", "d");

  private record Row(String owner, Map<String, String> labels) {}

  @Test
  void theyFollowTheirBranchesAndNoOthers() {
    Pair.play(3, SimSpec.of(3).withRetention(600_000), pair -> new Play(pair).run());
  }

  private static final class Play {
    private final Pair pair;
    private final World world;
    private final Colleagues team;
    private final Map<String, Row> live =
        new TreeMap<>(Map.of("main", new Row(ADMIN, new TreeMap<>())));
    private final Map<String, Row> deleted = new HashMap<>();

    Play(Pair pair) {
      this.pair = pair;
      world = pair.world;
      team = new Colleagues(pair.source);
    }

    void run() {
      team.beginFaults();
      for (int i = 0; i < 40; i++) {
        step();
        assertThat(team.patiently(() -> listed(pair.source, ""))).isEqualTo(model());
      }
      team.endFaults();
      assertThat(listed(pair.source.restoredAs("heir"), "")).isEqualTo(model());
      pair.sync(0, "*");
      Site third = new Site(world, SimSpec.of(1).named("third"));
      new Pump(pair.target.client.remote(), pair.target.workers)
          .sync(third.client.remote(), "", List.of("origin/*"), 0, _ -> {});
      assertThat(listed(third, "origin/origin/")).containsAllEntriesOf(model());
    }

    private void step() {
      String name = world.pick(BRANCHES);
      String user = world.pick(Colleagues.NAMES);
      String any = world.pick(List.copyOf(live.keySet()));
      Row row = live.get(name);
      int choice = world.random().nextInt(10);
      if (row == null && choice < 4 && deleted.containsKey(name)) {
        team.call(ADMIN, BranchesGrpc.getUndeleteBranchMethod(), team.named(name));
        live.put(name, deleted.remove(name));
      } else if (row == null) {
        Map<String, String> labels = new TreeMap<>(world.chance(0.3) ? Map.of() : someLabel());
        team.fork(user, "main", name, labels);
        live.put(name, new Row(user, labels));
      } else if (choice < 4) {
        set(world.pick(List.of(user, ADMIN, live.get(any).owner())), any);
      } else if (choice == 4) {
        team.delete(name);
        deleted.put(name, live.remove(name));
      } else if (choice < 7) {
        team.merge(row.owner(), team.request(name, name).setRebaseAt(0));
      } else if (choice == 7) {
        team.merge(user, team.request(name, "main"));
      } else {
        sync(any);
      }
    }

    private Map<String, String> someLabel() {
      return Map.of(world.pick(List.of("state", "rain")), "v" + world.random().nextInt(100));
    }

    private void set(String user, String name) {
      Row row = live.get(name);
      SetLabelsRequest request =
          SetLabelsRequest.newBuilder()
              .setBranch(name)
              .addAllRemove(someLabel().keySet())
              .putAllSet(world.chance(0.7) ? someLabel() : Map.of())
              .setRequestId(team.newId())
              .build();
      boolean allowed = user.equals(ADMIN) || user.equals(row.owner());
      assertThat(
              ClientError.codeOf(() -> team.call(user, BranchesGrpc.getSetLabelsMethod(), request)))
          .isEqualTo(allowed ? null : ErrorCode.DENIED);
      if (allowed) {
        request.getRemoveList().forEach(row.labels()::remove);
        row.labels().putAll(request.getSetMap());
      }
      assertThat(
              team.call(user, BranchesGrpc.getGetLabelsMethod(), team.named(name)).getLabelsMap())
          .isEqualTo(row.labels());
    }

    private void sync(String name) {
      if (world.chance(0.5)) {
        team.patiently(() -> pair.sync(0, name));
      } else {
        assertThat(pair.apply(team.patiently(() -> pair.export(0, 0, name)).chunks())).isEmpty();
      }
      assertThat(listed(pair.target, "origin/")).containsEntry(name, live.get(name).labels());
    }

    private Map<String, Map<String, String>> model() {
      return Maps.transformValues(live, Row::labels);
    }
  }

  /** Of the branches whose names have the prefix, by the rest of their names. */
  private static Map<String, Map<String, String>> listed(Site site, String prefix) {
    var request = ListBranchesRequest.newBuilder().setWithLabels(true).build();
    return site
        .client
        .call(BranchesGrpc.getListBranchesMethod(), request)
        .getBranchesList()
        .stream()
        .filter(each -> each.getName().startsWith(prefix))
        .collect(
            Collectors.toMap(
                each -> each.getName().substring(prefix.length()), BranchInfo::getLabelsMap));
  }

  private static void label(SimClient client, String branch, String name, String value) {
    var request = SetLabelsRequest.newBuilder().setBranch(branch).putSet(name, value);
    request.setRequestId(client.world().random().nextLong());
    client.call(BranchesGrpc.getSetLabelsMethod(), request.build());
  }

  @Test
  void aMirrorHasAllThatWasCommittedBeforeItsLabelWasSet() {
    Pair.play(
        2,
        pair -> {
          SimBranch wet = pair.source.branch("main").fork("wet");
          label(pair.source.client, "wet", "hour", "0");
          Promise<Done> working =
              pair.world.start(
                  () -> {
                    for (int i = 1; i <= 60; i++) {
                      int hour = i;
                      wet.write(tx -> tx.set("root", Map.of("hour", hour)));
                      label(pair.source.client, "wet", "hour", Integer.toString(hour));
                    }
                  });
          while (!working.isDone()) {
            pair.sync(0, "wet");
            long labelled = Long.parseLong(listed(pair.target, "origin/").get("wet").get("hour"));
            long hour = pair.target.branch("origin/wet").read(tx -> tx.number("root", "hour"));
            assertThat(hour).isGreaterThanOrEqualTo(labelled);
          }
          working.await();
        });
  }

  @Test
  void settingThemWakesNoOtherNode() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(6));
          site.branch("main").fork("wet");
          world.sleep(20_000);
          AtomicInteger polls = new AtomicInteger();
          world
              .network()
              .tap(
                  (_, _, frame) -> {
                    polls.addAndGet(Frames.calls(frame, "catalog.poll") ? 1 : 0);
                    return 0;
                  });
          world.sleep(20_000);
          int idle = polls.getAndSet(0);
          int changes = 0;
          for (long end = world.millis() + 20_000; world.millis() < end; world.sleep(50)) {
            label(site.client, "wet", "state", "x".repeat(4000) + changes++);
          }
          assertThat(changes).isGreaterThan(100);
          assertThat(polls.get()).isPositive().isLessThan(idle * 3 / 2);
        });
  }

  @Test
  void theyWaitForTheUpgradeAndGoWithTheirBranch() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withRetention(10_000));
          site.takeFirstVersion();
          site.branch("main").fork("wet");
          assertThatThrownBy(() -> label(site.client, "wet", "state", "done"))
              .hasMessageContaining("upgrade finish");
          site.finishUpgrade();
          label(site.client, "wet", "state", "done");
          site.client.deleteBranch("wet");
          site.age();
          assertThat(site.cluster.node(0).gateway().catalog().view().rows(BranchLabels.TABLE, ""))
              .isEmpty();
        });
  }
}
