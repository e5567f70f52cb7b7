package org.branchgraph.core.merge.decide;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.ChunkSummaries;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Entities;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.merge.remains.Resurrection;
import org.branchgraph.core.merge.remains.Standing;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Picks;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.runtime.Deadline;
import org.jspecify.annotations.Nullable;

/**
 * Shows what the target has collected and a merge's {@link Resurrection} would bring back. That is
 * a walk along links, and pages keep nothing. So each names the entities that it leads to, and the
 * client asks for those that it has not had.
 */
record ReturningEntities(Sides sides, Picks picks, MergeSide liveSource, MergeSide liveTarget) {
  private static final int IDS_AT_ONCE = 64;
  private static final int PAGE_BYTES = 4 << 20;
  private static final int BYTES_PER_LINK = 300;

  static DiffPage.Builder pageOf(Difference.Slice changes) {
    DiffPage.Builder page = changes.toPage();
    if (!changes.resume().isEmpty()) {
      page.getRestBuilder().setFrom(changes.resume());
    }
    return page;
  }

  /** Leaves out the changes to what the target has collected, and names what they bring back. */
  DiffPage.Builder among(Difference.Slice changes) {
    Set<String> ids = new LinkedHashSet<>(Lists.transform(changes.entities(), EntityChange::getId));
    changes.links().forEach(link -> ids.addAll(Keys.ends(link.key())));
    Map<String, Standing> hidden = hiddenAmong(ids);
    Set<String> returning = new LinkedHashSet<>();
    List<EntityChange> edited =
        changes.entities().stream()
            .filter(each -> each.hasAfter() && hidden.get(each.getId()) == Standing.LIVE_IN_SOURCE)
            .toList();
    var inTarget = sides.target().states(Lists.transform(edited, EntityChange::getId));
    for (EntityChange change : edited) {
      if (inTarget.next() instanceof EntityState state && writesTo(state, change)) {
        returning.add(change.getId());
      }
    }
    List<RecordChange> added =
        changes.links().stream()
            .filter(link -> link.after() != null)
            .filter(link -> Keys.ends(link.key()).stream().anyMatch(hidden::containsKey))
            .toList();
    var values = sides.target().values(Lists.transform(added, RecordChange::key)).iterator();
    Set<String> gone =
        goneAmong(added.stream().flatMap(it -> Keys.ends(it.key()).stream()).toList());
    for (RecordChange link : added) {
      List<String> ends = Keys.ends(link.key());
      Standing owner = hidden.getOrDefault(ends.getFirst(), Standing.LIVE);
      if (!Objects.equals(values.next(), link.after())
          && owner != Standing.COLLECTED
          && ends.stream().noneMatch(gone::contains)) {
        returning.add(owner == Standing.LIVE ? ends.getLast() : ends.getFirst());
      }
    }
    Difference.Slice shown =
        new Difference.Slice(
            changes.entities().stream().filter(it -> !hidden.containsKey(it.getId())).toList(),
            changes.links().stream()
                .filter(it -> !hidden.containsKey(Keys.entity(it.key())))
                .toList(),
            changes.resume());
    return pageOf(shown).addAllReturning(returning);
  }

  /** To release an entity or to empty it writes only tombstones, which bring nothing back. */
  private static boolean writesTo(EntityState inTarget, EntityChange change) {
    EntityState merged = StateChanges.applied(change, inTarget);
    return change.getArraysCount() > 0
        || !merged.getType().equals(inTarget.getType())
        || !merged.getPropsList().equals(inTarget.getPropsList())
        || (merged.getKept() && !inTarget.getKept())
        || (merged.getContentSize() > 0
            && !merged.getContentHash().equals(inTarget.getContentHash()));
  }

  /** Those of the entities that lie in the span, as added, and with their links. */
  DiffPage.Builder page(List<String> asked, Span span, Deadline deadline) {
    List<String> ids =
        asked.stream()
            .distinct()
            .filter(id -> Spans.contains(span, Keys.header(id)))
            .sorted(Comparator.comparing(Keys::header, Spans.ORDER))
            .toList();
    DiffPage.Builder page = DiffPage.newBuilder();
    long bytes = 0;
    for (int next = 0; next < ids.size(); ) {
      if (bytes >= PAGE_BYTES) {
        page.getRestBuilder().setFrom(Keys.header(ids.get(next)));
        break;
      }
      List<String> some = ids.subList(next, Math.min(ids.size(), next + IDS_AT_ONCE));
      List<EntityChange> entities = bodies(some, deadline);
      some = some.subList(0, entities.size());
      next += some.size();
      DiffPage part = withLinks(entities, links(some, deadline)).build();
      bytes += part.getSerializedSize();
      page.mergeFrom(part);
    }
    return page;
  }

