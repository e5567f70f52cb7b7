package org.branchgraph.core.query.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** Short byte strings in one array. It is filled by one thread, and then only read. */
final class Texts {
  private byte[] bytes = new byte[0];
  private final IntArrayList ends = IntArrayList.of(0);

  void add(ByteString text) {
    int start = ends.getInt(size());
    if (start + text.size() > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.addExact(start + text.size(), start / 2));
    }
    text.copyTo(bytes, start);
    ends.add(start + text.size());
  }

  int size() {
    return ends.size() - 1;
  }

  ByteString get(int index) {
    int start = ends.getInt(index);
    return UnsafeByteOperations.unsafeWrap(bytes, start, ends.getInt(index + 1) - start);
  }

  /** Of the first so many indexes. Each loop does little, so that its cache misses overlap. */
  List<String> strings(int[] indexes, int count) {
    int[] bounds = ends.elements();
    int[] starts = new int[count];
    int[] offsets = new int[count + 1];
    for (int i = 0; i < count; i++) {
      starts[i] = bounds[indexes[i]];
      offsets[i + 1] = offsets[i] + bounds[indexes[i] + 1] - starts[i];
    }
    byte[] gathered = new byte[offsets[count]];
    for (int i = 0; i < count; i++) {
      System.arraycopy(bytes, starts[i], gathered, offsets[i], offsets[i + 1] - offsets[i]);
    }
    String[] strings = new String[count];
    for (int i = 0; i < count; i++) {
      strings[i] =
          new String(gathered, offsets[i], offsets[i + 1] - offsets[i], StandardCharsets.UTF_8);
    }
    return Arrays.asList(strings);
  }

  boolean equals(int index, byte[] other) {
    int start = ends.getInt(index);
    int end = ends.getInt(index + 1);
    // Codes mostly differ at their ends.
    return end - start == other.length
        && (end == start || bytes[end - 1] == other[other.length - 1])
        && Arrays.equals(bytes, start, end, other, 0, other.length);
  }

  Texts trimmed() {
    bytes = Arrays.copyOf(bytes, ends.getInt(size()));
    ends.trim();
    return this;
  }

  long bytes() {
    return bytes.length + (long) Integer.BYTES * ends.size();
  }
}
