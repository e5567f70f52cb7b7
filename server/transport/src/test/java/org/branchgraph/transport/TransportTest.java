package org.branchgraph.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.testing.FairTime;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, unit = SECONDS)
class TransportTest {
  private static final int LANES = 3;
  private static final int HANDSHAKES_MAX = 100;

  @TempDir Path folder;
  private final List<Peer> peers = new ArrayList<>();

  private @Nullable FairTime clock;

  @AfterEach
  void close() {
    peers.forEach(Peer::close);
    if (clock != null) {
      clock.close();
    }
  }

  @Test
  void aConnectionEndsOnceItsAuthorityIsDropped() throws Exception {
    Peer retired = start("one", freeAddress("127.0.0.1"));
    Peer member = start("one", freeAddress("127.0.0.1"));
    Peer renewed = start("two", freeAddress("127.0.0.1"));
    retired.send(member.address(), (byte) 1);
    assertThat(member.frames.take()).containsExactly(1);

    member.keys.replaceWith(renewed.keys);
    member.keys.endEarlierConnections();

    retired.send(member.address(), (byte) 2);
    assertThat(retired.losses.take()).isEqualTo(member.address());
    renewed.send(member.address(), (byte) 3);
    assertThat(member.frames.take()).containsExactly(3);
  }

