package org.branchgraph.core.merge;

import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Version;
import org.jspecify.annotations.Nullable;

/**
 * Settles the links that one side still has, and the other has collected and then perhaps
 * {@linkplain SeveredLinks severed}. Nothing stored proves that, so each is a conflict.
 */
record Severances(Sides sides, StoredSides stored, Conflicts conflicts, Edits edits) {
  /** Takes the links of entities that come back, and returns those that are to stay away. */
  Set<ByteString> inTarget(List<ByteString> links) {
    Map<ByteString, Version> severed = severed(stored.target(), stored.source(), links);
    // One whose props the source has changed has had its conflict.
    Iterator<@Nullable ByteString> inBase =
        sides.base().links(List.copyOf(severed.keySet())).iterator();
    severed.values().removeIf(link -> !Objects.equals(inBase.next(), MergeSide.value(link)));
    severed.forEach(
        (key, link) ->
            conflicts.link(new RecordChange(key, link.getValue(), link.getValue()), null));
    return sides.sourceWins() ? Set.of() : severed.keySet();
  }

  /** Takes a page of the source's changes. */
  void inSource(ChangePage changes, MergeSide written) {
    List<ByteString> collected =
        changes.list().stream()
            .filter(
                each ->
                    each.part() == Part.OUT
                        && each.before() != null
                        && !each.remainsAfter().isEmpty())
            .map(RecordChange::key)
            .toList();
    Map<ByteString, Version> severed = severed(stored.source(), stored.target(), collected);
    severed.keySet().retainAll(sides.source().newest(List.copyOf(severed.keySet())).keySet());
    severed.keySet().removeAll(written.newest(List.copyOf(severed.keySet())).keySet());
    severed.forEach(
        (key, link) -> {
          conflicts.link(new RecordChange(key, link.getValue(), null), link.getValue());
          if (sides.sourceWins()) {
            edits.link(key, null);
          }
        });
  }

  /** With the other side's records. One that a base lacks was added there, to whatever is now. */
  private Map<ByteString, Version> severed(
      MergeSide side, MergeSide other, List<ByteString> links) {
    Map<ByteString, Version> severed =
        other.shown().newest(List.copyOf(new SeveredLinks(side).among(new LinkedHashSet<>(links))));
    for (MergeSide base : stored.bases()) {
      severed.keySet().retainAll(base.shown().newest(List.copyOf(severed.keySet())).keySet());
    }
    severed.keySet().removeAll(toRetyped(side, List.copyOf(severed.keySet())));
    return severed;
  }

  /** Another type explains the far end's new header without any deletion. */
  private Set<ByteString> toRetyped(MergeSide side, List<ByteString> links) {
    Function<ByteString, ByteString> farEnd = link -> Keys.header(Keys.link(link).getTarget());
    List<ByteString> headers = links.stream().map(farEnd).toList();
    Function<Version, String> type = header -> Records.type(header.getValue());
    var was = farEnd.andThen(StoredSides.lookUp(stored.bases().getFirst(), headers)).andThen(type);
    var is = farEnd.andThen(StoredSides.lookUp(side, headers)).andThen(type);
    return links.stream()
        .filter(link -> !was.apply(link).equals(is.apply(link)))
        .collect(Collectors.toSet());
  }
}
