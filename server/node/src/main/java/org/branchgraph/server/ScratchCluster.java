package org.branchgraph.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.io.Closer;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.branchgraph.api.CallHeaders;
import org.branchgraph.core.access.Tokens;
import org.branchgraph.core.cluster.NodeSettings;
import org.branchgraph.core.cluster.Policy;
import org.branchgraph.core.cluster.Rules;
import org.branchgraph.core.node.Node;
import org.branchgraph.raft.RaftReplication;
import org.branchgraph.raft.wal.Tallies;
import org.branchgraph.server.front.GrpcServer;
import org.branchgraph.server.front.Metrics;
import org.branchgraph.transport.Certificates;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Four small nodes inside this process, on the same code as a real one. They have an authority and
 * a token of their own, so nothing else can talk to them, nor they to anything else.
 */
final class ScratchCluster implements Closeable, RaftReplication.Alarms {
  private static final Logger LOG = LoggerFactory.getLogger(ScratchCluster.class);

  /** A loopback address that no real node is likely to want a port of. */
  private static final String HOST = "127.255.0.1";

  static final int NODES = 4;
  static final int LANES = 2;
  private static final long STORE_BYTES = 24 << 20;
  private static final long CACHE_BYTES = 4 << 20;

  /** Too small for the graph, or forks would never read from an image or from another node. */
  private static final long INHERITED_BYTES = 96 << 10;

  private static final long START_SECONDS_MAX = 30;
  private static final Rules RULES =
      Policy.defaults().setRetentionMillis(5000).setForkShards(1).setBalance(false).build();

  private final Closer parts = Closer.create();
  private final String token = UUID.randomUUID().toString();
  private final List<InetSocketAddress> entrances = new ArrayList<>();
  private final Path dir;
  private final Path credentials;
  private final boolean tls;
  private ChannelCredentials trust = InsecureChannelCredentials.create();

  private ScratchCluster(Path dir, boolean tls) {
    this.dir = dir;
    this.tls = tls;
    credentials = dir.resolve("credentials");
  }

  /** Returns once it serves. */
  static ScratchCluster start(Path dir, boolean tls) throws IOException {
    var cluster = new ScratchCluster(dir, tls);
    try {
      cluster.found();
      return cluster;
    } catch (IOException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  private void found() throws IOException {
    Certificates.createAuthority(dir.resolve("authority"));
    Certificates.issue(dir.resolve("authority"), credentials, HOST);
    Certificates certificates = Certificates.load(credentials);
    if (tls) {
      File authority = credentials.resolve(Certificates.AUTHORITY).toFile();
      trust = TlsChannelCredentials.newBuilder().trustManager(authority).build();
    }
    List<String> seeds = new ArrayList<>();
    List<CompletableFuture<?>> ready = new ArrayList<>();
    for (int i = 0; i < NODES; i++) {
      Address address = freeAddress();
      seeds.add(address.forPeers());
      ready.add(startNode("scratch-" + i, address, seeds.getFirst(), certificates));
    }
    ready.forEach(node -> node.orTimeout(START_SECONDS_MAX, SECONDS).join());
  }

  private CompletableFuture<?> startNode(
      String name, Address address, String seed, Certificates certificates) throws IOException {
    DataFolder folder = DataFolder.open(dir.resolve(name), address.forPeers());
    parts.register(folder::close);
    Machinery machinery =
        Machinery.open(
            address,
            certificates,
            folder,
            Tallies.NONE,
            VmGeneration.NONE,
            LANES,
            STORE_BYTES,
            this);
    var settings =
        new NodeSettings(
            name,
            address.forClients(),
            name,
            "",
            List.of(seed),
            NODES,
            RULES,
            Tokens.hash(token),
            () -> "",
            () -> 0,
            CACHE_BYTES,
            INHERITED_BYTES,
            CACHE_BYTES);
    Node node = machinery.newNode(settings);
    var clients =
        new GrpcServer(
            new InetSocketAddress(HOST, 0),
            tls ? Credentials.identity(credentials) : null,
            node.frontends(),
            new Metrics(),
            node.heap());
    parts.register(machinery);
    parts.register(clients::disconnect);
    entrances.add(new InetSocketAddress(HOST, clients.port()));
    CompletableFuture<?> ready = node.start();
    machinery.lanes().start();
    return ready;
  }

  /** Only its port for peers is used. */
  private static Address freeAddress() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getByName(HOST))) {
      return new Address(HOST, socket.getLocalPort() - 1);
    }
  }

  /**
   * An admin's session with one of all the nodes' lanes. It closes with the cluster at the latest.
   */
  synchronized ScratchSession openSession(int lane) {
    try {
      Path authority = tls ? credentials.resolve(Certificates.AUTHORITY) : null;
      return new ScratchSession(
          parts.register(new FramedSocket(entrances.get(lane / LANES), authority)),
          token,
          1 + lane % LANES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An admin's channel to a node. It closes with the cluster at the latest. */
  synchronized ManagedChannel connect(int node) {
    Metadata headers = new Metadata();
    headers.put(CallHeaders.AUTHORIZATION, "Bearer " + token);
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(entrances.get(node), trust)
            .directExecutor()
            .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
            .build();
    parts.register(channel::shutdownNow);
    return channel;
  }

  @Override
  public void outdated(String evidence) {
    LOG.warn("A scratch node has stopped: {}", evidence);
  }

  @Override
  public void failed(Throwable cause) {
    outdated(cause.toString());
  }

  @Override
  public synchronized void close() throws IOException {
    parts.close();
  }
}
