package org.branchgraph.core.merge;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;

/**
 * Tells the collector's removals from users' on one side. The commit that collects an entity leaves
 * a {@link Condemned#SWEPT} record with the stamp of its tombstones, and that outlasts them.
 *
 * @param stored reads the side with its tombstones, and the collector's records of all its layers
 */
record Sweeps(Side stored) {
  /** Of entities that the side lacks, those that were collected, each with the stamp of that. */
  Map<String, Long> entities(Collection<String> ids) {
    Map<String, Long> collected = new LinkedHashMap<>();
    removed(ids.stream().map(Keys::header).toList())
        .forEach((header, stamp) -> collected.put(Keys.entity(header), stamp));
    return collected;
  }

  /** Of outgoing links that the side lacks, those that were collected along with their source. */
  Set<ByteString> links(List<ByteString> keys) {
    return removed(keys).keySet();
  }

  /** Those of the entities of which the side has no record, not even that they are gone. */
  List<String> unheardOf(List<String> ids) {
    Map<String, Long> swept = sweptAt(ids);
    Iterator<List<Version>> headers =
        stored.read(Lists.transform(ids, id -> Spans.of(Keys.header(id)))).iterator();
    return ids.stream().filter(id -> headers.next().isEmpty() && !swept.containsKey(id)).toList();
  }

  private Map<ByteString, Long> removed(List<ByteString> absent) {
    Map<String, Long> swept = sweptAt(Lists.transform(absent, Keys::entity));
    List<ByteString> keys =
        absent.stream().filter(key -> swept.containsKey(Keys.entity(key))).toList();
    Iterator<List<Version>> tombstones = stored.read(Lists.transform(keys, Spans::of)).iterator();
    Map<ByteString, Long> removed = new LinkedHashMap<>();
    for (ByteString key : keys) {
      long stamp = swept.getOrDefault(Keys.entity(key), 0L);
      if (tombstones.next().stream().allMatch(tombstone -> tombstone.getStamp() == stamp)) {
        removed.put(key, stamp);
      }
    }
    return removed;
  }

  private Map<String, Long> sweptAt(List<String> ids) {
    List<ByteString> keys =
        new LinkedHashSet<>(ids).stream().map(Keys::condemned).sorted(Spans.ORDER).toList();
    Map<String, Long> stamps = new HashMap<>();
    stored.read(Lists.transform(keys, Spans::of)).stream()
        .flatMap(List::stream)
        .filter(record -> record.getValue().equals(Condemned.SWEPT))
        .forEach(record -> stamps.put(Keys.entity(record.getKey()), record.getStamp()));
    return stamps;
  }
}
