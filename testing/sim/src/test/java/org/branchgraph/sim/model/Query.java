package org.branchgraph.sim.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Found;
import org.branchgraph.api.Get;
import org.branchgraph.api.Link;
import org.branchgraph.api.ListLinks;
import org.branchgraph.api.Scan;
import org.branchgraph.api.Traverse;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph.Arc;
import org.branchgraph.sim.model.Graph.Thing;

/** A read that the store and the model can both answer. A null type stands for all types. */
public record Query<T>(String name, Function<SimTransaction, T> ask, Function<Graph, T> expect) {
  public static Query<Optional<Thing>> get(String id) {
    return new Query<>(
        "get " + id,
        tx -> Optional.ofNullable(tx.get(id)).map(Thing::of),
        graph -> Optional.ofNullable(graph.entities().get(id)));
  }

  public static Query<List<Optional<Thing>>> getMany(List<String> ids, boolean content) {
    Get get = Get.newBuilder().addAllIds(ids).setContent(content).build();
    return new Query<>(
        "get " + ids,
        tx -> tx.get(get).stream().map(Query::thingIn).toList(),
        graph ->
            ids.stream()
                .map(id -> Optional.ofNullable(graph.entities().get(id)))
                .map(found -> found.map(thing -> content ? thing : thing.with(ByteString.EMPTY)))
                .toList());
  }

  public static Query<SortedMap<Arc, Map<String, Object>>> links(
      String id, boolean incoming, String type, int pageSize) {
    ListLinks.Builder listing = ListLinks.newBuilder().setId(id).setIncoming(incoming);
    if (type != null) {
      listing.setType(type);
    }
    return new Query<>(
        "links %s %s of type %s".formatted(incoming ? "to" : "from", id, type),
        tx -> byName(tx.links(listing.clone().setLimit(pageSize))),
        graph -> new TreeMap<>(Maps.toMap(graph.arcsAt(id, incoming, type), graph.links()::get)));
  }

  public static Query<List<String>> traverse(String id, boolean incoming, String type, int depth) {
    Traverse.Builder traversal = Traverse.newBuilder().setStart(id).setIncoming(incoming);
    if (type != null) {
      traversal.setType(type);
    }
    if (depth != Integer.MAX_VALUE) {
      traversal.setMaxDepth(depth);
    }
    return new Query<>(
        "traverse %s, incoming %s, type %s, depth %d".formatted(id, incoming, type, depth),
        tx -> tx.traverse(traversal.clone()).stream().sorted().toList(),
        graph -> List.copyOf(graph.reach(id, incoming, type, depth)));
  }

  public static Query<List<Map.Entry<String, Thing>>> scan(String type) {
    return new Query<>(
        "scan " + type,
        tx ->
            tx.scan(Scan.newBuilder().setType(type)).stream()
                .map(entity -> Map.entry(entity.getId(), Thing.of(entity)))
                .sorted(Map.Entry.comparingByKey())
                .toList(),
        graph ->
            graph.entities().entrySet().stream()
                .filter(entry -> entry.getValue().type().equals(type))
                .map(entry -> Map.entry(entry.getKey(), entry.getValue().with(ByteString.EMPTY)))
                .toList());
  }

  /** All of these entities, and the links among them. */
  public static Query<Graph> everything(Predicate<String> ids) {
    return new Query<>("everything", tx -> read(tx, ids), graph -> graph.only(ids));
  }

  /** Those of the entities that exist, and their outgoing links. */
  public static Query<Graph> these(List<String> ids) {
    return new Query<>(
        "these " + ids,
        tx -> read(tx, ids, true).only(ids::contains),
        graph -> graph.only(ids::contains));
  }

  /** As {@link #these}, but without their content. */
  public static Query<Graph> linked(List<String> ids) {
    return new Query<>(
        "linked " + ids,
        tx -> read(tx, ids, false).only(ids::contains),
        graph -> {
          Graph part = graph.only(ids::contains);
          part.entities().replaceAll((id, thing) -> thing.with(ByteString.EMPTY));
          return part;
        });
  }

  /** The whole graph, which must have no dangling link and list each link at both its ends. */
  public static Graph readThoroughly(SimTransaction tx) {
    Graph graph = read(tx, id -> true);
    assertThat(graph.dangling()).as("dangling links").isEmpty();
    for (String id : graph.entities().keySet()) {
      Query<?> incoming = links(id, true, null, 0);
      assertThat(incoming.ask().apply(tx))
          .as(incoming.name())
          .isEqualTo(incoming.expect().apply(graph));
    }
    return graph;
  }

  private static Graph read(SimTransaction tx, Predicate<String> wanted) {
    List<String> ids = tx.scan().stream().map(Entity::getId).filter(wanted).toList();
    Graph graph = read(tx, ids, true);
    assertThat(graph.entities()).as("what a scan lists, once each").hasSize(ids.size());
    graph.links().keySet().removeIf(arc -> !wanted.test(arc.target()));
    return graph;
  }

  private static Graph read(SimTransaction tx, List<String> ids, boolean content) {
    Graph graph = new Graph();
    Get get = Get.newBuilder().addAllIds(ids).setContent(content).setLinks(true).build();
    for (Found found : tx.get(get)) {
      if (!found.hasEntity()) {
        continue;
      }
      String id = found.getEntity().getId();
      graph.entities().put(id, Thing.of(found.getEntity()));
      graph.links().putAll(byName(found.getLinks().getLinksList()));
      ByteString cursor = found.getLinks().getCursor();
      if (!cursor.isEmpty()) {
        graph.links().putAll(byName(tx.links(ListLinks.newBuilder().setId(id).setCursor(cursor))));
      }
    }
    return graph;
  }

  private static Optional<Thing> thingIn(Found found) {
    return found.hasEntity() ? Optional.of(Thing.of(found.getEntity())) : Optional.empty();
  }

  private static SortedMap<Arc, Map<String, Object>> byName(List<Link> links) {
    SortedMap<Arc, Map<String, Object>> named = new TreeMap<>();
    links.forEach(link -> named.put(Arc.of(link), Props.toMap(link.getPropsList())));
    assertThat(named).as("each link is listed once").hasSameSizeAs(links);
    return named;
  }
}
