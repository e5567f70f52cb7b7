package org.branchgraph.cli.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.Link;
import org.branchgraph.api.LinkChange;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.print.Output;
import org.branchgraph.cli.print.Printable;
import org.branchgraph.cli.print.Props;
import org.branchgraph.client.Values;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code @Mixin} that gathers the pages of a difference, and lists them. */
final class ChangeListing {
  private static final int TEXT_LIMIT = 50;
  private static final int JSON_LIMIT = 100_000;

  record Counts(long added, long removed, long changed) {
    Counts plus(boolean before, boolean after) {
      return new Counts(
          added + (before ? 0 : 1), removed + (after ? 0 : 1), changed + (before && after ? 1 : 0));
    }

    long total() {
      return added + removed + changed;
    }

    String text() {
      return "%s added, %s removed, %s changed".formatted(added, removed, changed);
    }
  }

  record EntityEntry(
      String id,
      EntityChanges.@Nullable State before,
      EntityChanges.@Nullable State after,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<EntityChanges.ArrayEntry> arrays) {}

  record LinkEntry(
      String source,
      String type,
      String target,
      String key,
      @Nullable RawValue before,
      @Nullable RawValue after) {}

  record Document(
      Counts entities,
      Counts links,
      List<EntityEntry> entityChanges,
      List<LinkEntry> linkChanges,
      boolean truncated) {}

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "List at most N entities and N links. Default: 50, or 100,000 with --json.")
  private @Nullable Integer limit;

  private final NavigableSet<EntityChange> entities =
      new TreeSet<>(Comparator.comparing(EntityChange::getId));
  private final NavigableSet<LinkChange> links =
      new TreeSet<>(
          Comparator.comparing(
              ChangeListing::either,
              Comparator.comparing(Link::getSource)
                  .thenComparing(Link::getType)
                  .thenComparing(Link::getTarget)
                  .thenComparing(Link::getKey)));
  private Counts entityCounts = new Counts(0, 0, 0);
  private Counts linkCounts = new Counts(0, 0, 0);

  void checkOptions() {
    if (limit != null && limit < 0) {
      throw new Failure("--limit is " + limit + "; give 0 or more");
    }
  }

  Document document() {
    return new Document(
        entityCounts,
        linkCounts,
        entities.stream().map(ChangeListing::entry).toList(),
        links.stream().map(ChangeListing::entry).toList(),
        isTruncated());
  }

  private boolean isTruncated() {
    return entityCounts.total() + linkCounts.total() > entities.size() + links.size();
  }

  /** Counts everything, and keeps the first by name. */
  void add(DiffPage page, Output output) {
    int most = limit != null ? limit : output.isJson() ? JSON_LIMIT : TEXT_LIMIT;
    for (EntityChange change : page.getEntitiesList()) {
      entityCounts = entityCounts.plus(change.hasBefore(), change.hasAfter());
      if (entities.add(change) && entities.size() > most) {
        entities.removeLast();
      }
    }
    for (LinkChange change : page.getLinksList()) {
      linkCounts = linkCounts.plus(change.hasBefore(), change.hasAfter());
      if (links.add(change) && links.size() > most) {
        links.removeLast();
      }
    }
  }

  String text() {
    List<String> lines = new ArrayList<>();
    for (EntityChange change : entities) {
      String what = change.hasAfter() ? "  " + EntityChanges.describe(change) : "";
      lines.add(sign(change.hasBefore(), change.hasAfter()) + change.getId() + what);
    }
    for (LinkChange change : links) {
      Link link = either(change);
      lines.add(
          "%s%s -[%s]-> %s  key %s%s"
              .formatted(
                  sign(change.hasBefore(), change.hasAfter()),
                  link.getSource(),
                  link.getType(),
                  link.getTarget(),
                  link.getKey(),
                  link.getPropsCount() == 0 ? "" : "  " + props(link).rawValue()));
    }
    if (isTruncated()) {
      lines.add("... (raise --limit to see more)");
    }
    lines.add("Entities: %s. Links: %s.".formatted(entityCounts.text(), linkCounts.text()));
    return String.join("\n", Lists.transform(lines, Printable::line));
  }

  private static String sign(boolean before, boolean after) {
    return before && after ? "~ " : after ? "+ " : "- ";
  }

  private static EntityEntry entry(EntityChange change) {
    return new EntityEntry(
        change.getId(),
        EntityChanges.before(change),
        EntityChanges.after(change),
        EntityChanges.arrays(change));
  }

  private static LinkEntry entry(LinkChange change) {
    Link link = either(change);
    return new LinkEntry(
        link.getSource(),
        link.getType(),
        link.getTarget(),
        link.getKey(),
        change.hasBefore() ? props(change.getBefore()) : null,
        change.hasAfter() ? props(change.getAfter()) : null);
  }

  private static RawValue props(Link link) {
    return Props.json(Values.decode(link.getPropsList()));
  }

  private static Link either(LinkChange change) {
    return change.hasAfter() ? change.getAfter() : change.getBefore();
  }
}
