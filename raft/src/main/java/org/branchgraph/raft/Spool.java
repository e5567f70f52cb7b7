package org.branchgraph.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.raft.format.Chunk;
import org.branchgraph.raft.format.MemberState;
import org.branchgraph.raft.wal.Disk;

/**
 * A received snapshot on its way into the store: a file of {@code length(4) crc(4) chunk}. The
 * ledger says when loading has begun and when it has ended; after a crash in between, the ranges
 * are cleared and loaded again. All calls are slow.
 */
final class Spool {
  private static final int HEADER_BYTES = 8;

  /** One large sync at the end would hold up the log's syncs. */
  private static final int UNSYNCED_BYTES_MAX = 8 << 20;

  private final Host host;
  private final Ledger ledger;
  private final Path path;

  Spool(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    path = host.folder().resolve("group-" + ledger.group() + ".snapshot");
  }

  void write(Chunk first, Supplier<Chunk> rest) throws IOException {
    try (FileChannel file = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, WRITE)) {
      long synced = 0;
      for (Chunk chunk = first; append(file, chunk); chunk = rest.get()) {
        if (file.size() - synced > UNSYNCED_BYTES_MAX) {
          file.force(false);
          synced = file.size();
          requireRoomToLoad(synced);
        }
      }
      file.force(true);
    }
    Disk.syncFolder(host.folder());
  }

  void install(SnapshotMeta mark, long appliedIndex, List<KeyRange> replaced) throws IOException {
    // A load that is finished after a crash must not land in a store that forgot what came before.
    host.store().flush();
    ledger.update(
        state ->
            state
                .setSnapshot(mark.toByteString())
                .setFlushedIndex(appliedIndex)
                .addAllReplacing(Ranges.encode(replaced)));
    ledger.sync(ledger.promise());
    load();
  }

  /** At start: finishes a load that was under way. */
  void recover() throws IOException {
    if (isLoading()) {
      load();
    }
    discard();
  }

  void discard() throws IOException {
    if (!isLoading()) {
      Files.deleteIfExists(path);
    }
  }

  /** Gives up before the disk is full, which would stop the log and with it the node. */
  private void requireRoomToLoad(long spooledBytes) throws IOException {
    if (path.toFile().getUsableSpace() < spooledBytes) {
      throw new IOException("the disk has no room for it twice over; free some space");
    }
  }

  private boolean isLoading() {
    return ledger.state().getReplacingCount() > 0;
  }

  private void load() throws IOException {
    Batch clearing = new Batch();
    Ranges.decode(ledger.state().getReplacingList()).forEach(clearing::clear);
    host.store().write(clearing);
    try (FileChannel file = FileChannel.open(path)) {
      Chunk chunk;
      do {
        chunk = read(file);
        host.transfers().throttle(chunk.getSerializedSize());
        host.store().write(rowsOf(chunk));
      } while (!chunk.getLast());
    } catch (NoSuchFileException e) {
      throw new DamagedLogException(path + " is missing");
    }
    host.store().flush();
    ledger.sync(ledger.update(MemberState.Builder::clearReplacing));
  }

  /** Returns whether more chunks follow. */
  private static boolean append(FileChannel file, Chunk chunk) throws IOException {
    byte[] bytes = chunk.toByteArray();
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(bytes.length).putInt(Disk.checksum(bytes, 0, bytes.length));
    Disk.write(file, file.size(), header.flip());
    Disk.write(file, file.size(), ByteBuffer.wrap(bytes));
    return !chunk.getLast();
  }

  private Chunk read(FileChannel file) throws IOException {
    ByteBuffer header = Disk.read(file, file.position(), HEADER_BYTES);
    int length = header.limit() == HEADER_BYTES ? header.getInt() : 0;
    if (length > 0 && length <= Network.FRAME_BYTES_MAX) {
      ByteBuffer bytes = Disk.read(file, file.position() + HEADER_BYTES, length);
      if (header.getInt() == Disk.checksum(bytes.array(), 0, bytes.limit())) {
        file.position(file.position() + HEADER_BYTES + length);
        return Chunk.parseFrom(bytes);
      }
    }
    throw new DamagedLogException(path + " is corrupt at byte " + file.position());
  }

  private static Batch rowsOf(Chunk chunk) {
    Batch rows = new Batch();
    for (int i = 0; i < chunk.getKeysCount(); i++) {
      Column column = Column.valueOf(chunk.getColumn());
      rows.put(column, chunk.getKeys(i).toByteArray(), chunk.getValues(i).toByteArray());
    }
    return rows;
  }
}
