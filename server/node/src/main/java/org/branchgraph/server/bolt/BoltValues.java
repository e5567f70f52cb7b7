package org.branchgraph.server.bolt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Datum;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Link;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Query;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.Relationship;

/** Converts between the values of Bolt and the flattened ones of a query. */
final class BoltValues {
  private static final int NODE = 'N';
  private static final int RELATIONSHIP = 'R';
  private static final int UNBOUND_RELATIONSHIP = 'r';
  private static final int PATH = 'P';

  /** JavaScript's numbers hold so many. */
  private static final int ID_BITS = 53;

  private BoltValues() {}

  static void addParameters(Map<?, ?> parameters, Query.Builder query) {
    parameters.forEach(
        (name, value) -> {
          query.addParameterNames((String) name);
          add(value, query);
        });
  }

  private static void add(Object value, Query.Builder query) {
    Datum.Builder datum = Datum.newBuilder();
    Collection<?> parts = List.of();
    switch (value) {
      case Boolean flag -> datum.setFlag(flag);
      case Long integer -> datum.setInteger(integer);
      case Double real -> datum.setReal(real);
      case String text -> datum.setText(text);
      case ByteString data -> datum.setData(data);
      case List<?> items -> {
        datum.setList(items.size());
        parts = items;
      }
      case Map<?, ?> entries -> {
        Datum.Keys.Builder keys = datum.getMapBuilder();
        entries.keySet().forEach(key -> keys.addKeys((String) key));
        parts = entries.values();
      }
      default -> {}
    }
    query.addParameters(datum.build());
    parts.forEach(part -> add(part, query));
  }

  /** Packs the next value, with all its parts. */
  static void pack(Iterator<Datum> data, Packer out) throws IOException {
    Datum datum = data.next();
    switch (datum.getKindCase()) {
      case KIND_NOT_SET -> out.value(null);
      case FLAG -> out.value(datum.getFlag());
      case INTEGER -> out.value(datum.getInteger());
      case REAL -> out.value(datum.getReal());
      case TEXT -> out.value(datum.getText());
      case DATA -> out.value(datum.getData());
      case LIST -> {
        out.list(datum.getList());
        for (int i = 0; i < datum.getList(); i++) {
          pack(data, out);
        }
      }
      case MAP -> {
        out.map(datum.getMap().getKeysCount());
        for (String key : datum.getMap().getKeysList()) {
          out.value(key);
          pack(data, out);
        }
      }
      case ENTITY -> packNode(datum.getEntity(), out);
      case LINK -> packRelationship(datum.getLink(), out);
      case PATH -> packPath(datum.getPath(), data, out);
    }
  }

  private static void packNode(Entity entity, Packer out) throws IOException {
    List<String> labels = entity.getType().isEmpty() ? List.of() : List.of(entity.getType());
    packStructure(
        out, NODE, numberOf(entity.getId()), labels, props(entity.getPropsList()), entity.getId());
  }

  private static void packRelationship(Link link, Packer out) throws IOException {
    String id = elementId(link);
    packStructure(
        out,
        RELATIONSHIP,
        numberOf(id),
        numberOf(link.getSource()),
        numberOf(link.getTarget()),
        link.getType(),
        props(link.getPropsList()),
        id,
        link.getSource(),
        link.getTarget());
  }

  /**
   * A path lists each node and relationship once, and then its steps as pairs of indexes. Those of
   * relationships count from 1, and are negative where the path runs against them.
   */
  private static void packPath(int length, Iterator<Datum> data, Packer out) throws IOException {
    Entity last = data.next().getEntity();
    Map<Entity, Integer> nodes = new LinkedHashMap<>(Map.of(last, 0));
    Map<Link, Integer> links = new LinkedHashMap<>();
    List<Integer> steps = new ArrayList<>();
    for (int i = 0; i < length; i++) {
      Link link = data.next().getLink();
      int number = links.computeIfAbsent(link, _ -> links.size() + 1);
      steps.add(link.getSource().equals(last.getId()) ? number : -number);
      last = data.next().getEntity();
      steps.add(nodes.computeIfAbsent(last, _ -> nodes.size()));
    }
    out.structure(PATH, 3);
    out.list(nodes.size());
    for (Entity node : nodes.keySet()) {
      packNode(node, out);
    }
    out.list(links.size());
    for (Link link : links.keySet()) {
      String id = elementId(link);
      packStructure(
          out, UNBOUND_RELATIONSHIP, numberOf(id), link.getType(), props(link.getPropsList()), id);
    }
    out.value(steps);
  }

  private static void packStructure(Packer out, int tag, Object... fields) throws IOException {
    out.structure(tag, fields.length);
    for (Object field : fields) {
      out.value(field);
    }
  }

  private static String elementId(Link link) {
    return new Relationship(
            new NodeValue(link.getSource()),
            link.getType(),
            new NodeValue(link.getTarget()),
            link.getKey(),
            ByteString.EMPTY)
        .elementId();
  }

  /** Bolt still has a field for the numeric ids that its drivers have deprecated. */
  private static long numberOf(String elementId) {
    byte[] utf8 = elementId.getBytes(UTF_8);
    return Keys.wideHash(utf8, 0, utf8.length) >>> (Long.SIZE - ID_BITS);
  }

  private static Map<String, Object> props(List<Prop> props) {
    Map<String, Object> byName = new LinkedHashMap<>();
    props.forEach(prop -> byName.put(prop.getName(), plain(prop.getValue())));
    return byName;
  }

  private static Object plain(Value value) {
    return switch (value.getKindCase()) {
      case FLAG -> value.getFlag();
      case INTEGER -> value.getInteger();
      case REAL -> value.getReal();
      case TEXT -> value.getText();
      case DATA -> value.getData();
      case LIST -> Lists.transform(value.getList().getValuesList(), BoltValues::plain);
      case KIND_NOT_SET -> throw new IllegalArgumentException("a prop without a value");
    };
  }
}
