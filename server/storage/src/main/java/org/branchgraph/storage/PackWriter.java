package org.branchgraph.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.branchgraph.core.store.PackedContent;

/** Writes content to {@link Pack}s, in the order of its keys. */
final class PackWriter extends SeriesWriter<PackWriter.Appender> {
  private static final int WRITE_BYTES = 256 << 10;

  /** Steady writeback keeps a large pack from holding up the log's fsync. */
  private static final int SYNC_BYTES = 8 << 20;

  private final Packs packs;

  /** For all of its files, and only once there is one. */
  private ByteBuffer pending = ByteBuffer.allocate(0);

  PackWriter(Packs packs) {
    super(packs.series);
    this.packs = packs;
  }

  Place add(byte[] key, byte[] packed) throws IOException {
    int fingerprint = PackedContent.fingerprint(PackedContent.Source.of(packed), packed.length);
    return add(key, packed, PackedContent.contentBytes(packed), fingerprint);
  }

  /** Takes the bytes as they are, so that damage among them stays damage. */
  Place move(byte[] key, byte[] packed, Place former) throws IOException {
    return add(key, packed, former.contentBytes(), former.fingerprint());
  }

  private Place add(byte[] key, byte[] packed, int contentBytes, int fingerprint)
      throws IOException {
    Appender pack = fileFor(key);
    Place place = new Place(number(), pack.bytes, packed.length, contentBytes, fingerprint);
    pack.append(packed);
    return place;
  }

  @Override
  Appender begin(TableFolder.Output output) {
    if (pending.capacity() == 0) {
      pending = ByteBuffer.allocate(WRITE_BYTES);
    }
    return new Appender(output);
  }

  @Override
  boolean endsBetween(Appender pack, byte[] last, byte[] next) {
    return packs.endsBetween(pack.bytes, last, next);
  }

  @Override
  long complete(Appender pack) throws IOException {
    pack.writePending();
    pack.output.sync();
    return pack.bytes;
  }

  /** The pack that is being written. */
  final class Appender implements Closeable {
    private final TableFolder.Output output;
    private int bytes;
    private int unsyncedBytes;

    Appender(TableFolder.Output output) {
      this.output = output;
    }

    private void append(byte[] packed) throws IOException {
      for (int done = 0, length; done < packed.length; done += length) {
        if (!pending.hasRemaining()) {
          writePending();
        }
        length = Math.min(pending.remaining(), packed.length - done);
        pending.put(packed, done, length);
      }
      bytes = Math.addExact(bytes, packed.length);
    }

    private void writePending() throws IOException {
      if (unsyncedBytes >= SYNC_BYTES) {
        output.sync();
        unsyncedBytes = 0;
      }
      unsyncedBytes += pending.position();
      output.append(pending.flip());
      pending.clear();
    }

    @Override
    public void close() throws IOException {
      output.close();
    }
  }
}
