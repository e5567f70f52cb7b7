package org.branchgraph.storage;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.branchgraph.core.store.PackedContent;

/** Durable files that are to join the store together: two sorted runs, and the second's packs. */
record NewFiles(List<FileEntry> records, List<FileEntry> places, List<FileEntry> packs) {
  static final NewFiles NONE = new NewFiles(List.of(), List.of(), List.of());

  static NewFiles decode(byte[] stored) {
    ByteBuffer in = ByteBuffer.wrap(stored);
    return new NewFiles(FileEntry.readList(in), FileEntry.readList(in), FileEntry.readList(in));
  }

  byte[] encode() {
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    List.of(records, places, packs).forEach(files -> FileEntry.write(files, out));
    return out.toByteArray();
  }

  /** Closing it deletes the files, unless it has finished. */
  static final class Writer implements Closeable {
    final SortedRunWriter records;
    final SortedRunWriter places;
    final PackWriter packs;
    private final TableFolder folder;

    Writer(DiskColumns columns, long tableBytes) {
      records = new SortedRunWriter(columns.records.series, tableBytes);
      places = new SortedRunWriter(columns.places.series, tableBytes);
      packs = new PackWriter(columns.packs);
      folder = columns.packs.series.folder;
    }

    /** The content that the source is at. */
    void addContent(byte[] key, SortedSource source) throws IOException {
      if (source.valueBytes() < Tuning.BLOB_BYTES_MIN) {
        places.add(key, Place.inline(source.value()));
      } else {
        addPackedContent(key, source.packedValue());
      }
    }

    void addPackedContent(byte[] key, byte[] packed) throws IOException {
      places.add(
          key,
          PackedContent.contentBytes(packed) < Tuning.BLOB_BYTES_MIN
              ? Place.inline(PackedContent.unpack(packed))
              : packs.add(key, packed).encode());
    }

    NewFiles finish() throws IOException {
      NewFiles files = new NewFiles(records.finish(), places.finish(), packs.finish());
      if (!files.equals(NONE)) {
        folder.sync();
      }
      List.of(records, places, packs).forEach(SeriesWriter::handOver);
      return files;
    }

    @Override
    public void close() throws IOException {
      try (records;
          places) {
        packs.close();
      }
    }
  }
}
