package org.branchgraph.server.front;

import static io.grpc.ServerInterceptors.intercept;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.branchgraph.api.CallHeaders.LANE;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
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
import io.netty.channel.epoll.EpollChannelOption;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.branchgraph.api.Requests;
import org.branchgraph.api.TransactionsGrpc;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.transaction.read.ReplyBatch;
import org.branchgraph.server.lane.Lanes;
import org.jspecify.annotations.Nullable;

/**
 * Serves the session stream, every unary call that the node has registered, and gRPC's health. Its
 * connections live on the lanes' event loops, and close with those.
 */
public final class GrpcServer {
  /** A transaction's 64 MiB may come in one request. */
  private static final int MESSAGE_BYTES_MAX = 96 << 20;

  private static final int BACKLOGS_PER_HEAP = 4;

  private static final int HEAP_BYTES_PER_STREAM = 2 * Outflow.SLACK_BYTES;
  private static final int HEALTH_STREAMS_MAX = 1024;
  private static final int WINDOW_BYTES = 4 << 20;
  private static final int STREAMS_PER_CONNECTION_MAX = 1024;

  /** A reset frees its stream's place at once, so those bound no rate. All may time out twice. */
  private static final int RESETS_PER_SECOND_MAX = 2 * STREAMS_PER_CONNECTION_MAX;

  private static final int UNARY_CALLS_MAX = 4096;
  private static final int KEEPALIVE_SECONDS = 60;

  private final List<Frontend> frontends;
  private final Metrics metrics;
  private final AtomicInteger unaryCalls = new AtomicInteger();
  private final Semaphore unaryPlaces = new Semaphore(UNARY_CALLS_MAX);
  private final HealthStatusManager health = new HealthStatusManager();
  private final Connections connections;
  private final List<EventLoop> loops;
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
    loops = frontends.stream().map(frontend -> Lanes.loopOf(frontend.lane())).toList();
    Intake intake = new Intake(heap);
    Outflow outflow = new Outflow(heap);
    metrics.gauge("request_bytes", "Of the heap that clients' work has drawn", heap::heldBytes);
    metrics.gauge("reply_bytes", "Of replies that clients are behind with", outflow::heldBytes);
    int streamsMax = Ints.saturatedCast(heapBytes / HEAP_BYTES_PER_STREAM);
    Places streams = new Places(streamsMax);
    connections =
        new Connections(
            streamsMax, Math.max(MESSAGE_BYTES_MAX, heapBytes / BACKLOGS_PER_HEAP), loops);
    metrics.gauge("connections", "Of clients, authenticated or not", connections::count);
    setServing(false);
    server =
        NettyServerBuilder.forAddress(address, credentials(identity))
            .channelFactory(connections::newListener)
            .bossEventLoopGroup(loops.getFirst())
            .workerEventLoopGroup(new LoopGroup(loops))
            .withOption(ChannelOption.SO_REUSEADDR, true)
            // That of the peers' connections, which share these threads.
            .withChildOption(ChannelOption.ALLOCATOR, ByteBufAllocator.DEFAULT)
            .directExecutor()
            .flowControlWindow(WINDOW_BYTES)
            .maxInboundMessageSize(MESSAGE_BYTES_MAX)
            .addStreamTracerFactory(intake)
            .addStreamTracerFactory(outflow)
            .maxConcurrentCallsPerConnection(STREAMS_PER_CONNECTION_MAX)
            .maxRstFramesPerWindow(RESETS_PER_SECOND_MAX, 1)
            // The kernel looks for dead clients. gRPC's timer would not move with its connection.
            .keepAliveTime(Long.MAX_VALUE, SECONDS)
            .withChildOption(ChannelOption.SO_KEEPALIVE, true)
            .withChildOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_SECONDS)
            .withChildOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_SECONDS / 6)
            .withChildOption(EpollChannelOption.TCP_USER_TIMEOUT, 2 * KEEPALIVE_SECONDS * 1000)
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
        : TlsServerCredentials.create(identity.certificate().toFile(), identity.key().toFile());
  }

  private List<ServerServiceDefinition> services() {
    List<ServerMethodDefinition<?, ?>> methods = new ArrayList<>();
    methods.add(
        ServerMethodDefinition.create(
            ReplyMarshaller.forRepliesOf(
                WeighingMarshaller.forRequestsOf(TransactionsGrpc.getSessionMethod())),
            this::session));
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

  /**
   * On the lane that the client asks for, counted from 1. Otherwise a connection's first session
   * stays on the connection's own lane, and any others spread.
   */
  private SessionCall session(ServerCall<Requests, ReplyBatch> call, Metadata headers) {
    Connections.Connection connection = connections.of(call);
    int lane = LaneSteering.laneNamedBy(headers.get(LANE), loops.size());
    if (lane < 0) {
      lane = Iterables.indexOf(loops, EventLoop::inEventLoop) + connection.countSession();
    }
    Frontend frontend = frontends.get(Math.floorMod(lane, frontends.size()));
    return new SessionCall(call, headers, connection, frontend, metrics).start();
  }

  /** Stops listening, and cuts off the calls that are still under way. */
  public void disconnect() {
    server.shutdownNow();
  }
}
