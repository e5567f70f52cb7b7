package org.branchgraph.server.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A sleep of an hour that is not cut short fails its test by the timeout. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RestTest {
  private static final long HOUR = TimeUnit.HOURS.toNanos(1);
  private static final long SHORT = TimeUnit.MILLISECONDS.toNanos(20);

  @AutoClose private final Rest rest = new Rest();

  @BeforeAll
  static void loadNativeCode() {
    Epoll.ensureAvailability();
  }

  @Test
  void bytesEndItUntilTheirSocketIsClosed() throws IOException {
    FileDescriptor[] pipe = FileDescriptor.pipe();
    rest.wakeFor(pipe[0]);
    assertThat(nanosAsleep(SHORT)).isGreaterThanOrEqualTo(SHORT);

    pipe[1].write(ByteBuffer.allocateDirect(1), 0, 1);
    assertThat(nanosAsleep(HOUR)).isLessThan(HOUR);

    pipe[0].close();
    pipe[1].close();
    assertThat(nanosAsleep(SHORT)).isGreaterThanOrEqualTo(SHORT);
  }

  @Test
  void noSignalIsLostAndNoneLingers() {
    int rounds = 2000;
    Semaphore wanted = new Semaphore(0);
    Semaphore tasks = new Semaphore(0);
    CompletableFuture<Void> sender =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; i < rounds; i++) {
                wanted.acquireUninterruptibly();
                tasks.release();
                rest.cutShort();
              }
            });
    for (int i = 0; i < rounds; i++) {
      wanted.release();
      for (rest.reset(); !tasks.tryAcquire(); rest.reset()) {
        rest.sleep(HOUR);
      }
    }
    sender.join();
    rest.reset();
    // The last signal may have come just after its sleep had ended.
    rest.sleep(0);

    assertThat(nanosAsleep(SHORT)).isGreaterThanOrEqualTo(SHORT);
  }

  private long nanosAsleep(long nanos) {
    long began = System.nanoTime();
    rest.sleep(nanos);
    return System.nanoTime() - began;
  }
}
