package org.branchgraph.core.merge.route;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.branchgraph.api.EntityState;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.PackedLists;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.merge.sides.Sides;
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
      var byProp = states.stream().map(each -> named(each.next())).toList();
      if (Set.copyOf(byProp).size() == byProp.size()) {
        routes.put(
            id,
            claims(
                id,
                byProp.stream().<Set<String>>map(each -> new TreeSet<>(each.values())).toList()));
      }
    }
    return routes;
  }

  private List<List<LinkClaim>> claims(String reach, List<Set<String>> named) {
    List<Span> spans =
        named.stream()
            .flatMap(Set::stream)
            .flatMap(id -> Stream.of(id, id + ".0"))
            .distinct()
            .filter(Limits::fitsName)
            .map(id -> Spans.entity(id, Part.OUT, Part.OUT))
            .toList();
    List<List<LinkClaim>> claims = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    new LinkSurvey(sides)
        .forEach(
            spans,
            row -> {
              for (int i = 0; i < claims.size(); i++) {
                if (isLinkOf(reach, named.get(i), row.link())) {
                  LinkClaim.on(row.link(), row.values().get(i)).stream()
                      .filter(claim -> !claim.hasTable() || claim.origin().getRow().equals(reach))
                      .forEach(claims.get(i)::add);
                }
              }
            });
    return claims;
  }

  private static boolean isLinkOf(String reach, Set<String> named, ByteString link) {
    List<String> ends = Keys.ends(link);
    return Keys.link(link).getKey().equals(reach)
        && !ends.contains(reach)
        && named.containsAll(Lists.transform(ends, Reroutes::plain));
  }

  /** By prop, since a reach that is reversed names the same ids as before. */
  private static Map<String, String> named(@Nullable EntityState reach) {
    Map<String, String> named = new HashMap<>();
    Objects.requireNonNullElse(reach, EntityState.getDefaultInstance()).getPropsList().stream()
        .filter(prop -> !PackedLists.isList(prop.getValue()))
        .forEach(
            prop -> Reroutes.ids(prop.getValue()).forEach(id -> named.put(prop.getName(), id)));
    return named;
  }
}
