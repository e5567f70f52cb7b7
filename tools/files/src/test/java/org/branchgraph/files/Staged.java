package org.branchgraph.files;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.files.plan.Edits;
import org.branchgraph.files.rows.Staging;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.scratch.Fact.Tag;
import org.branchgraph.files.scratch.Scratch;

/** What an import writes to an empty branch, in the order of the files' rows. */
record Staged(Map<String, Entity> entities, List<Link> links, List<String> notes) {
  static Staged of(ImportOptions options) throws IOException {
    var graph = new MemoryGraph();
    options.missing = ImportOptions.Missing.CREATE;
    graph.load(options, Long.MAX_VALUE);
    var staged = new Staged(new LinkedHashMap<>(), new ArrayList<>(), graph.notes);
    try (var scratch = new Scratch()) {
      var staging =
          new Staging(
              options, new MemoryGraph(), new MemoryGraph(), scratch, new Progress(_ -> {}));
      MemoryGraph.all(staging.byId).stream()
          .filter(fact -> fact.tag() == Tag.ROW)
          .forEach(row -> staged.entities.put(row.name(), graph.entities.get(row.name())));
      for (String ends :
          MemoryGraph.all(staging.byEnds).stream().map(Fact::name).distinct().toList()) {
        graph.links.values().stream()
            .filter(link -> ends.equals(Fact.sourceAndType(link) + link.target()))
            .forEach(link -> staged.links.add(Edits.withOrigins(link, List.of())));
      }
    }
    return staged;
  }

  /** The ids with their props, such as {@code a{km=1.5, name='Alder'} b{}}. */
  String shown() {
    return entities.values().stream()
        .map(
            entity ->
                entity.id()
                    + Maps.transformValues(
                        entity.props(),
                        value -> value instanceof String ? "'" + value + "'" : value))
        .collect(Collectors.joining(" "));
  }

  Map<String, Object> props(String id) {
    return entities.get(id).props();
  }
}
