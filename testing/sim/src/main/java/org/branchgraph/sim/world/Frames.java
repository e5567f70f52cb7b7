package org.branchgraph.sim.world;

import java.nio.ByteBuffer;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.shard.route.Bundles;

/** What a tap can tell from a frame's header. */
public final class Frames {
  private static final int METHOD_OFFSET = 10;
  private static final int SLOT_OFFSET = 14;

  private Frames() {}

  public static boolean isRequest(byte[] frame) {
    return frame[0] == 0;
  }

  public static boolean calls(byte[] frame, Method<?, ?> method) {
    return calls(frame, method.name());
  }

  /** Whether it is such a call, or a bundle of them. */
  public static boolean calls(byte[] frame, String method) {
    int called = ByteBuffer.wrap(frame).getInt(METHOD_OFFSET);
    return isRequest(frame)
        && (called == method.hashCode() || called == Bundles.nameFor(method).hashCode());
  }

  /** For a call to a shard and for its answer, the shard's id. */
  public static int slot(byte[] frame) {
    return ByteBuffer.wrap(frame).getInt(SLOT_OFFSET);
  }
}
