package org.branchgraph.client;

import com.google.common.net.HostAndPort;
import com.google.protobuf.MessageLite;
import io.grpc.netty.shaded.io.netty.channel.IoRegistration;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoOps;
import io.grpc.netty.shaded.io.netty.channel.nio.NioSelectableChannelIoHandle;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.branchgraph.api.OpenSession;
import org.jspecify.annotations.Nullable;

/**
 * A session's socket, and whose turn it is to read it. Thread-safe.
 *
 * <p>Pipelined calls are written and answered on the {@link Loop}. A thread that blocks for its
 * answer would then wake the loop twice and be woken once, which costs more than the call. So it
 * writes and reads the socket itself, and the loop stops listening until it has a call of its own
 * again. Of several such threads the earliest reads for all, and passes that on as it leaves.
 */
final class Connection {
  private static final int READS_PER_TURN = 32;

  /** Looking up a name and connecting both block. */
  private static final Executor DIALS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("branchgraph-dial", true));

  /** Called without the lock, on whichever thread has served the socket. */
  interface Listener {
    void received(Answers answers);

    void hasRoom();

    void broke(IOException cause);
  }

  private final Loop loop;
  private final Listener listener;
  private final ReentrantLock lock = new ReentrantLock();
  private final AnswerDecoder decoder = new AnswerDecoder();
  private final Queue<Call> blocked = new ArrayDeque<>();
  private volatile @Nullable SessionSocket socket;
  private volatile @Nullable Call reader;
  private volatile boolean loopListens = true;
  private @Nullable IoRegistration registration;
  private int interest;
  private boolean closed;

  Connection(Loop loop, Listener listener) {
    this.loop = loop;
    this.listener = listener;
  }

  void open(HostAndPort node, @Nullable SslContext tls, OpenSession opening) {
    DIALS.execute(
        () -> {
          try {
            adopt(SessionSocket.connect(node, tls), opening);
          } catch (IOException e) {
            fail(e);
          }
        });
  }

  private void adopt(SessionSocket connected, OpenSession opening) {
    Runnable register =
        () -> {
          lock.lock();
          try {
            socket = connected;
            registration = closed ? null : loop.thread().register(new Events(connected)).getNow();
          } finally {
            lock.unlock();
          }
          if (registration == null) {
            fail(new ClosedChannelException());
          }
          send(opening);
        };
    if (!loop.tryExecute(register)) {
      connected.close();
    }
  }

  /** Whether what is sent now would leave at once. */
  boolean hasRoom() {
    return use(open -> !open.isFull());
  }

  /** Whether a message is on its way, so that silence may be due to a slow line. */
  boolean isWithinMessage() {
    return use(SessionSocket::isWithinFrame);
  }

  void send(MessageLite message) {
    use(
        open -> {
          open.send(message);
          return true;
        });
  }

  /** Says whether the loop awaits an answer. It takes effect with the next send. */
  void setLoopListens(boolean listens) {
    loopListens = listens;
  }

  /** Takes in what has come unasked, if nobody is listening. */
  void poll() {
    if (!loopListens && reader == null) {
      read();
    }
  }

  /** Blocks until this thread's call has ended. */
  void await(Call call) {
    boolean interrupted = false;
    use(
        open -> {
          open.prepareToWait();
          blocked.add(call);
          reader = blocked.peek();
          return true;
        });
    try {
      // The turn is looked at first, so that whoever ends the call meanwhile wakes the selector.
      for (boolean reads = call.equals(reader); !call.ended; reads = call.equals(reader)) {
        SessionSocket open = socket;
        if (reads && open != null) {
          readWhenReady(open);
        } else {
          LockSupport.park(this);
        }
        interrupted |= Thread.interrupted();
      }
    } finally {
      leave(call);
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void readWhenReady(SessionSocket open) {
    try {
      open.awaitInput();
      read();
    } catch (IOException e) {
      fail(e);
    }
  }

  private void leave(Call call) {
    Call before;
    Call next;
    lock.lock();
    try {
      before = reader;
      blocked.remove(call);
      next = blocked.peek();
      reader = next;
    } finally {
      lock.unlock();
    }
    if (next != null && !next.equals(before)) {
      LockSupport.unpark(next.waiter);
    }
  }

  /** Lets go the thread that blocks for a call whose callback has run. */
  void release(Call call) {
    call.ended = true;
    if (call.waiter != null && !call.waiter.equals(Thread.currentThread())) {
      LockSupport.unpark(call.waiter);
      SessionSocket open = socket;
      if (open != null && call.equals(reader)) {
        open.wake();
      }
    }
  }

  private void read() {
    List<Answers> arrived = new ArrayList<>(1);
    boolean more = true;
    for (int i = 0; more && i < READS_PER_TURN; i++) {
      more =
          use(
              open ->
                  open.read(
                      (bytes, from, length) -> arrived.add(decoder.parse(bytes, from, length))));
      arrived.forEach(listener::received);
      arrived.clear();
    }
  }

  private interface Use {
    boolean on(SessionSocket open) throws IOException;
  }

  /** Returns what the use does, or false if the socket is not open or breaks. */
  private boolean use(Use use) {
    IOException failure;
    lock.lock();
    try {
      SessionSocket open = socket;
      if (open == null) {
        return false;
      }
      boolean wasFull = open.isFull();
      boolean result = use.on(open);
      if (wasFull && !open.isFull()) {
        loop.tryExecute(listener::hasRoom);
      }
      updateInterest();
      return result;
    } catch (IOException e) {
      failure = e;
    } catch (RuntimeException e) {
      failure = new IOException(e); // Its buffers are in no known state.
    } finally {
      lock.unlock();
    }
    fail(failure);
    return false;
  }

  private void updateInterest() {
    SessionSocket open = socket;
    if (open == null || registration == null) {
      return;
    }
    int wanted =
        (loopListens ? SelectionKey.OP_READ : 0) | (open.isFull() ? SelectionKey.OP_WRITE : 0);
    if (wanted != interest && loop.thread().inEventLoop()) {
      interest = wanted;
      registration.submit(NioIoOps.valueOf(wanted));
    } else if (wanted != interest) {
      loop.tryExecute(() -> use(same -> true));
    }
  }

  private void fail(IOException cause) {
    close();
    listener.broke(cause);
  }

  void close() {
    lock.lock();
    try {
      closed = true;
      SessionSocket open = socket;
      socket = null;
      // On the loop, whose selector must not find the key cancelled under its hands.
      if (open != null && !loop.tryExecute(open::close)) {
        open.close();
      }
    } finally {
      lock.unlock();
    }
  }

  private final class Events extends NioSelectableChannelIoHandle<SocketChannel> {
    Events(SessionSocket connected) {
      super(connected.channel());
    }

    @Override
    protected void handle(SocketChannel channel, SelectionKey key) {
      if ((interest & SelectionKey.OP_WRITE) != 0) {
        use(
            open -> {
              open.flush();
              return true;
            });
      }
      read();
    }
  }
}
