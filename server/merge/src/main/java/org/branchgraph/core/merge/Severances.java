package org.branchgraph.core.merge;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.jspecify.annotations.Nullable;

/**
 * Settles the links that one side still has, and the other has collected and then {@linkplain
 * SeveredLinks severed}. Each is a conflict.
 *
 * @param deletedInSource gives the stamp of an entity's last deletion, or 0
 */
record Severances(
    Sides sides,
    StoredSides stored,
    ToLongFunction<String> deletedInSource,
    ToLongFunction<String> deletedInTarget,
    Conflicts conflicts,
    Edits edits) {
  /** Takes the links of entities that come back, and returns those that are to stay away. */
  Set<ByteString> inTarget(List<ByteString> links) {
    Map<ByteString, Version> severed =
        severed(stored.target(), stored.source(), links, deletedInTarget);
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
    handOn(changes, written);
    List<ByteString> collected =
        changes.list().stream()
            .filter(
                each ->
                    each.part() == Part.OUT
                        && each.before() != null
                        && !each.remainsAfter().isEmpty())
            .map(RecordChange::key)
            .toList();
    Map<ByteString, Version> severed =
        severed(stored.source(), stored.target(), collected, deletedInSource);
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

  /** An undone deletion gives back the collected links, which never changed in the source. */
  void giveBack(ChangePage changes, MergeSide written) {
    MergeSide merged = sides.target().under(written);
    // Without a tombstone, the mark may only have been pruned.
    Set<ByteString> marks =
        stored.source().newest(Lists.transform(undeleted(changes), Rebirth::deletion)).keySet();
    sides
        .source()
        .forEach(
            marks.stream().map(mark -> Spans.links(Keys.entity(mark), true, null)).toList(),
            false,
            incoming -> {
              List<ByteString> links =
                  Lists.transform(incoming, each -> Keys.mirrorOf(each.getKey()));
              Map<ByteString, Version> lost = stored.source().newest(links);
              lost.values().removeIf(link -> !Remains.areIn(link));
              lost.keySet().removeAll(merged.newest(links).keySet());
              lost.keySet().removeAll(written.newest(links).keySet());
              Set<String> gone =
                  Set.copyOf(
                      merged.missing(
                          lost.keySet().stream()
                              .flatMap(link -> Keys.ends(link).stream())
                              .toList()));
              lost.keySet().removeIf(link -> !Collections.disjoint(Keys.ends(link), gone));
              lost.forEach((key, link) -> edits.link(key, Remains.value(link.getRemains())));
            });
  }

  /** The entities whose mark of a deletion the source lacks. */
  static List<String> undeleted(ChangePage changes) {
    return changes.list().stream()
        .filter(each -> Rebirth.isDeletion(each.key()) && each.remainsAfter().isEmpty())
        .map(each -> Keys.entity(each.key()))
        .toList();
  }

  /** Where the target has only remains of such a link too, nobody objects, and they go. */
  private void handOn(ChangePage changes, MergeSide written) {
    Map<String, Long> deletedAt = new LinkedHashMap<>();
    changes.list().stream()
        .filter(each -> Rebirth.isDeletion(each.key()) && !each.remainsAfter().isEmpty())
        .forEach(each -> deletedAt.put(Keys.entity(each.key()), each.stamp()));
    stored.source().shown().missing(deletedAt.keySet()).forEach(deletedAt::remove);
    stored
        .source()
        .forEach(
            deletedAt.keySet().stream().map(id -> Spans.links(id, true, null)).toList(),
            false,
            links ->
                removeRemains(
                    links.stream()
                        .filter(
                            link ->
                                Remains.areIn(link)
                                    && link.getStamp()
                                        < deletedAt.getOrDefault(Keys.entity(link.getKey()), 0L))
                        .map(link -> Keys.mirrorOf(link.getKey()))
                        .toList(),
                    written));
  }

  private void removeRemains(List<ByteString> links, MergeSide written) {
    Function<ByteString, Version> inTarget = StoredSides.lookUp(stored.target(), links);
    Set<ByteString> decided = written.newest(links).keySet();
    Iterator<@Nullable ByteString> inBase = sides.base().links(links).iterator();
    for (ByteString link : links) {
      if (inBase.next() != null && Remains.areIn(inTarget.apply(link)) && !decided.contains(link)) {
        edits.link(link, null);
      }
    }
  }

  /** With the other side's records. One that a base lacks was added there, to whatever is now. */
  private Map<ByteString, Version> severed(
      MergeSide side,
      MergeSide other,
      List<ByteString> links,
      ToLongFunction<String> lastDeletion) {
    Map<ByteString, Version> severed =
        other.shown().newest(List.copyOf(new SeveredLinks(side).among(new LinkedHashSet<>(links))));
    for (MergeSide base : stored.bases()) {
      severed.keySet().retainAll(base.shown().newest(List.copyOf(severed.keySet())).keySet());
    }
    Function<ByteString, Version> remains = StoredSides.lookUp(side, List.copyOf(severed.keySet()));
    severed
        .keySet()
        .removeIf(
            link ->
                lastDeletion.applyAsLong(Keys.link(link).getTarget())
                    <= remains.apply(link).getStamp());
    return severed;
  }
}
