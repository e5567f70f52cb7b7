package org.branchgraph.server.bolt;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.branchgraph.api.Datum;
import org.branchgraph.api.Query;
import org.branchgraph.api.QueryPage;
import org.branchgraph.core.runtime.Account;

/** The rows of one query that the client has yet to pull. It holds one page at a time. */
final class Result implements AutoCloseable {
  private static final int RECORD = 0x71;

  /** What a decoded value takes beyond its bytes. */
  private static final int DATUM_BYTES = 64;

  /** A decoded entity takes several times its encoding. */
  private static final int GROWTH = 4;

  /** What even an empty result is charged, so that the budget bounds how many are left unread. */
  private static final int OWN_BYTES = 8 << 10;

  /** Continues or closes a query. */
  interface Source {
    QueryPage ask(Query.Builder query) throws IOException;
  }

  final List<String> columns;
  final Map<String, Long> counts;

  private final Source source;
  private final Account transaction;
  private final Queue<Datum> data = new ArrayDeque<>();
  private Account memory;
  private long cursor;

  Result(QueryPage first, Source source, Account transaction) {
    this.source = source;
    this.transaction = transaction;
    memory = transaction.forRequest();
    columns = List.copyOf(first.getColumnsList());
    counts = Map.copyOf(first.getCountsMap());
    take(first);
  }

  /** Bolt's word for a query that reads, writes, does both or changes the schema. */
  String type() {
    if (counts.keySet().stream().anyMatch(name -> name.startsWith("indexes-"))) {
      return "s";
    }
    return counts.isEmpty() ? "r" : columns.isEmpty() ? "w" : "rw";
  }

  private void take(QueryPage page) {
    memory.keep(
        OWN_BYTES
            + (long) GROWTH * page.getSerializedSize()
            + (long) DATUM_BYTES * page.getValuesCount());
    data.addAll(page.getValuesList());
    cursor = page.getCursor();
  }

  /** For a query that has written, whose rows are all in memory already. */
  void fetchAll() throws IOException {
    while (cursor != 0) {
      take(source.ask(Query.newBuilder().setCursor(cursor)));
    }
  }

  boolean hasRow() throws IOException {
    while (data.isEmpty() && cursor != 0) {
      memory.close();
      memory = transaction.forRequest();
      take(source.ask(Query.newBuilder().setCursor(cursor)));
    }
    return !data.isEmpty();
  }

  void packRow(Packer out) throws IOException {
    Iterator<Datum> rest = Iterables.consumingIterable(data).iterator();
    out.structure(RECORD, 1);
    out.list(columns.size());
    for (int i = 0; i < columns.size(); i++) {
      BoltValues.pack(rest, out);
    }
  }

  void discard() throws IOException {
    data.clear();
    if (cursor != 0) {
      take(source.ask(Query.newBuilder().setCursor(cursor).setClose(true)));
    }
  }

  @Override
  public void close() {
    memory.close();
  }
}
