package org.branchgraph.storage;

import static com.google.protobuf.CodedOutputStream.computeByteArraySizeNoTag;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.ToIntFunction;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;

/**
 * Writes a batch in RocksDB's serialized form, so that it crosses into native code once instead of
 * once a change. The form is that of RocksDB's log files, and so is stable:
 *
 * <pre>
 * batch  = sequence(8) count(4, little-endian) change*
 * change = tag(1) family(varint) length(varint) key [length(varint) value-or-end-key]
 * </pre>
 */
final class BatchEncoder {
  private static final int HEADER_BYTES = 12;
  private static final int TAG_AND_FAMILY_BYTES = 2;
  private static final byte DELETE = 0x4;
  private static final byte PUT = 0x5;
  private static final byte DELETE_RANGE = 0xE;

  private final int[] familyIds;

  BatchEncoder(ToIntFunction<Column> familyId) {
    familyIds = Arrays.stream(Column.values()).mapToInt(familyId).toArray();
  }

  byte[] encode(Batch batch) {
    int size = HEADER_BYTES;
    for (Batch.Change change : batch.changes()) {
      size = Math.addExact(size, TAG_AND_FAMILY_BYTES + payloadBytes(change));
    }
    byte[] bytes = new byte[size];
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    try {
      out.writeFixed64NoTag(0);
      out.writeFixed32NoTag(batch.changes().size());
      for (Batch.Change change : batch.changes()) {
        write(change, out);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    out.checkNoSpaceLeft();
    return bytes;
  }

  private static int payloadBytes(Batch.Change change) {
    return switch (change) {
      case Batch.Put put ->
          computeByteArraySizeNoTag(put.key()) + computeByteArraySizeNoTag(put.value());
      case Batch.Delete delete -> computeByteArraySizeNoTag(delete.key());
      case Batch.Clear(var range) ->
          computeByteArraySizeNoTag(range.from()) + computeByteArraySizeNoTag(range.to());
    };
  }

  private void write(Batch.Change change, CodedOutputStream out) throws IOException {
    switch (change) {
      case Batch.Put put -> {
        start(PUT, put.column(), put.key(), out);
        out.writeByteArrayNoTag(put.value());
      }
      case Batch.Delete delete -> start(DELETE, delete.column(), delete.key(), out);
      case Batch.Clear(var range) -> {
        start(DELETE_RANGE, range.column(), range.from(), out);
        out.writeByteArrayNoTag(range.to());
      }
    }
  }

  private void start(byte tag, Column column, byte[] key, CodedOutputStream out)
      throws IOException {
    out.write(tag);
    out.writeUInt32NoTag(familyIds[column.ordinal()]);
    out.writeByteArrayNoTag(key);
  }
}
