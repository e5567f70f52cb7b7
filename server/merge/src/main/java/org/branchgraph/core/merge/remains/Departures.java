package org.branchgraph.core.merge.remains;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.StoredSides;
import org.branchgraph.core.merge.sides.WalkMemory;
import org.jspecify.annotations.Nullable;

/**
 * Finds the entities that a rebase, pick or revert takes out of sight, because its source has only
 * their remains. One stays if the result differs from those remains in any value or link, or if an
 * entity that stays links to it.
 */
final class Departures {
  private final Sides sides;
  private final StoredSides stored;
  private final MergeSide merged;
  private final MergeSide shown;
  private final WalkMemory memory;
  private final Set<String> staying = new HashSet<>();

  Departures(Sides sides, StoredSides stored, MergeSide written, WalkMemory memory) {
    this.sides = sides;
    this.stored = stored;
    this.memory = memory;
    merged = sides.target().under(written);
    shown = stored.target().storedUnder(written).shown();
  }

  /** Call this for all entities that may go, before {@link #among} is asked about any. */
  void examine(List<String> ids) {
    Set<String> free = free(ids);
    Set<String> open = new LinkedHashSet<>();
    shown.forEach(Sides.links(List.copyOf(free)), false, links -> open.addAll(heldBy(links)));
    while (!open.isEmpty()) {
      List<String> next = open.stream().filter(staying::add).toList();
      next.forEach(memory::take);
      open.clear();
      shown.forEach(
          Lists.transform(next, id -> Spans.links(id, false, null)),
          false,
          links ->
              open.addAll(
                  free(Lists.transform(links, each -> Keys.link(each.getKey()).getTarget()))));
    }
  }

  List<String> among(List<String> ids) {
    return List.copyOf(free(ids));
  }

  /** Takes links at the entities that may go, and returns those which they hold. */
  private List<String> heldBy(List<Version> links) {
    List<ByteString> keys = Lists.transform(links, Version::getKey);
    Iterator<@Nullable ByteString> inSource = sides.source().values(keys).iterator();
    Set<String> free = free(Lists.transform(keys, key -> Keys.link(key).getSource()));
    List<String> held = new ArrayList<>();
    for (Version link : links) {
      if (!Objects.equals(inSource.next(), MergeSide.value(link))
          || !free.contains(Keys.link(link.getKey()).getSource())) {
        held.add(Keys.entity(link.getKey()));
      }
    }
    return held;
  }

  /** Those that nothing is known to hold. */
  private Set<String> free(List<String> all) {
    List<String> ids =
        new ArrayList<>(
            stored.where(
                all.stream().filter(id -> !staying.contains(id)).toList(),
                each ->
                    Remains.areIn(each.source())
                        && (each.isLiveInABase() || !each.target().hasValue())));
    ids.removeAll(Set.copyOf(shown.missing(ids)));
    return Sides.alike(ids, merged.states(ids), sides.source().states(ids));
  }
}
