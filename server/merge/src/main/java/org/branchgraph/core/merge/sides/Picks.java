package org.branchgraph.core.merge.sides;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.branchgraph.api.Selection;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.compare.Selector;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;

/** The source's changes that a merge takes. */
public record Picks(
    boolean isLimited, boolean takesWholeEntities, Selector selector, MergeSide target) {
  public static Picks of(Selection selection, Sides sides) {
    return new Picks(
        !Selector.takesAll(selection),
        selection.getPropsCount() == 0,
        new Selector(
            selection,
            Stream.concat(Stream.of(sides.source()), sides.base().all().stream())
                .<Function<List<Span>, List<Page>>>map(side -> spans -> side.pages(spans, 0, false))
                .toList()),
        sides.target());
  }

  /** A link stays behind with an end that the target lacks and is not given. */
  public Difference.Slice among(Difference.Slice changes) {
    if (!isLimited) {
      return changes;
    }
    Difference.Slice picked = selector.pick(changes);
    Set<String> behind = endsLeftBehind(picked.links());
    return new Difference.Slice(
        picked.entities(),
        picked.links().stream()
            .filter(link -> Collections.disjoint(Keys.ends(link.key()), behind))
            .toList(),
        picked.resume());
  }

  /** Of the ends of the links that the source has, those that the target lacks and is not given. */
  public Set<String> endsLeftBehind(List<RecordChange> links) {
    List<String> ends =
        links.stream()
            .filter(link -> link.after() != null)
            .flatMap(link -> Keys.ends(link.key()).stream())
            .distinct()
            .toList();
    Set<String> behind = new TreeSet<>(target.missing(ends));
    behind.removeAll(selector.withType(behind));
    return behind;
  }

  /** Those of the entities whose changes are left out, as far as a merge of links is concerned. */
  public Set<String> entitiesLeftOut(List<String> ids) {
    return isLimited ? Sets.difference(Set.copyOf(ids), selector.withType(ids)) : Set.of();
  }

  /** Those of the source's new links, by outgoing key, that are left out. */
  public Set<ByteString> linksLeftOut(Set<ByteString> added) {
    List<RecordChange> all =
        added.stream().map(link -> new RecordChange(link, null, ByteString.EMPTY)).toList();
    Set<ByteString> leftOut = new HashSet<>(added);
    among(new Difference.Slice(List.of(), all, ByteString.EMPTY))
        .links()
        .forEach(link -> leftOut.remove(link.key()));
    return leftOut;
  }
}
