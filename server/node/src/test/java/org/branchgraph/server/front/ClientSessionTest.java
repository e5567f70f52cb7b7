package org.branchgraph.server.front;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationHandler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Lane;
import org.junit.jupiter.api.Test;

/** A session on a lane that holds requests, whose turns and ticks the test makes. */
class ClientSessionTest {
  private static final int SMALL = 1000;

  private final Queue<Runnable> ready = new ArrayDeque<>();
  private final Queue<Runnable> held = new ArrayDeque<>();
  private final List<Integer> started = new ArrayList<>();
  private final ClientSession session;
  private boolean pipelined = true;
  private int sent;

  ClientSessionTest() {
    Lane lane =
        stub(
            Lane.class,
            Map.of(
                "execute", arguments -> ready.add((Runnable) arguments[0]),
                "onTick", arguments -> held.add((Runnable) arguments[0])));
    session =
        new ClientSession(
            stub(Frontend.class, Map.of("lane", unused -> lane)),
            new Metrics(),
            stub(ClientSession.Carrier.class, Map.of()));
    session.serve(
        stub(
            Frontend.Stream.class,
            Map.of("isPipelined", unused -> pipelined, "receive", this::start)),
        null);
  }

  @Test
  void onlyPipelinedRequestsWaitForTheTick() {
    send(SMALL);
    turn();
    assertThat(started).isEmpty();

    tick();
    pipelined = false;
    send(SMALL);
    turn();
    assertThat(started).containsExactly(0, 1);
  }

  @Test
  void batchesKeepTheirOrderAndThoseThatWaitNeverStopTheReading() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      for (int step = 0; step < 100; step++) {
        pipelined = random.nextInt(8) > 0;
        switch (random.nextInt(8)) {
          case 0 -> tick();
          case 1, 2 -> {
            turn();
            assertThat(session.wantsFrames()).isTrue();
          }
          default -> send(1 << random.nextInt(20));
        }
      }
    }
    tick();

    assertThat(started).isEqualTo(IntStream.range(0, sent).boxed().toList());
  }

  private void send(int weight) {
    session.receive(Ints.toByteArray(sent++), weight);
  }

  private Object start(Object[] arguments) {
    ((Runnable) arguments[1]).run();
    return started.add(Ints.fromByteArray((byte[]) arguments[0]));
  }

  private void tick() {
    ready.addAll(held);
    held.clear();
    turn();
  }

  private void turn() {
    while (!ready.isEmpty()) {
      ready.remove().run();
    }
  }

  /** Its other methods do nothing. */
  private static <T> T stub(Class<T> type, Map<String, Function<Object[], Object>> methods) {
    InvocationHandler handler =
        (proxy, method, arguments) ->
            methods.getOrDefault(method.getName(), unused -> null).apply(arguments);
    return Reflection.newProxy(type, handler);
  }
}
