package org.branchgraph.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.branchgraph.server.EchoNode.LARGE_BYTES;
import static org.branchgraph.server.EchoNode.SLOW_TOKEN;
import static org.branchgraph.server.EchoNode.TOKEN;

import com.google.common.io.Closer;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ChannelCredentials;
import io.grpc.ClientInterceptors;
import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.branchgraph.api.Accepted;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Request;
import org.branchgraph.api.Requests;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.api.TransactionsGrpc;
import org.branchgraph.server.front.GrpcServer;
import org.branchgraph.server.front.Metrics;
import org.branchgraph.server.lane.Lanes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The front end over TLS, with a stand-in for the node behind it. */
@Timeout(60)
class GrpcServerTest {
  private static final String HOST = "127.0.0.1";

  private static final long HEAP_BYTES = 1 << 30;

  private static final int STREAMS_MAX = 4096;
  private static final int STREAMS_PER_CONNECTION = 1024;
  private static final int FEW_CONNECTIONS = 8;

  /** Eight batches are read ahead, and their replies fill the budget. */
  private static final int REPLY_BYTES = 40 << 20;

  private final Lanes lanes = new Lanes(3, 1);
  private final List<ManagedChannel> channels = new ArrayList<>();
  private Path host;
  private ChannelCredentials trust;
  private EchoNode node;
  private GrpcServer server;
  private ManagedChannel channel;

  GrpcServerTest() throws IOException {}

  @BeforeEach
  void start(@TempDir Path dir) throws IOException {
    host = Credentials.issue(dir, List.of(Address.parse(HOST))).getFirst();
    lanes.start();
    trust =
        TlsChannelCredentials.newBuilder().trustManager(host.resolve("ca.pem").toFile()).build();
    serve(HEAP_BYTES);
  }

  private void serve(long heapBytes) throws IOException {
    if (server != null) {
      server.disconnect();
    }
    node = new EchoNode(heapBytes, false);
    server =
        new GrpcServer(
            new InetSocketAddress(HOST, 0),
            Credentials.identity(host),
            List.of(node.frontend(lanes.all().getFirst())),
            new Metrics(),
            node.heap);
    channel = connect();
  }

  @AfterEach
  void stop() {
    channels.forEach(ManagedChannel::shutdownNow);
    server.disconnect();
    lanes.close();
  }

  @Test
  void answersAUnaryCallOrNamesItsErrorHoweverLong() {
    assertThat(retire(with(TOKEN), "")).isNotNull();
    Throwable error = catchThrowable(() -> retire(with(TOKEN), "水".repeat(10_000)));
    assertThat(Status.fromThrowable(error).getDescription()).startsWith("no node 水");
    assertThat(Status.trailersFromThrowable(error).get(key("branchgraph-error")))
        .isEqualTo("NOT_FOUND");
  }

  @Test
  void takesNothingThatWouldBeTooDeepToParseInsideAnotherMessage() {
    var nested = UnknownFieldSet.getDefaultInstance();
    for (int depth = 0; depth < 96; depth++) {
      var group = UnknownFieldSet.Field.newBuilder().addGroup(nested).build();
      nested = UnknownFieldSet.newBuilder().addField(100, group).build();
    }
    RetireRequest deep = RetireRequest.newBuilder().setUnknownFields(nested).build();

    assertThatThrownBy(() -> ClusterGrpc.newBlockingStub(with(TOKEN)).retireNode(deep))
        .isInstanceOf(StatusRuntimeException.class);
    assertThat(retire(with(TOKEN), "")).isNotNull();
  }

  @Test
  void deniesAMissingOrWrongToken() {
    for (Channel stranger : List.of(channel, with("guess"))) {
      assertThatThrownBy(() -> retire(stranger, "")).hasMessageContaining("PERMISSION_DENIED");
      assertThatThrownBy(() -> TransactionsGrpc.newBlockingV2Stub(stranger).session().read())
          .hasMessageContaining("PERMISSION_DENIED");
    }
  }

  @Test
  void servesNothingInTheClear() {
    var credentials = InsecureChannelCredentials.create();
    ManagedChannel clear =
        Grpc.newChannelBuilderForAddress(HOST, server.port(), credentials).build();
    assertThatThrownBy(() -> retire(clear, "")).hasMessageContaining("UNAVAILABLE");
    clear.shutdownNow();
  }

