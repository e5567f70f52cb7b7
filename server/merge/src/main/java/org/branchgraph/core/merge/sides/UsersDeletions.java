package org.branchgraph.core.merge.sides;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.RecordedSweeps;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.view.View;

/**
 * Proves that users deleted entities on a branch that a side holds, since a base that this branch
 * no longer has. After the start, whatever the branch collected has its remains or the record of
 * its sweep.
 *
 * @param start the base, or a later snapshot that the branch keeps
 * @param end the branch as the side has it, or at the side's stamp if it was only merged
 */
public record UsersDeletions(MergeSide start, long startStamp, MergeSide end) {
  /** One for each of the side's branches that has such a start. */
  public static List<UsersDeletions> since(
      View forgotten,
      Supplier<View> side,
      CatalogView catalog,
      Function<Supplier<View>, MergeSide> stored) {
    List<UsersDeletions> proofs = new ArrayList<>();
    for (Branch own : MissingRecords.Trust.forgetters(catalog, side.get(), forgotten.top())) {
      boolean isInherited = ViewDiff.layerOf(side.get(), own.getId()) != null;
      if (!isInherited
          && (BranchStatus.of(own).isDeleted()
              || !new Retained(catalog).holds(own, side.get().stamp()))) {
        continue;
      }
      Supplier<View> end =
          () ->
              isInherited
                  ? from(own, side.get())
                  : Snapshots.view(catalog, own, side.get().stamp());
      Optional<View> start =
          RecordedSweeps.after(catalog, own.getId()) <= forgotten.stamp()
              ? Optional.of(forgotten)
              : Pins.tags(catalog, own.getId()).values().stream()
                  .map(Pin::getStamp)
                  .filter(stamp -> stamp > forgotten.stamp() && stamp < end.get().stamp())
                  .min(Comparator.naturalOrder())
                  .map(stamp -> Snapshots.view(catalog, own, stamp));
      start.ifPresent(
          view ->
              proofs.add(
                  new UsersDeletions(stored.apply(() -> view), view.stamp(), stored.apply(end))));
    }
    return proofs;
  }

  /** The collector's records count only in a view's top layer. */
  private static View from(Branch branch, View side) {
    return new View(
        side.layers().stream().dropWhile(layer -> layer.id() != branch.getId()).toList());
  }

  Set<String> among(List<String> ids) {
    List<ByteString> headers = Lists.transform(ids, Keys::header);
    Set<String> deleted = new HashSet<>();
    start.shown().newest(headers).keySet().forEach(key -> deleted.add(Keys.entity(key)));
    for (List<ByteString> keys : List.of(headers, Lists.transform(ids, Keys::condemned))) {
      end.newest(keys).values().stream()
          .filter(each -> each.hasValue() || Remains.areIn(each))
          .filter(each -> Keys.part(each.getKey()) == Part.HEADER || each.getStamp() > startStamp)
          .forEach(each -> deleted.remove(Keys.entity(each.getKey())));
    }
    return deleted;
  }
}
