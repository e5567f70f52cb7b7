package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;
import static org.branchgraph.files.IdProps.ids;
import static org.branchgraph.files.IdProps.names;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.files.Column.Role;
import org.branchgraph.files.Fact.Tag;
import org.branchgraph.files.ImportOptions.Existing;
import org.jspecify.annotations.Nullable;

/**
 * Removes the links that a river's rows give up. The rows of two tables that name the same ends
 * have one link, so the user must decide on one that holds more than the row gave it, or that
 * something else still names after the import. Each link is judged at its source, then its target.
 */
final class Releases {
  private static final int BATCH_IDS = 1_000;
  private static final int BATCH_BYTES = 1 << 20;

  /** With the props that the import changes at the end where it is being judged. */
  private record Release(Fact fact, Link link, Map<String, Object> changes) {}

  private final Plan plan;
  private final Staging staging;
  private final Graph graph;
  private final LinkingProps linking;
  private final Sorter bySource;
  private final Sorter byTarget;

  Releases(Plan plan, Graph graph, Scratch scratch) {
    this.plan = plan;
    this.staging = plan.staging;
    this.graph = graph;
    this.linking = new LinkingProps(graph);
    this.bySource = new Sorter(scratch);
    this.byTarget = new Sorter(scratch);
  }

  /** Takes the props that a stored entity has after the import. */
  void noteChange(Entity stored, Map<String, Object> after) {
    if (staging.options.existing.replaces() || staging.sheets.stream().noneMatch(Sheet::isRiver)) {
      return;
    }
    Map<String, Object> before = stored.props();
    Map<String, Object> changes =
        Maps.filterEntries(
            after,
            at ->
                before.containsKey(at.getKey()) && !at.getValue().equals(before.get(at.getKey())));
    if (!changes.isEmpty()) {
      // The line 0 sorts before the entity's links.
      Fact fact = Fact.of(new Entity(stored.id(), "", changes, ByteString.EMPTY, false), 0, 0);
      bySource.add(fact);
      byTarget.add(fact);
    }
  }

  /** Takes a row's own link, and whether some row still has one of its type between its ends. */
  void add(Fact own, Link link, boolean stillJoined) {
    if (stillJoined || staging.options.existing.replaces()) {
      remove(own, link);
    } else {
      bySource.add(own.under(link.source()));
    }
  }

  void settle() {
    bySource.forEachRange(
        facts -> judge(facts, Role.SOURCE, at -> byTarget.add(at.fact.under(at.link.target()))));
    byTarget.forEachRange(facts -> judge(facts, Role.TARGET, at -> remove(at.fact, at.link)));
  }

  private void judge(Iterator<Fact> facts, Role end, Consumer<Release> unclaimed) {
    List<Release> batch = new ArrayList<>();
    Set<String> ids = new HashSet<>();
    Map<String, Fact> lastChanged = Map.of();
    for (long bytes = 0; facts.hasNext(); ) {
      Fact fact = facts.next();
      if (fact.tag() == Tag.ROW) {
        lastChanged = Map.of(fact.name(), fact);
      } else {
        Fact changed = lastChanged.get(fact.name());
        Link link = Link.of(fact.link());
        batch.add(new Release(fact, link, changed == null ? Map.of() : changed.entity().props()));
        bytes += fact.body().byteSize() + (changed == null ? 0 : changed.body().byteSize());
        ids.add(fact.name());
        if (end == Role.SOURCE) {
          ids.add(staging.reachOf(fact, link));
          mentioned(fact, link).forEach(ids::add);
        }
      }
      boolean full = Math.max(ids.size(), batch.size()) >= BATCH_IDS || bytes >= BATCH_BYTES;
      if (full || !facts.hasNext()) {
        Map<String, Entity> stored = graph.entities(List.copyOf(ids));
        for (Release each : batch) {
          claim(each, end, stored)
              .ifPresentOrElse(claim -> leaveToUser(each, claim), () -> unclaimed.accept(each));
        }
        batch.clear();
        ids.clear();
        bytes = 0;
      }
    }
  }

  private void leaveToUser(Release release, String claim) {
    Link link = release.link;
    if (staging.options.existing == Existing.ADD) {
      plan.unlisted.offer(release.fact, "that " + LinkPlanner.ends(link));
    } else {
      plan.refusals.offer(
          release.fact,
          ("this row gives up the %s link %s, which %s, and the branch does not show whether"
                  + " another table needs it; pass --replace to remove the links that the rows do not list, or --add to keep it")
              .formatted(quote(link.type()), LinkPlanner.ends(link), claim));
    }
  }

