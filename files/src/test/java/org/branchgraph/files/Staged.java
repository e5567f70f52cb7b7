package org.branchgraph.files;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;

/** What an import would write. */
record Staged(Map<String, Entity> entities, List<Link> links, List<String> notes) {
  static Staged of(ImportOptions options) throws IOException {
    var staged = new Staged(new LinkedHashMap<>(), new ArrayList<>(), new ArrayList<>());
    try (var staging = new Staging(options)) {
      staging.read(new Progress(staged.notes::add));
      for (Spool file : staging.entities) {
        for (ByteString subject : subjects(file)) {
          Entity entity = Entity.of(org.branchgraph.api.Entity.parseFrom(subject));
          staged.entities.merge(entity.id(), entity, Staged::updated);
        }
      }
      for (ByteString subject : subjects(staging.links)) {
        staged.links.add(Link.of(org.branchgraph.api.Link.parseFrom(subject)));
      }
    }
    return staged;
  }

  private static Entity updated(Entity first, Entity later) {
    Map<String, Object> props = new LinkedHashMap<>(first.props());
    props.putAll(later.props());
    return new Entity(first.id(), first.type(), props, first.content(), first.kept());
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

  /** In the order of their rows. */
  private static List<ByteString> subjects(Spool spool) {
    return IntStream.range(0, spool.size())
        .boxed()
        .sorted(Comparator.comparing(spool::number))
        .map(spool::subject)
        .toList();
  }

  Map<String, Object> props(String id) {
    return entities.get(id).props();
  }
}
