package org.branchgraph.sim.world;

import java.nio.ByteBuffer;
import org.branchgraph.core.net.Method;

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

  public static boolean calls(byte[] frame, String method) {
    return isRequest(frame) && ByteBuffer.wrap(frame).getInt(METHOD_OFFSET) == method.hashCode();
  }

  /** For a call to a shard and for its answer, the shard's id. */
  public static int slot(byte[] frame) {
    return ByteBuffer.wrap(frame).getInt(SLOT_OFFSET);
  }
}