  @Test
  void carriesASessionInOrderAndClosesItWithTheClient() throws Exception {
    var session = TransactionsGrpc.newBlockingV2Stub(with(TOKEN)).session();
    for (int id = 0; id < 100; id++) {
      session.write(Requests.newBuilder().addRequests(Request.newBuilder().setId(id)).build());
    }
    for (int id = 0; id < 100; id++) {
      assertThat(session.read().getReplies(0).getId()).isEqualTo(id);
    }
    session.cancel("done", null);
    assertThat(node.streamClosed.tryAcquire(30, SECONDS)).isTrue();
  }

  @Test
  void closesASessionWhoseMessageCannotBeParsed() throws Exception {
    var garbling = new Garbling();
    var method = TransactionsGrpc.getSessionMethod().toBuilder(garbling, garbling).build();
    var session = ClientCalls.blockingBidiStreamingCall(with(TOKEN), method, CallOptions.DEFAULT);
    session.write("");
    assertThatThrownBy(session::read).isInstanceOf(StatusException.class);
    assertThat(node.streamClosed.tryAcquire(30, SECONDS)).isTrue();
  }

  @Test
  void aMessageOverTheLimitEndsOnlyItsOwnCall() throws Exception {
    var session = TransactionsGrpc.newBlockingV2Stub(with(TOKEN)).session();
    session.write(askingFor(0));
    session.read();
    var departures = new AtomicInteger();
    channel.notifyWhenStateChanged(ConnectivityState.READY, departures::incrementAndGet);

    String huge = "x".repeat(2 * LARGE_BYTES);
    for (int i = 0; i < 5; i++) {
      assertThatThrownBy(() -> retire(with(TOKEN), huge)).hasMessageContaining("EXHAUSTED");
      session.write(askingFor(0));
      assertThat(session.read().getRepliesCount()).isOne();
    }
    assertThat(departures).hasValue(0);
  }

  @Test
  void refusesALargeMessageWhileOthersFillTheNodeButServesSmallOnes() throws Exception {
    var first = sessionWithALargeRequest();
    var second = sessionWithALargeRequest();
    node.largeReceived.acquire(2);

    var refused = sessionWithALargeRequest();
    assertThatThrownBy(refused::read).hasMessageContaining("UNAVAILABLE: other requests fill");
    String large = "x".repeat(LARGE_BYTES);
    assertThatThrownBy(() -> retire(with(TOKEN), large)).hasMessageContaining("UNAVAILABLE");
    var zipping = ClusterGrpc.newBlockingStub(with(TOKEN)).withCompression("gzip");
    assertThatThrownBy(() -> zipping.retireNode(RetireRequest.newBuilder().setNode(large).build()))
        .hasMessageContaining("UNAVAILABLE");
    assertThat(retire(with(TOKEN), "")).isNotNull();
    second.write(Requests.newBuilder().addRequests(Request.newBuilder().setId(7)).build());
    assertThat(second.read().getReplies(0).getId()).isEqualTo(7);

    lanes.all().getFirst().execute(() -> node.heldBack.forEach(Runnable::run));
    assertThat(first.read().getRepliesCount()).isOne();
    assertThatThrownBy(() -> retire(with(TOKEN), large)).hasMessageContaining("NOT_FOUND");
  }

  @Test
  void aSessionThatEndsGivesBackWhatItsRequestsHeld() throws Exception {
    for (int round = 0; round < 4; round++) {
      var session = sessionWithALargeRequest();
      node.largeReceived.acquire();
      session.cancel("done", null);
      node.streamClosed.acquire();
    }
    assertThat(lanes.all().getFirst().submit(node.heldBack::size).get()).isEqualTo(4);
  }

  @Test
  void reportsHealthToAnyone() {
    var health = HealthGrpc.newBlockingStub(channel);
    var request = HealthCheckRequest.getDefaultInstance();
    assertThat(health.check(request).getStatus()).isEqualTo(ServingStatus.NOT_SERVING);
    server.setServing(true);
    assertThat(health.check(request).getStatus()).isEqualTo(ServingStatus.SERVING);
  }

