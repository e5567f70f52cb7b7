package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Int64Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Pacer;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.world.SimProcess;
import org.branchgraph.sim.world.Traffic;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final Method<Int64Value, Int64Value> ECHO =
      new Method<>("test.echo", Int64Value.parser(), Int64Value.parser());

  private static Rpc endpoint(World world, String address) {
    SimProcess process = world.newHost(address).boot();
    var lanes = List.of(process.newLane());
    Exchange exchange =
        new Exchange(
            process.network(Traffic.CALLS), lanes, new Pacer(lanes, lanes.getFirst()::nanos));
    process.network(Traffic.CALLS).listen(exchange.listener());
    return exchange.endpointFor(Exchange.CONTROL_SLOT);
  }

  @Test
  void aLaneThatIsSecondsBehindServesOnlyThoseWhoStillWait() {
    Seeds.run(
        1,
        world -> {
          Rpc caller = endpoint(world, "caller:1");
          Rpc swamped = endpoint(world, "swamped:1");
          List<Long> served = new ArrayList<>();
          swamped.serve(
              ECHO,
              (slot, request) -> {
                served.add(request.getValue());
                return request;
              });
          IntStream.range(0, 400_000).forEach(unused -> swamped.lane().execute(() -> {}));

          for (long millis : List.of(700L, 60_000L)) {
            caller
                .lane()
                .execute(
                    () ->
                        caller.call(
                            "swamped:1",
                            0,
                            ECHO,
                            Int64Value.of(millis),
                            caller.lane().deadline(millis)));
          }
          world.sleep(10_000);

          assertThat(served).containsExactly(60_000L);
        });
  }
}
