package org.branchgraph.transport;

import com.google.common.base.Preconditions;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.branchgraph.core.net.Identity;
import org.branchgraph.core.net.Network;
import org.jspecify.annotations.Nullable;

/** One kind of traffic. Each lane has connections of its own, to the same lane of its peers. */
final class PeerNetwork implements Network {
  private final Transport transport;
  private final Traffic traffic;
  private final List<EventLoop> loops;

  /** Also for the lanes that only some peer has. */
  private final AtomicReferenceArray<@Nullable Links> byLane =
      new AtomicReferenceArray<>(Hello.LANES_MAX);

  private final Set<String> unreachable = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Listener listener;

  PeerNetwork(Transport transport, Traffic traffic, List<EventLoop> loops) {
    this.transport = transport;
    this.traffic = traffic;
    this.loops = loops;
  }

  @Override
  public String self() {
    return transport.self();
  }

  @Override
  public boolean reaches(String node) {
    return !unreachable.contains(node);
  }

  @Override
  public void probe(String node, Runnable ifRefused) {
    transport.probe(node, ifRefused);
  }

  @Override
  public void proveGone(String node, Runnable ifGone) {
    transport.proveGone(node, ifGone);
  }

  @Override
  public void listen(Listener listener) {
    this.listener = listener;
  }

  /** A thread that is no lane sends by way of the first. */
  @Override
  public void send(String node, byte[] frame) {
    int lane = loops.size() - 1;
    while (lane > 0 && !loops.get(lane).inEventLoop()) {
      lane--;
    }
    sendToLane(node, lane, frame);
  }

  @Override
  public void sendToLane(String node, int lane, byte[] frame) {
    Preconditions.checkArgument(
        frame.length <= FRAME_BYTES_MAX, "a frame of %s bytes", frame.length);
    Links links = links(lane);
    try {
      if (links.loop().inEventLoop()) {
        links.send(node, frame);
      } else {
        links.loop().execute(() -> links.send(node, frame));
      }
    } catch (RejectedExecutionException stopping) {
      // A frame may be lost.
    }
  }

  Links links(int lane) {
    Links links = byLane.get(lane);
    if (links != null) {
      return links;
    }
    int others = loops.size() - 1;
    IoEventLoop loop =
        (IoEventLoop) loops.get(lane == 0 || others == 0 ? 0 : 1 + (lane - 1) % others);
    byLane.compareAndSet(lane, null, new Links(transport, this, () -> hello(lane), loop));
    return links(lane);
  }

  private Hello hello(int lane) {
    Identity own = transport.identity();
    return new Hello(traffic, lane, own.cluster(), own.revival(), self());
  }

  boolean isForLog() {
    return traffic == Traffic.LOG;
  }

  boolean isForRejoining() {
    return traffic == Traffic.REJOIN;
  }

  /** Whether a connection that was made in that revival may carry no more frames. */
  boolean hasLeft(long revival) {
    return !isForRejoining() && revival != transport.identity().revival();
  }

  void noteReach(String node, boolean reached) {
    if (!reached) {
      unreachable.add(node);
    } else if (!unreachable.isEmpty()) {
      unreachable.remove(node);
    }
  }

  /** Returns false if nobody listens yet. */
  boolean deliver(String node, byte[] frame) {
    // The lane whose dial failed may have no reason to try again.
    noteReach(node, true);
    Listener current = listener;
    if (current != null) {
      current.received(node, frame);
    }
    return current != null;
  }

  void lost(String node) {
    Listener current = listener;
    if (current != null) {
      current.lost(node);
    }
  }
}
