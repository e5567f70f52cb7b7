package org.branchgraph.core.query.push;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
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
import org.branchgraph.core.runtime.Failure;
import org.jspecify.annotations.Nullable;

/**
 * What forks inherit of a scan's props, in pieces that the node keeps. Forks of one parent share
 * them, also those that were made at different stamps.
 */
final class InheritedPieces {
  private static final int PIECE_BYTES = 512 << 10;

  /** With more changed entities between two stamps, a piece is read anew. */
  private static final int CHANGES_MAX = 256;

  private static final int BYTES_PER_HEADER_MAX = 600;

  /** The records of the entities from some hash up to this one. */
  record Piece(ViewName view, Page records, long to) {}

  private record Key(ViewName anyStamp, PropScan props, long from) {}

  private record ChangesKey(Key piece, ViewName view, long to) {}

  /**
   * The entities in which a piece may differ at any stamp from one to another, if that is known.
   */
  private record Changes(long from, long to, @Nullable List<ByteString> headers) {}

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
    ViewLayer wanted = view.getLayers(0);
    if (ViewNames.areSame(kept.view().getLayers(0), wanted)) {
      return kept;
    }
    ChangesKey near = new ChangesKey(key, kept.view(), kept.to());
    Changes family = shared.inTurn(near, () -> changesAround(near, wanted, deadline));
    List<ByteString> headers =
        family.headers() != null
            ? family.headers()
            : between(kept.view().getLayers(0), wanted, near, deadline);
    return headers == null ? keep(key, need) : patched(kept, headers, scan, need);
  }

  /**
   * Forks that are made one by one have many stamps, and one look at the parent serves them all.
   */
  private Changes changesAround(ChangesKey key, ViewLayer wanted, Deadline deadline) {
    long stamp = wanted.getStamp();
    if (cache.get(key) instanceof Changes known && known.from() <= stamp && stamp <= known.to()) {
      return known;
    }
    ViewLayer kept = key.view().getLayers(0);
    long from = Math.min(kept.getStamp(), stamp);
    long to = Longs.max(kept.getStamp(), stamp, scanner.lastForkPoint(wanted.getId()));
    Changes found = new Changes(from, to, between(at(wanted, from), at(wanted, to), key, deadline));
    cache.put(
        key,
        found,
        found.headers() == null ? 0 : (long) BYTES_PER_HEADER_MAX * found.headers().size());
    return found;
  }

  private static ViewLayer at(ViewLayer layer, long stamp) {
    return layer.toBuilder().setStamp(stamp).setSameSince(stamp).build();
  }

  /** The headers of the entities that may differ. Null if they are too many, or nobody can tell. */
  private @Nullable List<ByteString> between(
      ViewLayer one, ViewLayer other, ChangesKey key, Deadline deadline) {
    PropScan scan = key.piece().props();
    Set<String> props = Set.copyOf(scan.getPropsList());
    try (Account memory = deadline.account().forRequest()) {
      ChangedKeys changed =
          new ChangedKeys(
              record ->
                  PropColumnsWriter.matters(scan, props, record)
                      ? Keys.header(Keys.entity(record.key()))
                      : null,
              CHANGES_MAX,
              memory);
      Span span = Spans.hashes(key.piece().from(), key.to());
      Deadline patience =
          deadline.within(Math.min(RemoteSnapshot.PATIENCE_MILLIS, deadline.millisLeft() / 8));
      return scanner.noteBetween(one, other, span, changed, patience) ? changed.keys() : null;
    } catch (Failure failure) {
      // Only leaders know what has changed, while any replica can serve the piece.
      if (failure.isTransient() || failure.kind() == Failure.Kind.EXPIRED) {
        return null;
      }
      throw failure;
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
    scanner.readUnchecked(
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
    Piece piece = new Piece(need.view(), Pages.detached(records.build()), to);
    // Otherwise only the reader's transaction can tell whether any of it was pruned meanwhile.
    if (scanner.isRetained(need.view())) {
      cache.put(key, piece, piece.records().bytes());
    }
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
