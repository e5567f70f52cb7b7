package org.branchgraph.core.sync.load;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.LoadRows;
import org.branchgraph.core.net.ObjectCount;

/**
 * So many of a call's rows as a node handles at once. Their size follows from the heap's, which
 * also bounds what the replicas' nodes fetch.
 *
 * @param rows an encoded {@link LoadRows}
 * @param heapBytes about what it takes to parse, encode and send them
 */
record RowBatch(ByteString rows, long heapBytes) {
  private static final int BATCHES_PER_HEAP = 8;
  private static final long HEAP_BYTES_MAX = 192 << 20;

  /** As a record, in a frame, and in the replies to two other nodes. */
  private static final int COPIES = 4;

  /** Up to three records, each with two arrays and a frame. */
  private static final int BYTES_PER_ROW = 600;

  private static final ObjectCount OBJECTS = new ObjectCount(LoadRows.getDescriptor());

  /** Slow. The last batch has all that is malformed. */
  static List<RowBatch> cut(ByteString rows, long nodeHeapBytes) {
    long most = Math.min(nodeHeapBytes / BATCHES_PER_HEAP, HEAP_BYTES_MAX);
    List<RowBatch> batches = new ArrayList<>();
    CodedInputStream in = rows.newCodedInput();
    int first = 0;
    long encoded = 0;
    long parsed = 0;
    for (int from = 0, to; from < rows.size(); from = to) {
      to = skipRow(in) ? in.getTotalBytesRead() : rows.size();
      long weight = BYTES_PER_ROW + (long) COPIES * (to - from);
      if (from > first && encoded + weight > most) {
        batches.add(new RowBatch(rows.substring(first, from), encoded + parsed));
        first = from;
        encoded = 0;
        parsed = 0;
      }
      encoded += weight;
      // Only one row is parsed at a time.
      parsed = Math.max(parsed, ObjectCount.BYTES_EACH * OBJECTS.of(rows.substring(from, to)));
    }
    batches.add(new RowBatch(rows.substring(first), encoded + parsed));
    return batches;
  }

  private static boolean skipRow(CodedInputStream in) {
    try {
      return in.skipField(in.readTag());
    } catch (IOException malformed) {
      return false;
    }
  }
}
