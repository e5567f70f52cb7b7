package org.branchgraph.core.image;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;

/** A keeper's calls to the holders of its images. */
record Holders(Rpc rpc) {
  private static final long TRY_MILLIS = 2000;
  private static final long PATIENCE_MILLIS = 15_000;

  /** Whether the node has set the memory aside. */
  boolean reserve(String node, ReservePart request) {
    return send(node, ImageCalls.RESERVE, request).settle() == null;
  }

  /** Tries again for a while, and throws if the holder stays silent or has lost its part. */
  <Q extends MessageLite> void tell(String holder, Method<Q, Empty> method, Q request) {
    Deadline deadline = rpc.lane().deadline(PATIENCE_MILLIS);
    for (int tries = 0;
        send(holder, method, request).settle() instanceof Failure failure;
        tries++) {
      if (!failure.isTransient()) {
        throw failure;
      }
      deadline.backOff(tries, failure);
    }
  }

  /** Runs the work for all parts at once. */
  void forEachPart(ImageLayout layout, Consumer<Integer> work) {
    List<Integer> parts = IntStream.range(0, layout.getHoldersCount()).boxed().toList();
    Parallel.forEach(rpc.lane(), parts, parts.size(), work);
  }

  void renew(ImageLayout layout) {
    forEachPart(
        layout,
        part -> tell(layout.getHolders(part), ImageCalls.RENEW, ImageCalls.partOf(layout, part)));
  }

  /** Does not wait. A part that misses this expires. */
  void release(ImageLayout layout) {
    for (int part = 0; part < layout.getHoldersCount(); part++) {
      send(layout.getHolders(part), ImageCalls.RELEASE, ImageCalls.partOf(layout, part));
    }
  }

  private <Q extends MessageLite> Promise<Empty> send(
      String node, Method<Q, Empty> method, Q request) {
    return rpc.call(node, ImageCalls.SLOT, method, request, rpc.lane().deadline(TRY_MILLIS));
  }
}
