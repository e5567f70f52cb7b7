package org.branchgraph.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.zip.CRC32C;

/** How a sync chunk begins: {@code "BGSC"}, a format number, and a CRC-32C of that and the rest. */
public final class ChunkHead {
  public static final int BYTES = Integer.BYTES + 1 + Integer.BYTES;

  private static final int MAGIC = 0x42475343;

  /** Earlier checksums leave the format number out. */
  private static final int FIRST_FORMAT_IN_CHECKSUM = 3;

  private ChunkHead() {}

  public static ByteString of(byte format, ByteString body) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(BYTES).putInt(MAGIC).put(format).putInt(checksum(format, body)).flip());
  }

  public static boolean begins(ByteString bytes) {
    return bytes.size() >= BYTES
        && bytes.substring(0, BYTES).asReadOnlyByteBuffer().getInt() == MAGIC;
  }

  public static int format(ByteString chunk) {
    return Byte.toUnsignedInt(chunk.byteAt(Integer.BYTES));
  }

  /** Whether the bytes begin with the head that the rest calls for. */
  public static boolean matches(ByteString bytes) {
    return begins(bytes) && bytes.startsWith(of((byte) format(bytes), bytes.substring(BYTES)));
  }

  /** By its content, so that a late copy of a call, which may cut otherwise, replaces nothing. */
  public static String fileName(ByteString chunk) {
    // The first bytes have the checksum, and the run and range come before the records.
    try {
      CodedInputStream fields = chunk.substring(BYTES).newCodedInput();
      fields.skipField(fields.readTag());
      fields.skipField(fields.readTag());
      ByteString head = chunk.substring(0, BYTES + fields.getTotalBytesRead());
      return UUID.nameUUIDFromBytes(head.toByteArray()) + "-" + chunk.size() + ".chunk";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** What is reported of a chunk once it has arrived. */
  public static CarriedChunk carried(CutChunk cut, String key) {
    CarriedChunk.Builder carried =
        CarriedChunk.newBuilder().setRecords(cut.getRecords()).setBytes(cut.getChunk().size());
    return (cut.hasRest() ? carried.setRest(cut.getRest()) : carried).setKey(key).build();
  }

  private static int checksum(byte format, ByteString body) {
    CRC32C crc = new CRC32C();
    if (Byte.toUnsignedInt(format) >= FIRST_FORMAT_IN_CHECKSUM) {
      crc.update(format);
    }
    body.asReadOnlyByteBufferList().forEach(crc::update);
    return (int) crc.getValue();
  }
}
