package org.branchgraph.core.image;

import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;

/** The parts that one node holds. Their memory is taken from its cache of inherited entities. */
final class Holder {
  /** A part goes once neither its keeper nor a reader has named it for so long. */
  private static final long LEASE_MILLIS = 30_000;

  /** The cache is emptied whenever its size changes, so memory moves in few, large shares. */
  private static final int SHARES = 8;

  private static final int SHARES_OF_A_LEADER = 2;

  private final Lane lane;
  private final long memoryBytes;
  private final LongConsumer resizeCache;
  private final Map<PartName, HeldPart> parts = new HashMap<>();
  private final Set<PartName> named = new HashSet<>();
  private long lentBytes;

  Holder(Lane lane, long memoryBytes, LongConsumer resizeCache) {
    this.lane = lane;
    this.memoryBytes = memoryBytes;
    this.resizeCache = resizeCache;
  }

  /** The most that a node with so much memory holds. */
  static long capacity(long memoryBytes, boolean leadsForks) {
    return memoryBytes / SHARES * (leadsForks ? SHARES_OF_A_LEADER : SHARES - 1);
  }

  void serve(Rpc rpc) {
    serve(rpc, ImageCalls.RESERVE, this::reserve);
    serve(rpc, ImageCalls.PUT, put -> part(put.getName()).put(put.getFrom(), put.getChunk()));
    serve(rpc, ImageCalls.MARK, changed -> part(changed.getName()).mark(changed));
    serve(rpc, ImageCalls.RENEW, this::part);
    serve(rpc, ImageCalls.RELEASE, this::release);
    rpc.serveSteps(ImageCalls.WALK, (slot, walk) -> Promise.of(part(walk.getName()).walk(walk)));
  }

  private static <Q extends MessageLite> void serve(
      Rpc rpc, Method<Q, Empty> method, Consumer<Q> handler) {
    rpc.serveSteps(
        method,
        (slot, request) -> {
          handler.accept(request);
          return Promise.of(Empty.getDefaultInstance());
        });
  }

  private HeldPart part(PartName name) {
    HeldPart part = parts.get(name);
    if (part == null) {
      throw NOT_FOUND.because("this node does not hold that part of the image");
    }
    named.add(name);
    return part;
  }

  private void reserve(ReservePart request) {
    PartName name = request.getName();
    if (parts.containsKey(name)) {
      return;
    } else if (reservedBytes() + request.getBytes()
        > capacity(memoryBytes, request.getLeadsForks())) {
      throw UNAVAILABLE.because("this node has no room for a part of the image");
    }
    Partition partition = new Partition(request.getBoundsList());
    parts.put(name, new HeldPart(request.getBytes(), id -> partition.partOf(id) == name.getPart()));
    shareMemory();
    lane.schedule(LEASE_MILLIS, () -> expire(name));
  }

  private void expire(PartName name) {
    if (named.remove(name)) {
      lane.schedule(LEASE_MILLIS, () -> expire(name));
    } else {
      release(name);
    }
  }

  private void release(PartName name) {
    parts.remove(name);
    named.remove(name);
    shareMemory();
  }

  private long reservedBytes() {
    return parts.values().stream().mapToLong(part -> part.reservedBytes).sum();
  }

  private void shareMemory() {
    long share = Math.max(1, memoryBytes / SHARES);
    long needed = Math.ceilDiv(reservedBytes(), share) * share;
    if (needed != lentBytes) {
      lentBytes = needed;
      resizeCache.accept(memoryBytes - lentBytes);
    }
  }
}
