package org.branchgraph.sim.model;

import static org.branchgraph.api.ErrorCode.ALREADY_EXISTS;
import static org.branchgraph.api.ErrorCode.INVALID_ARGUMENT;
import static org.branchgraph.api.ErrorCode.NOT_FOUND;
import static org.branchgraph.api.ErrorCode.STILL_LINKED;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.branchgraph.api.Condition;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Link;
import org.branchgraph.api.Prop;
import org.branchgraph.sim.client.Props;

/** The reference model: a graph as two sorted maps, with no layers, versions, shards or keys. */
public record Graph(SortedMap<String, Thing> entities, SortedMap<Arc, Map<String, Object>> links) {
  /** An entity, less its id. */
  public record Thing(String type, Map<String, Object> props, ByteString content, boolean kept) {
    static Thing of(Entity entity) {
      return new Thing(
          entity.getType(),
          Props.toMap(entity.getPropsList()),
          entity.getContent(),
          entity.getKept());
    }

    Thing with(List<Prop> changes) {
      Map<String, Object> changed = new TreeMap<>(props);
      changed.putAll(Props.toMap(changes));
      changed.values().removeIf(Props.NONE::equals);
      return new Thing(type, changed, content, kept);
    }

    Thing with(ByteString newContent) {
      return new Thing(type, props, newContent, kept);
    }

    Thing withKept(boolean nowKept) {
      return new Thing(type, props, content, nowKept);
    }

    public long number(String prop) {
      return (Long) props.getOrDefault(prop, 0L);
    }

    @Override
    public String toString() {
      return "%s%s+%d#%x%s"
          .formatted(type, props, content.size(), content.hashCode(), kept ? " kept" : "");
    }
  }

  /** What names a link. */
  public record Arc(String source, String type, String target, String key)
      implements Comparable<Arc> {
    private static final Comparator<Arc> ORDER =
        Comparator.comparing(Arc::source)
            .thenComparing(Arc::type)
            .thenComparing(Arc::target)
            .thenComparing(Arc::key);

    static Arc of(Link link) {
      return new Arc(link.getSource(), link.getType(), link.getTarget(), link.getKey());
    }

    @Override
    public int compareTo(Arc other) {
      return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
      return "%s-%s:%s->%s".formatted(source, type, key, target);
    }
  }

  public Graph() {
    this(new TreeMap<>(), new TreeMap<>());
  }

  public Graph copy() {
    return new Graph(new TreeMap<>(entities), new TreeMap<>(links));
  }

  /** The part with these entities. */
  public Graph only(Predicate<String> ids) {
    Graph part = copy();
    part.entities.keySet().removeIf(ids.negate());
    part.links.keySet().removeIf(arc -> !ids.test(arc.source()) || !ids.test(arc.target()));
    return part;
  }

  /** Makes the edit and returns null, or changes nothing and returns why it is refused. */
  public ErrorCode apply(Edit edit) {
    return switch (edit.getKindCase()) {
      case CREATE ->
          entities.containsKey(edit.getCreate().getId()) ? ALREADY_EXISTS : put(edit.getCreate());
      case PUT -> put(edit.getPut());
      case SET -> set(edit.getSet().getId(), edit.getSet().getPropsList());
      case ADD -> add(edit.getAdd().getId(), edit.getAdd().getPropsList());
      case SET_CONTENT ->
          setContent(edit.getSetContent().getId(), edit.getSetContent().getContent());
      case LINK -> link(edit.getLink());
      case UNLINK -> unlink(Arc.of(edit.getUnlink()));
      case DELETE -> delete(edit.getDelete());
      case KEEP -> keep(edit.getKeep(), true);
      case RELEASE -> keep(edit.getRelease(), false);
      case REQUIRE -> null;
      case SET_FRAME, CHUNKS, KIND_NOT_SET -> INVALID_ARGUMENT;
    };
  }

  /** Whether the conditions among the edits hold here. Only those on integers are modelled. */
  public boolean meets(List<Edit> edits) {
    return edits.stream().filter(Edit::hasRequire).map(Edit::getRequire).allMatch(this::meets);
  }

