package org.branchgraph.core.merge.remains;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.StoredSides;

/**
 * Names the remains that a reset, revert or pick puts back over a deletion, as if it had brought
 * the entity back and collected it at once. Under their first sweep's name, a branch that holds
 * that sweep and the deletion would seem to have pruned them, and never get them. See {@link
 * PrunableRemains}. A deletion that has left its mark needs no new name.
 *
 * @param sweep the target, just after the snapshot of it that was read
 */
public record UndoneDeletions(MergeSide storedTarget, Supplier<GlobalSnapshot> sweep) {
  /** Takes records that are about to be written, and returns them in the same order. */
  public List<Version> rename(List<Version> records) {
    Map<ByteString, Version> inTarget =
        storedTarget.newest(
            records.stream()
                .filter(each -> Keys.part(each.getKey()) == Part.HEADER)
                .filter(each -> Remains.sweep(each) != null)
                .map(Version::getKey)
                .toList());
    Function<ByteString, Version> marks =
        StoredSides.lookUp(
            storedTarget,
            inTarget.keySet().stream().map(key -> Rebirth.deletion(Keys.entity(key))).toList());
    inTarget
        .keySet()
        .removeIf(key -> Remains.areIn(marks.apply(Rebirth.deletion(Keys.entity(key)))));
    return records.stream()
        .map(
            each ->
                inTarget.get(each.getKey()) instanceof Version old
                        && !old.hasValue()
                        && !Remains.areIn(old)
                    ? Remains.withSweep(each, sweep.get())
                    : each)
        .toList();
  }
}
