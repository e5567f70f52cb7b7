package org.branchgraph.core.merge.remains;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.StoredSides;

/**
 * Finds the remains of entities whose id now names another. If the sweep lies in the past of every
 * snapshot, and none has had the old entity back, the merge goes as if that had never existed.
 *
 * @param putsAreNew otherwise a put has updated the old entity
 */
record RemainsOfReusedIds(List<SweptSnapshot> parties, boolean putsAreNew) {
  /** Which entity a snapshot has made or brought back since the sweep. */
  private enum Holder {
    NONE,
    OLD,
    NEW
  }

  /** Takes one snapshot's remains of bodies, and names headers. The others follow those. */
  Set<ByteString> among(List<Version> remains) {
    List<Version> headers =
        remains.stream()
            .filter(each -> Keys.part(each.getKey()) == Part.HEADER && isOfCommonPast(each))
            .toList();
    List<ByteString> keys =
        headers.stream()
            .map(each -> Keys.entity(each.getKey()))
            .flatMap(
                id ->
                    Stream.of(
                        Keys.header(id),
                        Rebirth.revival(id),
                        Rebirth.mark(id),
                        Rebirth.deletion(id)))
            .toList();
    List<Function<ByteString, Version>> stored =
        parties.stream()
            .map(sweptSnapshot -> StoredSides.lookUp(sweptSnapshot.stored(), keys))
            .toList();
    Set<ByteString> replaced = new HashSet<>();
    for (Version header : headers) {
      List<Holder> holders = Lists.transform(stored, records -> holder(header, records));
      if (holders.contains(Holder.NEW) && !holders.contains(Holder.OLD)) {
        replaced.add(header.getKey());
      }
    }
    return replaced;
  }

  private boolean isOfCommonPast(Version header) {
    return Remains.sweep(header) instanceof GlobalSnapshot sweep
        && parties.stream().allMatch(sweptSnapshot -> sweptSnapshot.descendsFrom(sweep));
  }

  private Holder holder(Version swept, Function<ByteString, Version> records) {
    String id = Keys.entity(swept.getKey());
    Version header = records.apply(swept.getKey());
    if (!header.hasValue() && (!Remains.areIn(header) || isOfCommonPast(header))) {
      return Holder.NONE;
    }
    boolean isNew =
        Remains.sweep(swept) instanceof GlobalSnapshot sweep
            && Remains.writtenAt(header) > sweep.getStamp()
            && !PrunableRemains.isPartOf(records.apply(Rebirth.revival(id)), header)
            && (putsAreNew || !PrunableRemains.isPartOf(records.apply(Rebirth.mark(id)), header));
    if (!isNew) {
      return Holder.OLD;
    }
    // Whoever has deleted the old entity has seen it, and replaces it as without collection.
    return PrunableRemains.deletes(records.apply(Rebirth.deletion(id)), Remains.sweptAt(swept))
        ? Holder.NONE
        : Holder.NEW;
  }
}
