package org.branchgraph.core.transaction.plan;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.api.Chunks;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Version;

/** Finds the collected ones among the entities that a plan is about to put. */
final class Rebirths {
  private final Map<String, List<Version>> records = new HashMap<>(0);
  private final Set<String> unstored = new HashSet<>(0);

  /** Takes spans of single entities or links, and the pages of those that have been read. */
  void find(RecordSource source, Collection<Span> spans, Map<Span, Page> fetched) {
    List<String> ids =
        spans.stream()
            .filter(span -> fetched.get(span) instanceof Page page && page.getCount() == 0)
            .filter(span -> Keys.part(span.getFrom()) == Part.HEADER)
            .map(span -> Keys.entity(span.getFrom()))
            .toList();
    List<Version> found = source.stored(Lists.transform(ids, Keys::header));
    unstored.clear();
    for (int i = 0; i < ids.size(); i++) {
      if (found.get(i).getKey().isEmpty()) {
        unstored.add(ids.get(i));
      }
    }
    Iterator<Version> headers = found.iterator();
    // Old metadata must not lie under new chunks, so a collected file or store is not updated.
    List<String> collected =
        ids.stream()
            .filter(id -> Remains.areIn(headers.next()))
            .filter(id -> !Chunks.isChunk(id) && !source.hadChunks(id))
            .toList();
    List<Version> stored =
        source.stored(collected.stream().flatMap(id -> Rebirth.keys(id).stream()).toList());
    Iterator<List<Version>> each = Lists.partition(stored, Rebirth.KEYS).iterator();
    for (String id : collected) {
      List<Version> own = each.next();
      // Since the first read, the remains may have been pruned, or the entity made again.
      if (Remains.areIn(own.getFirst())) {
        records.put(id, Rebirth.records(id, own));
      }
    }
  }

  /** Whether the last {@link #find} saw no header of the id in any layer, nor a tombstone. */
  boolean isUnstored(String id) {
    return unstored.contains(id);
  }

  /** The entity's {@link Rebirth#records}; none if it was not collected. */
  List<Version> take(String id) {
    return requireNonNullElse(records.remove(id), List.of());
  }
}
