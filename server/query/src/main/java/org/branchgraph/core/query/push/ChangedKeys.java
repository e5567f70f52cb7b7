package org.branchgraph.core.query.push;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Account;
import org.jspecify.annotations.Nullable;

/** The entities or links in which a view may differ from a table. */
final class ChangedKeys {
  /** With its names, and the span by which it is read. */
  private static final int BYTES_PER_KEY = 256;

  /** Tells what a written record has changed. */
  interface Subject {
    /** Null if that does not matter. */
    @Nullable ByteString keyOf(PageCursor record);
  }

  private final Subject subject;
  private final int countMax;
  private final Account memory;
  private final SortedSet<ByteString> keys = new TreeSet<>(Spans.ORDER);

  ChangedKeys(Subject subject, int countMax, Account memory) {
    this.subject = subject;
    this.countMax = countMax;
    this.memory = memory;
  }

  /** False once they are too many. */
  boolean add(Page written) {
    long bytes = 0;
    for (PageCursor record = PageCursor.of(written); record.valid(); record.next()) {
      if (subject.keyOf(record) instanceof ByteString key && keys.add(key)) {
        bytes += BYTES_PER_KEY + (long) Pages.COPIES * key.size();
      }
    }
    return size() <= countMax && memory.tryCover(memory.covered() + bytes);
  }

  int size() {
    return keys.size();
  }

  List<ByteString> keys() {
    return List.copyOf(keys);
  }
}
