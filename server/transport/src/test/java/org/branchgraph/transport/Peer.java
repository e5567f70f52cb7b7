package org.branchgraph.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.branchgraph.core.net.Identity;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.runtime.HeapBudget;

/** A transport that records what it hears. */
final class Peer implements Identity, Network.Listener {
  final EventLoopGroup group;
  final List<EventLoop> loops;
  final HeapBudget budget = new HeapBudget(Runtime.getRuntime().maxMemory());
  final Certificates keys;
  final Transport transport;
  final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
  final BlockingQueue<String> losses = new LinkedBlockingQueue<>();
  volatile String lastSender = "";
  volatile int lastLane;
  final BlockingQueue<String> turnedAway = new LinkedBlockingQueue<>();
  volatile long cluster;
  volatile long revival;
  volatile long retiredKey = -1;
  final CountDownLatch metRetiredKey = new CountDownLatch(1);

  Peer(String address, Path certificates, int lanes, int handshakesMax) throws IOException {
    this(address, certificates, lanes, handshakesMax, Sockets.SILENCE_MILLIS_MAX);
  }

  Peer(String address, Path certificates, int lanes, int handshakesMax, int silenceMillisMax)
      throws IOException {
    group = new MultiThreadIoEventLoopGroup(lanes, EpollIoHandler.newFactory());
    loops = Stream.generate(group::next).limit(lanes).toList();
    keys = Certificates.load(certificates);
    transport = new Transport(address, keys, loops, budget, handshakesMax, silenceMillisMax);
    transport.network().listen(this);
  }

  void open() {
    transport.open(this);
  }

  @Override
  public long cluster() {
    return cluster;
  }

  @Override
  public long revival() {
    return revival;
  }

  @Override
  public void turnedAway(String node) {
    turnedAway.add(node);
  }

  @Override
  public void turnedAway(String node, long certificate) {
    turnedAway.add(node);
  }

  @Override
  public boolean shutsOut(long certificate) {
    boolean retired = certificate == retiredKey;
    if (retired) {
      metRetiredKey.countDown();
    }
    return retired;
  }

  void close() {
    transport.close();
    group.shutdownGracefully(0, 2, SECONDS).awaitUninterruptibly();
  }

  String address() {
    return transport.self();
  }

  void send(String node, byte... frame) {
    transport.network().send(node, frame);
  }

  @Override
  public void received(String node, byte[] frame) {
    lastSender = node;
    lastLane = Iterables.indexOf(loops, EventLoop::inEventLoop);
    frames.add(frame);
  }

  @Override
  public void lost(String node) {
    losses.add(node);
  }
}
