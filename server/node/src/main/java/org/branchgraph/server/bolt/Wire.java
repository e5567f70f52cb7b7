package org.branchgraph.server.bolt;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.function.LongConsumer;

/**
 * Bolt's handshake and framing. A message is a series of chunks, each after its length, and then an
 * empty one. One thread may read while others write.
 */
final class Wire {
  private static final int PREAMBLE = 0x6060b017;
  private static final int PROPOSALS = 4;
  private static final int MAJOR_VERSION = 5;
  private static final int MINOR_VERSION_MAX = 4;
  private static final int CHUNK_BYTES = 8 << 10;

  /** A message's bytes are held as chunks, in one piece, and as strings of up to twice the size. */
  private static final int COPIES = 4;

  /** Writes one message. */
  interface Content {
    void packInto(Packer out) throws IOException;
  }

  private final DataInputStream in;
  private final DataOutputStream out;
  private final Packer packer;
  private volatile boolean amidMessage;
  private volatile long lastChunkNanos;
  private volatile boolean writing;
  private volatile long writingSinceNanos;

  Wire(InputStream from, OutputStream to) {
    in = new DataInputStream(new BufferedInputStream(from));
    out = new DataOutputStream(new BufferedOutputStream(to, 2 * CHUNK_BYTES));
    packer = new Packer(new DataOutputStream(new BufferedOutputStream(new Chunks(), CHUNK_BYTES)));
  }

  /** Answers the handshake. Returns the minor version, or throws if there is none in common. */
  int agreeOnVersion() throws IOException {
    if (in.readInt() != PREAMBLE) {
      throw new IOException("the client does not speak Bolt");
    }
    int best = -1;
    for (int i = 0; i < PROPOSALS; i++) {
      int earlierMinors = in.readUnsignedShort();
      int minor = in.readUnsignedByte();
      if (in.readUnsignedByte() == MAJOR_VERSION && minor - earlierMinors <= MINOR_VERSION_MAX) {
        best = Math.max(best, Math.min(minor, MINOR_VERSION_MAX));
      }
    }
    out.writeInt(best < 0 ? 0 : best << Byte.SIZE | MAJOR_VERSION);
    out.flush();
    if (best < 0) {
      throw new IOException("the client speaks none of Bolt 5.0 to 5.4");
    }
    return best;
  }

  /**
   * Waits for the next message. If it throws a {@link BoltFailure}, the message has been passed
   * over.
   *
   * @param pay throws if there is no room for so many more bytes
   */
  BoltRequest read(int bytesMax, LongConsumer pay) throws IOException {
    try {
      return readChunks(bytesMax, pay);
    } finally {
      amidMessage = false;
    }
  }

  /** For how long the rest of a message has been awaited; 0 between messages. */
  long nanosInRead() {
    return amidMessage ? System.nanoTime() - lastChunkNanos : 0;
  }

  private BoltRequest readChunks(int bytesMax, LongConsumer pay) throws IOException {
    ByteString message = ByteString.EMPTY;
    // An empty chunk between messages only keeps the connection alive.
    for (int size = in.readUnsignedShort();
        size > 0 || message.isEmpty();
        size = in.readUnsignedShort()) {
      lastChunkNanos = System.nanoTime();
      amidMessage = size > 0;
      try {
        if (message.size() + size > bytesMax) {
          throw BoltFailure.malformed(
              "a message may have %s KiB; send less at a time".formatted(bytesMax >> 10));
        }
        pay.accept((long) COPIES * size);
      } catch (BoltFailure tooLarge) {
        skipRest(size);
        throw tooLarge;
      }
      byte[] chunk = new byte[size];
      in.readFully(chunk);
      message = message.concat(UnsafeByteOperations.unsafeWrap(chunk));
    }
    return new Unpacker(message.asReadOnlyByteBuffer(), pay).message();
  }

  private void skipRest(int chunkBytes) throws IOException {
    for (int size = chunkBytes; size > 0; size = in.readUnsignedShort()) {
      in.skipNBytes(size);
    }
  }

  void write(Content content) throws IOException {
    alone(
        _ -> {
          content.packInto(packer);
          packer.out().flush();
          out.writeShort(0);
        });
  }

  void flush() throws IOException {
    alone(_ -> out.flush());
  }

  /** Sends an empty chunk between two messages. */
  void keepAlive() throws IOException {
    write(_ -> {});
    flush();
  }

  /** For how long a write has been waiting for the client to read; 0 if there is none. */
  long nanosInWrite() {
    return writing ? System.nanoTime() - writingSinceNanos : 0;
  }

  private synchronized void alone(Content output) throws IOException {
    writingSinceNanos = System.nanoTime();
    writing = true;
    try {
      output.packInto(packer);
    } finally {
      writing = false;
    }
  }

  private final class Chunks extends OutputStream {
    @Override
    public void write(int single) throws IOException {
      write(new byte[] {(byte) single}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int done = 0; done < length; done += CHUNK_BYTES) {
        int size = Math.min(CHUNK_BYTES, length - done);
        out.writeShort(size);
        out.write(bytes, offset + done, size);
      }
    }
  }
}
