package org.branchgraph.raft;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Parcels;
import org.branchgraph.core.store.Store;
import org.branchgraph.raft.format.MemberState;
import org.branchgraph.raft.format.SnapshotChunk;
import org.branchgraph.raft.wal.Disk;
import org.branchgraph.raft.wal.Folder;
import org.branchgraph.raft.wal.Wal;
import org.jspecify.annotations.Nullable;

/**
 * A received snapshot on its way into the store. Its records and content go straight into a
 * {@linkplain Parcels parcel}, which the store adopts whole. The group's other rows, and before
 * cluster version 4 all rows, wait in a file of {@code length(4) crc(4) chunk}, and are then
 * written one by one.
 *
 * <p>The ledger says when loading has begun and when it has ended; after a crash in between, the
 * ranges are cleared and loaded again. All calls are slow, and come one at a time.
 */
final class SnapshotSpool {
  private static final String SUFFIX = ".snapshot";
  private static final int HEADER_BYTES = 8;

  /** One large sync at the end would hold up the log's syncs. */
  private static final int UNSYNCED_BYTES_MAX = 8 << 20;

  private static final long PARCEL_MARGIN_BYTES_MIN = 1 << 20;
  private static final long AMPLE_BYTES = 4L << 30;
  private static final int AMPLE_PER_SPOOLED = 16;

  private final Folder folder;
  private final String name;
  private final Store store;
  private final Wal wal;
  private final Transfers transfers;
  private final GroupLedger ledger;
  private long writtenBytes;
  private long syncedBytes;
  private long loadedBytes;
  private Parcels.@Nullable Writer parcel;
  private long parcelBytes;
  private boolean hasParcel;

  /** The room that the chunks which are not loaded yet will take in the store. */
  private long neededBytes;

  SnapshotSpool(MemberHost host, GroupLedger ledger) {
    folder = host.folder();
    store = host.store();
    wal = host.wal();
    transfers = host.transfers();
    this.ledger = ledger;
    name = "group-" + ledger.group() + SUFFIX;
  }

  /** Returns whether there is still room to load it, and all else that this node has spooled. */
  boolean append(SnapshotChunk chunk) {
    try {
      boolean toParcel =
          chunk.getAnswers().getForParcel()
              && chunk.getKeysCount() > 0
              && Column.valueOf(chunk.getColumn()) != Column.META;
      if (toParcel) {
        addToParcel(chunk);
      }
      if (chunk.getLast() && parcel != null) {
        parcel.finish();
      }
      if (!toParcel || chunk.getLast()) {
        addToFile(toParcel ? chunk.toBuilder().clearKeys().clearValues().build() : chunk);
      }
      return hasRoomFor(transfers.noteUnloaded(ledger.group(), neededBytes));
    } catch (IOException e) {
      throw UNAVAILABLE.because("it cannot be written: " + e.getMessage());
    }
  }

  private void addToParcel(SnapshotChunk chunk) throws IOException {
    if (parcel == null) {
      parcel = store.parcels().create(name);
      hasParcel = true;
    }
    for (Batch.Put row : rowsOf(chunk)) {
      parcel.add(row.column(), row.key(), row.value());
    }
    parcelBytes += chunk.getSerializedSize();
  }

  private void addToFile(SnapshotChunk chunk) throws IOException {
    try (Folder.File file = folder.open(name)) {
      SnapshotChunk spooled =
          packed(chunk).toBuilder().setHasParcel(hasParcel && chunk.getLast()).build();
      neededBytes += storeBytes(spooled);
      byte[] bytes = spooled.toByteArray();
      ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
      header.putInt(bytes.length).putInt(Disk.checksum(bytes, 0, bytes.length));
      file.write(writtenBytes, header.flip());
      file.write(writtenBytes + HEADER_BYTES, ByteBuffer.wrap(bytes));
      writtenBytes += HEADER_BYTES + bytes.length;
      if (chunk.getLast()) {
        file.sync();
        folder.sync();
      } else if (writtenBytes - syncedBytes > UNSYNCED_BYTES_MAX) {
        file.sync();
        syncedBytes = writtenBytes;
      }
    }
  }

