package org.branchgraph.sim.query;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;

/** What a branch should hold, with random edits that change both it and a transaction. */
final class ModelGraph {
  /** A prop of one kind of number takes other ways through a fragment than one of mixed kinds. */
  private static final Map<String, List<Object>> VALUES =
      ImmutableMap.of(
          "whole",
          List.of(-2L, 0L, 1L, 1L, 3L, 7L, 1L << 53),
          "real",
          List.of(-0.0, 0.0, 1.0, 1L, 2.5, -3.5, Double.NaN, Double.POSITIVE_INFINITY),
          "huge",
          List.of(Long.MAX_VALUE, Long.MIN_VALUE, (1L << 53) + 1, -5L),
          "text",
          List.of("", "a", "ab", "b", "🌊", "�"),
          "mixed",
          List.of(1L, 1.0, 2.5, Double.NaN, "a", true, List.of(1L, "a"), "long".repeat(150)));

  private static final List<String> TYPES = List.of("Reach", "Reach", "Reach", "Lake");

  record Edge(String source, String type, String target, String key) {}

  private final World world;
  private final int size;

  /** With the id and the type among the props. */
  final SortedMap<String, Map<String, Object>> entities = new TreeMap<>();

  final Set<Edge> edges = new LinkedHashSet<>();

  ModelGraph(World world, int size) {
    this.world = world;
    this.size = size;
  }

  ModelGraph copy() {
    ModelGraph copy = new ModelGraph(world, size);
    copy.entities.putAll(entities);
    copy.edges.addAll(edges);
    return copy;
  }

  String anyId() {
    return "n" + world.random().nextInt(size);
  }

  /** A deep river without braids, whose mouth is {@code n0}. */
  void fill(SimTransaction tx) {
    for (int i = 0; i < size; i++) {
      put(tx, "n" + i);
      if (i > 0) {
        link(
            tx,
            new Edge("n" + i, "flows", "n" + Math.max(0, i - 1 - world.random().nextInt(4)), "k"));
      }
    }
  }

  void edit(SimTransaction tx, int count) {
    for (int i = 0; i < count; i++) {
      String id = anyId();
      String other = anyId();
      if (!entities.containsKey(id) || world.chance(0.15)) {
        put(tx, id);
      } else if (world.chance(0.04)) {
        edges.stream()
            .filter(edge -> edge.target().equals(id))
            .forEach(edge -> tx.unlink(edge.source(), edge.type(), id, edge.key()));
        tx.delete(id);
        entities.remove(id);
        edges.removeIf(edge -> edge.source().equals(id) || edge.target().equals(id));
      } else if (world.chance(0.2) && entities.containsKey(other)) {
        link(tx, new Edge(id, world.pick(List.of("flows", "pumps")), other, "k" + i % 2));
      } else if (world.chance(0.1) && !edges.isEmpty()) {
        Edge edge = world.pick(List.copyOf(edges));
        tx.unlink(edge.source(), edge.type(), edge.target(), edge.key());
        edges.remove(edge);
      } else {
        set(tx, id);
      }
    }
  }

  private void link(SimTransaction tx, Edge edge) {
    tx.link(edge.source(), edge.type(), edge.target(), edge.key(), Map.of("from", edge.source()));
    edges.add(edge);
  }

  private void put(SimTransaction tx, String id) {
    Map<String, Object> props = new TreeMap<>(Map.of("flow", anyFlow()));
    VALUES.forEach(
        (prop, values) ->
            props.compute(prop, (_, _) -> world.chance(0.8) ? world.pick(values) : null));
    String type = world.pick(TYPES);
    tx.put(id, type, props, ByteString.EMPTY);
    tx.keep(id);
    entities.getOrDefault(id, Map.of()).forEach(props::putIfAbsent);
    props.putAll(Map.of("~id", id, "~type", type));
    entities.put(id, props);
  }

  private void set(SimTransaction tx, String id) {
    String prop = world.pick(List.copyOf(VALUES.keySet()));
    Object value =
        world.chance(0.2) ? Props.NONE : world.pick(VALUES.getOrDefault(prop, List.of()));
    Map<String, Object> change =
        world.chance(0.3) ? Map.of("flow", anyFlow()) : Map.of(prop, value);
    tx.set(id, change);
    Map<String, Object> props = new TreeMap<>(entities.getOrDefault(id, Map.of()));
    props.putAll(change);
    props.values().remove(Props.NONE);
    entities.put(id, props);
  }

  /** In 64ths, so that sums are exact. */
  private double anyFlow() {
    return world.random().nextInt(-1 << 16, 1 << 16) / 64.0;
  }
}
