package org.branchgraph.files;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.apache.commons.compress.compressors.snappy.SnappyCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdCompressorInputStream;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.bytes.ByteBufferAllocator;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.io.SeekableInputStream;
import org.apache.parquet.schema.MessageType;

/**
 * Cuts a row group into small Parquet files in memory. The library that imports takes at least
 * 16,384 rows at a time, however wide they are. Apache's, which is slower, takes a page at a time.
 */
final class SmallerGroups implements AutoCloseable {
  private static final int FILE_BYTES = 4 << 20;
  private static final int SNAPPY_WINDOW_BYTES = 1 << 16;

  /** Holds the group's compressed bytes, outside the heap. */
  private final Arena arena = Arena.ofConfined();

  private final ParquetFileReader file;
  private final MessageType schema;
  private final RecordReader<Group> rows;
  private long left;

  /**
   * @param unread the columns to leave out
   */
  SmallerGroups(Path path, int group, Set<String> unread) throws IOException {
    var options =
        ParquetReadOptions.builder(new PlainParquetConfiguration())
            .withAllocator(new Allocator())
            .withCodecFactory(new Codecs())
            .build();
    file = ParquetFileReader.open(new Input(path), options);
    MessageType whole = file.getFileMetaData().getSchema();
    schema =
        new MessageType(
            whole.getName(),
            whole.getFields().stream().filter(it -> !unread.contains(it.getName())).toList());
    file.setRequestedSchema(schema);
    PageReadStore pages = file.readRowGroup(group);
    left = pages.getRowCount();
    rows =
        new ColumnIOFactory()
            .getColumnIO(schema, whole)
            .getRecordReader(pages, new GroupRecordConverter(schema));
  }

  boolean hasNext() {
    return left > 0;
  }

  ByteBuffer next() throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var small = ParquetOutput.plain(schema, bytes).withDictionaryEncoding(false).build()) {
      for (; left > 0 && small.getDataSize() < FILE_BYTES; left--) {
        small.write(rows.read());
      }
    }
    return ByteBuffer.wrap(bytes.toByteArray());
  }

  @Override
  public void close() throws IOException {
    try (Arena _ = arena) {
      file.close();
    }
  }

  /** The library's own cannot fill a buffer outside the heap. */
  private record Input(Path path) implements org.apache.parquet.io.InputFile {
    @Override
    public long getLength() throws IOException {
      return Files.size(path);
    }

    @Override
    public SeekableInputStream newStream() throws IOException {
      FileChannel channel = FileChannel.open(path);
      return new DelegatingSeekableInputStream(Channels.newInputStream(channel)) {
        @Override
        public long getPos() throws IOException {
          return channel.position();
        }

        @Override
        public void seek(long position) throws IOException {
          channel.position(position);
        }
      };
    }
  }

  /** The library's own need Hadoop for gzip. */
  private static final class Codecs implements CompressionCodecFactory {
    @Override
    public BytesInputDecompressor getDecompressor(CompressionCodecName codec) {
      return new BytesInputDecompressor() {
        @Override
        public BytesInput decompress(BytesInput bytes, int size) throws IOException {
          try (InputStream in = unpacking(codec, bytes.toInputStream())) {
            return BytesInput.from(in.readNBytes(size));
          }
        }

        @Override
        public void decompress(ByteBuffer from, int packedSize, ByteBuffer to, int size)
            throws IOException {
          to.put(
              decompress(BytesInput.from(from.slice(from.position(), packedSize)), size)
                  .toInputStream()
                  .readAllBytes());
        }

        @Override
        public void release() {}
      };
    }

    private static InputStream unpacking(CompressionCodecName codec, InputStream in)
        throws IOException {
      return switch (codec) {
        case UNCOMPRESSED -> in;
        case SNAPPY -> new SnappyCompressorInputStream(in, SNAPPY_WINDOW_BYTES);
        case GZIP -> new GzipMembers(new BufferedInputStream(in));
        case ZSTD -> new ZstdCompressorInputStream(in);
        default -> throw new IOException("it is compressed with " + codec);
      };
    }

    @Override
    public BytesInputCompressor getCompressor(CompressionCodecName codec) {
      throw new UnsupportedOperationException("it only reads");
    }

    @Override
    public void release() {}
  }

  private final class Allocator implements ByteBufferAllocator {
    @Override
    public ByteBuffer allocate(int size) {
      return arena.allocate(size).asByteBuffer();
    }

    @Override
    public void release(ByteBuffer buffer) {}

    @Override
    public boolean isDirect() {
      return true;
    }
  }
}
