package org.branchgraph.core.merge.sides;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Version;

/** The snapshots of a merge as they are stored, with their tombstones and remains. */
public record StoredSides(List<MergeSide> bases, MergeSide source, MergeSide target) {
  /** An entity's header in each snapshot; an empty version where there is none. */
  public record Headers(String id, List<Version> bases, Version source, Version target) {
    public boolean isLiveInABase() {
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
  public List<String> where(Collection<String> ids, Predicate<Headers> test) {
    return headers(ids).stream().filter(test).map(Headers::id).toList();
  }

  /** Those of the keys under which the side has {@linkplain Rebirth#areStale stale} remains. */
  public static Set<ByteString> staleAmong(MergeSide side, List<ByteString> keys) {
    List<ByteString> inBodies =
        keys.stream()
            .filter(key -> Keys.part(key).isBody() && Keys.part(key) != Part.HEADER)
            .toList();
    Function<ByteString, Version> stored =
        lookUp(
            side,
            inBodies.stream()
                .flatMap(
                    key -> Stream.concat(Stream.of(key), Rebirth.keys(Keys.entity(key)).stream()))
                .distinct()
                .toList());
    return inBodies.stream()
        .filter(
            key ->
                Rebirth.areStale(
                    stored.apply(key),
                    Lists.transform(Rebirth.keys(Keys.entity(key)), stored::apply)))
        .collect(Collectors.toSet());
  }

  public static Function<ByteString, Version> lookUp(MergeSide side, List<ByteString> keys) {
    Map<ByteString, Version> found = side.newest(keys);
    return key -> found.getOrDefault(key, Version.getDefaultInstance());
  }
}
