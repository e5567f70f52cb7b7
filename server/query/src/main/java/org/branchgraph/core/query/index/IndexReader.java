package org.branchgraph.core.query.index;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.index.Entries;
import org.branchgraph.core.shard.index.IndexService;
import org.branchgraph.core.shard.index.KeyInterval;
import org.branchgraph.core.shard.index.PropSearch;
import org.branchgraph.core.shard.index.SearchReply;
import org.branchgraph.core.shard.index.SearchRequest;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.MirrorChecks;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/** Gathers the entries of an index from a transaction's snapshot and from its own edits. */
public final class IndexReader {
  private static final int CALLS_AT_ONCE = 64;

  /** Entries take eight times their bytes once they are unpacked. */
  private static final int HEAP_SHARE = 512;

  private static final int ROOM_MIN = 32 << 10;
  private static final int ROOM_MAX = 4 << 20;

  /** A scan may still succeed where a shard does not answer, by dropping back to an older stamp. */
  private static final long PATIENCE_MILLIS = 3000;

  private record Piece(Layer layer, Shard shard) {}

  private final Transaction transaction;
  private final Router router;
  private final Meter meter;
  private final int roomMax;
  private final Map<String, Entries> edited = new HashMap<>();

  /** The props for which a shard had no list, or no answer. */
  private final Set<String> unserved = new HashSet<>();

  public IndexReader(Transaction transaction, Router router, long heapBytes, Meter meter) {
    this.transaction = transaction;
    this.router = router;
    this.meter = meter;
    roomMax = Math.clamp(heapBytes / HEAP_SHARE, ROOM_MIN, ROOM_MAX);
  }

  /** The packed entries, which may repeat. Null if they exceed the room, or cannot be had. */
  @Nullable ByteString find(String prop, Collection<KeyInterval> intervals, long room) {
    if (unserved.contains(prop)) {
      return null;
    }
    int most = Math.clamp(room, ROOM_MIN, roomMax);
    PropSearch search = PropSearch.newBuilder().setProp(prop).addAllIntervals(intervals).build();
    Optional<ByteString> stored = transaction.search(search, view -> ask(view, search, most));
    ByteString own = stored.isEmpty() ? null : edited(prop).within(search.getIntervalsList(), most);
    return own == null ? null : stored.orElseThrow().concat(own);
  }

  /** Has the lists of the prop made, and waits for that for half of the time that is left. */
  void prepare(String prop) {
    Deadline whole = transaction.deadline();
    transaction.setDeadline(whole.within(whole.millisLeft() / 2));
    try {
      find(prop, List.of(), 0);
    } finally {
      transaction.setDeadline(whole);
    }
  }

  private Entries edited(String prop) {
    Entries entries = edited.get(prop);
    if (entries == null) {
      entries = new Entries();
      for (PageCursor own = PageCursor.of(transaction.ownRecords(prop)); own.valid(); own.next()) {
        meter.tick(Candidates.TICKS_PER_ENTRY);
        entries.addRecord(prop, own.key(), own.value());
      }
      meter.memory().add(entries.bytes());
      edited.put(prop, entries);
    }
    return entries;
  }

  private Optional<ByteString> ask(View view, PropSearch search, int room) {
    try {
      return router.routed(transaction.deadline(), map -> new Round(map, view, search, room).run());
    } catch (Failure failure) {
      if (!failure.isTransient() && failure.kind() != Failure.Kind.EXPIRED) {
        throw failure;
      }
      unserved.add(search.getProp());
      return Optional.empty();
    }
  }

  /** One call to each shard of each layer. */
  private final class Round {
    private final CatalogView map;
    private final View view;
    private final PropSearch search;
    private final int room;

    /** Null once the round has given up. */
    private @Nullable ByteString found = ByteString.EMPTY;

    Round(CatalogView map, View view, PropSearch search, int room) {
      this.map = map;
      this.view = view;
      this.search = search;
      this.room = room;
    }

    Optional<ByteString> run() {
      List<Piece> pieces =
          view.layers().stream()
              .filter(layer -> !layer.isUnborn())
              .flatMap(
                  layer -> map.shardsOf(layer.id()).stream().map(shard -> new Piece(layer, shard)))
              .toList();
      Parallel.forEach(router.lane(), pieces, CALLS_AT_ONCE, this::ask);
      return Optional.ofNullable(found);
    }

    private void ask(Piece piece) {
      SearchRequest request = request(piece);
      for (boolean waiting = true; waiting && found != null; ) {
        Deadline patience = transaction.deadline().within(PATIENCE_MILLIS);
        SearchReply reply =
            router.replicaCall(
                piece.shard().getId(),
                IndexService.SEARCH,
                request,
                patience,
                Router.Patience.PATIENT);
        if (reply.getOutcome() == SearchReply.Outcome.FOUND) {
          MirrorChecks mirrors = transaction.layers().reader().layers().mirrors();
          Span span = Span.of(request.getSpan());
          mirrors.checkAnswer(
              request.getSpec(), piece.shard().getId(), span, reply.getSent(), patience);
        }
        waiting = reply.getOutcome() == SearchReply.Outcome.BUILDING;
        if (waiting) {
          transaction.deadline().giveWay("building an index");
        } else {
          take(reply);
        }
      }
    }

    private void take(SearchReply reply) {
      if (reply.getOutcome() == SearchReply.Outcome.NO_LIST) {
        unserved.add(search.getProp());
      }
      ByteString more = reply.getEntries();
      found =
          found != null
                  && reply.getOutcome() == SearchReply.Outcome.FOUND
                  && found.size() + more.size() <= room
              ? found.concat(more)
              : null;
    }

    private SearchRequest request(Piece piece) {
      long first = Keys.firstPosition(piece.layer().id());
      long from = Math.max(piece.shard().getFrom(), first) - first;
      long to = Math.min(piece.shard().getTo() - first, Spans.HASHES);
      ScanSpec.Builder spec = piece.layer().spec(0, false);
      if (piece.layer().equals(view.top()) && view.top().pinned()) {
        // Afterwards this node's catalog then knows if the pin is gone.
        spec.setCatalogVersion(map.version());
      }
      return SearchRequest.newBuilder()
          .setSpec(spec)
          .setSpan(Spans.hashes(from, to).toMessage())
          .setSearch(search)
          // Ids are hashed, so each shard has about its share of the matches.
          .setRoom(Math.clamp(2L * room * (to - from) / Spans.HASHES, ROOM_MIN, room))
          .build();
    }
  }
}
