package org.branchgraph.core.merge.remains;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Value;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Entities;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.Edits;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Sides;
import org.jspecify.annotations.Nullable;

/**
 * Carries the source's edits that repeat what had been collected. Without collection they would
 * have changed nothing, but a target in which the id was used again does not show them yet.
 */
public record Repeats(
    Sides sides, MergeSide liveSource, MergeSide liveTarget, MergeSide written, Edits edits) {
  /** Takes the changes as readers see them. */
  public void carry(Difference.Slice changes) {
    carryBodies(
        changes.entities().stream()
            .filter(each -> each.hasAfter() && !Chunks.isChunk(each.getId()))
            .toList());
    carryLinks(
        changes.links().stream()
            .filter(link -> link.after() != null && !Slots.isLink(link.key()))
            .toList());
  }

  private void carryLinks(List<RecordChange> all) {
    Map<ByteString, Version> stored =
        sides.stored().target().newest(Lists.transform(all, RecordChange::key));
    List<RecordChange> links =
        all.stream()
            .filter(
                link ->
                    Remains.areIn(stored.getOrDefault(link.key(), Version.getDefaultInstance())))
            .toList();
    List<ByteString> keys = Lists.transform(links, RecordChange::key);
    Iterator<@Nullable ByteString> inBase = sides.base().links(keys).iterator();
    Set<ByteString> decided = written.newest(keys).keySet();
    Set<String> collected = new HashSet<>(liveTarget.missing(Lists.transform(keys, Keys::entity)));
    for (RecordChange link : links) {
      if (Objects.equals(inBase.next(), link.after())
          && !decided.contains(link.key())
          && !collected.contains(Keys.entity(link.key()))) {
        edits.link(link.key(), link.after());
      }
    }
  }

  private void carryBodies(List<EntityChange> all) {
    Set<ByteString> marks =
        liveTarget.newest(Lists.transform(all, each -> Rebirth.mark(each.getId()))).keySet();
    List<EntityChange> changes =
        all.stream().filter(each -> marks.contains(Rebirth.mark(each.getId()))).toList();
    List<String> ids = Lists.transform(changes, EntityChange::getId);
    Iterator<@Nullable EntityState> shown = liveTarget.under(written).states(ids);
    Iterator<@Nullable EntityState> merged = sides.target().under(written).states(ids);
    for (EntityChange change : changes) {
      EntityState visible = shown.next();
      EntityState whole = merged.next();
      if (visible != null && whole != null) {
        carry(new Body(change, visible, whole));
      }
    }
  }

  /** The source's change to an entity, and the merged entity without and with its remains. */
  private record Body(EntityChange change, EntityState shown, EntityState merged) {
    boolean hides(Function<EntityState, Object> field) {
      Object wanted = field.apply(change.getAfter());
      return isHidden(
          wanted, field.apply(merged), field.apply(change.getBefore()), field.apply(shown));
    }
  }

  private static boolean isHidden(
      Object wanted, @Nullable Object merged, @Nullable Object before, @Nullable Object shown) {
    return wanted.equals(merged) && !wanted.equals(before) && !wanted.equals(shown);
  }

  private void carry(Body body) {
    EntityChange change = body.change();
    String id = change.getId();
    List<Version> records = new ArrayList<>();
    if (body.hides(EntityState::getType)) {
      records.add(Records.header(id, change.getAfter().getType(), body.shown().getPropsList()));
    }
    List<Map<String, Value>> props =
        Stream.of(body.merged(), change.getBefore(), body.shown())
            .map(state -> Records.byName(state.getPropsList()))
            .toList();
    Records.byName(change.getAfter().getPropsList())
        .forEach(
            (name, value) -> {
              if (isHidden(
                  value, props.get(0).get(name), props.get(1).get(name), props.get(2).get(name))) {
                records.add(Records.of(Keys.prop(id, name), value));
              }
            });
    boolean content = body.hides(EntityState::getContentHash);
    if (content || !records.isEmpty()) {
      edits.count(written.read(List.of(Entities.body(id))).getFirst().isEmpty() ? 1 : 0, 0);
      records.forEach(edits::write);
      edits.copy(liveSource, content ? List.of(Spans.of(Keys.content(id))) : List.of());
    }
  }
}
