package org.branchgraph.sim.model;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.branchgraph.api.Edit;
import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.model.Graph.Arc;
import org.branchgraph.sim.world.World;

/** Random edits and reads over a few ids, so that they keep meeting. */
public record Dice(World world, List<String> ids) {
  /** Some are prefixes of others, and some hold bytes that a key format might trip over. */
  private static final List<String> NAMES = List.of("a", "ab", "a\0", "é\uFFFF");

  private static final List<String> TYPES = List.of("T", "Tt");

  public String id() {
    return world.pick(ids);
  }

  /** It may well be one that the graph refuses. */
  public Edit edit(Graph graph) {
    List<Edit> made = new ArrayList<>();
    Edits edits = made::add;
    switch (world.random().nextInt(16)) {
      case 0, 1 -> edits.create(id(), world.pick(TYPES), props(false), content());
      case 2 -> edits.put(id(), world.pick(List.of("T", "Tt", "")), props(true), content());
      case 3, 4 -> edits.set(id(), props(true));
      case 5 -> edits.add(id(), Map.of("count", world.random().nextLong(-5, 100)));
      case 6 -> edits.setContent(id(), content());
      case 7, 8, 9 -> edits.link(id(), world.pick(TYPES), id(), world.pick(NAMES), props(false));
      case 10, 11 -> {
        Arc arc = arc(graph);
        edits.unlink(arc.source(), arc.type(), arc.target(), arc.key());
      }
      case 12 -> edits.keep(id());
      case 13 -> edits.release(id());
      default -> edits.delete(id());
    }
    return made.getFirst();
  }

  public Query<?> query() {
    boolean incoming = world.chance(0.5);
    String type = world.chance(0.5) ? null : world.pick(TYPES);
    return switch (world.random().nextInt(8)) {
      case 0, 1 -> Query.get(id());
      case 2 -> Query.getMany(Stream.generate(this::id).limit(4).toList(), world.chance(0.3));
      case 3, 4, 5 -> Query.links(id(), incoming, type, world.random().nextInt(4));
      case 6 ->
          Query.traverse(id(), incoming, type, world.pick(List.of(0, 1, 2, Integer.MAX_VALUE)));
      default -> Query.scan(world.pick(TYPES));
    };
  }

  private Arc arc(Graph graph) {
    List<Arc> arcs =
        graph.links().keySet().stream().filter(arc -> TYPES.contains(arc.type())).toList();
    return arcs.isEmpty() || world.chance(0.2)
        ? new Arc(id(), world.pick(TYPES), id(), world.pick(NAMES))
        : world.pick(arcs);
  }

  private Map<String, Object> props(boolean mayRemove) {
    Map<String, Object> props = new TreeMap<>();
    for (int i = world.random().nextInt(4); i > 0; i--) {
      props.put(world.pick(NAMES), mayRemove && world.chance(0.3) ? Props.NONE : value());
    }
    return props;
  }

  private Object value() {
    long number = world.random().nextLong(-2, 1000);
    return world.pick(
        List.of(
            number,
            number / 8.0,
            number > 500,
            "t" + number,
            "",
            content(),
            List.of(number, "x"),
            List.of()));
  }

  private ByteString content() {
    byte[] bytes = new byte[world.pick(List.of(0, 0, 1, 40, 600))];
    world.random().nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