  private Optional<String> claim(Release release, Role end, Map<String, Entity> stored) {
    Optional<String> byProp = propNaming(release, end, stored.get(release.fact.name()));
    return end == Role.TARGET
        ? byProp
        : byProp.or(() -> otherReach(release, stored)).or(() -> foreignProp(release, stored));
  }

  private Optional<String> propNaming(Release release, Role end, @Nullable Entity entity) {
    if (entity == null) {
      return Optional.empty();
    }
    String other = end == Role.SOURCE ? release.link.target() : release.link.source();
    return entity.props().entrySet().stream()
        .filter(prop -> names(prop.getValue(), other))
        .filter(prop -> names(release.changes.getOrDefault(prop.getKey(), prop.getValue()), other))
        .map(Map.Entry::getKey)
        .filter(prop -> mayStandForLink(entity, prop, end, release.link.type()))
        .map(prop -> "the prop %s of %s names too".formatted(quote(prop), quote(entity.id())))
        .findFirst();
  }

  /** The files may have been imported for another of their columns too. */
  private boolean mayStandForLink(Entity entity, String prop, Role end, String type) {
    List<Sheet> sheets =
        staging.sheets.stream()
            .filter(sheet -> sheet.hasColumnLike(prop) && hasSayOn(sheet, entity))
            .toList();
    boolean namesOwnEnd =
        sheets.stream()
            .flatMap(sheet -> Stream.of(Role.SOURCE, Role.TARGET).map(sheet::propNaming))
            .anyMatch(prop::equalsIgnoreCase);
    return sheets.isEmpty() || (!namesOwnEnd && linking.includes(prop, end, type));
  }

  /** A table of reaches between junctions has no say on the props of those. */
  private static boolean hasSayOn(Sheet sheet, Entity entity) {
    return !sheet.joinsOthers()
        || Stream.of(Role.SOURCE, Role.TARGET)
            .allMatch(end -> entity.props().containsKey(sheet.propNaming(end)));
  }

  private Optional<String> otherReach(Release release, Map<String, Entity> stored) {
    Link link = release.link;
    return mentioned(release.fact, link)
        .map(stored::get)
        .filter(Objects::nonNull)
        .filter(reach -> mentions(reach, link.source()) && mentions(reach, link.target()))
        .filter(reach -> names(reach.props().getOrDefault("key", link.key()), link.key()))
        .map(reach -> "the reach %s names too".formatted(quote(reach.id())))
        .findFirst();
  }

  /** The ids, other than its reach's, that the link's key and props may stand for. */
  private Stream<String> mentioned(Fact own, Link link) {
    return Stream.concat(Stream.of(link.key()), link.props().values().stream())
        .filter(value -> !(value instanceof List))
        .map(IdProps::canonical)
        .filter(id -> Names.isValid(id) && !id.equals(staging.reachOf(own, link)));
  }

  private static boolean mentions(Entity entity, String id) {
    return entity.props().values().stream().anyMatch(value -> names(value, id));
  }

  private Optional<String> foreignProp(Release release, Map<String, Entity> stored) {
    Entity reach = stored.get(staging.reachOf(release.fact, release.link));
    Sheet sheet = staging.sheet(release.fact);
    return release.link.props().keySet().stream()
        .filter(prop -> !sheet.links.covers(prop))
        .filter(prop -> reach == null || !isCopy(release.link, prop, reach, sheet))
        .map(prop -> "has the prop %s from elsewhere".formatted(quote(prop)))
        .findFirst();
  }

  /** Earlier releases copied a row's columns onto its link, and some hashed them for its key. */
  private boolean isCopy(Link link, String prop, Entity reach, Sheet sheet) {
    Object value = link.props().get(prop);
    return (reach.props().containsKey(prop) && ids(value).equals(ids(reach.props().get(prop))))
        || (prop.equalsIgnoreCase(sheet.idColumn) && names(value, reach.id()))
        || (sheet.entities.covers(prop) && staging.hasHashedKey(link));
  }

  private void remove(Fact own, Link link) {
    plan.addForRow(own, link, plan.linkChanges, Edits.unlink(link));
    plan.removed.increment();
  }
}
