package org.branchgraph.server.front;

import static io.grpc.ServerInterceptors.intercept;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.branchgraph.api.CallHeaders.LANE;

import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.grpc.InsecureServerCredentials;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCredentials;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.TlsServerCredentials;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.HealthStatusManager;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.branchgraph.api.SessionFrames;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.server.lane.Lanes;
import org.jspecify.annotations.Nullable;

/**
 * The client port. It serves sessions on sockets of their own, and by gRPC the session stream,
 * every unary call that the node has registered, and the health. Its connections live on the lanes'
 * event loops, and close with those.
 */
public final class GrpcServer {
  private static final int HEAP_BYTES_PER_STREAM = 2 * Outflow.SLACK_BYTES;
  private static final int HEALTH_STREAMS_MAX = 1024;
  private static final int WINDOW_BYTES = 4 << 20;
  private static final int STREAMS_PER_CONNECTION_MAX = 1024;

  /** A reset frees its stream's place at once, so those bound no rate. All may time out twice. */
  private static final int RESETS_PER_SECOND_MAX = 2 * STREAMS_PER_CONNECTION_MAX;

  private static final int UNARY_CALLS_MAX = 4096;

  private final List<Frontend> frontends;
  private final Metrics metrics;
  private final AtomicInteger unaryCalls = new AtomicInteger();
  private final Semaphore unaryPlaces = new Semaphore(UNARY_CALLS_MAX);
  private final HealthStatusManager health = new HealthStatusManager();
  private final Connections connections;
  private final Reception reception;
  private final Server server;

  /** Starts to listen, in the clear if there is no identity. */
  public GrpcServer(
      InetSocketAddress address,
      @Nullable TlsIdentity identity,
      List<Frontend> frontends,
      Metrics metrics,
      HeapBudget heap)
      throws IOException {
    this.frontends = frontends;
    this.metrics = metrics;
    long heapBytes = heap.heapBytes();
    List<EventLoop> loops =
        frontends.stream().map(frontend -> Lanes.loopOf(frontend.lane())).toList();
    Intake intake = new Intake(heap);
    Outflow outflow = new Outflow(heap);
    metrics.gauge("request_bytes", "Of the heap that clients' work has drawn", heap::heldBytes);
    metrics.gauge("reply_bytes", "Of replies that clients are behind with", outflow::heldBytes);
    int streamsMax = Ints.saturatedCast(heapBytes / HEAP_BYTES_PER_STREAM);
    Places streams = new Places(streamsMax);
    connections = new Connections(streamsMax);
    SslContext tls = identity == null ? null : identity.sessionContext();
    reception = new Reception(tls, frontends, connections, heap, outflow, metrics);
    metrics.gauge("connections", "Of clients, authenticated or not", connections::count);
    setServing(false);
    server =
        NettyServerBuilder.forAddress(address, credentials(identity))
            .channelFactory(this::newListener)
            .bossEventLoopGroup(loops.getFirst())
            .workerEventLoopGroup(new LoopGroup(loops))
            .withOption(ChannelOption.SO_REUSEADDR, true)
            // That of the peers' connections, which share these threads.
            .withChildOption(ChannelOption.ALLOCATOR, ByteBufAllocator.DEFAULT)
            .directExecutor()
            .flowControlWindow(WINDOW_BYTES)
            .maxInboundMessageSize(SessionFrames.REQUESTS_BYTES_MAX)
            .addStreamTracerFactory(intake)
            .addStreamTracerFactory(outflow)
            .maxConcurrentCallsPerConnection(STREAMS_PER_CONNECTION_MAX)
            .maxRstFramesPerWindow(RESETS_PER_SECOND_MAX, 1)
            // The kernel looks for dead clients.
            .keepAliveTime(Long.MAX_VALUE, SECONDS)
            .permitKeepAliveTime(1, SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .addServices(services().stream().map(each -> intercept(each, streams)).toList())
            .addService(intercept(health.getHealthService(), new Places(HEALTH_STREAMS_MAX)))
            .build();
    try {
      server.start();
    } catch (IOException e) {
      disconnect();
      String cause = Throwables.getRootCause(e).getMessage();
      throw new IOException("cannot listen for clients on " + address + ": " + cause, e);
    }
  }

  private ServerChannel newListener() {
    var listener = new EpollServerSocketChannel();
    listener.pipeline().addLast(reception);
    return listener;
  }

  /** The port that it listens on, which matters if it was asked for any. */
  public int port() {
    return server.getPort();
  }

  public void setServing(boolean serving) {
    health.setStatus(
        HealthStatusManager.SERVICE_NAME_ALL_SERVICES,
        serving ? ServingStatus.SERVING : ServingStatus.NOT_SERVING);
  }

  private static ServerCredentials credentials(@Nullable TlsIdentity identity) throws IOException {
    return identity == null
        ? InsecureServerCredentials.create()
        : TlsServerCredentials.newBuilder().keyManager(identity.keys()).build();
  }

  private List<ServerServiceDefinition> services() {
    List<ServerMethodDefinition<?, ?>> methods = new ArrayList<>();
    methods.add(ServerMethodDefinition.create(SessionCall.METHOD, this::session));
    frontends.getFirst().methods().forEach(method -> methods.add(unary(method)));

    Map<String, ServerServiceDefinition.Builder> byService = new LinkedHashMap<>();
    for (ServerMethodDefinition<?, ?> method : methods) {
      String service = method.getMethodDescriptor().getServiceName();
      byService.computeIfAbsent(service, ServerServiceDefinition::builder).addMethod(method);
    }
    return byService.values().stream().map(ServerServiceDefinition.Builder::build).toList();
  }

  private <Q, R> ServerMethodDefinition<Q, R> unary(MethodDescriptor<Q, R> method) {
    return ServerMethodDefinition.create(
        WeighingMarshaller.forRequestsOf(method),
        (call, headers) ->
            new UnaryCall<>(
                    method,
                    call,
                    headers,
                    connections.of(call),
                    frontends.get(Math.floorMod(unaryCalls.getAndIncrement(), frontends.size())),
                    unaryPlaces,
                    metrics)
                .start());
  }

  private SessionCall session(ServerCall<byte[], ByteString> call, Metadata headers) {
    Integer lane = Ints.tryParse(Objects.toString(headers.get(LANE), ""));
    Frontend frontend = reception.frontendOf(Objects.requireNonNullElse(lane, 0));
    return new SessionCall(call, headers, connections.of(call), frontend, metrics);
  }

  /** Stops listening, and cuts off the sessions and calls that are still under way. */
  public void disconnect() {
    server.shutdownNow();
  }
}
