package org.branchgraph.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;
import static org.branchgraph.sim.world.World.MILLISECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pacer;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.junit.jupiter.api.Test;

/** Nodes that share a machine, with jobs that would take all of it. */
class PacerTest {
  private static final long SECONDS = 10;
  private static final long PIECE_NANOS = 2 * MILLISECOND;

  private static final class Tenant {
    final World world;
    final Machine machine;
    final Lane lane;
    final Pacer pacer;

    /** Of the job that runs at the moment. */
    long threadNanos;

    Tenant(World world, Machine machine, int number) {
      this.world = world;
      this.machine = machine;
      Host host = world.newHost("node:" + number);
      host.putOn(machine);
      lane = host.boot().newLane();
      pacer = new Pacer(List.of(lane), () -> threadNanos);
    }

    void serveClients() {
      pacer.noteRequest();
      lane.schedule(100, this::serveClients);
    }

    void startJob() {
      world.start(
          () -> {
            long[] computed = {0};
            threadNanos = 0;
            Runnable rests =
                pacer.restsFor(
                    nanos -> {
                      pause(nanos);
                      threadNanos = computed[0];
                    });
            while (true) {
              pause(machine.compute(PIECE_NANOS));
              computed[0] += PIECE_NANOS;
              threadNanos = computed[0];
              rests.run();
            }
          });
    }

    void pause(long nanos) {
      Promise<Boolean> over = new Promise<>();
      world.after(nanos, () -> world.lane().execute(() -> over.complete(true)));
      over.await();
    }

    double coresUsed() {
      return pacer.workedNanos() / 1e9 / SECONDS;
    }
  }

  private static List<Tenant> tenants(World world, Machine machine, boolean withClients) {
    world.makeScriptInstant();
    List<Tenant> tenants =
        IntStream.range(0, 4).mapToObj(number -> new Tenant(world, machine, number)).toList();
    for (Tenant tenant : tenants) {
      if (withClients) {
        tenant.serveClients();
      }
      IntStream.range(0, 8).forEach(unused -> tenant.startJob());
    }
    return tenants;
  }

  /** Of a node that has no jobs of its own. */
  private static long lagMillisP99(World world, Machine machine) {
    Lane neighbour = new Tenant(world, machine, 9).lane;
    List<Long> lags = new ArrayList<>();
    for (long end = world.millis() + 1000 * SECONDS; world.millis() < end; world.sleep(5)) {
      lags.add(lag(world, neighbour));
    }
    return lags.stream().sorted().toList().get(lags.size() * 99 / 100);
  }

  private static long lag(World world, Lane lane) {
    long began = world.millis();
    world.lane().on(lane, lane::nanos).await();
    return world.millis() - began;
  }

  @Test
  void withoutClientsJobsTakeTheWholeMachine() {
    Seeds.run(
        1,
        world -> {
          Machine machine = new Machine(world, "shared", 4, 1);
          List<Tenant> tenants = tenants(world, machine, false);
          assertThat(lagMillisP99(world, machine)).isGreaterThan(10);
          assertThat(tenants.stream().mapToDouble(Tenant::coresUsed).sum()).isGreaterThan(3.9);
        });
  }

  @Test
  void jobsTakeSpareCoresAndHardlyDelayANeighbour() {
    Seeds.run(
        3,
        world -> {
          Machine machine = new Machine(world, "shared", 4, 1);
          List<Tenant> tenants = tenants(world, machine, true);
          assertThat(lagMillisP99(world, machine)).isLessThan(6);
          assertThat(tenants.stream().mapToDouble(Tenant::coresUsed).sum()).isGreaterThan(2);
        });
  }

  @Test
  void underEndlessStrainJobsKeepTheFloor() {
    Seeds.run(
        3,
        world -> {
          Machine machine = new Machine(world, "robbed", 4, 1);
          machine.setProcessorShare(0.5);
          List<Tenant> tenants = tenants(world, machine, true);
          world.sleep(1000 * SECONDS);
          for (Tenant tenant : tenants) {
            assertThat(tenant.coresUsed()).isBetween(0.9 * Pacer.CORES_MIN, 1.3 * Pacer.CORES_MIN);
          }
        });
  }

  @Test
  void piecesTakeTurnsAndOneThatFailsGivesUpItsOwn() {
    Seeds.run(
        3,
        world -> {
          Tenant tenant = new Tenant(world, new Machine(world, "own", 4, 1), 0);
          tenant.serveClients();
          List<Integer> order = new ArrayList<>();
          for (int i = 0; i < 30; i++) {
            int piece = i;
            tenant.lane.execute(() -> tenant.lane.start(() -> failInTurn(tenant, piece, order)));
          }
          world.sleep(200);
          assertThat(order).hasSizeLessThan(10);
          world.sleep(30 * 50);
          assertThat(order).isEqualTo(IntStream.range(0, 30).boxed().toList());
        });
  }

  private static void failInTurn(Tenant tenant, int piece, List<Integer> order) {
    tenant.pacer.run(
        tenant.lane,
        () -> {
          order.add(piece);
          tenant.threadNanos += 5 * MILLISECOND;
          tenant.pacer.noteStrain();
          throw UNAVAILABLE.because("as planned");
        });
  }
}