  /** Compresses it only if room may run short and the store will, since that is slow. */
  private SnapshotChunk packed(SnapshotChunk chunk) throws IOException {
    long usable = folder.usableBytes();
    if (usable > AMPLE_BYTES && writtenBytes < usable / AMPLE_PER_SPOOLED) {
      return chunk.toBuilder().setStoreBytes(chunk.getSerializedSize()).build();
    }
    long storeBytes = store.bytesToHold(rowsOf(chunk));
    if (2 * storeBytes > chunk.getSerializedSize()) {
      return chunk.toBuilder().setStoreBytes(storeBytes).build();
    }
    ByteString.Output packed = ByteString.newOutput();
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        OutputStream out = new DeflaterOutputStream(packed, deflater)) {
      chunk.writeTo(out);
    }
    return SnapshotChunk.newBuilder()
        .setStoreBytes(storeBytes)
        .setLast(chunk.getLast())
        .setPacked(packed.toByteString())
        .build();
  }

  private static SnapshotChunk unpacked(SnapshotChunk spooled) throws IOException {
    if (spooled.getPacked().isEmpty()) {
      return spooled;
    }
    try (InputStream in = new InflaterInputStream(spooled.getPacked().newInput())) {
      return SnapshotChunk.parseFrom(in);
    }
  }

  private static long storeBytes(SnapshotChunk spooled) {
    return spooled.hasStoreBytes() ? spooled.getStoreBytes() : spooled.getSerializedSize();
  }

  /** With a margin, since a disk that is full stops the log. */
  private boolean hasRoomFor(long bytes) throws IOException {
    long reserve = store.room().reserveBytes();
    long besideParcel = Math.min(parcelBytes, Math.max(PARCEL_MARGIN_BYTES_MIN, reserve / 2));
    return folder.usableBytes() >= bytes + Math.max(besideParcel, Math.min(bytes, reserve / 4));
  }

  /** Loads one chunk, and returns its size; or -1 once all of them are durably in the store. */
  int loadNext() throws IOException {
    if (loadedBytes == 0) {
      // The adoption clears the others, and after a crash it may have taken place already.
      store.write(clearing(column -> !hasParcel || column == Column.META));
    }
    SnapshotChunk spooled = read();
    SnapshotChunk chunk = unpacked(spooled);
    Batch rows = new Batch();
    rowsOf(chunk).forEach(row -> rows.put(row.column(), row.key(), row.value()));
    store.writeInBackground(rows);
    neededBytes -= storeBytes(spooled);
    transfers.noteUnloaded(ledger.group(), neededBytes);
    if (!chunk.getLast()) {
      return chunk.getSerializedSize();
    }
    if (!hasParcel || store.parcels().adopt(name, clearing(column -> column != Column.META))) {
      endLoad();
    } else {
      Invariants.check(parcel == null, "only a parcel from before a restart can be missing");
      abandon();
    }
    return -1;
  }

  private Batch clearing(Predicate<Column> columns) {
    Batch clearing = new Batch();
    SnapshotRanges.decode(ledger.state().getReplacingList()).stream()
        .filter(range -> columns.test(range.column()))
        .forEach(clearing::clear);
    return clearing;
  }

  private void endLoad() {
    store.flush();
    wal.sync(ledger.update(MemberState.Builder::clearReplacing).position());
  }

  /** At start: finishes a load that was under way, if there is room. */
  void recover() throws IOException {
    if (ledger.state().getReplacingCount() > 0 && !hasRoomFor(measure())) {
      abandon();
    }
    while (ledger.state().getReplacingCount() > 0) {
      loadNext();
    }
    discard();
  }

  /** At start, once all have recovered: the parcels of groups that had logged nothing yet. */
  static void discardOthers(Parcels parcels) {
    parcels.names().stream().filter(name -> name.endsWith(SUFFIX)).forEach(parcels::discard);
  }

  /** The member keeps its log, and fetches its state again as after damage. */
  private void abandon() throws IOException {
    List<KeyRange> ranges = SnapshotRanges.decode(ledger.state().getReplacingList());
    Batch batch = clearing(_ -> true);
    batch.put(Column.META, KeyRange.damageMark(ledger.group()), new byte[0]);
    store.write(batch);
    endLoad();
    discard();
    ranges.forEach(store::reclaim);
  }

  /** Reads a spool that an earlier process wrote, and returns the room that its load needs. */
  private long measure() throws IOException {
    SnapshotChunk spooled;
    do {
      spooled = read();
      neededBytes += storeBytes(spooled);
    } while (!spooled.getLast());
    hasParcel = spooled.getHasParcel();
    loadedBytes = 0;
    return neededBytes;
  }

  private static int lengthIn(ByteBuffer header) {
    return header.limit() == HEADER_BYTES ? header.getInt() : 0;
  }

  void discard() throws IOException {
    writtenBytes = 0;
    syncedBytes = 0;
    loadedBytes = 0;
    neededBytes = 0;
    parcelBytes = 0;
    hasParcel = false;
    if (parcel != null) {
      parcel.close();
      parcel = null;
    }
    store.parcels().discard(name);
    folder.delete(name);
  }

  private SnapshotChunk read() throws IOException {
    try (Folder.File file = folder.open(name)) {
      ByteBuffer header = file.read(loadedBytes, HEADER_BYTES);
      int length = lengthIn(header);
      if (length > 0 && length <= Network.FRAME_BYTES_MAX) {
        ByteBuffer bytes = file.read(loadedBytes + HEADER_BYTES, length);
        if (header.getInt() == Disk.checksum(bytes.array(), 0, bytes.limit())) {
          loadedBytes += HEADER_BYTES + length;
          return SnapshotChunk.parseFrom(bytes);
        }
      }
    }
    throw new DamagedLogException(
        folder.pathOf(name) + " is missing, or corrupt at byte " + loadedBytes);
  }

  private static List<Batch.Put> rowsOf(SnapshotChunk chunk) {
    List<Batch.Put> rows = new ArrayList<>();
    for (int i = 0; i < chunk.getKeysCount(); i++) {
      Column column = Column.valueOf(chunk.getColumn());
      rows.add(
          new Batch.Put(column, chunk.getKeys(i).toByteArray(), chunk.getValues(i).toByteArray()));
    }
    return rows;
  }
}