  private boolean meets(Condition wanted) {
    Thing thing = entities.get(wanted.getId());
    return thing != null
        && thing.props().get(wanted.getProp()) instanceof Long value
        && (!wanted.hasAtLeast() || value >= wanted.getAtLeast().getInteger())
        && (!wanted.hasAtMost() || value <= wanted.getAtMost().getInteger())
        && (!wanted.hasEqualTo() || value == wanted.getEqualTo().getInteger());
  }

  private ErrorCode put(Entity given) {
    Thing old =
        entities.getOrDefault(given.getId(), new Thing("", Map.of(), ByteString.EMPTY, false));
    String type = given.getType().isEmpty() ? old.type() : given.getType();
    ByteString content = given.getContent().isEmpty() ? old.content() : given.getContent();
    entities.put(
        given.getId(),
        new Thing(type, old.props(), content, old.kept() || given.getKept())
            .with(given.getPropsList()));
    return null;
  }

  private ErrorCode set(String id, List<Prop> props) {
    return entities.computeIfPresent(id, (key, old) -> old.with(props)) == null ? NOT_FOUND : null;
  }

  private ErrorCode add(String id, List<Prop> amounts) {
    Thing old = entities.get(id);
    if (old == null) {
      return NOT_FOUND;
    }
    Map<String, Object> sums = Props.toMap(amounts);
    sums.replaceAll((name, amount) -> old.number(name) + (Long) amount);
    return set(id, Props.of(sums));
  }

  private ErrorCode setContent(String id, ByteString bytes) {
    return entities.computeIfPresent(id, (key, old) -> old.with(bytes)) == null ? NOT_FOUND : null;
  }

  private ErrorCode keep(String id, boolean kept) {
    return entities.computeIfPresent(id, (key, old) -> old.withKept(kept)) == null
        ? NOT_FOUND
        : null;
  }

  private ErrorCode link(Link link) {
    if (!entities.containsKey(link.getSource()) || !entities.containsKey(link.getTarget())) {
      return NOT_FOUND;
    }
    links.put(Arc.of(link), Props.toMap(link.getPropsList()));
    return null;
  }

  private ErrorCode unlink(Arc arc) {
    if (!entities.containsKey(arc.source()) || !entities.containsKey(arc.target())) {
      return NOT_FOUND;
    }
    links.remove(arc);
    return null;
  }

  private ErrorCode delete(String id) {
    if (id.equals("root")) {
      return INVALID_ARGUMENT;
    } else if (!entities.containsKey(id)) {
      return NOT_FOUND;
    } else if (arcsAt(id, true, null).stream().anyMatch(arc -> !arc.source().equals(id))) {
      return STILL_LINKED;
    }
    entities.remove(id);
    links.keySet().removeIf(arc -> arc.source().equals(id));
    return null;
  }

  /** A null type stands for all. */
  public List<Arc> arcsAt(String id, boolean incoming, String type) {
    return links.keySet().stream()
        .filter(arc -> (incoming ? arc.target() : arc.source()).equals(id))
        .filter(arc -> type == null || arc.type().equals(type))
        .toList();
  }

  /** What is reached in so many steps, without the start. */
  public SortedSet<String> reach(String start, boolean incoming, String type, int steps) {
    SortedSet<String> seen = new TreeSet<>(Set.of(start));
    List<String> level = List.of(start);
    for (int depth = 0; depth < steps && !level.isEmpty(); depth++) {
      List<String> next = new ArrayList<>();
      for (String id : level) {
        for (Arc arc : arcsAt(id, incoming, type)) {
          String other = incoming ? arc.source() : arc.target();
          if (seen.add(other)) {
            next.add(other);
          }
        }
      }
      level = next;
    }
    seen.remove(start);
    return seen;
  }

  /** The root and the kept entities, and all that they reach. */
  public SortedSet<String> live() {
    SortedSet<String> live = reach("root", false, null, Integer.MAX_VALUE);
    live.add("root");
    entities.forEach(
        (id, thing) -> {
          if (thing.kept() && live.add(id)) {
            live.addAll(reach(id, false, null, Integer.MAX_VALUE));
          }
        });
    return live;
  }

  public List<Arc> dangling() {
    return links.keySet().stream()
        .filter(arc -> !entities.containsKey(arc.source()) || !entities.containsKey(arc.target()))
        .toList();
  }
}
