package org.branchgraph.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.MetadataUtils;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.branchgraph.api.CallHeaders;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.OpenSession;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.Requests;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.api.SessionFrames;
import org.branchgraph.server.front.GrpcServer;
import org.branchgraph.server.front.Metrics;
import org.branchgraph.server.lane.Lanes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions as frames on a socket, with a stand-in for the node behind them. */
@Timeout(120)
class SessionSocketTest {
  private static final String HOST = "127.0.0.1";
  private static final OpenSession OPENING =
      OpenSession.newBuilder().setToken(EchoNode.TOKEN).build();
  private static final long HEAP_BYTES = 1 << 30;
  private static final int HEAP_BYTES_PER_CONNECTION = 256 << 10;

  private final Lanes lanes = new Lanes(3, 1);
  private final Closer sockets = Closer.create();
  private Path host;
  private Path authority;
  private EchoNode node;
  private GrpcServer server;

  SessionSocketTest() throws IOException {}

  @BeforeEach
  void start(@TempDir Path dir) throws IOException {
    host = Credentials.issue(dir, List.of(Address.parse(HOST))).getFirst();
    lanes.start();
    serve(HEAP_BYTES, true);
  }

  @AfterEach
  void stop() throws IOException {
    sockets.close();
    server.disconnect();
    lanes.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void framesMayBeCutAnywhere(boolean tls) throws Exception {
    serve(HEAP_BYTES, tls);
    FramedSocket session = open(OPENING);
    Random random = new Random(1);
    var stream = new ByteArrayOutputStream();
    for (int id = 0; id < 200; id++) {
      stream.write(
          FramedSocket.framed(
              request(id, random.nextInt(1 << random.nextInt(19)), id).toByteArray()));
    }
    for (var bytes = new ByteArrayInputStream(stream.toByteArray()); bytes.available() > 0; ) {
      session.write(bytes.readNBytes(1 + random.nextInt(1 << random.nextInt(13))));
    }

    for (int id = 0; id < 200; id++) {
      Reply reply = session.receive().getReplies(0);
      assertThat(reply.getId()).isEqualTo(id);
      assertThat(reply.getBetterNode()).hasSize(id);
    }
    session.close();
    node.streamClosed.acquire();
  }

  @Test
  void aSessionMovesToTheLaneThatItAsksForAndThenNeedsNoOther() throws Exception {
    OpenSession onThird = OPENING.toBuilder().setLane(3).build();
    List<FramedSocket> sessions = List.of(open(onThird), open(onThird), open(onThird));
    CompletableFuture<Void> freed = new CompletableFuture<>();
    lanes.all().subList(0, 2).forEach(other -> other.execute(freed::join));
    try {
      for (FramedSocket session : sessions) {
        assertServed(session);
      }
    } finally {
      freed.complete(null);
    }
  }

  @Test
  void aBadTokenIsDeniedAndARevokedOneEndsTheSession() throws Exception {
    FramedSocket stranger = connect();
    stranger.send(OpenSession.newBuilder().setToken("guess").build());
    assertEnds(stranger, ErrorCode.DENIED, "unknown token");

    FramedSocket session = open(OPENING);
    node.revokeToken();
    assertEnds(session, ErrorCode.DENIED, "revoked");
    session.send(request(1, 0, 0));
    assertThatThrownBy(session::receive).isInstanceOf(IOException.class);
    assertThat(node.batches).hasValue(0);
  }

  @Test
  void aNodeWithTlsServesNothingInTheClear() throws Exception {
    authority = null;
    assertThatThrownBy(() -> open(OPENING)).isInstanceOf(IOException.class);
  }

  @Test
  void eachKindOfBadFrameGetsItsReason() throws Exception {
    FramedSocket early = connect();
    early.write(Bytes.concat(FramedSocket.framed(OPENING.toByteArray()), new byte[4]));
    assertEnds(early, ErrorCode.INVALID_ARGUMENT, "wait for the node's greeting");

    FramedSocket wordy = connect();
    wordy.send(OPENING.toBuilder().setPinger("x".repeat(9000)).build());
    assertEnds(wordy, ErrorCode.INVALID_ARGUMENT, "over the limit of 8192");

    for (int length : List.of(SessionFrames.REQUESTS_BYTES_MAX + 1, -1)) {
      FramedSocket session = open(OPENING);
      session.write(Ints.toByteArray(length));
      assertEnds(session, ErrorCode.INVALID_ARGUMENT, "over the limit");
    }
    FramedSocket garbled = open(OPENING);
    garbled.write(FramedSocket.framed(new byte[] {-1, -1, -1}));
    assertThat(garbled.receive().getEnd().getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void garbledStreamsHarmNoOtherSessionAndLeaveNothingBehind(boolean tls) throws Exception {
    serve(HEAP_BYTES, tls);
    FramedSocket bystander = open(OPENING);
    Random random = new Random(2);
    int opened = 0;
    for (int round = 0; round < 300; round++) {
      byte[] frame =
          FramedSocket.framed(
              request(round, random.nextInt(1 << random.nextInt(15)), 0).toByteArray());
      boolean opens = round % 3 > 0;
      opened += opens ? 1 : 0;
      try (FramedSocket socket = opens ? open(OPENING) : connect();
          Socket bare = new Socket(HOST, server.port())) {
        socket.write(
            garble(
                opens ? Bytes.concat(frame, frame) : FramedSocket.framed(OPENING.toByteArray()),
                random));
        bare.getOutputStream()
            .write(garble(Bytes.concat(SessionFrames.PREFACE.toByteArray(), frame), random));
        assertServed(bystander);
      }
    }
    node.streamClosed.acquire(opened);
    while (node.heap.heldBytes() > 0) {
      Thread.sleep(10);
    }
  }

  /** Changes a few bytes, mostly early ones, and may cut off the end. */
  private static byte[] garble(byte[] bytes, Random random) {
    for (int changes = random.nextInt(4); changes > 0; changes--) {
      bytes[random.nextInt(Math.min(bytes.length, 1 << random.nextInt(2, 8)))] =
          (byte) random.nextInt();
    }
    return random.nextInt(4) > 0 ? bytes : Arrays.copyOf(bytes, random.nextInt(bytes.length));
  }

  @Test
  void aLengthThatNoBytesFollowHoldsLittleMemory() throws Exception {
    FramedSocket session = open(OPENING);
    byte[] promise = Arrays.copyOf(Ints.toByteArray(SessionFrames.REQUESTS_BYTES_MAX), 100);
    session.write(Bytes.concat(new byte[4], promise));
    session.receive();
    assertThat(node.heap.heldBytes()).isBetween(1L, 128L << 10);
  }

  @Test
  void aFrameThatStopsArrivingGivesItsMemoryBackAfterAMinute() throws Exception {
    FramedSocket paused = open(OPENING);

    paused.write(Arrays.copyOf(Ints.toByteArray(16 << 20), 8 << 20));

    assertThat(node.streamClosed.tryAcquire(100, TimeUnit.SECONDS)).isTrue();
    assertEnds(paused, ErrorCode.UNAVAILABLE, "stopped arriving");
    assertThat(node.heap.heldBytes()).isZero();
  }

  @Test
  void refusesALargeFrameWhileOthersFillTheNodeButServesSmallOnes() throws Exception {
    Requests large = request(1, EchoNode.LARGE_BYTES, 0);
    List<FramedSocket> first = List.of(open(OPENING), open(OPENING));
    for (FramedSocket session : first) {
      session.send(large);
      node.largeReceived.acquire();
    }

    FramedSocket third = open(OPENING);
    third.send(large);
    assertEnds(third, ErrorCode.UNAVAILABLE, "other requests fill");
    assertServed(first.getFirst());
  }

  @Test
  void aFrameCountsByTheObjectsThatItWouldBecome() throws Exception {
    serve(HEAP_BYTES / 4, true);
    FramedSocket session = open(OPENING);
    session.send(
        Requests.newBuilder()
            .addAllRequests(Collections.nCopies(4_000_000, Request.getDefaultInstance()))
            .build());
    assertEnds(session, ErrorCode.INVALID_ARGUMENT, "this needs more than the 160 MiB");
  }

  @Test
  void aClientThatTakesNoRepliesIsNotReadUntilItDoes() throws Exception {
    OpenSession onFirst = OPENING.toBuilder().setLane(1).build();
    FramedSocket deaf = open(onFirst);
    FramedSocket other = open(onFirst);
    deaf.send(request(1, 0, 40 << 20));
    while (node.heap.heldBytes() < 40 << 20) {
      Thread.sleep(10);
    }
    deaf.send(request(2, 0, 0));
    assertServed(other);
    assertServed(other);
    assertThat(node.batches).hasValue(3);

    assertThat(deaf.receive().getReplies(0).getId()).isOne();
    assertThat(deaf.receive().getReplies(0).getId()).isEqualTo(2);
  }

  @Test
  void dropsTheRepliesOfAClientThatIsBehindWhenMemoryIsShort() throws Exception {
    FramedSocket deaf = open(OPENING);
    deaf.send(request(1, 0, 40 << 20));
    while (!node.streamClosed.tryAcquire(100, TimeUnit.MILLISECONDS)) {
      node.heap.shortage();
    }
    assertThatThrownBy(deaf::receive).isInstanceOf(IOException.class);
    assertThat(node.heap.heldBytes()).isZero();
  }

  @Test
  void refusesSessionsBeyondItsNumberUntilOneHasClosed() throws Exception {
    serve(2 * HEAP_BYTES_PER_CONNECTION, true);
    FramedSocket first = open(OPENING);
    open(OPENING);
    FramedSocket third = connect();
    third.send(OPENING);
    assertEnds(third, ErrorCode.UNAVAILABLE, "its limit of 2 connections");

    first.close();
    node.streamClosed.acquire();
    assertServed(open(OPENING));
  }

  @Test
  void whatArrivesOnThePingersConnectionRenewsTheSessionsThatNameIt() throws Exception {
    open(OPENING.toBuilder().setLane(1).setPinger("another").build());
    open(OPENING.toBuilder().setLane(1).setPinger("mine").build());
    var trust = TlsChannelCredentials.newBuilder().trustManager(authority.toFile()).build();
    ManagedChannel channel = Grpc.newChannelBuilderForAddress(HOST, server.port(), trust).build();
    sockets.register(channel::shutdownNow);
    Metadata headers = new Metadata();
    headers.put(CallHeaders.AUTHORIZATION, "Bearer " + EchoNode.TOKEN);
    headers.put(CallHeaders.PINGS, "mine");
    ClusterGrpc.newBlockingStub(channel)
        .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
        .retireNode(RetireRequest.getDefaultInstance());

    node.renewed.acquire();
    assertThat(node.renewed.tryAcquire(1, TimeUnit.SECONDS)).isFalse();
  }

  @Test
  void aNodeThatStopsClosesItsSessions() throws Exception {
    FramedSocket session = open(OPENING);
    server.disconnect();
    assertThatThrownBy(session::receive).isInstanceOf(IOException.class);
  }

  private void serve(long heapBytes, boolean tls) throws IOException {
    if (server != null) {
      server.disconnect();
    }
    node = new EchoNode(heapBytes, true);
    authority = tls ? host.resolve("ca.pem") : null;
    server =
        new GrpcServer(
            new InetSocketAddress(HOST, 0),
            tls ? Credentials.identity(host) : null,
            lanes.all().stream().map(node::frontend).toList(),
            new Metrics(),
            node.heap);
  }

  private FramedSocket connect() throws IOException {
    return sockets.register(
        new FramedSocket(new InetSocketAddress(HOST, server.port()), authority));
  }

  private FramedSocket open(OpenSession opening) throws IOException {
    FramedSocket session = connect();
    session.send(opening);
    assertThat(session.receive().hasEnd()).isFalse();
    return session;
  }

  private static Requests request(int id, int bytes, int replyBytes) {
    var request = Request.newBuilder().setId(id).setTimeoutMillis(replyBytes);
    request.getGetBuilder().addIds("x".repeat(bytes));
    return Requests.newBuilder().addRequests(request).build();
  }

  private static void assertServed(FramedSocket session) throws IOException {
    session.send(request(7, 0, 0));
    assertThat(session.receive().getReplies(0).getId()).isEqualTo(7);
  }

  private static void assertEnds(FramedSocket session, ErrorCode code, String reason)
      throws IOException {
    Problem end = session.receive().getEnd();
    assertThat(end.getMessage()).contains(reason);
    assertThat(end.getCode()).isEqualTo(code);
  }
}
