package org.branchgraph.core.query.push;

import org.branchgraph.core.runtime.Account;
import com.google.protobuf.ByteString;
import org.branchgraph.core.graph.Keys;
import java.util.List;
import com.google.common.collect.Lists;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import java.util.function.Predicate;
import java.util.SortedSet;
import org.branchgraph.core.graph.Spans;
import java.util.TreeSet;
/** The entities in which a view may differ from a table. */
final class ChangedEntities {
  /** With its id, and the span by which it is read. */
  private static final int BYTES_PER_ENTITY = 256;

  private final Predicate<PageCursor> matters;
  private final int countMax;
  private final Account memory;
  private final SortedSet<ByteString> headers = new TreeSet<>(Spans.ORDER);

  ChangedEntities(Predicate<PageCursor> matters, int countMax, Account memory) {
    this.matters = matters;
    this.countMax = countMax;
    this.memory = memory;
  }

  /** False once they are too many. */
  boolean add(Page written) {
    long bytes = 0;
    for (PageCursor record = PageCursor.of(written); record.valid(); record.next()) {
      if (matters.test(record) && headers.add(Keys.header(Keys.entity(record.key())))) {
        bytes += BYTES_PER_ENTITY + (long) Pages.COPIES * record.key().size();
      }
    }
    return size() <= countMax && memory.tryTake(bytes);
  }

  int size() {
    return headers.size();
  }

  /** In the order of their keys. */
  List<String> ids() {
    return Lists.transform(List.copyOf(headers), Keys::entity);
  }
}
