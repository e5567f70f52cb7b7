package org.branchgraph.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.OutputStream;
import java.lang.ref.Cleaner;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.Edit;
import org.branchgraph.api.EditChunks;
import org.branchgraph.api.PrepareChunks;
import org.branchgraph.api.Slot;
import org.jspecify.annotations.Nullable;

/**
 * A new file of any size. It appears, or replaces the old one, at {@link #commit}. Closing without
 * a commit drops it, and so does an error. For one thread at a time.
 */
public final class FileOutput extends OutputStream {
  private static final Cleaner ABANDONED = Cleaner.create();

  private final Branch branch;
  private final String id;
  private byte[] part = new byte[Chunks.BYTES];
  private int filled;
  private @Nullable ChunkUpload upload;
  private boolean open = true;

  FileOutput(Branch branch, String id) {
    this.branch = branch;
    this.id = Edits.id(id);
  }

  @Override
  public void write(int oneByte) {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    requireOpen();
    try {
      for (int done = 0; done < length; ) {
        if (filled == part.length) {
          sendPart();
        }
        int more = Math.min(length - done, part.length - filled);
        System.arraycopy(bytes, offset + done, part, filled, more);
        filled += more;
        done += more;
      }
    } catch (RuntimeException error) {
      close();
      throw error;
    }
  }

  private ChunkUpload sendPart() {
    if (upload == null) {
      upload = new ChunkUpload(branch);
      ABANDONED.register(this, upload::close);
    }
    upload.add(UnsafeByteOperations.unsafeWrap(part, 0, filled));
    part = new byte[Chunks.BYTES];
    filled = 0;
    return upload;
  }

  /** Makes the one commit in which the file appears, and returns its stamp. The entity is kept. */
  public long commit() {
    requireOpen();
    try {
      ChunkUpload.Chunk top = upload == null ? null : sendPart().finish(Chunks.FILE_SLOT);
      return branch.run(Isolation.WEAK, tx -> link(tx, top));
    } finally {
      close();
    }
  }

  private long link(Transaction tx, ChunkUpload.@Nullable Chunk top) {
    Map<String, @Nullable Object> props = new HashMap<>();
    props.put(Chunks.SIZE, top == null ? null : top.size());
    props.put(Chunks.HASH, top == null ? null : Chunks.hashIn(top.id()));
    var prepare = PrepareChunks.newBuilder().setType("File");
    var slot = Slot.newBuilder().setKey(Chunks.FILE_SLOT).setChunk(top == null ? "" : top.id());
    tx.edit(
        Edit.newBuilder().setChunks(EditChunks.newBuilder().setId(id).setPrepare(prepare)).build());
    tx.edit(Edit.newBuilder().setChunks(EditChunks.newBuilder().setId(id).setSet(slot)).build());
    tx.set(id, props);
    tx.setContent(id, top == null ? ByteString.copyFrom(part, 0, filled) : Chunks.STAND_IN);
    tx.keep(id);
    return tx.commit();
  }

  private void requireOpen() {
    if (!open) {
      throw new InvalidArgumentException("the file '" + id + "' is closed; write it again");
    }
  }

  @Override
  public void close() {
    open = false;
    if (upload != null) {
      upload.close();
    }
  }
}
