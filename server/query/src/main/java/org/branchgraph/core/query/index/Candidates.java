package org.branchgraph.core.query.index;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.QueryMemory;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.shard.index.Entries;
import org.branchgraph.core.shard.index.IndexKeys;
import org.branchgraph.core.shard.index.KeyInterval;
import org.jspecify.annotations.Nullable;

/** Finds the ids of the entities that may satisfy all of some criteria. One for each query. */
public final class Candidates {
  static final int TICKS_PER_ENTRY = 4;

  /** Of the list after {@code IN}. */
  static final int VALUES_MAX = 20_000;

  /** So many are read sooner than another index is asked. */
  private static final int FEW = 32;

  /** Reading one entity takes as long as fetching so many bytes of entries. */
  private static final int ENTRY_BYTES_PER_READ = 1024;

  private final IndexReader reader;
  private final Meter meter;

  /** The answers that were fetched for a batch of rows. */
  private final Map<Wanted, List<String>> fetched = new HashMap<>();

  private final QueryMemory fetchedMemory;

  private record Wanted(String prop, List<KeyInterval> intervals) {}

  public Candidates(IndexReader reader, Meter meter) {
    this.reader = reader;
    this.meter = meter;
    fetchedMemory = meter.memory().part();
  }

  /** Asks at once for what {@link #find} will need for each equality, and returns all those ids. */
  public List<String> fetch(String prop, List<Object> values) {
    fetched.clear();
    fetchedMemory.clear();
    Map<ByteString, List<String>> byKey = new LinkedHashMap<>();
    values.stream()
        .map(IndexKeys::of)
        .filter(Objects::nonNull)
        .forEach(key -> byKey.put(key, new ArrayList<>()));
    List<KeyInterval> intervals =
        byKey.keySet().stream().map(key -> IndexKeys.between(key, key)).toList();
    ByteString found = reader.find(prop, intervals, (long) ENTRY_BYTES_PER_READ * values.size());
    if (found == null) {
      return List.of();
    }
    Entries.unpack(
        found,
        (key, id) -> {
          fetchedMemory.add(meter.weigh(id));
          Invariants.present(byKey.get(key), "a key that was asked for").add(id);
        });
    byKey.forEach(
        (key, ids) -> fetched.put(new Wanted(prop, List.of(IndexKeys.between(key, key))), ids));
    return byKey.values().stream().flatMap(List::stream).toList();
  }

  /**
   * Each id once, in the order of a scan. Null if the indexes cannot tell, or leave too many.
   *
   * @param criteria those that should leave the fewest come first
   */
  public @Nullable List<String> find(List<Criterion> criteria, QueryMemory memory) {
    Set<String> ids = null;
    for (Wanted wanted : byProp(criteria)) {
      Set<String> fewer = ids != null && ids.size() <= FEW ? null : find(wanted, ids, memory);
      ids = fewer == null ? ids : fewer;
    }
    if (ids == null) {
      return null;
    }
    // Sorted one by one, so that it can give way. Shards read entities in this order fastest.
    SortedMap<ByteString, String> sorted = new TreeMap<>(Spans.ORDER);
    for (String id : ids) {
      meter.tick(TICKS_PER_ENTRY);
      sorted.put(Keys.header(id), id);
    }
    return List.copyOf(sorted.values());
  }

  private @Nullable Set<String> find(
      Wanted wanted, @Nullable Set<String> among, QueryMemory memory) {
    Set<String> ids = new HashSet<>();
    Consumer<String> add =
        id -> {
          meter.tick(TICKS_PER_ENTRY);
          if ((among == null || among.contains(id)) && ids.add(id)) {
            memory.add(Meter.ENTRY_BYTES + meter.weigh(id));
          }
        };
    List<String> known = fetched.get(wanted);
    if (known != null) {
      known.forEach(add);
      return ids;
    }
    long room = among == null ? Long.MAX_VALUE : (long) ENTRY_BYTES_PER_READ * among.size();
    ByteString found = reader.find(wanted.prop(), wanted.intervals(), room);
    if (found == null) {
      return null;
    }
    Entries.unpack(found, (_, id) -> add.accept(id));
    return ids;
  }

  private List<Wanted> byProp(List<Criterion> criteria) {
    Map<String, List<KeyInterval>> byProp = new LinkedHashMap<>();
    for (Criterion criterion : criteria) {
      List<KeyInterval> intervals = criterion.intervals();
      if (intervals != null) {
        meter.tick(intervals.size());
        byProp.merge(criterion.prop(), intervals, Candidates::narrowed);
      }
    }
    return byProp.entrySet().stream()
        .map(each -> new Wanted(each.getKey(), each.getValue()))
        .toList();
  }

  /** Of two lists of values the first will do, since the filter tests the other. */
  private static List<KeyInterval> narrowed(List<KeyInterval> first, List<KeyInterval> second) {
    return second.size() == 1
        ? first.stream().map(each -> IndexKeys.intersection(each, second.getFirst())).toList()
        : first;
  }
}
