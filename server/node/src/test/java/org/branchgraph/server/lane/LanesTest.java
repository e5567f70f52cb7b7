package org.branchgraph.server.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LanesTest {
  private final Lanes lanes = new Lanes(2, 2);
  private final Lane lane = lanes.all().get(0);
  private final Lane other = lanes.all().get(1);

  LanesTest() throws IOException {}

  @BeforeEach
  void start() {
    lanes.start();
  }

  @AfterEach
  void stop() {
    lanes.close();
  }

  @Test
  void runsOneThreadsTasksInOrder() {
    List<Integer> expected = IntStream.range(0, 10_000).boxed().toList();
    List<Integer> seen = new ArrayList<>();
    expected.forEach(i -> lane.execute(() -> seen.add(i)));
    assertThat(lane.submit(() -> seen).join()).isEqualTo(expected);
  }

  @Test
  void aLaneThatNeverFinishesATurnStillRunsWhatWasLeftForItsEnd() {
    CompletableFuture<String> ran = new CompletableFuture<>();
    lane.execute(this::spin);
    lane.execute(() -> lane.atEndOfTurn(() -> ran.complete("last")));

    assertThat(ran.join()).isEqualTo("last");
  }

  @Test
  void theEndOfATurnComesAfterWhatItsTasksQueue() {
    List<String> order = new ArrayList<>();
    CompletableFuture<List<String>> seen = new CompletableFuture<>();
    lane.execute(
        () -> {
          lane.atEndOfTurn(() -> seen.complete(List.copyOf(order)));
          lane.execute(() -> lane.execute(() -> order.add("queued later")));
        });

    assertThat(seen.join()).containsExactly("queued later");
  }

  @Test
  void losesNoWakeUp() {
    int rounds = 20_000;
    CompletableFuture<Integer> sum =
        lane.submit(() -> IntStream.range(0, rounds).map(i -> askOther()).sum());
    assertThat(sum.join()).isEqualTo(rounds);
  }

  private int askOther() {
    return lane.on(other, () -> 1).await();
  }

  @Test
  void timersFireNoEarlierThanAskedThoughTheLaneIsBusy() {
    lane.execute(this::spin);
    CompletableFuture<Long> slept =
        lane.submit(
            () -> {
              long start = lane.nanos();
              lane.sleep(20);
              return lane.nanos() - start;
            });
    assertThat(slept.join()).isGreaterThanOrEqualTo(20_000_000);
  }

  @Test
  void socketsAreServedThoughTheLaneIsBusy() throws Exception {
    lane.execute(this::spin);
    CompletableFuture<Thread> accepted = new CompletableFuture<>();
    var listener =
        new ServerBootstrap()
            .group(Lanes.loopOf(lane))
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    accepted.complete(Thread.currentThread());
                  }
                })
            .bind("127.0.0.1", 0)
            .sync();
    try (Socket socket = new Socket()) {
      socket.connect(listener.channel().localAddress());
      assertThat(accepted.join()).isSameAs(lane.submit(Thread::currentThread).join());
    }
  }

  @Test
  void theDelayOfAStuckLaneIsToldAndGrows() {
    CompletableFuture<Void> freed = new CompletableFuture<>();
    other.execute(freed::join);
    double first = lanes.longestDelaySeconds();
    double second = lanes.longestDelaySeconds();
    freed.complete(null);
    assertThat(first).isGreaterThanOrEqualTo(0.5);
    assertThat(second).isGreaterThanOrEqualTo(first + 0.5);
  }

  private void spin() {
    lane.execute(this::spin);
  }

  @Test
  void offloadedWorkHandsBackItsFailure() {
    Failure refusal = Failure.Kind.EXPIRED.because("too old");
    CompletableFuture<Failure> met =
        lane.submit(
            () ->
                lane.offload(
                        () -> {
                          throw refusal;
                        })
                    .settle());
    assertThat((Object) met.join()).isSameAs(refusal);
  }
}
