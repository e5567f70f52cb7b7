package org.branchgraph.transport;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.ChannelException;
import io.netty.channel.epoll.LinuxSocket;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;

/** Makes the sockets for peers, none of which ever blocks. */
public final class Sockets {
  /** The kernel drops a connection whose data go unacknowledged for this long; no pings needed. */
  static final int SILENCE_MILLIS_MAX = 2000;

  /** A large cluster has a million idle sockets. Clouds' firewalls forget one after 240 s. */
  private static final int KEEPALIVE_SECONDS = 180;

  /**
   * Each has an accept queue of its own. While a node is frozen, each peer leaves a dial there
   * whenever the freeze has doubled in length, and a full queue would look like a cut to the next.
   */
  private static final int LISTENERS = 16;

  // Linux's numbers for the options that Netty sets only on its own channels.
  private static final int SOL_SOCKET = 1;
  private static final int SO_ATTACH_REUSEPORT_CBPF = 51;
  private static final int IPPROTO_IP = 0;
  private static final int IP_BIND_ADDRESS_NO_PORT = 24;
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_KEEPIDLE = 4;
  private static final int TCP_KEEPINTVL = 5;
  private static final int TCP_USER_TIMEOUT = 18;

  private static final int BPF_LOAD_WORD = 0x20;
  private static final int BPF_MODULO = 0x94;
  private static final int BPF_RETURN_RESULT = 0x16;
  private static final int SKF_AD_RANDOM = -0x1000 + 56;

  private interface Setup {
    void apply(Socket socket) throws IOException;
  }

  /** The process or the machine has no descriptor or memory for another socket. */
  static final class NoneLeftException extends IOException {
    NoneLeftException(ChannelException cause) {
      super(cause.getMessage(), cause);
    }
  }

  private Sockets() {}

  /** Several on one address. The sockets that they accept inherit their options. */
  static List<Socket> listening(InetSocketAddress address, int silenceMillisMax)
      throws IOException {
    List<Socket> listeners = new ArrayList<>();
    try {
      while (listeners.size() < LISTENERS) {
        listeners.add(listener(address, listeners.isEmpty(), silenceMillisMax));
      }
      keepDialsAmongOurs(listeners.getFirst());
      return listeners;
    } catch (IOException e) {
      listeners.forEach(Sockets::close);
      throw e;
    }
  }

  /**
   * Any program of the same user may join a shared port, and would get a part of the dials. This
   * classic BPF program has the kernel draw one of the first sockets instead, which are ours.
   */
  private static void keepDialsAmongOurs(Socket listener) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment program =
          arena.allocateFrom(
              JAVA_LONG,
              instruction(BPF_LOAD_WORD, SKF_AD_RANDOM),
              instruction(BPF_MODULO, LISTENERS),
              instruction(BPF_RETURN_RESULT, 0));
      MemorySegment header =
          arena.allocateFrom(JAVA_LONG, program.byteSize() / Long.BYTES, program.address());
      listener.setRawOpt(SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, header.asByteBuffer());
    }
  }

  /** A {@code struct sock_filter} without jumps. */
  private static long instruction(int code, int operand) {
    return code | (long) operand << Integer.SIZE;
  }

  private static Socket listener(InetSocketAddress address, boolean first, int silenceMillisMax)
      throws IOException {
    return open(
        silenceMillisMax,
        socket -> {
          socket.setReuseAddress(true);
          // The first shares the port only once it has it, so that a second node is still refused.
          socket.setReusePort(!first);
          socket.bind(resolved(address));
          socket.setReusePort(true);
          // The kernel lowers this to its own limit.
          socket.listen(Integer.MAX_VALUE);
        });
  }

  /**
   * From the node's own address, so that a firewall can tell the nodes of one host apart. While it
   * is idle, the peer's kernel is probed every second, until {@link #probeSeldom}.
   */
  static Socket connecting(InetSocketAddress self, InetSocketAddress remote, int silenceMillisMax)
      throws IOException {
    return open(
        silenceMillisMax,
        socket -> {
          socket.setIntOpt(IPPROTO_TCP, TCP_KEEPIDLE, 1);
          socket.setIntOpt(IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
          socket.bind(new InetSocketAddress(self.getAddress(), 0));
          socket.connect(resolved(remote));
        });
  }

  static void probeSeldom(Socket socket) throws IOException {
    socket.setIntOpt(IPPROTO_TCP, TCP_KEEPIDLE, KEEPALIVE_SECONDS);
  }

  public static void close(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      // Linux frees the descriptor all the same.
    }
  }

  private static InetSocketAddress resolved(InetSocketAddress address) throws UnknownHostException {
    if (address.isUnresolved()) {
      throw new UnknownHostException("no address is known for " + address.getHostString());
    }
    return address;
  }

  private static Socket open(int silenceMillisMax, Setup setup) throws IOException {
    Socket socket;
    try {
      socket = LinuxSocket.newSocketStream();
    } catch (ChannelException e) {
      throw new NoneLeftException(e);
    }
    try {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      probeSeldom(socket);
      socket.setIntOpt(IPPROTO_TCP, TCP_KEEPINTVL, 1);
      socket.setIntOpt(IPPROTO_TCP, TCP_USER_TIMEOUT, silenceMillisMax);
      setup.apply(socket);
      return socket;
    } catch (IOException e) {
      close(socket);
      throw e;
    }
  }
}
