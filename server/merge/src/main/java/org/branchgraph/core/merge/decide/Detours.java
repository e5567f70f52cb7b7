package org.branchgraph.core.merge.decide;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.MergeSide;

/**
 * Looks for another short path between the ends of a removed link. If there is one, the removal has
 * cut nothing off, which spares a search all the way to the root.
 */
final class Detours {
  private static final int LENGTH_MAX = 6;
  private static final int LINKS_PER_ENTITY = 16;
  private static final int WALKS_MAX = 1000;

  private Detours() {}

  /** Those of the outgoing links for which a short look around finds no such path. */
  static Set<ByteString> without(MergeSide graph, List<ByteString> links) {
    Set<ByteString> left = new LinkedHashSet<>(links);
    Multimap<String, ByteString> walks = LinkedHashMultimap.create();
    links.forEach(link -> walks.put(Keys.rest(link).get(1), link));
    for (int length = 0;
        length < LENGTH_MAX && !walks.isEmpty() && walks.size() <= WALKS_MAX;
        length++) {
      List<String> ids = List.copyOf(walks.keySet());
      Iterator<Page> pages =
          graph
              .pages(
                  Lists.transform(ids, id -> Spans.links(id, true, null)), LINKS_PER_ENTITY, false)
              .iterator();
      Multimap<String, ByteString> further = LinkedHashMultimap.create();
      for (String id : ids) {
        for (Version incoming : Iterables.limit(Pages.versions(pages.next()), LINKS_PER_ENTITY)) {
          further.putAll(Keys.rest(incoming.getKey()).get(1), walks.get(id));
        }
      }
      further.forEach(
          (id, link) -> {
            if (id.equals(Keys.entity(link))) {
              left.remove(link);
            }
          });
      walks.clear();
      further.entries().stream()
          .filter(walk -> left.contains(walk.getValue()) && !walk.getKey().equals(Keys.ROOT))
          .forEach(walk -> walks.put(walk.getKey(), walk.getValue()));
    }
    return left;
  }
}
