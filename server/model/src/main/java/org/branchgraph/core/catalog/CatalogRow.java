package org.branchgraph.core.catalog;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import org.branchgraph.core.net.Protos;
import org.jspecify.annotations.Nullable;

/** A row's bytes, parsed by whoever first knows their type. */
final class CatalogRow {
  final long version;
  final ByteString bytes;
  private volatile @Nullable MessageLite parsed;

  CatalogRow(long version, ByteString bytes) {
    this.version = version;
    this.bytes = bytes;
  }

  @SuppressWarnings("unchecked") // A row is only ever read as a row of its own table.
  <R extends MessageLite> R as(CatalogTable<R> table) {
    MessageLite message = parsed;
    if (message == null) {
      message = Protos.parse(table.parser(), bytes);
      parsed = CatalogRoom.keepsParsed(table) ? message : null;
    }
    return (R) message;
  }
}
