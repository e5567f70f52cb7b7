package org.branchgraph.core.compare;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.stream.Collectors;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/** Where one shard's part of a layer may have versions above some stamp. Immutable. */
sealed interface ChangeIndex {
  /** What a changed entity takes while it is collected: a set that doubles, and a sorted copy. */
  int BYTES_PER_HASH = 40;

  /** With more changed entities, finding their records first would only double the work. */
  int ENTITIES_MAX = 20_000;

  /** Scanning this much of the store costs as much as one seek. */
  long BYTES_SCANNED_PER_SEEK = 512;

  /** In key order, at most so many spans that hold the first changes in the span and interval. */
  List<Span> spans(Span span, long since, long until, int limit);

  /** About the bytes that it takes. */
  long weight();

  /** With more changed entities than this, a list of them is too large or does not pay. */
  static int hashesMax(long layerBytes, long room) {
    long useful = Math.max(ENTITIES_MAX, layerBytes / BYTES_SCANNED_PER_SEEK);
    return (int) Math.min(useful, room / BYTES_PER_HASH);
  }

  /**
   * Builds the finest index that fits in so many bytes. Slow: call it off the lane.
   *
   * @param hashes of the entities that may have changed; null to scan the whole span
   */
  static ChangeIndex build(
      Store store, int layer, Span held, long since, long @Nullable [] hashes, long room) {
    boolean sparse =
        hashes != null
            && hashes.length * BYTES_SCANNED_PER_SEEK
                < store.approximateBytes(Spans.stored(layer, held));
    ChangeIndex coarse = hashes != null && sparse ? new Entities(hashes) : new Everything();
    if (hashes != null && hashes.length > ENTITIES_MAX) {
      return coarse;
    }
    List<Stamped> found = new ArrayList<>();
    long weight = 0;
    for (Span span : coarse.spans(held, since, Long.MAX_VALUE, Integer.MAX_VALUE)) {
      try (Cursor cursor = store.scan(Spans.stored(layer, span))) {
        for (; cursor.valid(); cursor.next()) {
          byte[] key = cursor.key();
          if (Keys.stamp(key) > since) {
            found.add(new Stamped(Keys.recordKey(key), Keys.stamp(key)));
            weight += Versions.ENTRY_BYTES + key.length;
            if (weight > room) {
              return coarse;
            }
          }
        }
      }
    }
    return new Versions(found, weight);
  }

  /** A version without its value. */
  record Stamped(ByteString key, long stamp) {}

  /** Every version, in key order. */
  record Versions(List<Stamped> versions, long weight) implements ChangeIndex {
    private static final int ENTRY_BYTES = 96;

    @Override
    public List<Span> spans(Span span, long since, long until, int limit) {
      List<Span> spans = new ArrayList<>();
      ByteString last = ByteString.EMPTY;
      for (Stamped each : versions.subList(position(span.getFrom()), position(span.getTo()))) {
        if (each.stamp() > since && each.stamp() <= until && !each.key().equals(last)) {
          last = each.key();
          spans.add(Spans.of(last));
          if (spans.size() == limit) {
            break;
          }
        }
      }
      return spans;
    }

    private int position(ByteString bound) {
      Comparator<Stamped> boundFirst =
          (each, sought) -> Spans.ORDER.compare(each.key(), sought.key()) < 0 ? -1 : 1;
      return -Collections.binarySearch(versions, new Stamped(bound, 0), boundFirst) - 1;
    }
  }

  /** The sorted hashes of the entities. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Entities(long[] hashes) implements ChangeIndex {
    @Override
    public List<Span> spans(Span span, long since, long until, int limit) {
      List<Span> spans = new ArrayList<>();
      int found = Arrays.binarySearch(hashes, Keys.hash(span.getFrom()));
      for (int i = found < 0 ? -found - 1 : found;
          i < hashes.length && hashes[i] <= Spans.lastHash(span) && spans.size() < limit;
          i++) {
        spans.add(overlap(Spans.hashes(hashes[i], hashes[i] + 1), span));
      }
      return spans;
    }

    @Override
    public long weight() {
      return (long) hashes.length * Long.BYTES;
    }
  }

  /** The headers of the bodies that a commit wrote, and the outgoing keys of its links. */
  record Written(SortedSet<ByteString> keys) implements ChangeIndex {
    @Override
    public List<Span> spans(Span span, long since, long until, int limit) {
      return keys.stream()
          .map(
              key ->
                  Keys.part(key) == Part.OUT
                      ? Spans.of(key)
                      : Spans.entity(Keys.entity(key), Part.HEADER, Part.CONTENT))
          .filter(each -> Spans.ORDER.compare(each.getTo(), span.getFrom()) > 0)
          .filter(each -> Spans.ORDER.compare(each.getFrom(), span.getTo()) < 0)
          .map(each -> overlap(each, span))
          .limit(limit)
          .collect(Collectors.toCollection(ArrayList::new));
    }

    @Override
    public long weight() {
      return keys.stream().mapToLong(ByteString::size).sum();
    }
  }

  private static Span overlap(Span one, Span other) {
    return Spans.between(
        Comparators.max(one.getFrom(), other.getFrom(), Spans.ORDER),
        Comparators.min(one.getTo(), other.getTo(), Spans.ORDER));
  }

  /** So much has changed that a scan is as good as any index. */
  record Everything() implements ChangeIndex {
    @Override
    public List<Span> spans(Span span, long since, long until, int limit) {
      return List.of(span);
    }

    @Override
    public long weight() {
      return 0;
    }
  }
}
