package org.branchgraph.core.transaction.plan;

import com.google.common.collect.Maps;
import com.google.common.collect.TreeBasedTable;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Writes;
import org.jspecify.annotations.Nullable;

/** The records that a plan writes, and how the stored ones look beneath them. */
public final class WriteSet {
  /** More content than this is left for the replicas to compress, to spare the heap a copy. */
  private static final long PACKED_CONTENT_BYTES_MAX = 8 << 20;

  private final NavigableMap<ByteString, Version> writes = new TreeMap<>(Spans.ORDER);

  /** For a preview: each key's writes, by the number of steps that came before them. */
  private final @Nullable TreeBasedTable<ByteString, Integer, Version> history;

  private int stepsDone;
  private long packedBytes;
  private long contentBytes;

  /** Each with the number of steps that came before its delete. */
  private final Map<String, Integer> cleared = new LinkedHashMap<>();

  /** Likewise, those of the cleared whose incoming links go too. */
  private final Map<String, Integer> detached = new HashMap<>();

  /** The writes that are no tombstones. Kept only once an entity has been deleted twice. */
  private @Nullable NavigableMap<ByteString, Version> liveWrites;

  WriteSet(boolean keepsHistory) {
    history = keepsHistory ? TreeBasedTable.create(Spans.ORDER, Comparator.naturalOrder()) : null;
  }

  /** Returns the write that it replaces. */
  @Nullable Version put(Version version) {
    if (history != null) {
      history.put(version.getKey(), stepsDone, version);
    }
    if (liveWrites != null) {
      liveWrites.compute(version.getKey(), (key, old) -> version.hasValue() ? version : null);
    }
    Version replaced = writes.put(version.getKey(), version);
    packedBytes += packedBytes(version) - (replaced == null ? 0 : packedBytes(replaced));
    contentBytes +=
        version.getContent().size() - (replaced == null ? 0 : replaced.getContent().size());
    return replaced;
  }

  private static int packedBytes(Version version) {
    return PageWriter.bytesOf(version.getKey().size(), version.getValue().size());
  }

  /** Hides the entity's stored records. */
  void clear(String id, boolean detach) {
    cleared.putIfAbsent(id, stepsDone);
    if (detach) {
      detached.putIfAbsent(id, stepsDone);
    }
  }

  void endStep() {
    stepsDone++;
  }

  public boolean hasCleared() {
    return !cleared.isEmpty();
  }

  void addTo(CommitRequest.Builder request, boolean mayPackContent, RequestBudget requestBudget) {
    requestBudget.take(packedBytes);
    requestBudget.compute(
        packedBytes + (long) Weights.ENTRY * writes.size(),
        () -> Writes.pack(writes.values(), request));
    if (mayPackContent && contentBytes > 0 && contentBytes <= PACKED_CONTENT_BYTES_MAX) {
      requestBudget.take(contentBytes);
      requestBudget.compute(contentBytes, () -> Writes.packContents(request));
    }
  }

  List<ByteString> liveKeys(Span span) {
    if (liveWrites == null) {
      liveWrites = new TreeMap<>(Maps.filterValues(writes, Version::hasValue));
    }
    return List.copyOf(liveWrites.subMap(span.getFrom(), span.getTo()).keySet());
  }

  /** The page as it is with the writes of a preview's first steps. */
  public Page over(Span span, Page page, int steps) {
    if (history == null || steps >= stepsDone) {
      return over(span, page);
    }
    Span covered = Spans.covered(span, page);
    List<Version> own = new ArrayList<>();
    for (ByteString key : writes.subMap(covered.getFrom(), covered.getTo()).keySet()) {
      SortedMap<Integer, Version> earlier = history.row(key).headMap(steps);
      if (!earlier.isEmpty()) {
        own.add(earlier.get(earlier.lastKey()));
      }
    }
    return Pages.visible(Pages.of(own, ByteString.EMPTY), withoutCleared(page, steps));
  }

  /** The deleted entities whose stored records must all go, though the writes do not list them. */
  public Set<String> cleared() {
    return cleared.keySet();
  }

  /** Of those entities, the ones whose stored incoming links must go too. */
  public Set<String> detached() {
    return detached.keySet();
  }

  /** Of those records, the ones that are written again after the delete. */
  public Set<ByteString> writtenAgain() {
    return writes.values().stream()
        .filter(Version::hasValue)
        .map(Version::getKey)
        .filter(key -> isCleared(key, Integer.MAX_VALUE))
        .collect(Collectors.toSet());
  }

  private boolean isCleared(ByteString key, int steps) {
    Part part = Keys.part(key);
    String owner = part == Part.IN ? Keys.link(key).getSource() : Keys.entity(key);
    boolean unlinked =
        !detached.isEmpty()
            && (part == Part.IN || part == Part.OUT)
            && detached.getOrDefault(Keys.link(key).getTarget(), Integer.MAX_VALUE) < steps;
    return unlinked || (part.isData() && cleared.getOrDefault(owner, Integer.MAX_VALUE) < steps);
  }

  private Page withoutCleared(Page page, int steps) {
    return cleared.isEmpty() ? page : Pages.retain(page, record -> !isCleared(record.key(), steps));
  }

  /** The page as it is with this plan's writes. */
  Page over(Span span, Page page) {
    Page left = withoutCleared(page, Integer.MAX_VALUE);
    Span covered = Spans.covered(span, page);
    Collection<Version> own = writes.subMap(covered.getFrom(), covered.getTo()).values();
    return own.isEmpty() ? left : Pages.visible(Pages.of(own, ByteString.EMPTY), left);
  }
}
