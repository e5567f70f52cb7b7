package org.branchgraph.files.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.branchgraph.api.Edit;
import org.branchgraph.api.LinkOrigin;
import org.branchgraph.api.ParallelLinks;
import org.branchgraph.api.Value;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.client.Link.Origin;
import org.branchgraph.client.Values;
import org.branchgraph.files.values.Held;
import org.branchgraph.files.values.Numerals;

/** Works out what a row changes, and puts that into the form of the wire. */
public final class Edits {
  private Edits() {}

  /**
   * The props of an entity or link once a row is written over it. A number keeps the type that it
   * has there, unless the row declares one.
   *
   * @param open which of the row's props have no declared type
   * @param cleared which props go unless the row has them
   */
  static Map<String, Object> updated(
      Map<String, Object> stored,
      Map<String, Object> row,
      Predicate<String> open,
      Predicate<String> cleared) {
    Map<String, Object> props = new LinkedHashMap<>(stored);
    props.keySet().removeIf(cleared);
    row.forEach(
        (name, value) -> {
          Held held = open.test(name) ? Held.of(stored.get(name)) : null;
          props.put(
              name, held == null ? value : fit(value, held, requireNonNull(stored.get(name))));
        });
    return props;
  }

  /** A list may mix integers and doubles, and stays as it is if the row has the same numbers. */
  private static Object fit(Object value, Held held, Object stored) {
    Object whole = Held.INTEGERS.fit(value);
    if (whole.equals(Held.INTEGERS.fit(stored))) {
      return stored;
    }
    // Data frames turn a column of codes into doubles once it has a gap.
    return held.fit(
        stored instanceof String code && Numerals.isDigits(code) && whole instanceof Long
            ? whole
            : value);
  }

  /** Sets the row's props as {@link #updated} has them, and removes those that this lacks. */
  static Edit put(Entity stored, Entity row, Map<String, Object> updated, boolean setsType) {
    Map<String, Object> given = Maps.filterKeys(updated, row.props()::containsKey);
    var put =
        encode(new Entity(row.id(), row.type(), given, row.content(), row.kept())).toBuilder();
    Sets.difference(stored.props().keySet(), updated.keySet())
        .forEach(name -> put.addPropsBuilder().setName(name).setValue(Value.getDefaultInstance()));
    return Edit.newBuilder().setPut(put).setSetsType(setsType).build();
  }

  public static Edit link(Link link) {
    return Edit.newBuilder().setLink(encode(link)).build();
  }

  public static Edit unlink(Link link) {
    return Edit.newBuilder()
        .setUnlink(encode(link).toBuilder().clearProps().clearOrigins())
        .build();
  }

  public static ParallelLinks parallelTo(Link link) {
    return ParallelLinks.newBuilder().setType(link.type()).setOtherEnd(link.target()).build();
  }

  public static Link with(Link link, String key, Map<String, Object> props) {
    return new Link(link.source(), link.type(), link.target(), key, props, link.origins());
  }

  /** With the origins in one order, so that equal links are equal. */
  public static Link withOrigins(Link link, Collection<Origin> origins) {
    List<Origin> sorted =
        origins.stream()
            .distinct()
            .sorted(Comparator.comparing(Origin::table).thenComparing(Origin::row))
            .toList();
    return new Link(link.source(), link.type(), link.target(), link.key(), link.props(), sorted);
  }

  public static org.branchgraph.api.Entity encode(Entity entity) {
    return org.branchgraph.api.Entity.newBuilder()
        .setId(entity.id())
        .setType(entity.type())
        .addAllProps(Values.encode(entity.props()))
        .setContent(entity.content())
        .setKept(entity.kept())
        .build();
  }

  public static org.branchgraph.api.Link encode(Link link) {
    return org.branchgraph.api.Link.newBuilder()
        .setSource(link.source())
        .setType(link.type())
        .setTarget(link.target())
        .setKey(link.key())
        .addAllProps(Values.encode(link.props()))
        .addAllOrigins(
            Lists.transform(
                link.origins(),
                origin ->
                    LinkOrigin.newBuilder().setTable(origin.table()).setRow(origin.row()).build()))
        .build();
  }
}
