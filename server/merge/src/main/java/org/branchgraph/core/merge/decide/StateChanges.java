package org.branchgraph.core.merge.decide;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Entities;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.merge.sides.Bases;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.PropSides;
import org.branchgraph.core.merge.sides.Sides;
import org.jspecify.annotations.Nullable;

/** Turns a merge's changes into states that can be shown. */
final class StateChanges {
  private StateChanges() {}

  /**
   * Where the bases disagree, a merge sets the source against the target. So those changes start
   * from the stand-in's value, and are none if that is the source's.
   */
  static Difference.Slice clarified(Difference.Slice changes, Sides sides, MergeSide standIn) {
    if (sides.base().all().size() == 1) {
      return changes;
    }
    List<String> ids = Lists.transform(changes.entities(), EntityChange::getId);
    Iterator<@Nullable EntityState> states = standIn.states(ids);
    Iterator<@Nullable EntityState> inFirstBase = sides.base().all().getFirst().states(ids);
    List<EntityChange> entities = new ArrayList<>();
    for (EntityChange change : changes.entities()) {
      EntityState before = clarified(change.getBefore(), states.next(), inFirstBase.next());
      EntityState after = change.hasAfter() ? change.getAfter() : null;
      if (Entities.change(change.getId(), change.hasBefore() ? before : null, after)
          instanceof EntityChange clear) {
        entities.add(clear);
      }
    }
    Iterator<@Nullable ByteString> values =
        standIn.values(Lists.transform(changes.links(), RecordChange::key)).iterator();
    List<RecordChange> links = new ArrayList<>();
    for (RecordChange link : changes.links()) {
      ByteString value = values.next();
      links.add(
          Bases.UNCLEAR_BYTES.equals(link.before())
              ? new RecordChange(link.key(), value, link.after())
              : link);
    }
    links.removeIf(link -> !link.differs());
    return new Difference.Slice(entities, links, changes.resume());
  }

  private static @Nullable EntityState clarified(
      EntityState joint, @Nullable EntityState standIn, @Nullable EntityState inFirstBase) {
    if (standIn == null) {
      return joint.getType().equals(Bases.UNCLEAR_TEXT) ? null : inFirstBase;
    }
    EntityState.Builder state = joint.toBuilder().clearProps();
    if (joint.getType().equals(Bases.UNCLEAR_TEXT)) {
      state.setType(standIn.getType());
    }
    if (joint.getContentHash().equals(Bases.UNCLEAR_BYTES)) {
      state.setContentHash(standIn.getContentHash()).setContentSize(standIn.getContentSize());
    }
    Map<String, Value> its = Records.byName(standIn.getPropsList());
    List<Prop> props = new ArrayList<>();
    for (Prop prop : joint.getPropsList()) {
      if (prop.equals(Bases.UNCLEAR_KEPT)) {
        state.setKept(standIn.getKept());
      } else if (!prop.getValue().equals(Bases.UNCLEAR_VALUE)) {
        props.add(prop);
      } else if (its.get(prop.getName()) instanceof Value value) {
        props.add(prop.toBuilder().setValue(value).build());
      }
    }
    return state.addAllProps(Records.tidy(props)).build();
  }

  /** The target's state, with each part that the change has changed. */
  static EntityState applied(EntityChange change, @Nullable EntityState inTarget) {
    EntityState before = change.getBefore();
    EntityState after = change.getAfter();
    EntityState target = requireNonNullElse(inTarget, before);
    EntityState.Builder state = target.toBuilder().clearProps();
    if (!change.hasBefore() || !before.getType().equals(after.getType())) {
      state.setType(after.getType());
    }
    if (before.getKept() != after.getKept()) {
      state.setKept(after.getKept());
    }
    if (!before.getContentHash().equals(after.getContentHash())) {
      state.setContentHash(after.getContentHash()).setContentSize(after.getContentSize());
    }
    Map<String, Value> base = Records.byName(before.getPropsList());
    Map<String, Value> source = Records.byName(after.getPropsList());
    Map<String, Value> theirs = Records.byName(target.getPropsList());
    List<Prop> props = new ArrayList<>();
    for (String name : Sets.union(source.keySet(), theirs.keySet())) {
      Value value = PropSides.of(name, base, source, theirs).merged(true);
      props.add(Prop.newBuilder().setName(name).setValue(value).build());
    }
    return state.addAllProps(Records.tidy(props)).build();
  }
}
