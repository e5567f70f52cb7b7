package org.branchgraph.core.merge;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.jspecify.annotations.Nullable;

/**
 * Follows the props in conflict that the target goes on writing. While one stays in conflict the
 * preference settles it in the same way, so only the list of conflicts changes.
 */
record Disputes(Sides sides, Conflicts conflicts) {
  /**
   * Those of the props that were in conflict and still are, which it lists with the later value.
   */
  Set<ByteString> lasting(Collection<ByteString> keys, MergeSide laterTarget) {
    Multimap<String, ByteString> byEntity = Multimaps.index(keys, Keys::entity);
    List<String> ids = List.copyOf(byEntity.keySet());
    Iterator<@Nullable EntityState> inBase = sides.base().states(ids);
    Iterator<@Nullable EntityState> inSource = sides.source().states(ids);
    Iterator<@Nullable EntityState> inTarget = sides.target().states(ids);
    Iterator<@Nullable EntityState> inLater = laterTarget.states(ids);
    Set<ByteString> lasting = new HashSet<>();
    for (String id : ids) {
      List<EntityState> states =
          Stream.of(inBase, inSource, inTarget, inLater)
              .map(Iterator::next)
              .filter(state -> state != null && !state.getSummarized())
              .toList();
      if (states.size() == 4) {
        List<Map<String, Value>> props =
            states.stream().map(state -> Records.byName(state.getPropsList())).toList();
        byEntity.get(id).stream().filter(key -> lasts(key, props)).forEach(lasting::add);
      }
    }
    return lasting;
  }

  /** The props are those of the base, the source, the target and the later target. */
  private boolean lasts(ByteString key, List<Map<String, Value>> props) {
    String name = Keys.rest(key).getFirst();
    List<Value> values =
        Lists.transform(props, each -> each.getOrDefault(name, Value.getDefaultInstance()));
    List<Value> later = List.of(values.get(0), values.get(1), values.get(3));
    boolean lasts = allDiffer(values.subList(0, 3)) && allDiffer(later);
    if (lasts) {
      conflicts.restateProp(Keys.entity(key), name, values.get(3));
    }
    return lasts;
  }

  private static boolean allDiffer(List<Value> values) {
    return Set.copyOf(values).size() == values.size();
  }
}
