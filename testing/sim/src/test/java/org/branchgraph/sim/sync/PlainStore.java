package org.branchgraph.sim.sync;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One entity's file and arrays as plain values, and their merge as the guide describes it. */
record PlainStore(String file, String note, Map<String, Array> arrays) {
  static final PlainStore EMPTY = new PlainStore("", "", Map.of());

  /** All arrays have the one dimension, of this length. */
  record Array(String dataType, int length, Map<Integer, String> chunks) {
    String metadata() {
      return dataType + " " + length;
    }

    Array with(int index, @Nullable String chunk) {
      return new Array(dataType, length, PlainStore.with(chunks, index, chunk));
    }
  }

  static <K, V> Map<K, V> with(Map<K, V> map, K key, @Nullable V value) {
    Map<K, V> copy = new TreeMap<>(map);
    copy.compute(key, (_, _) -> value);
    return copy;
  }

  PlainStore with(String name, @Nullable Array array) {
    return new PlainStore(file, note, with(arrays, name, array));
  }

  /** Merges the entities of a branch, and notes the ids of those that conflict. */
  static final class Merge {
    final Set<String> conflicts = new TreeSet<>();
    private final boolean sourceWins;
    private String id = "";

    Merge(boolean sourceWins) {
      this.sourceWins = sourceWins;
    }

    Map<String, PlainStore> of(
        Map<String, PlainStore> base,
        Map<String, PlainStore> source,
        Map<String, PlainStore> target) {
      Map<String, PlainStore> merged = new TreeMap<>();
      for (String each : Sets.union(source.keySet(), target.keySet())) {
        id = each;
        merged.compute(id, (_, _) -> entity(base.get(id), source.get(id), target.get(id)));
      }
      return merged;
    }

    private @Nullable PlainStore entity(
        @Nullable PlainStore base, @Nullable PlainStore source, @Nullable PlainStore target) {
      if (source == null || target == null) {
        return value(base, source, target);
      }
      PlainStore old = base == null ? EMPTY : base;
      return new PlainStore(
          value(old.file, source.file, target.file),
          value(old.note, source.note, target.note),
          arrays(old.arrays, source.arrays, target.arrays));
    }

    private Map<String, Array> arrays(
        Map<String, Array> base, Map<String, Array> source, Map<String, Array> target) {
      Map<String, Array> merged = new TreeMap<>();
      List<String> whole = new ArrayList<>();
      for (String name : Sets.union(source.keySet(), target.keySet())) {
        Array ours = source.get(name);
        Array theirs = target.get(name);
        if (ours != null && theirs != null && ours.metadata().equals(theirs.metadata())) {
          merged.put(name, byChunk(base.get(name), ours, theirs));
        } else {
          whole.add(name);
          merged.compute(name, (_, _) -> value(base.get(name), ours, theirs));
        }
      }
      if (merged.values().stream().map(Array::length).distinct().count() > 1) {
        conflicts.add(id);
        whole.forEach(
            name -> merged.compute(name, (_, _) -> (sourceWins ? source : target).get(name)));
      }
      return merged;
    }

    private Array byChunk(@Nullable Array base, Array source, Array target) {
      Map<Integer, String> chunks = new TreeMap<>();
      for (int index : Sets.union(source.chunks.keySet(), target.chunks.keySet())) {
        String old = base == null ? null : base.chunks.get(index);
        chunks.compute(
            index, (_, _) -> value(old, source.chunks.get(index), target.chunks.get(index)));
      }
      return new Array(source.dataType, source.length, chunks);
    }

    private <T> T value(T base, T source, T target) {
      if (Objects.equals(source, target) || Objects.equals(source, base)) {
        return target;
      } else if (Objects.equals(target, base)) {
        return source;
      }
      conflicts.add(id);
      return sourceWins ? source : target;
    }
  }
}
