package org.branchgraph.core.merge;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Link;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.core.compare.Change;
import org.branchgraph.core.compare.Entities;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.jspecify.annotations.Nullable;

/**
 * Decides what the target becomes. A type, prop, content or link that only the source has changed
 * is taken over. An entity that one side deleted while the other changed it, or linked it, is a
 * conflict; if it stays, so do those of its links whose other end does.
 */
final class ThreeWay {
  /** An entity's state in the target, before and after, and a link's; null where it is absent. */
  record Outcome(List<EntityChange> entities, List<Change> links) {}

  private final Proposal proposal;
  private final Side source;
  private final Side target;
  private final boolean sourceWins;
  private final Conflicts conflicts;

  /** As the target has them, and as it will, for every entity that has been looked at. */
  private final Map<String, EntityState> before = new HashMap<>();

  private final Map<String, EntityState> after = new HashMap<>();
  private final Set<String> looked = new LinkedHashSet<>();

  private final Map<ByteString, Change> links = new LinkedHashMap<>();
  private final Set<String> doomed = new LinkedHashSet<>();
  private final Set<String> contested = new HashSet<>();
  private final Set<String> revived = new LinkedHashSet<>();

  ThreeWay(Proposal proposal, Side source, Side target, boolean sourceWins, Conflicts conflicts) {
    this.proposal = proposal;
    this.source = source;
    this.target = target;
    this.sourceWins = sourceWins;
    this.conflicts = conflicts;
  }

  Outcome decide() {
    look(proposal.entities().keySet());
    proposal.entities().values().forEach(this::mergeEntity);
    mergeLinks();
    settleDeletions();
    settleMissingEnds();
    revive();
    List<EntityChange> entities = new ArrayList<>();
    for (String id : looked) {
      Optional.ofNullable(Entities.change(id, before.get(id), after.get(id)))
          .ifPresent(entities::add);
    }
    return new Outcome(entities, List.copyOf(links.values()));
  }

  private void mergeEntity(EntityChange change) {
    String id = change.getId();
    EntityState theirs = before.get(id);
    if (theirs == null && change.hasAfter() && !change.hasBefore()) {
      after.put(id, change.getAfter());
    } else if (theirs == null && change.hasAfter()) {
      conflicts.entity(id, false, "changed");
      revived.add(id);
    } else if (theirs != null && change.hasAfter()) {
      after.put(id, mergeFields(change, theirs));
    } else if (theirs != null) {
      doomed.add(id);
      if (!theirs.equals(change.getBefore())) {
        conflicts.entity(id, true, "changed");
        contested.add(id);
      }
    }
  }

  private EntityState mergeFields(EntityChange change, EntityState theirs) {
    String id = change.getId();
    EntityState ours = change.getAfter();
    List<EntityState> sides = List.of(change.getBefore(), ours, theirs);
    // If both sides created it there is no type to fall back on, not even the empty one.
    String baseType = change.hasBefore() ? change.getBefore().getType() : null;
    EntityState.Builder merged = theirs.toBuilder().clearProps();
    if (takes(
        Arrays.asList(baseType, ours.getType(), theirs.getType()),
        () -> conflicts.type(id, sides))) {
      merged.setType(ours.getType());
    }
    if (takes(
        Lists.transform(sides, EntityState::getContentHash), () -> conflicts.content(id, sides))) {
      merged.setContentHash(ours.getContentHash()).setContentSize(ours.getContentSize());
    }
    List<Map<String, Value>> props =
        sides.stream().map(side -> Records.byName(side.getPropsList())).toList();
    List<Prop> result = new ArrayList<>(theirs.getPropsList());
    for (String name : Sets.union(props.get(0).keySet(), props.get(1).keySet())) {
      List<Value> values =
          props.stream().map(each -> each.getOrDefault(name, Value.getDefaultInstance())).toList();
      if (takes(values, () -> conflicts.prop(id, name, values))) {
        result.add(Prop.newBuilder().setName(name).setValue(values.get(1)).build());
      }
    }
    return merged.addAllProps(Records.tidy(result)).build();
  }

  /** Whether the target takes the source's value, given those of the base, source and target. */
  private boolean takes(List<? extends @Nullable Object> sides, Runnable conflict) {
    if (Objects.equals(sides.get(1), sides.get(0)) || Objects.equals(sides.get(1), sides.get(2))) {
      return false;
    } else if (Objects.equals(sides.get(2), sides.get(0))) {
      return true;
    }
    conflict.run();
    return sourceWins;
  }

  private void mergeLinks() {
    List<Span> spans = proposal.links().stream().map(link -> Spans.of(link.key())).toList();
    Iterator<List<Version>> found = target.read(spans, false).iterator();
    for (Change link : proposal.links()) {
      ByteString theirs = found.next().stream().findFirst().map(Version::getValue).orElse(null);
      List<@Nullable ByteString> sides = Arrays.asList(link.before(), link.after(), theirs);
      if (takes(sides, () -> conflicts.link(link, theirs))) {
        links.put(link.key(), new Change(link.key(), theirs, link.after()));
      }
    }
  }

  private void settleDeletions() {
    Map<String, List<Version>> attached = target.links(doomed);
    attached.forEach(
        (id, own) -> {
          if (own.stream().anyMatch(link -> !links.containsKey(link.getKey()))) {
            conflicts.entity(id, true, "linked");
            contested.add(id);
          }
        });
    Set<String> deleted = sourceWins ? doomed : Sets.difference(doomed, contested);
    deleted.forEach(after::remove);
    for (Version link : Iterables.concat(attached.values())) {
      if (ends(link.getKey()).anyMatch(deleted::contains)) {
        links.put(link.getKey(), new Change(link.getKey(), link.getValue(), null));
      } else {
        links.remove(link.getKey());
      }
    }
  }

  /** The source may have linked an entity that the target has deleted. */
  private void settleMissingEnds() {
    List<ByteString> added =
        links.values().stream().filter(link -> link.after() != null).map(Change::key).toList();
    look(added.stream().flatMap(ThreeWay::ends).toList());
    for (ByteString key : added) {
      for (String missing : ends(key).filter(id -> !after.containsKey(id)).toList()) {
        conflicts.entity(missing, false, "linked");
        revived.add(missing);
        links.remove(key);
      }
    }
  }

  private void revive() {
    if (!sourceWins) {
      return;
    }
    after.putAll(source.states(revived));
    List<Version> own = ImmutableList.copyOf(Iterables.concat(source.links(revived).values()));
    look(own.stream().flatMap(link -> ends(link.getKey())).toList());
    for (Version link : own) {
      if (ends(link.getKey()).allMatch(after::containsKey)) {
        links.put(link.getKey(), new Change(link.getKey(), null, link.getValue()));
      }
    }
  }

  private void look(Collection<String> ids) {
    Map<String, EntityState> found = target.states(ids.stream().filter(looked::add).toList());
    before.putAll(found);
    after.putAll(found);
  }

  private static Stream<String> ends(ByteString linkKey) {
    Link.Builder link = Keys.link(linkKey);
    return Stream.of(link.getSource(), link.getTarget());
  }
}
