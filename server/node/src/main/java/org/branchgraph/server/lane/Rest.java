package org.branchgraph.server.lane;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lane's sleep between two ticks, which only chosen sockets and tasks cut short. Netty's own wait
 * would end for any client's packet.
 */
@SuppressWarnings("restricted")
final class Rest implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Rest.class);
  private static final MethodHandle PPOLL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("ppoll"),
              FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, ADDRESS, ADDRESS));

  /** The second half of a {@code struct pollfd} that awaits input, and has not had any. */
  private static final int POLLIN = 1;

  private final FileDescriptor sockets = Native.newEpollCreate();
  private final FileDescriptor signal = Native.newEventFd();
  private final MemorySegment polled =
      Arena.ofAuto().allocateFrom(JAVA_INT, signal.intValue(), POLLIN, sockets.intValue(), POLLIN);
  private final MemorySegment timeout = Arena.ofAuto().allocate(JAVA_LONG, 2);
  private volatile boolean sleeping;
  private volatile boolean cutShort;

  void wakeFor(FileDescriptor socket) {
    try {
      Native.epollCtlAdd(sockets.intValue(), socket.intValue(), Native.EPOLLIN);
    } catch (IOException e) {
      // The kernel is short of memory or of watches. The socket is still read on each tick.
      LOG.warn("Commits over one connection will be slower: {}", e.getMessage());
    }
  }

  /** Ends the sleep, or prevents the next one, until {@link #reset}. Any thread may call. */
  synchronized void cutShort() {
    cutShort = true;
    if (sleeping) {
      Native.eventFdWrite(signal.intValue(), 1);
    }
  }

  /** Call it before taking the tasks for which the sleep may have been cut short. */
  void reset() {
    cutShort = false;
  }

  /** A signal to the process may end it early. */
  void sleep(long nanos) {
    sleeping = true;
    if (!cutShort) {
      poll(nanos);
    }
    sleeping = false;
  }

  private void poll(long nanos) {
    long seconds = TimeUnit.NANOSECONDS.toSeconds(nanos);
    timeout.setAtIndex(JAVA_LONG, 0, seconds);
    timeout.setAtIndex(JAVA_LONG, 1, nanos - TimeUnit.SECONDS.toNanos(seconds));
    int ready;
    try {
      ready = (int) PPOLL.invokeExact(polled, 2L, timeout, MemorySegment.NULL);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
    if (ready > 0 && polled.getAtIndex(JAVA_INT, 1) != POLLIN) {
      Native.eventFdRead(signal.intValue());
    }
  }

  /** Call it after the last sleep. Its lock keeps a late signal from a reused descriptor. */
  @Override
  public synchronized void close() {
    try {
      sockets.close();
      signal.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