  private DiffPage.Builder withLinks(
      List<EntityChange> entities, NavigableMap<ByteString, RecordChange> links) {
    ChunkSummaries.Source known =
        new ChunkSummaries.Source() {
          @Override
          public ChangePage links(Span span, int limit) {
            return new ChangePage(
                List.copyOf(links.subMap(span.getFrom(), span.getTo()).values()),
                ByteString.EMPTY,
                0);
          }

          @Override
          public @Nullable EntityState unchanged(String id) {
            return null;
          }

          @Override
          public ByteString content(String id, EntityState state) {
            return ByteString.EMPTY;
          }
        };
    List<EntityChange> present = entities.stream().filter(EntityChange::hasAfter).toList();
    Difference.Slice summed =
        new ChunkSummaries(known)
            .of(new Difference.Slice(present, List.copyOf(links.values()), ByteString.EMPTY));
    List<String> ends = summed.links().stream().map(it -> Keys.link(it.key()).getTarget()).toList();
    return summed.toPage().addAllReturning(new TreeSet<>(hiddenAmong(ends).keySet()));
  }

  /** As they would be merged, one for each of the first ids, until they fill a page. */
  private List<EntityChange> bodies(List<String> ids, Deadline deadline) {
    Iterator<@Nullable EntityState> inBase = sides.base().states(ids);
    Iterator<@Nullable EntityState> inSource = sides.source().states(ids);
    Iterator<@Nullable EntityState> inTarget = sides.target().states(ids);
    List<EntityChange> bodies = new ArrayList<>();
    for (long bytes = 0; bodies.size() < ids.size() && bytes < PAGE_BYTES; ) {
      String id = ids.get(bodies.size());
      EntityState state = inTarget.next();
      if (Entities.change(id, inBase.next(), inSource.next()) instanceof EntityChange change) {
        Difference.Slice one = new Difference.Slice(List.of(change), List.of(), ByteString.EMPTY);
        for (EntityChange picked :
            picks.among(StateChanges.clarified(one, sides, sides.target())).entities()) {
          state = picked.hasAfter() ? StateChanges.applied(picked, state) : state;
        }
      }
      EntityChange.Builder added = EntityChange.newBuilder().setId(id);
      if (state != null) {
        added.setAfter(state);
        bytes += state.getSerializedSize();
        deadline.account().reserve(Entities.weight(state), deadline);
      }
      bodies.add(added.build());
    }
    return bodies;
  }

  /** The links that the entities would have, as added. */
  private NavigableMap<ByteString, RecordChange> links(List<String> ids, Deadline deadline) {
    NavigableSet<ByteString> found = new TreeSet<>(Spans.ORDER);
    for (MergeSide side : List.of(sides.source(), sides.target())) {
      side.forEach(
          Lists.transform(ids, id -> Spans.links(id, false, null)),
          false,
          records -> {
            deadline.account().reserve((long) BYTES_PER_LINK * records.size(), deadline);
            records.forEach(each -> found.add(Records.detached(each).getKey()));
          });
    }
    List<ByteString> keys = List.copyOf(found);
    Iterator<@Nullable ByteString> inBase = sides.base().links(keys).iterator();
    Iterator<@Nullable ByteString> inSource = sides.source().values(keys).iterator();
    Iterator<@Nullable ByteString> inTarget = sides.target().values(keys).iterator();
    NavigableMap<ByteString, RecordChange> links = new TreeMap<>(Spans.ORDER);
    List<RecordChange> changes = new ArrayList<>();
    for (ByteString key : keys) {
      links.put(key, new RecordChange(key, null, inTarget.next()));
      changes.add(new RecordChange(key, inBase.next(), inSource.next()));
    }
    changes.removeIf(change -> !change.differs());
    for (RecordChange change : picked(changes, ids)) {
      links.put(change.key(), new RecordChange(change.key(), null, change.after()));
    }
    links.values().removeIf(link -> link.after() == null);
    Set<String> gone =
        goneAmong(
            links.keySet().stream()
                .filter(key -> !Slots.isLink(key))
                .map(key -> Keys.link(key).getTarget())
                .toList());
    links.keySet().removeIf(key -> gone.contains(Keys.link(key).getTarget()));
    return links;
  }

  /** A link to a chunk goes with its owner. */
  private List<RecordChange> picked(List<RecordChange> links, List<String> owners) {
    Set<String> leftOut =
        picks.takesWholeEntities() ? picks.entitiesLeftOut(owners) : Set.copyOf(owners);
    List<RecordChange> plain = links.stream().filter(link -> !Slots.isLink(link.key())).toList();
    List<RecordChange> picked =
        new ArrayList<>(
            picks.among(new Difference.Slice(List.of(), plain, ByteString.EMPTY)).links());
    links.stream()
        .filter(link -> Slots.isLink(link.key()) && !leftOut.contains(Keys.entity(link.key())))
        .forEach(picked::add);
    return picked;
  }

  private Map<String, Standing> hiddenAmong(Collection<String> ids) {
    return Maps.filterValues(
        Standing.of(new LinkedHashSet<>(ids), sides, liveSource, liveTarget),
        standing -> standing != Standing.LIVE);
  }

  /** Those that a side has deleted, or that neither has. */
  private Set<String> goneAmong(List<String> ends) {
    Set<String> ids = new LinkedHashSet<>(ends);
    Set<String> notInSource = new HashSet<>(sides.source().missing(ids));
    Set<String> notInTarget = new HashSet<>(sides.target().missing(ids));
    ids.removeIf(id -> !notInSource.contains(id) && !notInTarget.contains(id));
    Set<String> added = sides.base().missing(ids);
    ids.removeIf(id -> added.contains(id) && notInSource.contains(id) != notInTarget.contains(id));
    return ids;
  }
}
