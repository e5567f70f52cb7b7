package org.branchgraph.core.query.push;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.PropScan;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.PropColumnsWriter;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;

/**
 * What forks inherit of a scan's props, in pieces that the node keeps. Forks of one parent share
 * them, also those that were made at different stamps.
 */
final class InheritedPieces {
  private static final int PIECE_BYTES = 512 << 10;

  /** With more changed entities between two stamps, a piece is read anew. */
  private static final int CHANGES_MAX = 256;

  /** The records of the entities from some hash up to this one. */
  record Piece(ViewName view, Page records, long to) {}

  private record Key(ViewName anyStamp, PropScan props, long from) {}

  private final TableCache cache;
  private final ViewScanner scanner;
  private final QueryWorkers workers;
  private final SharedWork shared = new SharedWork();

  InheritedPieces(TableCache cache, ViewScanner scanner, QueryWorkers workers) {
    this.cache = cache;
    this.scanner = scanner;
    this.workers = workers;
  }

  Piece from(long hash, ViewName view, PropScan scan, Deadline deadline) {
    Need need = new Need(view, Set.copyOf(scan.getPropsList()), false, null, deadline);
    Key key =
        new Key(ViewNames.atAnyStamp(view), scan.toBuilder().clearType().clearOwn().build(), hash);
    Piece kept =
        shared.inTurn(key, () -> cache.get(key) instanceof Piece piece ? piece : keep(key, need));
    if (ViewNames.areSame(kept.view().getLayers(0), view.getLayers(0))) {
      return kept;
    }
    try (Account memory = deadline.account().forRequest()) {
      ChangedKeys changed =
          new ChangedKeys(
              record ->
                  PropColumnsWriter.matters(scan, need.props(), record)
                      ? Keys.header(Keys.entity(record.key()))
                      : null,
              CHANGES_MAX,
              memory);
      Span span = Spans.hashes(hash, kept.to());
      return scanner.noteBetween(
              kept.view().getLayers(0), view.getLayers(0), span, changed, deadline)
          ? patched(kept, changed.keys(), scan, need)
          : keep(key, need);
    }
  }

  private Piece patched(Piece old, List<ByteString> headers, PropScan scan, Need need) {
    if (headers.isEmpty()) {
      return old;
    }
    Page fresh =
        read(
            Lists.transform(headers, header -> Spans.upTo(header, Part.PROP)),
            need.view(),
            scan,
            need.deadline());
    Set<String> ids = Set.copyOf(Lists.transform(headers, Keys::entity));
    Page records =
        workers.compute(
            () ->
                Pages.overlay(
                    fresh,
                    Pages.retain(
                        old.records(), record -> !ids.contains(Keys.entity(record.key())))));
    return new Piece(need.view(), records, old.to());
  }

  /** What matters of some spans, which are in order. Nothing is kept of it. */
  Page read(List<Span> spans, ViewName view, PropScan scan, Deadline deadline) {
    PageWriter records = new PageWriter();
    scanner.readWhole(
        new Need(view, Set.of(), false, null, deadline),
        spans,
        pages -> copy(scan, pages, records, deadline));
    return records.build();
  }

  private Piece keep(Key key, Need need) {
    PageWriter records = new PageWriter();
    long to = Spans.HASHES;
    for (Span rest = Spans.hashes(key.from(), to); rest != null; ) {
      Page page = scanner.firstPage(need.view(), rest, Part.PROP, need);
      rest = ViewScanner.restAfter(rest, page, Part.PROP);
      copy(key.props(), List.of(page), records, need.deadline());
      if (rest != null && records.bytes() >= PIECE_BYTES) {
        to = rest.hash() + 1;
        rest = rest.endingAt(Spans.hashes(0, to).getTo());
      }
    }
    scanner.requireRetained(need.view());
    Piece piece = new Piece(need.view(), Pages.detached(records.build()), to);
    cache.put(key, piece, piece.records().bytes());
    return piece;
  }

  private void copy(PropScan scan, List<Page> pages, PageWriter records, Deadline deadline) {
    deadline
        .account()
        .cover((long) Pages.COPIES * (records.bytes() + Pages.bytes(pages)), deadline);
    workers.run(
        () -> pages.forEach(page -> PropColumnsWriter.copyWhatItReads(scan, page, records)));
  }
}
