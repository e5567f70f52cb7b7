package org.branchgraph.cli.tck;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.branchgraph.api.Datum;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Link;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;

/** Reads the TCK's notation for values, and answers, into one form that can be compared. */
final class Notation {
  record NodeValue(List<String> labels, Map<String, Object> props) {}

  record LinkValue(String type, Map<String, Object> props) {}

  record Step(LinkValue link, boolean forwards, NodeValue node) {}

  record PathValue(NodeValue start, List<Step> steps) {}

  private final String text;
  private int at;

  private Notation(String text) {
    this.text = text;
  }

  static Object read(String text) {
    Notation notation = new Notation(text.strip());
    Object value = notation.value();
    if (notation.at != notation.text.length()) {
      throw new IllegalArgumentException("more follows the value in " + text);
    }
    return value;
  }

  private Object value() {
    if (take("'")) {
      StringBuilder string = new StringBuilder();
      for (; text.charAt(at) != '\''; at++) {
        string.append(
            text.charAt(text.startsWith("\\'", at) || text.startsWith("\\\\", at) ? ++at : at));
      }
      at++;
      return string.toString();
    } else if (sees("[:")) {
      return link();
    } else if (take("[")) {
      List<Object> items = new ArrayList<>();
      while (!take("]")) {
        items.add(value());
        take(",");
      }
      return items;
    } else if (take("<")) {
      return path();
    }
    return sees("{") ? props() : sees("(") ? node() : scalar(word());
  }

  private static Object scalar(String word) {
    return switch (word) {
      case "null" -> null;
      case "true", "false" -> Boolean.valueOf(word);
      default ->
          word.matches("-?\\d+")
              ? (Object) Long.valueOf(word)
              : (Object) (Double.parseDouble(word) + 0.0);
    };
  }

  private PathValue path() {
    NodeValue start = node();
    List<Step> steps = new ArrayList<>();
    while (!take(">")) {
      boolean forwards = !take("<");
      take("-");
      LinkValue link = link();
      take(forwards ? "->" : "-");
      steps.add(new Step(link, forwards, node()));
    }
    return new PathValue(start, steps);
  }

  private NodeValue node() {
    take("(");
    List<String> labels = new ArrayList<>();
    while (take(":")) {
      labels.add(word());
    }
    NodeValue node = new NodeValue(labels, props());
    take(")");
    return node;
  }

  private LinkValue link() {
    take("[:");
    LinkValue link = new LinkValue(word(), props());
    take("]");
    return link;
  }

  private Map<String, Object> props() {
    Map<String, Object> props = new TreeMap<>();
    for (boolean open = take("{"); open && !take("}"); take(",")) {
      String key = word();
      take(":");
      props.put(key, value());
    }
    return props;
  }

  private String word() {
    boolean quoted = take("`");
    int start = at;
    while (at < text.length() && (quoted ? "`" : " ,:(){}[]").indexOf(text.charAt(at)) < 0) {
      at++;
    }
    return text.substring(start, quoted ? at++ : at);
  }

  private boolean sees(String next) {
    while (text.startsWith(" ", at)) {
      at++;
    }
    return text.startsWith(next, at);
  }

  private boolean take(String next) {
    boolean seen = sees(next);
    at += seen ? next.length() : 0;
    return seen;
  }

  /** Takes the data of one value. The TCK does not tell 0.0 from -0.0. */
  static Object decode(Iterator<Datum> data) {
    Datum datum = data.next();
    return switch (datum.getKindCase()) {
      case KIND_NOT_SET -> null;
      case FLAG -> datum.getFlag();
      case INTEGER -> datum.getInteger();
      case REAL -> datum.getReal() + 0.0;
      case TEXT -> datum.getText();
      case DATA -> datum.getData();
      case LIST -> Stream.generate(() -> decode(data)).limit(datum.getList()).toList();
      case MAP -> {
        Map<String, Object> map = new TreeMap<>();
        datum.getMap().getKeysList().forEach(key -> map.put(key, decode(data)));
        yield map;
      }
      case ENTITY -> of(datum.getEntity());
      case LINK -> of(datum.getLink());
      case PATH -> {
        Entity start = data.next().getEntity();
        List<Step> steps = new ArrayList<>();
        while (steps.size() < datum.getPath()) {
          Link link = data.next().getLink();
          Entity end = data.next().getEntity();
          steps.add(new Step(of(link), link.getTarget().equals(end.getId()), of(end)));
        }
        yield new PathValue(of(start), steps);
      }
    };
  }

  private static NodeValue of(Entity entity) {
    return new NodeValue(
        entity.getType().isEmpty() ? List.of() : List.of(entity.getType()),
        of(entity.getPropsList()));
  }

  private static LinkValue of(Link link) {
    return new LinkValue(link.getType(), of(link.getPropsList()));
  }

  private static Map<String, Object> of(List<Prop> props) {
    Map<String, Object> map = new TreeMap<>();
    props.forEach(prop -> map.put(prop.getName(), of(prop.getValue())));
    return map;
  }

  private static Object of(Value value) {
    return value.hasList()
        ? value.getList().getValuesList().stream().map(Notation::of).toList()
        : Iterables.getOnlyElement(value.getAllFields().values());
  }

  /** Adds the data of a parameter. */
  static void encode(Object value, List<Datum> data) {
    Datum.Builder datum = Datum.newBuilder();
    Collection<?> parts = List.of();
    switch (value) {
      case null -> {}
      case Boolean flag -> datum.setFlag(flag);
      case Long integer -> datum.setInteger(integer);
      case Double real -> datum.setReal(real);
      case String string -> datum.setText(string);
      case List<?> list -> {
        datum.setList(list.size());
        parts = list;
      }
      case Map<?, ?> map -> {
        datum.getMapBuilder().addAllKeys(Iterables.filter(map.keySet(), String.class));
        parts = map.values();
      }
      default -> throw new IllegalArgumentException("no parameter: " + value);
    }
    data.add(datum.build());
    parts.forEach(part -> encode(part, data));
  }

  /** The same value with every list in one order. */
  static Object unordered(Object value) {
    return switch (value) {
      case List<?> list ->
          list.stream()
              .map(Notation::unordered)
              .sorted(Comparator.comparing(String::valueOf))
              .toList();
      case null, default -> value;
    };
  }
}
