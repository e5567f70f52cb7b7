package org.branchgraph.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelException;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a dial may be taken to show, since a peer that is out of reach allows stale reads. */
@Timeout(value = 60, unit = SECONDS)
class DialTest {
  private static final InetAddress HOST = InetAddress.getLoopbackAddress();
  private static final String PEER = "peer";

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final IoEventLoop loop = (IoEventLoop) group.next();
  private Certificates certificates;
  private InetSocketAddress self;
  private Transport transport;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    Certificates.createAuthority(folder.resolve("authority"));
    Certificates.issue(folder.resolve("authority"), folder.resolve("node"), "127.0.0.1");
    certificates = Certificates.load(folder.resolve("node"));
    try (var free = new ServerSocket(0, 1, HOST)) {
      self = new InetSocketAddress(HOST, free.getLocalPort());
    }
    transport = new Transport("127.0.0.1:" + self.getPort(), certificates, List.of(loop));
  }

  @AfterEach
  void stop() {
    transport.close();
    group.shutdownGracefully(0, 2, SECONDS).awaitUninterruptibly();
  }

  @Test
  void oneLostPacketIsNoCut() throws Exception {
    // A full accept queue drops a dial as a lossy network does.
    try (var full = new ServerSocket(0, 1, HOST);
        var first = new Socket(HOST, full.getLocalPort());
        var second = new Socket(HOST, full.getLocalPort())) {
      var tries = new CountDownLatch(2);
      var reachedAtEach = new CopyOnWriteArrayList<Boolean>();
      dial(
          dial -> {
            reachedAtEach.add(transport.network().reaches(PEER));
            tries.countDown();
            var remote = (InetSocketAddress) full.getLocalSocketAddress();
            return new TlsSocket(
                Sockets.connecting(self, remote, Sockets.SILENCE_MILLIS_MAX),
                certificates.newClientEngine(),
                PEER,
                dial);
          });
      tries.await();
      assertThat(reachedAtEach).containsExactly(true, true);

      while (transport.network().reaches(PEER)) {
        Thread.sleep(10);
      }
    }
  }

  @Test
  void norIsAShortageOfSocketsHere() throws Exception {
    dial(
        dial -> {
          throw new Sockets.NoneLeftException(new ChannelException("Too many open files"));
        });
    assertThat(transport.network().reaches(PEER)).isTrue();

    dial(
        dial -> {
          throw new ConnectException("Network is unreachable");
        });
    assertThat(transport.network().reaches(PEER)).isFalse();
  }

  @Test
  void anotherProgramThatSharesThePortGetsNoDial() throws IOException {
    try (var other = ServerSocketChannel.open()) {
      other.setOption(StandardSocketOptions.SO_REUSEPORT, true).bind(self).configureBlocking(false);
      for (int i = 0; i < 300; i++) {
        new Socket(HOST, self.getPort()).close();
      }
      assertThat(other.accept()).isNull();
    }
  }

  private void dial(Dial.Opener opener) throws Exception {
    Links links = ((PeerNetwork) transport.network()).links(0);
    var dial =
        new Dial(loop, links, new PeerConnection(links, PEER, transport.newOutbox(), 0), opener);
    loop.submit(dial::connect).get();
  }
}
