package org.branchgraph.core.query.push;

import com.google.protobuf.ByteString;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.image.EntityPart;
import org.branchgraph.core.query.table.EntityTable;

/**
 * A part of an image on this node, as a source of the records of the view that it was made of.
 *
 * @param to it has the hashes below this
 */
record HeldImage(ViewName view, long to, Supplier<EntityPart> part) {
  private static final int PAGE_BYTES = 512 << 10;

  /** The end of what it can answer of the span: the first hash whose entities it has left out. */
  long firstGap(Span span) {
    return LongStream.of(part.get().omittedHashes())
        .filter(hash -> hash >= span.hash())
        .findFirst()
        .orElse(to);
  }

  /** Runs on a worker. The page has all entities of its last hash. */
  Page firstPage(Span span, long gap) {
    EntityPart entities = part.get();
    EntityPart.Cursor cursor = entities.cursor();
    PageWriter page = new PageWriter();
    long end = Spans.lastHash(span) + 1;
    long next = Math.min(gap, end);
    for (int number = firstFrom(span.hash(), entities); number < entities.size(); number++) {
      cursor.moveTo(number);
      Page records = cursor.records();
      long hash = PageCursor.of(records).hash();
      if (hash >= next) {
        break;
      }
      page.addAll(records);
      next = page.bytes() < PAGE_BYTES ? next : hash + 1;
    }
    return page.build(next == end ? ByteString.EMPTY : Spans.hashes(next, end).getFrom());
  }

  private static int firstFrom(long hash, EntityPart entities) {
    EntityPart.Cursor cursor = entities.cursor();
    return EntityTable.firstFrom(
        hash,
        entities.size(),
        number -> {
          cursor.moveTo(number);
          return PageCursor.of(cursor.records()).hash();
        });
  }
}
