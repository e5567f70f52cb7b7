package org.branchgraph.server.front;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.HeapBudget;

/**
 * Counts the replies that clients have not taken against the heap's budget, and when that runs
 * short resets the sessions and calls that have been behind for longest. gRPC itself buffers
 * whatever it is given.
 */
final class Outflow extends ServerStreamTracer.Factory {
  /** A stream with no more than this to send is not behind. */
  static final int SLACK_BYTES = 128 << 10;

  /** A client that reads is spared a burst of large replies. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(1);

  private static final Context.Key<Queue> QUEUE = Context.key("outflow");

  /** A reply may be in gRPC's buffers, and again in those of TLS. */
  private static final int COPIES = 2;

  private final HeapBudget heap;
  private final Account account;
  private final SequencedSet<Queue> behind = new LinkedHashSet<>();

  Outflow(HeapBudget heap) {
    this.heap = heap;
    account = heap.open();
    heap.onShortage(() -> resetSlowest(() -> account.used() > heap.heapBytes() / 16));
  }

  /** That of the call which is being started. */
  static Queue currentQueue() {
    return Objects.requireNonNull(QUEUE.get());
  }

  synchronized long heldBytes() {
    return account.used() / COPIES;
  }

  /** The action ends the stream and drops its replies. Any thread may run it. */
  Queue newQueue(Runnable reset) {
    return new Queue(reset);
  }

  /** A call's queue has all that it has sent since it was last known not to be behind. */
  @Override
  public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
    StreamReset reset = new StreamReset();
    Queue queue = newQueue(() -> reset.because("the client does not take its replies"));
    return new ServerStreamTracer() {
      @Override
      public Context filterContext(Context context) {
        return reset.within(context).withValue(QUEUE, queue);
      }

      @Override
      public void outboundWireSize(long more) {
        queue.add(more);
      }

      @Override
      public void streamClosed(Status status) {
        queue.close();
      }
    };
  }

  private synchronized void count(Queue queue, long bytes) {
    if (queue.closed) {
      return;
    }
    long now = System.nanoTime();
    if (behind.add(queue)) {
      queue.behindSince = now;
    }
    account.add(COPIES * (bytes - queue.counted));
    queue.counted = bytes;
    resetSlowest(heap::isOver);
  }

  private synchronized void resetSlowest(BooleanSupplier needed) {
    long now = System.nanoTime();
    while (!behind.isEmpty()
        && needed.getAsBoolean()
        && now - behind.getFirst().behindSince > PATIENCE_NANOS) {
      Queue slowest = behind.getFirst();
      close(slowest);
      slowest.reset.run();
    }
  }

  private synchronized void forget(Queue queue) {
    behind.remove(queue);
    account.giveBack(COPIES * queue.counted);
    queue.counted = 0;
  }

  private synchronized void close(Queue queue) {
    queue.closed = true;
    forget(queue);
  }

  /** Counts the bytes that one stream has yet to send. For the sending thread. */
  final class Queue {
    private final Runnable reset;
    private long bytes;

    // Guarded by the Outflow.
    private long counted;
    private long behindSince;
    private boolean closed;

    private Queue(Runnable reset) {
      this.reset = reset;
    }

    long bytes() {
      return bytes;
    }

    /** With a negative number, they have been sent. */
    void add(long more) {
      boolean wasBehind = bytes > SLACK_BYTES;
      bytes += more;
      if (bytes > SLACK_BYTES) {
        count(this, bytes);
      } else if (wasBehind) {
        forget(this);
      }
    }

    void close() {
      Outflow.this.close(this);
    }
  }
}
