package org.branchgraph.server.front;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.health.v1.HealthGrpc;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.branchgraph.core.net.ObjectCount;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;

/**
 * Draws on the heap's budget for clients' messages, from the first byte of each until a lane has
 * taken it over. gRPC tells of a message that is still arriving only to a tracer.
 */
final class Intake extends ServerStreamTracer.Factory {
  /** A message is there as bytes and in its parsed form at once. */
  static final int COPIES = 2;

  static final int BYTES_PER_OBJECT = ObjectCount.BYTES_EACH;

  /** Anyone may ask for the health, and names at most a service. */
  private static final int HEALTH_BYTES_MAX = 1024;

  /** A smaller message is not worth a timer. */
  private static final int UNTIMED_BYTES = 32 << 10;

  private static final Context.Key<Share> SHARE = Context.key("intake");

  private final HeapBudget heap;

  Intake(HeapBudget heap) {
    this.heap = heap;
  }

  /** That of the call which is being started. */
  static Share currentShare() {
    return Objects.requireNonNull(SHARE.get());
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
    return method.startsWith(HealthGrpc.SERVICE_NAME + "/") ? new HealthShare() : new Share();
  }

  /** Takes nothing from the bytes that clients with a token may hold. */
  private static final class HealthShare extends ServerStreamTracer {
    private final StreamReset reset = new StreamReset();
    private long wireBytes;
    private long plainBytes;

    @Override
    public Context filterContext(Context context) {
      return reset.within(context);
    }

    @Override
    public void inboundWireSize(long more) {
      wireBytes += more;
      check(wireBytes);
    }

    @Override
    public void inboundUncompressedSize(long more) {
      plainBytes += more;
      check(plainBytes);
    }

    private void check(long bytes) {
      if (bytes > HEALTH_BYTES_MAX) {
        reset.because("the request is too large for a health check");
      }
    }
  }

  /** What one call holds. Thread-safe. */
  final class Share extends ServerStreamTracer {
    private Consumer<Failure> onRefusal = reason -> {};
    private final Account account = heap.open();
    private final StallTimer stall = new StallTimer(this::afterPause, () -> true, this::refuse);
    private long arriving;
    private boolean compressed;
    private volatile boolean closed;

    /** A call that is refused has lost its share, and must end. */
    synchronized void onRefusal(Consumer<Failure> action) {
      onRefusal = action;
    }

    @Override
    public Context filterContext(Context context) {
      return context.withValue(SHARE, this);
    }

    @Override
    public synchronized void inboundWireSize(long more) {
      hold(COPIES * more);
    }

    /** The message that has arrived is about to be parsed into so many objects. */
    synchronized void holdObjects(long objects) {
      hold(objects * BYTES_PER_OBJECT);
    }

    private void hold(long more) {
      try {
        if (closed) {
          return;
        } else if (!account.tryTake(more)) {
          throw heap.shortage();
        }
        arriving += more;
        stall.heard(arriving > UNTIMED_BYTES);
      } catch (Failure failure) {
        refuse(failure);
      }
    }

    private void afterPause(Runnable check) {
      CompletableFuture.delayedExecutor(StallTimer.CHECK_MILLIS, MILLISECONDS)
          .execute(
              () -> {
                synchronized (this) {
                  check.run();
                }
              });
    }

    private void refuse(Failure reason) {
      close();
      onRefusal.accept(reason);
    }

    /** If so, the call is ending, and its messages are no longer parsed. */
    boolean isClosed() {
      return closed;
    }

    @Override
    public synchronized void inboundMessageRead(int number, long wireSize, long plainSize) {
      compressed = plainSize < 0;
    }

    @Override
    public synchronized void inboundUncompressedSize(long more) {
      if (compressed) {
        inboundWireSize(more);
      }
    }

    /** The bytes of the message that has just been parsed. They are held until released. */
    synchronized long endMessage() {
      long message = arriving;
      arriving = 0;
      stall.heard(false);
      return message;
    }

    synchronized void release(long dealtWith) {
      account.giveBack(dealtWith);
    }

    /** For what was released, and has to wait after all. */
    synchronized void holdAgain(long bytes) {
      if (!closed) {
        account.add(bytes);
      }
    }

    synchronized void close() {
      account.close();
      closed = true;
      stall.heard(false);
    }

    @Override
    public void streamClosed(Status status) {
      close();
    }
  }
}
