package org.branchgraph.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Locale;

/**
 * The first frame of a connection: {@code version(2) traffic(1) lane(1) cluster(8) revival(8)
 * node}. See {@link Identity}.
 */
record Hello(Traffic traffic, int lane, long cluster, long revival, String node) {
  static final short WIRE_VERSION = 6;
  static final int LANES_MAX = 256;
  private static final int FIXED_BYTES = 20;

  /** Reads a TLS record that holds nothing else. */
  static Hello read(ByteBuffer record) throws ProtocolException {
    int length = record.remaining() < Integer.BYTES ? 0 : record.getInt(record.position());
    byte[] frame = length < record.remaining() ? new FrameDecoder().next(record) : null;
    if (frame == null || frame.length < Integer.BYTES) {
      throw new ProtocolException("the peer did not introduce itself");
    }
    ByteBuffer in = ByteBuffer.wrap(frame);
    short version = in.getShort();
    int traffic = Byte.toUnsignedInt(in.get());
    if (version != WIRE_VERSION || traffic >= Traffic.values().length) {
      throw new ProtocolException(
          "the peer speaks wire version %s and this node %s; run one release on both"
              .formatted(version, WIRE_VERSION));
    }
    if (frame.length <= FIXED_BYTES) {
      throw new ProtocolException("the peer did not name itself");
    }
    String node = new String(frame, FIXED_BYTES, frame.length - FIXED_BYTES, UTF_8);
    return new Hello(
        Traffic.values()[traffic], Byte.toUnsignedInt(in.get()), in.getLong(), in.getLong(), node);
  }

  /** Credentials do not tell: a folder may have been put beside another cluster's. */
  void requireCluster(long own) throws ProtocolException {
    if (own != 0 && cluster != 0 && cluster != own) {
      throw new ProtocolException(
          String.format(
              Locale.ROOT,
              "%s has a folder of cluster %016x, and this node one of %016x; correct --dir",
              node,
              cluster,
              own));
    }
  }

  /** Whether a revival has come between its sender and a node with this cluster and revival. */
  boolean isOfOtherRevival(long ownCluster, long ownRevival) {
    return traffic != Traffic.REJOIN && ownCluster != 0 && cluster != 0 && revival != ownRevival;
  }

  @SuppressWarnings("EnumOrdinal") // The order of the kinds is part of the wire format.
  void write(ByteBuffer out) {
    byte[] name = node.getBytes(UTF_8);
    out.putInt(FIXED_BYTES + name.length).putShort(WIRE_VERSION);
    out.put((byte) traffic.ordinal()).put((byte) lane).putLong(cluster).putLong(revival).put(name);
  }
}
