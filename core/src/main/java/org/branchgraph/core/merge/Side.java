package org.branchgraph.core.merge;

import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.branchgraph.api.EntityState;
import org.branchgraph.core.compare.Entities;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;

/** Reads one side of a merge: each span to its end. */
@FunctionalInterface
interface Side {
  List<List<Version>> read(List<Span> spans, boolean content);

  /** Those of the entities that exist. */
  default Map<String, EntityState> states(Collection<String> ids) {
    Iterator<List<Version>> bodies =
        read(ids.stream().map(Entities::body).toList(), false).iterator();
    Map<String, EntityState> states = new LinkedHashMap<>();
    for (String id : ids) {
      Optional.ofNullable(Entities.state(id, bodies.next()))
          .ifPresent(state -> states.put(id, state));
    }
    return states;
  }

  /** Each entity's links in both directions, under their outgoing keys. */
  default Map<String, List<Version>> links(Collection<String> ids) {
    List<Span> spans = ids.stream().map(id -> Spans.entity(id, Part.OUT, Part.IN)).toList();
    Iterator<List<Version>> found = read(spans, false).iterator();
    Map<String, List<Version>> links = new LinkedHashMap<>();
    for (String id : ids) {
      links.put(id, found.next().stream().map(Side::outgoing).toList());
    }
    return links;
  }

  private static Version outgoing(Version link) {
    return Keys.part(link.getKey()) == Part.OUT
        ? link
        : Records.of(Keys.mirrorOf(link.getKey()), link.getValue());
  }
}
