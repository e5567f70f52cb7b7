package org.branchgraph.core.transaction.snapshot;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;

/**
 * The keys that a strong transaction has read. The pages of a scan are joined, and take in the
 * entities that are then read within them, so a frame of any size is one span.
 */
final class ReadSet {
  /** Beyond this many, the whole branch counts as read. */
  private static final int SPANS_MAX = 200_000;

  /** Those of one entity, or of one type. */
  private final Set<Span> spans = new LinkedHashSet<>();

  /** From the start of each to its end. No two touch. */
  private final NavigableMap<ByteString, ByteString> scans = new TreeMap<>(Spans.ORDER);

  private int added;

  void add(Span span) {
    if (!span.isWithinEntity() && span.type() == null) {
      addScan(span.getFrom(), span.getTo());
      added++;
    } else if (!isScanned(span) && spans.add(span)) {
      added++;
    }
    if (size() > SPANS_MAX) {
      spans.clear();
      scans.clear();
      add(Spans.all());
    }
  }

  private void addScan(ByteString from, ByteString to) {
    Map.Entry<ByteString, ByteString> before = scans.floorEntry(from);
    boolean touches = before != null && Spans.ORDER.compare(before.getValue(), from) >= 0;
    ByteString start = before != null && touches ? before.getKey() : from;
    Map<ByteString, ByteString> joined = scans.subMap(start, true, to, true);
    ByteString end =
        joined.values().stream().reduce(to, (a, b) -> Comparators.max(a, b, Spans.ORDER));
    joined.clear();
    scans.put(start, end);
  }

  private boolean isScanned(Span span) {
    Map.Entry<ByteString, ByteString> scan =
        scans.isEmpty() ? null : scans.floorEntry(span.getFrom());
    return scan != null && Spans.ORDER.compare(span.getTo(), scan.getValue()) <= 0;
  }

  /** Has only these parts of a span count, unless a scan has passed over it. */
  void narrow(Span whole, List<Span> parts) {
    if (spans.remove(whole)) {
      parts.forEach(this::add);
    }
  }

  /** How many reads it has taken in, however few spans they came to. */
  int reads() {
    return added;
  }

  int size() {
    return spans.size() + scans.size();
  }

  List<Span> toList() {
    List<Span> all = new ArrayList<>(spans);
    scans.forEach((from, to) -> all.add(Spans.between(from, to)));
    return all;
  }
}