  @Test
  void aHealthCheckCannotBeLarge() {
    var health = HealthGrpc.newBlockingStub(channel);
    for (int bytes : List.of(2000, LARGE_BYTES)) {
      var request = HealthCheckRequest.newBuilder().setService("x".repeat(bytes)).build();
      assertThatThrownBy(() -> health.check(request)).hasMessageContaining("CANCELLED");
    }
    assertThatThrownBy(() -> health.withCompression("gzip").check(naming("x".repeat(500_000))))
        .isInstanceOf(StatusRuntimeException.class)
        .message()
        .hasSizeLessThan(1000);
    assertThat(health.check(naming("")).getStatus()).isEqualTo(ServingStatus.NOT_SERVING);
  }

  @Test
  void aCompressedWatchOfTheHealthCountsWithItsPlainSize() throws Exception {
    var health = HealthGrpc.newBlockingV2Stub(channel).withCompression("gzip");
    assertThatThrownBy(() -> health.watch(naming("x".repeat(500_000))).read())
        .hasMessageContaining("CANCELLED");
    assertThat(health.watch(naming("")).read().getStatus()).isEqualTo(ServingStatus.NOT_SERVING);
  }

  @Test
  void aMessageCountsByTheObjectsThatItWouldBecome() throws Exception {
    serve(HEAP_BYTES / 4);
    for (String compression : List.of("identity", "gzip")) {
      var stub = TransactionsGrpc.newBlockingV2Stub(with(TOKEN)).withCompression(compression);
      var session = stub.session();
      session.write(emptyRequests(500_000));
      assertThat(session.read().getRepliesCount()).isOne();
      session.write(emptyRequests(4_000_000));
      assertThatThrownBy(session::read)
          .hasMessageContaining("INVALID_ARGUMENT: this needs more than the 160 MiB");
    }
  }

  @Test
  void whatArrivesWhileTokensAreCheckedIsBounded() throws Exception {
    var stranger = TransactionsGrpc.newBlockingV2Stub(with(SLOW_TOKEN, connect()));
    var request = Request.newBuilder();
    request.getGetBuilder().addIds("x".repeat(3 << 20));
    var first = stranger.session();
    first.write(askingFor(0));
    // Together they pass the sixteenth of the heap that strangers have.
    for (int i = 0; i < 24; i++) {
      stranger.session().write(Requests.newBuilder().addRequests(request).build());
    }
    assertThatThrownBy(first::read).hasMessageContaining("UNAVAILABLE");
    assertThat(retire(with(TOKEN), "")).isNotNull();
  }

  @Test
  void watchersOfTheHealthAreBoundedApartFromClients() throws Exception {
    var health = HealthGrpc.newBlockingV2Stub(connect());
    for (int i = 0; i < STREAMS_PER_CONNECTION; i++) {
      health.watch(naming("")).read();
    }
    assertThatThrownBy(() -> HealthGrpc.newBlockingStub(channel).check(naming("")))
        .hasMessageContaining("too many streams");
    assertThat(retire(with(TOKEN), "")).isNotNull();
  }

  @Test
  void refusesStreamsBeyondItsNumberUntilSomeHaveEnded() throws Exception {
    for (int open = 0; open < STREAMS_MAX; open += STREAMS_PER_CONNECTION) {
      var stub = TransactionsGrpc.newBlockingV2Stub(with(TOKEN, connect()));
      for (int i = 0; i < STREAMS_PER_CONNECTION; i++) {
        var session = stub.session();
        session.write(askingFor(0));
        session.read();
      }
    }
    assertRefused(() -> retire(with(TOKEN), ""), "this node has too many streams");

    channels.getLast().shutdownNow();
    node.streamClosed.acquire(STREAMS_PER_CONNECTION);
    assertThat(retire(with(TOKEN), "")).isNotNull();
  }

  @Test
  void refusesCallsOnConnectionsBeyondItsNumberUntilOneHasClosed() throws Exception {
    serve(HEAP_BYTES / STREAMS_MAX * FEW_CONNECTIONS);
    List<ManagedChannel> admitted = Stream.generate(this::connect).limit(FEW_CONNECTIONS).toList();
    admitted.forEach(each -> retire(with(TOKEN, each), ""));

    var stub = TransactionsGrpc.newBlockingV2Stub(with(TOKEN));
    assertRefused(() -> retire(with(TOKEN), ""), "this node has its limit of 8 connections");
    assertRefused(() -> stub.session().read(), "this node has its limit of 8 connections");
    assertThat(HealthGrpc.newBlockingStub(channel).check(naming(""))).isNotNull();
    assertThat(retire(with(TOKEN, admitted.getFirst()), "")).isNotNull();

    admitted.getLast().shutdownNow();
    while (catchThrowable(() -> retire(with(TOKEN), "")) != null) {
      Thread.sleep(10);
    }
  }

