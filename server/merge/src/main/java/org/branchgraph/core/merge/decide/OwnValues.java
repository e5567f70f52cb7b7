package org.branchgraph.core.merge.decide;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Value;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.merge.sides.MergeKind;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Outcome;
import org.branchgraph.core.merge.sides.PropSides;
import org.branchgraph.core.merge.sides.StoredReader;
import org.branchgraph.core.view.View;

/**
 * Has a rebase write the props that the branch has set, and that equal those of its new fork point.
 * They are no change, but a scan of the branch's own values shows them.
 */
record OwnValues(StoredReader reads, MergeSide target, Outcome outcome) {
  /** Call it once the outcome has all the changes. */
  void carry(MergeKind kind, View base, View source) {
    if (kind != MergeKind.REBASE || source.inherited().isEmpty()) {
      return;
    }
    long forkedAt = source.inherited().getFirst().stamp();
    ViewDiff written =
        new ViewDiff(reads.router(), reads.reader(), base, source, OwnValues::holdsProps)
            .lookingUpOnly(_ -> false)
            .keepingIfEqual((before, after) -> before.getStamp() != after.getStamp());
    StoredReader.pages(written, reads.deadline())
        .map(
            page ->
                page.list().stream()
                    .filter(change -> change.after() != null && change.stamp() > forkedAt)
                    .map(RecordChange::key)
                    .toList())
        .forEach(keys -> carry(keys, side(base), side(source)));
  }

  private static boolean holdsProps(Part part) {
    return part == Part.HEADER || part == Part.PROP;
  }

  private MergeSide side(View view) {
    return MergeSide.of(reads.reader(), view, reads.deadline());
  }

  private void carry(List<ByteString> keys, MergeSide base, MergeSide source) {
    Set<ByteString> merged = outcome.written().newest(keys).keySet();
    SetMultimap<String, String> set = LinkedHashMultimap.create();
    Set<String> created = new LinkedHashSet<>();
    List<String> withHeader = new ArrayList<>();
    for (ByteString key : keys) {
      if (merged.contains(key)) {
        continue;
      } else if (Keys.part(key) == Part.HEADER) {
        withHeader.add(Keys.entity(key));
      } else if (Rebirth.isReplacement(key)) {
        created.add(Keys.entity(key));
      } else if (!Keys.isKept(key)) {
        set.put(Keys.entity(key), Keys.rest(key).getFirst());
      }
    }
    created.addAll(base.missing(withHeader));
    PropSides.forEachEntity(
        Sets.union(created, set.keySet()),
        List.of(source::states, target::states, target.under(outcome.written())::states),
        (id, states) -> {
          Map<String, Value> ours = propsOf(states.get(0));
          Map<String, Value> inherited = propsOf(states.get(1));
          Map<String, Value> after = propsOf(states.get(2));
          for (String name : created.contains(id) ? ours.keySet() : set.get(id)) {
            if (ours.get(name) instanceof Value value
                && value.equals(inherited.get(name))
                && value.equals(after.get(name))
                && !Slots.isLayout(name)) {
              outcome.write(Records.of(Keys.prop(id, name), value));
            }
          }
        });
  }

  private static Map<String, Value> propsOf(EntityState state) {
    return Records.byName(state.getPropsList());
  }
}
