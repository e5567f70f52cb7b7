package org.branchgraph.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.branchgraph.core.store.PackedContent;
import org.jspecify.annotations.Nullable;

/**
 * Where in which {@link Pack} a content lies. Small content is stored in place of this.
 *
 * <pre>
 * stored = 0 content | 1 pack(8) offset(4) length(4) content's length(4) fingerprint(4)
 * </pre>
 *
 * @param fingerprint as {@link PackedContent#fingerprint}
 */
record Place(long pack, int offset, int length, int contentBytes, int fingerprint) {
  private static final byte IN_PACK = 1;
  private static final int BYTES = 1 + Long.BYTES + 4 * Integer.BYTES;

  static byte[] inline(byte[] content) {
    return ByteBuffer.allocate(1 + content.length).put(1, content).array();
  }

  static byte[] inlineContent(byte[] stored) {
    return Arrays.copyOfRange(stored, 1, stored.length);
  }

  /** Null if the content is inline. */
  static @Nullable Place decode(byte[] stored) {
    ByteBuffer in = ByteBuffer.wrap(stored);
    return in.get() == IN_PACK
        ? new Place(in.getLong(), in.getInt(), in.getInt(), in.getInt(), in.getInt())
        : null;
  }

  byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(BYTES).put(IN_PACK).putLong(pack).putInt(offset);
    return out.putInt(length).putInt(contentBytes).putInt(fingerprint).array();
  }
}
