package org.branchgraph.sim.world;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.branchgraph.raft.wal.Folder;

/** A file in memory, which remembers how to undo the writes since its last sync. */
final class SimFile implements Folder.File {

  /** Far smaller than a real one, so that small batches tear too. */
  private static final int SECTOR_BYTES = 64;

  private record Overwritten(int offset, byte[] bytes) {}

  private final Runnable beforeChange;
  private final List<Overwritten> unsynced = new ArrayList<>();
  private byte[] bytes = new byte[0];
  private int size;
  private int syncedSize;

  SimFile(Runnable beforeChange) {
    this.beforeChange = beforeChange;
  }

  @Override
  public ByteBuffer read(long offset, int length) {
    int from = (int) Math.min(offset, size);
    return ByteBuffer.wrap(
        Arrays.copyOfRange(bytes, from, from + Math.clamp(length, 0, size - from)));
  }

  @Override
  public void write(long offset, ByteBuffer source) {
    beforeChange.run();
    int from = Math.toIntExact(offset);
    int end = from + source.remaining();
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, end + end / 4);
    }
    unsynced.add(new Overwritten(from, Arrays.copyOfRange(bytes, from, end)));
    source.get(bytes, from, end - from);
    size = Math.max(size, end);
  }

  @Override
  public void sync() {
    beforeChange.run();
    unsynced.clear();
    syncedSize = size;
  }

  @Override
  public void close() {
    // It holds nothing of the system's.
  }

  /** What is on the disk if these sectors of the unsynced writes are lost, asked last to first. */
  SimFile without(BooleanSupplier isLost, boolean keepsSize) {
    SimFile left = new SimFile(beforeChange);
    left.size = keepsSize ? size : syncedSize;
    left.syncedSize = left.size;
    left.bytes = Arrays.copyOf(bytes, size);
    for (Overwritten old : unsynced.reversed()) {
      for (int end = old.bytes().length; end > 0; end -= SECTOR_BYTES) {
        int at = Math.max(0, end - SECTOR_BYTES);
        if (isLost.getAsBoolean()) {
          System.arraycopy(old.bytes(), at, left.bytes, old.offset() + at, end - at);
        }
      }
    }
    Arrays.fill(left.bytes, left.size, size, (byte) 0);
    return left;
  }
}
