package org.branchgraph.core.transaction.read;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/** Finds the entities that may have a type. For a rare one, the shards leap over all the others. */
final class TypeSearch {
  private static final int SAMPLE_RECORDS = 256;
  private static final int RARE_ONE_IN = 32;

  private TypeSearch() {}

  /** Ids are hashed, so the first records of a span tell. A wrong guess only costs time. */
  static boolean isRare(Transaction transaction, Span span, String type) {
    Page sample = transaction.read(List.of(span), SAMPLE_RECORDS, false).getFirst();
    return !sample.isLast()
        && headers(sample, type).size() * RARE_ONE_IN <= headers(sample, null).size();
  }

  /** Whoever reads the result must read the entities again, and check their types. */
  static Span narrowed(Span span, String type) {
    return span.ofType(type);
  }

  /** The keys of the page's headers that have the type, or of all. */
  static List<ByteString> headers(Page page, @Nullable String type) {
    List<ByteString> keys = new ArrayList<>();
    for (PageCursor record = PageCursor.of(page); record.valid(); record.next()) {
      if (record.part() == Part.HEADER
          && (type == null || Records.type(record.value()).equals(type))) {
        keys.add(record.key());
      }
    }
    return keys;
  }
}
