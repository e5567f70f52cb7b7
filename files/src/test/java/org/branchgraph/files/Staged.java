package org.branchgraph.files;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.Edit;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;

/** What an import would write. */
record Staged(Map<String, Entity> entities, List<Link> links, List<String> notes) {
  static Staged of(ImportOptions options) throws IOException {
    var staged = new Staged(new LinkedHashMap<>(), new ArrayList<>(), new ArrayList<>());
    try (var staging = new Staging(options)) {
      staging.read(new Progress(staged.notes::add));
      for (Spool file : staging.entities) {
        edits(file)
            .forEach(edit -> staged.entities.put(edit.getPut().getId(), Entity.of(edit.getPut())));
      }
      edits(staging.links).forEach(edit -> staged.links.add(Link.of(edit.getLink())));
    }
    return staged;
  }

  /** In the order of their rows. */
  private static Stream<Edit> edits(Spool spool) {
    return IntStream.range(0, spool.size())
        .boxed()
        .sorted(Comparator.comparing(spool::number))
        .map(spool::edit);
  }

  Map<String, Object> props(String id) {
    return entities.get(id).props();
  }
}