  @Test
  void connectionsWithoutAGoodTokenMakeWayAndCutNoClientOff() throws Exception {
    serve(HEAP_BYTES / STREAMS_MAX * FEW_CONNECTIONS);
    var session = TransactionsGrpc.newBlockingV2Stub(with(TOKEN)).session();
    session.write(askingFor(0));
    session.read();
    ManagedChannel denied = connect();
    assertThatThrownBy(() -> retire(with("guess", denied), "")).hasMessageContaining("DENIED");
    var watch = HealthGrpc.newBlockingV2Stub(denied).watch(naming(""));
    watch.read();

    try (Closer closer = Closer.create()) {
      for (int i = 0; i < 3 * FEW_CONNECTIONS; i++) {
        closer.register(new Socket(HOST, server.port()));
      }
      assertThatThrownBy(watch::read).hasMessageContaining("UNAVAILABLE");
      assertThat(retire(with(TOKEN, connect()), "")).isNotNull();
    }
    session.write(askingFor(0));
    assertThat(session.read().getRepliesCount()).isOne();
  }

  @Test
  void dropsTheRepliesOfTheClientThatHasBeenBehindForLongest() throws Exception {
    var stub = TransactionsGrpc.newBlockingV2Stub(with(TOKEN));
    var deaf = stub.session();
    for (int i = 0; i < 8; i++) {
      deaf.write(askingFor(REPLY_BYTES));
    }

    var reading = stub.session();
    while (node.streamClosed.availablePermits() == 0) {
      reading.write(askingFor(REPLY_BYTES));
      assertThat(reading.read().getSerializedSize()).isGreaterThan(REPLY_BYTES);
    }
    reading.write(askingFor(0));
    assertThat(reading.read().getRepliesCount()).isOne();
    assertThatThrownBy(
            () -> {
              while (true) {
                deaf.read();
              }
            })
        .hasMessageContaining("CANCELLED");
  }

  /** The trailer is how a client knows that nothing was done. */
  private static void assertRefused(ThrowingCallable call, String reason) {
    Throwable error = catchThrowable(call);
    assertThat(error).hasMessageContaining("UNAVAILABLE: " + reason);
    assertThat(Status.trailersFromThrowable(error).get(key("branchgraph-error")))
        .isEqualTo("UNAVAILABLE");
  }

  private static Requests emptyRequests(int count) {
    return Requests.newBuilder()
        .addAllRequests(Collections.nCopies(count, Request.getDefaultInstance()))
        .build();
  }

  private static HealthCheckRequest naming(String service) {
    return HealthCheckRequest.newBuilder().setService(service).build();
  }

  private static Requests askingFor(int replyBytes) {
    return Requests.newBuilder()
        .addRequests(Request.newBuilder().setTimeoutMillis(replyBytes))
        .build();
  }

  private BlockingClientCall<Requests, Replies> sessionWithALargeRequest() throws Exception {
    var session = TransactionsGrpc.newBlockingV2Stub(with(TOKEN)).session();
    var request = Request.newBuilder().setId(1);
    request.getGetBuilder().addIds("x".repeat(LARGE_BYTES));
    session.write(Requests.newBuilder().addRequests(request).build());
    return session;
  }

  private static Accepted retire(Channel via, String node) {
    return ClusterGrpc.newBlockingStub(via)
        .retireNode(RetireRequest.newBuilder().setNode(node).build());
  }

  private ManagedChannel connect() {
    channels.add(
        Grpc.newChannelBuilderForAddress(HOST, server.port(), trust)
            .maxInboundMessageSize(2 * REPLY_BYTES)
            .build());
    return channels.getLast();
  }

  private Channel with(String token) {
    return with(token, channel);
  }

  private static Channel with(String token, Channel via) {
    Metadata headers = new Metadata();
    headers.put(key("authorization"), "Bearer " + token);
    return ClientInterceptors.intercept(via, MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  private static Metadata.Key<String> key(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }

  private static final class Garbling implements MethodDescriptor.Marshaller<String> {
    @Override
    public InputStream stream(String ignored) {
      return new ByteArrayInputStream(new byte[] {-1, -1, -1});
    }

    @Override
    public String parse(InputStream ignored) {
      return "";
    }
  }
}
