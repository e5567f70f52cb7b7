package org.branchgraph.core.merge.route;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.LinkOrigin;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.merge.sides.Edits;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Sides;

/**
 * Has the props that name the ends of a reach between junctions follow its route. Merged one by
 * one, they could name one side's start and the other's end.
 */
record EndProps(Sides sides, MergeSide written, Edits edits) {
  /** Takes the links that each reach in dispute has in the base, the source and the target. */
  void settle(List<Map.Entry<LinkOrigin, List<Set<ByteString>>>> routes) {
    List<String> ids = Lists.transform(routes, each -> each.getKey().getRow());
    var readers =
        List.of(
            sides.base().states(ids),
            sides.source().states(ids),
            sides.target().states(ids),
            sides.target().under(written).states(ids));
    for (var reach : routes) {
      List<Map<String, Value>> props = new ArrayList<>();
      for (var reader : readers) {
        if (reader.next() instanceof EntityState state) {
          props.add(Records.byName(state.getPropsList()));
        }
      }
      if (props.size() == readers.size()) {
        settle(reach.getKey().getRow(), reach.getValue(), props);
      }
    }
  }

  /** The props are those of the base, the source, the target and the result. */
  private void settle(String id, List<Set<ByteString>> routes, List<Map<String, Value>> props) {
    Map<String, Value> preferred = props.get(sides.sourceWins() ? 1 : 2);
    Map<String, Value> merged = props.get(3);
    int counted = merged.equals(props.get(2)) ? 0 : 1;
    for (String name : Sets.union(props.get(1).keySet(), props.get(2).keySet())) {
      if (!Objects.equals(merged.get(name), preferred.get(name))
          && (namesEnd(name, 0, routes, props) || namesEnd(name, 1, routes, props))) {
        edits.write(
            Records.of(
                Keys.prop(id, name), preferred.getOrDefault(name, Value.getDefaultInstance())));
        merged.compute(name, (_, _) -> preferred.get(name));
      }
    }
    edits.count((merged.equals(props.get(2)) ? 0 : 1) - counted, 0);
  }

  /** Whether it names that end of the reach's links in each snapshot. */
  private static boolean namesEnd(
      String name, int end, List<Set<ByteString>> routes, List<Map<String, Value>> props) {
    for (int i = 0; i < routes.size(); i++) {
      Set<String> named =
          Reroutes.ids(props.get(i).getOrDefault(name, Value.getDefaultInstance()))
              .collect(Collectors.toSet());
      if (!routes.get(i).stream()
          .allMatch(link -> named.contains(Reroutes.plain(Keys.ends(link).get(end))))) {
        return false;
      }
    }
    return true;
  }
}
