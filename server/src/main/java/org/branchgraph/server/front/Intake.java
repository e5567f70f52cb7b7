package org.branchgraph.server.front;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.health.v1.HealthGrpc;
import java.util.Objects;
import java.util.function.Consumer;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;

/**
 * Bounds the bytes of clients' messages that a node holds, from the first byte of each until it has
 * been dealt with. gRPC tells of a message that is still arriving only to a tracer. A message
 * counts with its inflated size, or by the objects that it is parsed into if that comes to more.
 */
final class Intake extends ServerStreamTracer.Factory {
  /** Messages up to this size have a reserve, so that large ones never crowd them out. */
  private static final int SMALL_BYTES = 512 << 10;

  /** Anyone may ask for the health, and names at most a service. */
  private static final int HEALTH_BYTES_MAX = 1024;

  private static final Context.Key<Share> SHARE = Context.key("intake");

  private final long smallMax;
  private final long objectsMax;
  private final long bytesPerObject;
  private final HeapBudget.Account account;

  /** What a message holds: for certain, and beyond that at most. */
  record Weight(long known, long guessed) {}

  Intake(HeapBudget.Account account, long objectsMax) {
    this.account = account;
    long bytesMax = account.limit();
    this.objectsMax = objectsMax;
    bytesPerObject = bytesMax / objectsMax;
    smallMax = bytesMax + bytesMax / 4;
  }

  /** That of the call which is being started. */
  static Share currentShare() {
    return Objects.requireNonNull(SHARE.get());
  }

  long heldBytes() {
    return account.held();
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
    return method.startsWith(HealthGrpc.SERVICE_NAME + "/") ? new HealthShare() : new Share();
  }

  /** Takes nothing from the bytes that clients with a token may hold. */
  private static final class HealthShare extends ServerStreamTracer {
    private final Reset reset = new Reset();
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
    private long arriving;
    private long guessed;
    private long bytes;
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
      arriving += more;
      hold(more);
    }

    /** The message that has arrived is about to be parsed into so many objects. */
    synchronized void holdObjects(long objects) {
      if (objects > objectsMax) {
        refuse(
            INVALID_ARGUMENT.because(
                "the request has %d parts, and this node's heap allows %d; send it in pieces"
                    .formatted(objects, objectsMax)));
      } else {
        inboundWireSize(Math.max(0, objects * bytesPerObject - arriving));
      }
    }

    /** As {@link #holdObjects}, for a number that is seldom reached. */
    synchronized void guessObjects(long objects) {
      guessed = objects * bytesPerObject;
      hold(guessed);
    }

    private void hold(long more) {
      if (!closed) {
        bytes += more;
        if (account.add(more) > smallMax || (arriving > SMALL_BYTES && account.isOver())) {
          refuse(
              UNAVAILABLE.because("this node holds too many bytes of requests; try again shortly"));
        }
      }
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
    synchronized Weight endMessage() {
      Weight message = new Weight(arriving, guessed);
      guessed = 0;
      arriving = 0;
      return message;
    }

    synchronized void release(long dealtWith) {
      if (!closed) {
        bytes -= dealtWith;
        account.add(-dealtWith);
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
