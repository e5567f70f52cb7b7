package org.branchgraph.files;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;

/** What an import would write. */
record Staged(Map<String, Entity> entities, List<Link> links, List<String> notes) {
  static Staged of(ImportOptions options) throws IOException {
    var staged = new Staged(new LinkedHashMap<>(), new ArrayList<>(), new ArrayList<>());
    try (var staging = new Staging(options)) {
      staging.read(new Progress(staged.notes::add));
      for (Spool file : staging.entities) {
        file.forEach(
            (edit, i) -> staged.entities.put(edit.getPut().getId(), Entity.of(edit.getPut())));
      }
      staging.links.forEach((edit, i) -> staged.links.add(Link.of(edit.getLink())));
    }
    return staged;
  }

  Map<String, Object> props(String id) {
    return entities.get(id).props();
  }
}
