package org.branchgraph.core.merge.sides;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Entities;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/**
 * Reads a merge's bases as one graph. Where they disagree it has a value that equals no other, so
 * both sides count as having changed it, and it is a conflict unless they agree.
 *
 * @param lackMarks a base is from before an upgrade kept its imports, as each side has since
 */
public record Bases(List<MergeSide> all, boolean lackMarks) {
  /** Half of a surrogate pair, which no stored text can be. */
  public static final String UNCLEAR_TEXT = String.valueOf(Character.MIN_HIGH_SURROGATE);

  public static final Value UNCLEAR_VALUE = Value.newBuilder().setText(UNCLEAR_TEXT).build();

  /** Neither a hash nor a link's props. */
  public static final ByteString UNCLEAR_BYTES = ByteString.fromHex("ff");

  /** A flag has no third value, so this stands for it, under the name that no prop can have. */
  public static final Prop UNCLEAR_KEPT = Prop.newBuilder().setValue(UNCLEAR_VALUE).build();

  /** Whether the source brings imports of release 0.1.0 that are not marked as kept. */
  public static boolean lackOldImports(CatalogView catalog, View source, List<View> bases) {
    return source.withUnkeptImports(catalog).stream()
        .anyMatch(
            old ->
                bases.stream()
                    .flatMap(base -> base.layers().stream())
                    .noneMatch(held -> held.id() == old.id() && held.stamp() >= old.stamp()));
  }

  /** Whether a side has changed an entity that is in the base. */
  public boolean isChanged(@Nullable EntityState inBase, @Nullable EntityState now) {
    return !Objects.equals(inBase, now)
        && !(lackMarks
            && inBase != null
            && Objects.equals(inBase.toBuilder().setKept(true).build(), now));
  }

  /** Whether the bases disagree on any part of the entity. */
  public static boolean differ(EntityState joint) {
    return joint.getType().equals(UNCLEAR_TEXT)
        || joint.getContentHash().equals(UNCLEAR_BYTES)
        || joint.getPropsList().stream().anyMatch(prop -> prop.getValue().equals(UNCLEAR_VALUE));
  }

  /** Those of the entities that exist in none. */
  public Set<String> missing(Collection<String> ids) {
    Set<String> missing = new LinkedHashSet<>(ids);
    all.forEach(base -> missing.retainAll(new LinkedHashSet<>(base.missing(missing))));
    return missing;
  }

  public Iterator<@Nullable EntityState> states(List<String> ids) {
    return Iterators.<List<@Nullable EntityState>, @Nullable EntityState>transform(
        statesInEach(ids), Bases::jointState);
  }

  public List<@Nullable ByteString> links(List<ByteString> keys) {
    List<@Nullable ByteString> joint = new ArrayList<>(keys.size());
    for (var values = linksInEach(keys); values.hasNext(); ) {
      joint.add(jointLink(values.next()));
    }
    return joint;
  }

  /**
   * Turns the source's changes since one of the bases into changes since all. Each is given only
   * for the first base that differs from the source there.
   */
  public Difference.Slice sinceAll(int base, Difference.Slice changes) {
    if (all.size() == 1) {
      return changes;
    }
    List<EntityChange> entities = new ArrayList<>();
    var states = statesInEach(Lists.transform(changes.entities(), EntityChange::getId));
    for (EntityChange change : changes.entities()) {
      List<@Nullable EntityState> before = states.next();
      EntityState after = change.hasAfter() ? change.getAfter() : null;
      if (Collections.frequency(before.subList(0, base), after) == base) {
        EntityChange joint = Entities.change(change.getId(), jointState(before), after);
        entities.add(Objects.requireNonNullElse(joint, change));
      }
    }
    List<RecordChange> links = new ArrayList<>();
    var values = linksInEach(Lists.transform(changes.links(), RecordChange::key));
    for (RecordChange change : changes.links()) {
      List<@Nullable ByteString> before = values.next();
      if (Collections.frequency(before.subList(0, base), change.after()) == base) {
        links.add(new RecordChange(change.key(), jointLink(before), change.after()));
      }
    }
    return new Difference.Slice(entities, links, changes.resume());
  }

  private Iterator<List<@Nullable EntityState>> statesInEach(List<String> ids) {
    return inEach(ids, base -> base.states(ids));
  }

  private Iterator<List<@Nullable ByteString>> linksInEach(List<ByteString> keys) {
    return inEach(keys, base -> base.values(keys).iterator());
  }

  /** For each of the things that are read, what each base has. */
  private <T> Iterator<List<@Nullable T>> inEach(
      List<?> things, Function<MergeSide, Iterator<@Nullable T>> read) {
    List<Iterator<@Nullable T>> byBase = all.stream().map(read).toList();
    return Iterators.transform(
        things.iterator(),
        thing -> {
          List<@Nullable T> found = new ArrayList<>(byBase.size());
          byBase.forEach(base -> found.add(base.next()));
          return found;
        });
  }

  private static @Nullable ByteString jointLink(List<@Nullable ByteString> values) {
    return agree(values) ? values.getFirst() : UNCLEAR_BYTES;
  }

  private static @Nullable EntityState jointState(List<@Nullable EntityState> states) {
    if (agree(states)) {
      return states.getFirst();
    }
    List<EntityState> each = new ArrayList<>();
    for (EntityState state : states) {
      each.add(state == null ? EntityState.newBuilder().setType(UNCLEAR_TEXT).build() : state);
    }
    EntityState.Builder joint = each.getFirst().toBuilder().clearProps();
    if (!agree(Lists.transform(each, EntityState::getKept))) {
      joint.addProps(UNCLEAR_KEPT);
    }
    if (!agree(Lists.transform(each, EntityState::getType))) {
      joint.setType(UNCLEAR_TEXT);
    }
    if (!agree(Lists.transform(each, EntityState::getContentHash))) {
      joint.setContentHash(UNCLEAR_BYTES);
    }
    List<Map<String, Value>> props =
        each.stream().map(state -> Records.byName(state.getPropsList())).toList();
    for (String name : props.stream().flatMap(some -> some.keySet().stream()).distinct().toList()) {
      List<Value> values =
          Lists.transform(props, some -> some.getOrDefault(name, Value.getDefaultInstance()));
      joint
          .addPropsBuilder()
          .setName(name)
          .setValue(agree(values) ? values.getFirst() : UNCLEAR_VALUE);
    }
    return joint.build();
  }

  private static boolean agree(List<? extends @Nullable Object> values) {
    return values.size() == 1 || Collections.frequency(values, values.getFirst()) == values.size();
  }
}
