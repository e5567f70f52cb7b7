package org.branchgraph.core.merge;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Version;

/** The snapshots of a merge as they are stored, with their tombstones and remains. */
record StoredSides(List<MergeSide> bases, MergeSide source, MergeSide target) {
  /** An entity's header in each snapshot; an empty version where there is none. */
  record Headers(String id, List<Version> bases, Version source, Version target) {
    boolean isLiveInABase() {
      return bases.stream().anyMatch(Version::hasValue);
    }
  }

  List<Headers> headers(Collection<String> ids) {
    List<ByteString> keys = ids.stream().map(Keys::header).distinct().toList();
    List<Function<ByteString, Version>> inBases =
        bases.stream().map(base -> lookUp(base, keys)).toList();
    Function<ByteString, Version> inSource = lookUp(source, keys);
    Function<ByteString, Version> inTarget = lookUp(target, keys);
    return keys.stream()
        .map(
            key ->
                new Headers(
                    Keys.entity(key),
                    inBases.stream().map(base -> base.apply(key)).toList(),
                    inSource.apply(key),
                    inTarget.apply(key)))
        .toList();
  }

  /** Those of the entities whose headers pass the test. */
  List<String> where(Collection<String> ids, Predicate<Headers> test) {
    return headers(ids).stream().filter(test).map(Headers::id).toList();
  }

  static Function<ByteString, Version> lookUp(MergeSide side, List<ByteString> keys) {
    Map<ByteString, Version> found = side.newest(keys);
    return key -> found.getOrDefault(key, Version.getDefaultInstance());
  }
}
