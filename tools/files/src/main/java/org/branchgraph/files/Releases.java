package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;
import static org.branchgraph.files.IdProps.names;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.files.Column.Role;
import org.branchgraph.files.ImportOptions.Existing;
import org.jspecify.annotations.Nullable;

/**
 * Removes the links that a river's rows give up. The rows of two tables that name the same ends
 * have one link, so the user must decide on one that something else on the branch still names.
 */
final class Releases {
  private static final int BATCH_IDS = 1_000;

  /** With the ids that the link's key and props may stand for. */
  private record Release(Fact fact, Link link, List<String> mentioned) {}

  private final Plan plan;
  private final Staging staging;
  private final Graph graph;
  private final List<Release> batch = new ArrayList<>();
  private final Set<String> ids = new HashSet<>();

  Releases(Plan plan, Graph graph) {
    this.plan = plan;
    this.staging = plan.staging;
    this.graph = graph;
  }

  /** Takes a row's own link, and whether some row still has one of its type between its ends. */
  void add(Fact own, Link link, boolean stillJoined) {
    if (stillJoined || staging.options.existing.replaces()) {
      remove(own, link);
      return;
    }
    List<String> mentioned =
        Stream.concat(Stream.of(link.key()), link.props().values().stream())
            .filter(value -> !(value instanceof List))
            .map(IdProps::canonical)
            .filter(id -> Names.isValid(id) && !id.equals(staging.reachOf(own, link)))
            .toList();
    batch.add(new Release(own, Edits.with(link, link.key(), Map.of()), mentioned));
    ids.addAll(mentioned);
    ids.add(link.source());
    ids.add(link.target());
    if (Math.max(ids.size(), batch.size()) >= BATCH_IDS) {
      flush();
    }
  }

  void flush() {
    Map<String, Entity> stored = ids.isEmpty() ? Map.of() : graph.entities(List.copyOf(ids));
    for (Release each : batch) {
      Link link = each.link;
      Optional<String> claimant = claimant(each, stored);
      if (claimant.isEmpty()) {
        remove(each.fact, link);
      } else if (staging.options.existing == Existing.ADD) {
        plan.unlisted.offer(each.fact, "that " + LinkPlanner.ends(link));
      } else {
        plan.refusals.offer(
            each.fact,
            ("this row gives up the %s link %s, which %s names too, and the branch does not show whether"
                    + " another table needs it; pass --replace to remove the links that the rows do not list, or --add to keep it")
                .formatted(quote(link.type()), LinkPlanner.ends(link), claimant.orElseThrow()));
      }
    }
    batch.clear();
    ids.clear();
  }

  private Optional<String> claimant(Release release, Map<String, Entity> stored) {
    Link link = release.link;
    Stream<String> reaches =
        release.mentioned.stream()
            .map(stored::get)
            .filter(Objects::nonNull)
            .filter(reach -> mentions(reach, link.source()) && mentions(reach, link.target()))
            .filter(reach -> names(reach.props().getOrDefault("key", link.key()), link.key()))
            .map(reach -> "the reach " + quote(reach.id()));
    return Stream.of(
            otherPropsNaming(stored.get(link.source()), link.target()),
            otherPropsNaming(stored.get(link.target()), link.source()),
            reaches)
        .flatMap(claimants -> claimants)
        .findFirst();
  }

  private Stream<String> otherPropsNaming(@Nullable Entity end, String other) {
    return end == null
        ? Stream.empty()
        : end.props().entrySet().stream()
            .filter(prop -> names(prop.getValue(), other) && !isOfTheFiles(end, prop.getKey()))
            .map(prop -> "the prop %s of %s".formatted(quote(prop.getKey()), quote(end.id())));
  }

  /** A table of reaches between junctions has no say on the props of those. */
  private boolean isOfTheFiles(Entity end, String prop) {
    return staging.sheets.stream()
        .filter(sheet -> !sheet.joinsOthers() || isReachOf(sheet, end))
        .anyMatch(sheet -> sheet.hasColumnLike(prop));
  }

  private static boolean isReachOf(Sheet sheet, Entity entity) {
    return Stream.of(Role.SOURCE, Role.TARGET)
        .allMatch(end -> entity.props().containsKey(sheet.propNaming(end)));
  }

  private static boolean mentions(Entity entity, String id) {
    return entity.props().values().stream().anyMatch(value -> names(value, id));
  }

  private void remove(Fact own, Link link) {
    plan.addForRow(own, link, plan.linkChanges, Edits.unlink(link));
    plan.removed.increment();
  }
}
