package org.branchgraph.core.merge;

import com.google.common.collect.Lists;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.EntityState;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.PackedLists;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.jspecify.annotations.Nullable;

/**
 * Finds the links of reaches between junctions that store no table, as those that were imported
 * before release 0.4.0. Such a link has its reach's id as its key, and the reach's props name both
 * its ends.
 */
final class KeyedRoutes {
  private final Sides sides;

  KeyedRoutes(Sides sides) {
    this.sides = sides;
  }

  /**
   * The claims in the base, the source and the target, for each of these entities whose props name
   * other ids in all three.
   */
  Map<String, List<List<LinkClaim>>> changedOnBothSides(List<String> ids) {
    var states =
        List.of(sides.base().states(ids), sides.source().states(ids), sides.target().states(ids));
    Map<String, List<List<LinkClaim>>> routes = new LinkedHashMap<>();
    for (String id : ids) {
      List<Set<String>> named = states.stream().map(each -> named(each.next())).toList();
      if (Set.copyOf(named).size() == named.size()) {
        routes.put(
            id,
            List.of(
                claims(id, sides.base().all(), named.get(0)),
                claims(id, List.of(sides.source()), named.get(1)),
                claims(id, List.of(sides.target()), named.get(2))));
      }
    }
    return routes;
  }

  private static List<LinkClaim> claims(
      String reach, List<MergeSide> snapshots, Set<String> named) {
    List<Span> spans =
        named.stream()
            .flatMap(id -> Stream.of(id, id + ".0"))
            .filter(Limits::fitsName)
            .map(id -> Spans.entity(id, Part.OUT, Part.OUT))
            .toList();
    return Reroutes.links(snapshots, spans).values().stream()
        .flatMap(links -> LinkClaim.on(links).stream())
        .filter(claim -> !claim.hasTable() || claim.origin().getRow().equals(reach))
        .filter(claim -> Keys.link(claim.link()).getKey().equals(reach))
        .filter(claim -> !Keys.ends(claim.link()).contains(reach))
        .filter(
            claim -> named.containsAll(Lists.transform(Keys.ends(claim.link()), Reroutes::plain)))
        .toList();
  }

  private static Set<String> named(@Nullable EntityState reach) {
    return Objects.requireNonNullElse(reach, EntityState.getDefaultInstance())
        .getPropsList()
        .stream()
        .filter(prop -> !PackedLists.isList(prop.getValue()))
        .flatMap(prop -> Reroutes.ids(prop.getValue()))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
