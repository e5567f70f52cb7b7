package org.branchgraph.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.ProtocolException;
import java.nio.ByteBuffer;

/** The first frame of a connection: {@code version(2) traffic(1) lane(1) node}. */
record Hello(Traffic traffic, int lane, String node) {
  static final short WIRE_VERSION = 3;
  static final int LANES_MAX = 256;
  private static final int FIXED_BYTES = 4;

  static Hello parse(byte[] frame) throws ProtocolException {
    if (frame.length <= FIXED_BYTES) {
      throw new ProtocolException("the peer did not introduce itself");
    }
    ByteBuffer in = ByteBuffer.wrap(frame);
    short version = in.getShort();
    int traffic = Byte.toUnsignedInt(in.get());
    if (version != WIRE_VERSION || traffic >= Traffic.values().length) {
      throw new ProtocolException(
          "the peer speaks wire version %d and this node %d; run one release on both"
              .formatted(version, WIRE_VERSION));
    }
    String node = new String(frame, FIXED_BYTES, frame.length - FIXED_BYTES, UTF_8);
    return new Hello(Traffic.values()[traffic], Byte.toUnsignedInt(in.get()), node);
  }

  @SuppressWarnings("EnumOrdinal") // The order of the kinds is part of the wire format.
  byte[] toFrame() {
    byte[] name = node.getBytes(UTF_8);
    ByteBuffer out = ByteBuffer.allocate(FIXED_BYTES + name.length);
    return out.putShort(WIRE_VERSION)
        .put((byte) traffic.ordinal())
        .put((byte) lane)
        .put(name)
        .array();
  }
}
