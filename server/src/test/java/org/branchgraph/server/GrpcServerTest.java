package org.branchgraph.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.branchgraph.core.runtime.Failure.Kind.DENIED;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.TlsChannelCredentials;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.branchgraph.api.Accepted;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.Requests;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.api.TransactionsGrpc;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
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
  private static final String TOKEN = "secret";

  private final Lanes lanes = new Lanes(1, 1);
  private final CountDownLatch streamClosed = new CountDownLatch(1);
  private GrpcServer server;
  private ManagedChannel channel;

  @BeforeEach
  void start(@TempDir Path dir) throws IOException {
    Path host = Credentials.issue(dir, List.of(Address.parse(HOST))).getFirst();
    lanes.start();
    server =
        new GrpcServer(
            new InetSocketAddress(HOST, 0),
            Credentials.identity(host),
            List.of(new Echo()),
            new Metrics());
    var trust = TlsChannelCredentials.newBuilder().trustManager(host.resolve("ca.pem").toFile());
    channel = Grpc.newChannelBuilderForAddress(HOST, server.port(), trust.build()).build();
  }

  @AfterEach
  void stop() {
    channel.shutdownNow();
    server.close();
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
    assertThat(streamClosed.await(30, SECONDS)).isTrue();
  }

  @Test
  void closesASessionWhoseMessageCannotBeParsed() throws Exception {
    var garbling = new Garbling();
    var method = TransactionsGrpc.getSessionMethod().toBuilder(garbling, garbling).build();
    var session = ClientCalls.blockingBidiStreamingCall(with(TOKEN), method, CallOptions.DEFAULT);
    session.write("");
    assertThatThrownBy(session::read).isInstanceOf(StatusException.class);
    assertThat(streamClosed.await(30, SECONDS)).isTrue();
  }

  @Test
  void reportsHealthToAnyone() {
    var health = HealthGrpc.newBlockingStub(channel);
    var request = HealthCheckRequest.getDefaultInstance();
    assertThat(health.check(request).getStatus()).isEqualTo(ServingStatus.NOT_SERVING);
    server.setServing(true);
    assertThat(health.check(request).getStatus()).isEqualTo(ServingStatus.SERVING);
  }

  private static Accepted retire(Channel via, String node) {
    return ClusterGrpc.newBlockingStub(via)
        .retireNode(RetireRequest.newBuilder().setNode(node).build());
  }

  private Channel with(String token) {
    Metadata headers = new Metadata();
    headers.put(key("authorization"), "Bearer " + token);
    return ClientInterceptors.intercept(
        channel, MetadataUtils.newAttachHeadersInterceptor(headers));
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

  private final class Echo implements Frontend {
    @Override
    public boolean leads() {
      return false;
    }

    @Override
    public Lane lane() {
      return lanes.all().getFirst();
    }

    @Override
    public Collection<MethodDescriptor<?, ?>> methods() {
      return List.of(ClusterGrpc.getRetireNodeMethod());
    }

    @Override
    public Caller authenticate(String token, Deadline deadline) {
      if (!token.equals(TOKEN)) {
        throw DENIED.because("unknown token");
      }
      return Caller.SYSTEM;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <Q, R> R call(MethodDescriptor<Q, R> method, String token, Q request, Deadline limit) {
      String node = ((RetireRequest) request).getNode();
      if (!node.isEmpty()) {
        throw NOT_FOUND.because("no node " + node);
      }
      return (R) Accepted.getDefaultInstance();
    }

    @Override
    public Stream open(String token, Consumer<Replies> replies, Consumer<Failure> ended) {
      authenticate(token, lane().deadline(0));
      return new Stream() {
        @Override
        public void receive(Requests requests) {
          Reply.Builder reply = Reply.newBuilder().setId(requests.getRequests(0).getId());
          replies.accept(Replies.newBuilder().addReplies(reply).build());
        }

        @Override
        public void close() {
          streamClosed.countDown();
        }
      };
    }
  }
}
