package org.branchgraph.storage;

import com.google.common.io.ByteArrayDataOutput;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A table, a piece of one or a pack, as the database names it.
 *
 * <pre>
 * list = count(4) file*
 * file = number(8) bytes(8) length(4) from length(4) to
 * </pre>
 */
record FileEntry(long number, long bytes, Interval keys) {
  static void write(List<FileEntry> files, ByteArrayDataOutput out) {
    out.writeInt(files.size());
    files.forEach(file -> file.write(out));
  }

  void write(ByteArrayDataOutput out) {
    out.writeLong(number);
    out.writeLong(bytes);
    for (byte[] bound : List.of(keys.from(), keys.to())) {
      out.writeInt(bound.length);
      out.write(bound);
    }
  }

  static List<FileEntry> readList(ByteBuffer in) {
    List<FileEntry> files = new ArrayList<>();
    for (int left = in.getInt(); left > 0; left--) {
      files.add(read(in));
    }
    return files;
  }

  static FileEntry read(ByteBuffer in) {
    return new FileEntry(in.getLong(), in.getLong(), new Interval(readKey(in), readKey(in)));
  }

  private static byte[] readKey(ByteBuffer in) {
    byte[] key = new byte[in.getInt()];
    in.get(key);
    return key;
  }
}
