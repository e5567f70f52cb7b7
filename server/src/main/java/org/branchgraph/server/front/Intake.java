package org.branchgraph.server.front;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.health.v1.HealthGrpc;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes of clients' messages that a node holds, from the first byte of each until it has
 * been dealt with. gRPC tells of a message that is still arriving only to a tracer.
 */
final class Intake extends ServerStreamTracer.Factory {
  /** Messages up to this size have a reserve, so that large ones never crowd them out. */
  private static final int SMALL_BYTES = 512 << 10;

  /** Anyone may ask for the health, and names at most a service. */
  private static final int HEALTH_BYTES_MAX = 1024;

  private static final Context.Key<Share> SHARE = Context.key("intake");

  private final long largeMax;
  private final long smallMax;
  private final AtomicLong held = new AtomicLong();

  Intake(long bytesMax) {
    largeMax = bytesMax;
    smallMax = bytesMax + bytesMax / 4;
  }

  /** That of the call which is being started. */
  static Share currentShare() {
    return Objects.requireNonNull(SHARE.get());
  }

  long heldBytes() {
    return held.get();
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
    return method.startsWith(HealthGrpc.SERVICE_NAME + "/") ? new HealthShare() : new Share();
  }

  /** Takes nothing from the bytes that clients with a token may hold. */
  private static final class HealthShare extends ServerStreamTracer {
    private final Reset reset = new Reset();
    private long bytes;

    @Override
    public Context filterContext(Context context) {
      return reset.within(context);
    }

    @Override
    public void inboundWireSize(long more) {
      bytes += more;
      if (bytes > HEALTH_BYTES_MAX) {
        reset.because("the request is too large for a health check");
      }
    }
  }

  /** What one call holds. Thread-safe. */
  final class Share extends ServerStreamTracer {
    private Runnable onRefusal = () -> {};
    private long arriving;
    private long bytes;
    private boolean compressed;
    private boolean closed;

    /** A call that is refused has lost its share, and must end. */
    synchronized void onRefusal(Runnable action) {
      onRefusal = action;
    }

    @Override
    public Context filterContext(Context context) {
      return context.withValue(SHARE, this);
    }

    @Override
    public synchronized void inboundWireSize(long more) {
      if (closed) {
        return;
      }
      arriving += more;
      bytes += more;
      if (held.addAndGet(more) > (arriving > SMALL_BYTES ? largeMax : smallMax)) {
        close();
        onRefusal.run();
      }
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
      return message;
    }

    synchronized void release(long dealtWith) {
      if (!closed) {
        bytes -= dealtWith;
        held.addAndGet(-dealtWith);
      }
    }

    synchronized void close() {
      release(bytes);
      closed = true;
    }

    @Override
    public void streamClosed(Status status) {
      close();
    }
  }
}
