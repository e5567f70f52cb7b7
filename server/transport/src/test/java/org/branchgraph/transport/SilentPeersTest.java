package org.branchgraph.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.transport.TransportTest.freeAddress;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a node can and cannot tell of a peer that does not answer. */
@Timeout(value = 60, unit = SECONDS)
class SilentPeersTest {
  private static final int LANES = 3;
  private static final int HANDSHAKES_MAX = 100;

  @TempDir Path folder;
  private final List<Peer> peers = new ArrayList<>();

  @AfterEach
  void close() {
    peers.forEach(Peer::close);
  }

  @Test
  void onlyAFreeAddressOfThisMachineProvesANodeGone() throws Exception {
    Peer asker = start(freeAddress("127.0.0.1"));
    Peer other = start(freeAddress("127.0.0.2"));
    CountDownLatch gone = new CountDownLatch(1);

    asker.transport.network().proveGone(other.address(), gone::countDown);
    assertThat(gone.await(1, SECONDS)).as("a node that listens").isFalse();

    asker.transport.network().proveGone(freeAddress("127.0.0.3"), gone::countDown);
    gone.await();
  }

  @Test
  void aPeerWhoseAcceptQueueOthersHaveFilledIsCutOffUntilThatHasRoom() throws Exception {
    Peer a = start(freeAddress("127.0.0.1"));
    InetAddress host = InetAddress.getLoopbackAddress();
    try (var frozen = new ServerSocket(0, 1, host);
        var first = new Socket(host, frozen.getLocalPort());
        var second = new Socket(host, frozen.getLocalPort())) {
      assertThat(List.of(first, second)).allMatch(Socket::isConnected);
      String address = host.getHostAddress() + ":" + frozen.getLocalPort();
      while (a.transport.network().reaches(address)) {
        a.send(address, (byte) 1);
        a.losses.take();
      }

      frozen.accept().close();
      frozen.accept().close();
      for (int tries = 0; tries < 20 && !a.transport.network().reaches(address); tries++) {
        a.send(address, (byte) 1);
        a.losses.take();
      }

      assertThat(a.transport.network().reaches(address)).isTrue();
    }
  }

  @Test
  @KnownIssue(
      cause = "a kernel whose queue is full drops a dial, just as a cut does",
      failsWith = "in reach of a peer that is only frozen")
  void itIsNotTakenForCutOffAtAll() throws Exception {
    Peer a = start(freeAddress("127.0.0.1"));
    InetAddress host = InetAddress.getLoopbackAddress();
    try (var frozen = new ServerSocket(0, 1, host);
        var first = new Socket(host, frozen.getLocalPort());
        var second = new Socket(host, frozen.getLocalPort())) {
      assertThat(List.of(first, second)).allMatch(Socket::isConnected);
      String address = host.getHostAddress() + ":" + frozen.getLocalPort();
      for (int dials = 0; dials < 10; dials++) {
        a.send(address, (byte) 1);
        a.losses.take();
        assertThat(a.transport.network().reaches(address))
            .as("in reach of a peer that is only frozen")
            .isTrue();
      }
    }
  }

  private Peer start(String address) throws IOException {
    peers.add(new Peer(address, TransportTest.issue(folder, "one"), LANES, HANDSHAKES_MAX));
    peers.getLast().open();
    return peers.getLast();
  }
}