  @Test
  void framesOfAnySizeArriveInOrderAndAreAnswered() throws Exception {
    Peer a = startPatient();
    Peer b = startPatient();
    Random random = new Random(1);
    List<byte[]> sent = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      byte[] frame = new byte[i == 1500 ? 100 << 20 : random.nextInt(i % 100 == 0 ? 300_000 : 50)];
      random.nextBytes(frame);
      sent.add(frame);
      a.send(b.address(), frame);
    }
    for (byte[] frame : sent) {
      assertThat(Arrays.equals(nextFrame(b), frame)).isTrue();
    }
    b.send(b.lastSender, (byte) 7);
    assertThat(a.frames.take()).containsExactly(7);
    assertThat(a.losses).isEmpty();
  }

  @Test
  void aReceiverThatStopsReadingALargeFrameIsReportedLost() throws Exception {
    Peer a = start("one", freeAddress("127.0.0.1"));
    Peer b = start("one", freeAddress("127.0.0.1"));
    a.send(b.address(), (byte) 1);
    b.frames.take();
    CountDownLatch freed = new CountDownLatch(1);
    CountDownLatch stopped = new CountDownLatch(LANES);
    Runnable stop =
        () -> {
          stopped.countDown();
          Uninterruptibles.awaitUninterruptibly(freed);
        };
    b.loops.forEach(loop -> loop.execute(stop));
    stopped.await();

    try {
      a.send(b.address(), new byte[100 << 20]);
      assertThat(a.losses.take()).isEqualTo(b.address());
    } finally {
      freed.countDown();
    }
  }

  @Test
  void eachLanesFramesKeepTheirOrderThoughTheSocketFills() throws Exception {
    Peer a = startPatient();
    Peer b = startPatient();
    b.transport.network(Traffic.LOG).listen(b);
    Network log = a.transport.network(Traffic.LOG);
    log.send(b.address(), new byte[0]);
    b.frames.take();
    int senders = 3;
    // 12 MB for each lane's socket, which is well over what the kernel buffers.
    int each = 870;
    for (int round = 0; round < 6; round++) {
      // The receiver reads nothing meanwhile.
      CountDownLatch sent = new CountDownLatch(1);
      b.loops.forEach(loop -> loop.execute(() -> Uninterruptibles.awaitUninterruptibly(sent)));
      List<Future<?>> bursts = new ArrayList<>();
      for (int lane = 0; lane < senders; lane++) {
        int sender = lane;
        Runnable burst =
            () -> {
              for (int i = 0; i < each; i++) {
                ByteBuffer frame = ByteBuffer.allocate(8 + 32 * i).putInt(sender).putInt(i);
                log.send(b.address(), frame.array());
              }
            };
        bursts.add(a.loops.get(lane).submit(burst));
        // In the other rounds the senders meet each other.
        if (round % 2 == 0) {
          bursts.getLast().get();
        }
      }
      for (Future<?> burst : bursts) {
        burst.get();
      }
      sent.countDown();
      int[] next = new int[senders];
      for (int i = 0; i < senders * each; i++) {
        ByteBuffer frame = ByteBuffer.wrap(nextFrame(b));
        int expected = next[frame.getInt()]++;
        assertThat(frame.getInt()).isEqualTo(expected);
        assertThat(frame.remaining()).isEqualTo(32 * expected);
      }
    }
    assertThat(b.losses).isEmpty();
  }

  @Test
  void aFrameArrivesOnItsSendersLaneAndIsAnsweredThereThoughThePeerHasFewer() throws Exception {
    Peer a = start(issue("one"), freeAddress("127.0.0.1"), 5, HANDSHAKES_MAX);
    Peer b = start("one", freeAddress("127.0.0.1"));
    int[] lanesOfB = {0, 1, 2, 1, 2};
    for (int lane = 0; lane < lanesOfB.length; lane++) {
      a.loops.get(lane).execute(() -> a.send(b.address(), (byte) 1));
      b.frames.take();
      assertThat(b.lastLane).isEqualTo(lanesOfB[lane]);
      b.transport.network().sendToLane(a.address(), lane, new byte[1]);
      a.frames.take();
      assertThat(a.lastLane).isEqualTo(lane);
    }
    assertThat(a.losses).isEmpty();
  }

  @Test
  void aPeerWhoseLanesAreStuckIsReachedAndOneThatIsDownIsNot() throws Exception {
    Peer a = start("one", freeAddress("127.0.0.1"));
    Peer b = start("one", freeAddress("127.0.0.1"));
    CountDownLatch freed = new CountDownLatch(1);
    b.loops.forEach(loop -> loop.execute(() -> Uninterruptibles.awaitUninterruptibly(freed)));
    a.send(b.address(), (byte) 1);
    String loss = a.losses.poll(1, SECONDS);
    boolean reached = a.transport.network().reaches(b.address());
    freed.countDown();
    assertThat(loss).isNull();
    assertThat(reached).isTrue();
    b.frames.take();

    b.close();
    a.losses.take();
    a.send(b.address(), (byte) 2);
    a.losses.take();
    assertThat(a.transport.network().reaches(b.address())).isFalse();
  }

  @Test
  void aFrozenPeerStaysInReachThoughThereAreMoreDialsThanItsAcceptQueueHolds() throws Exception {
    Peer a = start("one", freeAddress("127.0.0.1"));
    InetAddress host = InetAddress.getLoopbackAddress();
    String address;
    try (var frozen = new ServerSocket(0, 1, host)) {
      address = host.getHostAddress() + ":" + frozen.getLocalPort();
      for (int round = 0; round < 3; round++) {
        for (int lane = 0; lane < LANES; lane++) {
          a.transport.network().sendToLane(address, lane, new byte[1]);
        }
        for (int lane = 0; lane < LANES; lane++) {
          a.losses.take();
          assertThat(a.transport.network().reaches(address)).isTrue();
        }
      }
    }

    while (a.transport.network().reaches(address)) {
      a.send(address, (byte) 1);
      a.losses.take();
    }
  }

  @Test
  void aPeerThatWakesAfterItsDialsWereGivenUpGetsTheNextFrames() throws Exception {
    Peer a = start("one", freeAddress("127.0.0.1"));
    Peer b = new Peer(freeAddress("127.0.0.1"), issue("one"), LANES, HANDSHAKES_MAX);
    peers.add(b);
    a.send(b.address(), (byte) 1);
    a.losses.take();
    b.open();
    a.send(b.address(), (byte) 2);

    assertThat(b.frames.take()).containsExactly(2);
  }

  @Test
  void aFrozenPeerStillAcceptsADialAfterFourTimesAsManyAsOneQueueHolds() throws Exception {
    Peer frozen = new Peer(freeAddress("127.0.0.1"), issue("one"), LANES, HANDSHAKES_MAX);
    peers.add(frozen);
    int port = HostAndPort.fromString(frozen.address()).getPort();
    String places = Files.readAllLines(Path.of("/proc/sys/net/core/somaxconn")).getFirst();
    for (int i = 0; i < 4 * Math.min(Integer.parseInt(places), 4096); i++) {
      try (Socket dial = new Socket()) {
        dial.setSoLinger(true, 0);
        dial.connect(new InetSocketAddress("127.0.0.1", port), 10_000);
      }
    }
    Peer late = start("one", freeAddress("127.0.0.1"));
    late.send(frozen.address(), (byte) 1);
    late.losses.take();

    assertThat(late.transport.network().reaches(frozen.address())).isTrue();
  }

  @Test
  void aSecondNodeCannotListenOnTheSameAddress() throws Exception {
    Peer first = start("one", freeAddress("127.0.0.1"));

    assertThatThrownBy(
            () -> new Transport(first.address(), Certificates.load(issue("one")), first.loops))
        .hasMessageContaining("cannot listen");
  }

  @Test
  void peersThatDialEachOtherSlowlyLoseNothing() throws Exception {
    Peer a = start("one", freeAddress("127.0.0.1"));
    Peer b = start("one", freeAddress("127.0.0.1"));
    CountDownLatch freed = new CountDownLatch(1);
    CountDownLatch dialling = new CountDownLatch(2);
    for (Peer peer : List.of(a, b)) {
      peer.loops
          .getFirst()
          .execute(
              () -> {
                peer.send((peer.equals(a) ? b : a).address(), (byte) 1);
                dialling.countDown();
                Uninterruptibles.awaitUninterruptibly(freed);
              });
    }
    dialling.await();
    assertThat(a.frames.poll(2500, MILLISECONDS)).isNull();
    freed.countDown();

    for (int round = 0; round < 3; round++) {
      assertThat(List.of(a.frames.take(), b.frames.take())).hasSize(2);
      a.send(b.address(), (byte) 2);
      b.send(a.address(), (byte) 2);
    }
    assertThat(a.losses.poll(500, MILLISECONDS)).isNull();
    assertThat(b.losses).isEmpty();
  }

  @Test
  void aRestartedPeerIsReportedLostAndReachedAgain() throws Exception {
    Peer a = start("one", freeAddress("127.0.0.1"));
    Peer b = start("one", freeAddress("127.0.0.1"));
    a.send(b.address(), (byte) 1);
    b.frames.take();
    b.close();
    assertThat(a.losses.take()).isEqualTo(b.address());

    Peer again = start("one", b.address());
    a.send(b.address(), (byte) 2);
    assertThat(again.frames.take()).containsExactly(2);
  }

  @Test
  void aNodeOfAnotherClusterIsRefused() throws Exception {
    Peer a = start("one", freeAddress("127.0.0.1"));
    Peer stranger = start("two", freeAddress("127.0.0.1"));
    stranger.send(a.address(), (byte) 1);
    assertThat(stranger.losses.take()).isEqualTo(a.address());
    assertThat(a.frames).isEmpty();
  }

  @Test
  void aFolderOfAnotherClusterIsRefusedWhateverItsCertificate() throws Exception {
    Peer a = start("one", freeAddress("127.0.0.1"));
    Peer foreign = start("one", freeAddress("127.0.0.1"));
    Peer empty = start("one", freeAddress("127.0.0.1"));
    a.cluster = 1;
    foreign.cluster = 2;

    foreign.send(a.address(), (byte) 1);
    assertThat(foreign.losses.take()).isEqualTo(a.address());
    empty.send(a.address(), (byte) 2);
    assertThat(a.frames.take()).containsExactly(2);
  }

  @Test
  void aRevivalEndsOpenConnectionsAndLetsOnlyRejoiningPass() throws Exception {
    Peer revived = start("one", freeAddress("127.0.0.1"));
    Peer lost = start("one", freeAddress("127.0.0.1"));
    revived.cluster = 1;
    lost.cluster = 1;
    lost.send(revived.address(), (byte) 1);
    assertThat(revived.frames.take()).containsExactly(1);

    revived.revival = 7;
    lost.send(revived.address(), (byte) 2);
    assertThat(lost.losses.take()).isEqualTo(revived.address());
    lost.send(revived.address(), (byte) 3);
    assertThat(revived.turnedAway.take()).isEqualTo(lost.address());

    revived.transport.network(Traffic.REJOIN).listen(revived);
    lost.transport.network(Traffic.REJOIN).send(revived.address(), new byte[] {4});
    assertThat(revived.frames.take()).containsExactly(4);
  }

  @Test
  void aRetiredKeyNeitherSendsNorReceivesButIsToldSo() throws Exception {
    Path key = issue("one");
    Peer retired = start(key, freeAddress("127.0.0.1"));
    Peer member = start("one", freeAddress("127.0.0.1"));
    Peer impostor = start(key, freeAddress("127.0.0.1"));
    retired.send(member.address(), (byte) 1);
    assertThat(member.frames.take()).containsExactly(1);

    member.retiredKey = Certificates.numberOf(Certificates.certificate(key));

    retired.send(member.address(), (byte) 2);
    assertThat(retired.losses.take()).isEqualTo(member.address());
    impostor.send(member.address(), (byte) 3);
    assertThat(member.turnedAway.take()).isEqualTo(impostor.address());
    do {
      member.send(impostor.address(), (byte) 4);
    } while (!impostor.address().equals(member.losses.poll(1, SECONDS)));
    impostor.transport.network(Traffic.REJOIN).listen(impostor);
    member.transport.network(Traffic.REJOIN).send(impostor.address(), new byte[] {5});
    assertThat(impostor.frames.take()).containsExactly(5);
    assertThat(member.frames).isEmpty();
  }

  @Test
  void aKeyThatIsTakenBackGetsFramesThoughItWasDialledMeanwhile() throws Exception {
    Path key = issue("one");
    Peer returning = start(key, freeAddress("127.0.0.1"));
    Peer member = start("one", freeAddress("127.0.0.1"));
    member.retiredKey = Certificates.numberOf(Certificates.certificate(key));
    member.send(returning.address(), (byte) 1);
    member.metRetiredKey.await();
    member.loops.forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());

    member.retiredKey = -1;

    byte[] heard = null;
    for (int tries = 0; heard == null && tries < 200; tries++) {
      member.send(returning.address(), (byte) 2);
      heard = returning.frames.poll(100, MILLISECONDS);
    }
    assertThat(heard).containsExactly(2);
  }

  @Test
  void aNodeThatTrustsUsButHasAForeignCertificateIsRefused() throws Exception {
    Peer a = start("one", freeAddress("127.0.0.1"));
    Path foreign = issue("two");
    Files.write(
        foreign.resolve(Certificates.AUTHORITY),
        Files.readAllBytes(folder.resolve("one").resolve(Certificates.AUTHORITY)));
    Peer stranger = start(foreign, freeAddress("127.0.0.1"));
    stranger.send(a.address(), (byte) 1);
    assertThat(stranger.losses.take()).isEqualTo(a.address());
    assertThat(a.frames).isEmpty();
  }

  @Test
  void dialsFromItsOwnAddressAndBoundsWhatWaitsForAMutePeer() throws Exception {
    Peer a = start("one", freeAddress("127.0.0.7"));
    try (ServerSocket mute = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      String address = "127.0.0.1:" + mute.getLocalPort();
      a.send(address, (byte) 1);
      try (Socket accepted = mute.accept()) {
        assertThat(accepted.getInetAddress().getHostAddress()).isEqualTo("127.0.0.7");
        byte[] large = new byte[1 << 20];
        for (int i = 0; i < 300; i++) {
          a.send(address, large);
        }
        assertThat(a.losses.poll(5, SECONDS)).isEqualTo(address);
      }
    }
  }

  @Test
  void silentConnectionsMakeWayForPeersAndNeverCutOneOff() throws Exception {
    int room = 4;
    Peer a = start(issue("one"), freeAddress("127.0.0.1"), LANES, room);
    Peer early = start("one", freeAddress("127.0.0.1"));
    early.send(a.address(), (byte) 1);
    assertThat(a.frames.take()).containsExactly(1);

    int port = HostAndPort.fromString(a.address()).getPort();
    List<SocketChannel> silent = new ArrayList<>();
    for (int i = 0; i < 5 * room; i++) {
      silent.add(SocketChannel.open(new InetSocketAddress("127.0.0.1", port)));
      silent.getLast().configureBlocking(false);
    }
    int open;
    do {
      Thread.sleep(10);
      open = 0;
      for (SocketChannel socket : silent) {
        open += socket.read(ByteBuffer.allocate(1)) < 0 ? 0 : 1;
      }
    } while (open > room);
    // The handshakes' timeout would have left none.
    assertThat(open).isEqualTo(room);

    start("one", freeAddress("127.0.0.1")).send(a.address(), (byte) 2);
    assertThat(a.frames.take()).containsExactly(2);
    assertThat(early.losses).isEmpty();
    for (SocketChannel socket : silent) {
      socket.close();
    }
  }

  @Test
  void oneFrameLargerThanTheQueueDoesNotCrowdOutTheNext() {
    SendQueue outbox = new SendQueue(new HeapBudget(1 << 30), 100);

    assertThat(outbox.offer(new byte[1000])).isTrue();
    assertThat(outbox.offer(new byte[200])).isTrue();
    assertThat(outbox.offer(new byte[1])).isFalse();
  }

  @Test
  void whatWaitsForManySlowPeersStaysWithinTheBudgetAndIsGivenBack() {
    HeapBudget budget = new HeapBudget(64 << 20);
    List<SendQueue> outboxes =
        Stream.generate(() -> new SendQueue(budget, 8 << 20)).limit(20).toList();
    byte[] frame = new byte[100_000];
    long queued = 0;
    for (int round = 0; round < 200; round++) {
      for (SendQueue outbox : outboxes) {
        queued += outbox.offer(frame) ? frame.length : 0;
      }
    }
    assertThat(queued).isBetween(44L << 20, 48L << 20);

    outboxes.getFirst().fill(ByteBuffer.allocate(8 << 20));
    outboxes.stream().skip(1).forEach(SendQueue::close);
    assertThat(budget.heldBytes()).isZero();
  }

  @Test
  void anUnknownWireVersionIsRefused() {
    ByteBuffer hello = ByteBuffer.allocate(100);
    new Hello(Traffic.LOG, 0, 0, 0, "a:1").write(hello);
    hello.array()[Integer.BYTES + 1]++;
    assertThatThrownBy(() -> Hello.read(hello.flip()))
        .isInstanceOf(ProtocolException.class)
        .hasMessageContaining("wire version " + (Hello.WIRE_VERSION + 1));
  }

  @Test
  void onlyTheOwnerMayReadKeys() throws IOException {
    Path node = issue("one");
    Path authorityKey = folder.resolve("one").resolve(Certificates.AUTHORITY_KEY);
    for (Path key : List.of(node.resolve(Certificates.NODE_KEY), authorityKey)) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
          .isEqualTo("rw-------");
    }
  }

  private Path issue(String cluster) throws IOException {
    return issue(folder, cluster);
  }

  static Path issue(Path folder, String cluster) throws IOException {
    Path authority = folder.resolve(cluster);
    if (!Files.exists(authority)) {
      Certificates.createAuthority(authority);
    }
    Path node = Files.createTempDirectory(folder, "node");
    Certificates.issue(authority, node);
    return node;
  }

  private Peer start(String cluster, String address) throws IOException {
    return start(issue(cluster), address);
  }

  private Peer start(Path certificates, String address) throws IOException {
    return start(certificates, address, LANES, HANDSHAKES_MAX);
  }

  private Peer start(Path certificates, String address, int lanes, int handshakesMax)
      throws IOException {
    peers.add(new Peer(address, certificates, lanes, handshakesMax));
    peers.getLast().open();
    return peers.getLast();
  }

  /**
   * The kernel ends a silent connection by the wall clock, so also when a busy machine holds up the
   * receiver. This peer's connections outlast that, and {@link #nextFrame} applies the nodes'
   * limit.
   */
  private Peer startPatient() throws IOException {
    peers.add(new Peer(freeAddress("127.0.0.1"), issue("one"), LANES, HANDSHAKES_MAX, 60_000));
    peers.getLast().open();
    return peers.getLast();
  }

  /** The kernel asks only for some bytes in this time, and this for a whole frame. */
  private byte[] nextFrame(Peer receiver) throws InterruptedException {
    clock = clock == null ? new FairTime() : clock;
    Duration before = clock.elapsed();
    byte[] frame = receiver.frames.take();
    assertThat(clock.elapsed().minus(before))
        .as("the wait for a frame of %s bytes", frame.length)
        .isLessThan(Duration.ofMillis(Sockets.SILENCE_MILLIS_MAX));
    return frame;
  }

  static String freeAddress(String host) throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getByName(host))) {
      return HostAndPort.fromParts(host, socket.getLocalPort()).toString();
    }
  }
}
