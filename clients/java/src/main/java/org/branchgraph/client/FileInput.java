package org.branchgraph.client;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.branchgraph.api.Chunks;

/**
 * A file, or any entity's content, in one snapshot. It reads a chunk at a time, and further ahead
 * the longer the reads follow each other. For one thread at a time.
 */
public final class FileInput implements SeekableByteChannel {
  private final Branch branch;
  private final String id;
  private final long stamp;
  private final long size;

  /** While it is open, its snapshot is not pruned. */
  private final Transaction hold;

  private final NavigableMap<Long, CompletableFuture<ByteString>> blocks = new TreeMap<>();
  private long position;
  private long lastBlock;
  private int ahead;
  private boolean open = true;

  FileInput(Branch branch, String id, long stamp) {
    this.branch = branch;
    this.id = id;
    this.stamp = stamp;
    hold = branch.transactionAt(stamp);
    try {
      size = hold.contentSize(id);
    } catch (RuntimeException error) {
      hold.rollback();
      throw error;
    }
  }

  @Override
  public int read(ByteBuffer into) throws ClosedChannelException {
    if (!open) {
      throw new ClosedChannelException();
    } else if (position >= size) {
      return -1;
    }
    ByteString rest = block(position / Chunks.BYTES).substring((int) (position % Chunks.BYTES));
    int count = Math.min(rest.size(), into.remaining());
    rest.substring(0, count).copyTo(into);
    position += count;
    return count;
  }

  private ByteString block(long number) {
    if (number != lastBlock) {
      ahead = number == lastBlock + 1 ? Math.min(2 * ahead + 1, ChunkUpload.UNDER_WAY_MAX) : 0;
      lastBlock = number;
    }
    long last = Math.min(number + ahead, (size - 1) / Chunks.BYTES);
    blocks.keySet().removeIf(each -> each < number || each > last);
    for (long each = number; each <= last; each++) {
      blocks.computeIfAbsent(each, this::fetch);
    }
    try {
      return Futures.await(() -> blocks.firstEntry().getValue());
    } catch (BranchgraphException error) {
      blocks.clear();
      if (!(error instanceof ExpiredException)) {
        throw error;
      }
      // No new transaction may begin at that stamp, but the open one goes on.
      ByteString block = hold.readContent(id, number * Chunks.BYTES, (number + 1) * Chunks.BYTES);
      blocks.put(number, CompletableFuture.completedFuture(block));
      return block;
    }
  }

  private CompletableFuture<ByteString> fetch(long number) {
    long start = number * Chunks.BYTES;
    Transaction tx = branch.transactionAt(stamp);
    return tx.readContentAsync(id, start, start + Chunks.BYTES)
        .whenComplete((data, error) -> tx.rollback());
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public FileInput position(long next) {
    if (next < 0) {
      throw new IllegalArgumentException("a position cannot be negative");
    }
    position = next;
    return this;
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public int write(ByteBuffer from) {
    throw new NonWritableChannelException();
  }

  @Override
  public FileInput truncate(long length) {
    throw new NonWritableChannelException();
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void close() {
    open = false;
    blocks.clear();
    hold.rollback();
  }
}
