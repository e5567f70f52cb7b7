package org.branchgraph.files.plan;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.branchgraph.files.Graph.ROOT;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.Edit;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.files.Graph;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.ImportOptions.Existing;
import org.branchgraph.files.Progress;
import org.branchgraph.files.read.Column.Role;
import org.branchgraph.files.read.Kind;
import org.branchgraph.files.rows.EntityRows;
import org.branchgraph.files.rows.LinkTable;
import org.branchgraph.files.rows.LinkTable.Shape;
import org.branchgraph.files.rows.Sheet;
import org.branchgraph.files.rows.Staging;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.scratch.Fact.Tag;
import org.jspecify.annotations.Nullable;

/**
 * Compares one range of the files' entities with the branch. It plans their edits, and passes their
 * stored links on to the {@link LinkPlanner}, each with what becomes of it unless a row lists it.
 */
final class EntityPlanner {
  private static final int BATCH_IDS = 1_000;
  private static final int BATCH_BYTES = 1 << 20;

  /** All that is known of one id. Its number is that in the outline, if the files name it. */
  private static final class Subject {
    final String id;
    final List<Fact> rows = new ArrayList<>();
    final Set<Sheet> sheets = new LinkedHashSet<>();

    /** One for each river table that has it as an end of its links, by that end. */
    final ListMultimap<Role, ReachLinks> rivers = ArrayListMultimap.create(0, 1);

    /** The links of its rows in those tables. */
    final ListMultimap<LinkTable, Link> riverLinks = ArrayListMultimap.create(0, 1);

    /** See {@link Plan#tellsOwnProps}. */
    final Set<String> ownProps = new HashSet<>(0);

    @Nullable Fact firstMention;
    long number = -1;
    boolean isSource;

    /** Whether a table of links describes it, so that its rows may be all of its links there. */
    boolean isDescribed;

    boolean isDeleted;

    /** Whether its row describes a file or a store. */
    boolean holdsChunks;

    Subject(String id) {
      this.id = id;
    }
  }

  private final Plan plan;
  private final Staging staging;
  private final ImportOptions options;
  private final Graph graph;
  private final Progress progress;
  private final boolean hasLinkFiles;
  private final Map<String, Subject> batch = new LinkedHashMap<>();

  private Map<String, Entity> stored = Map.of();

  EntityPlanner(Plan plan, Graph graph, Progress progress) {
    this.plan = plan;
    this.staging = plan.staging;
    this.options = staging.options;
    this.graph = graph;
    this.progress = progress;
    this.hasLinkFiles = staging.sheets.stream().anyMatch(sheet -> sheet.file.kind() == Kind.LINKS);
  }

  void run(PeekingIterator<Fact> facts) {
    for (long bytes = 0; facts.hasNext(); ) {
      var subject = new Subject(facts.peek().name());
      while (facts.hasNext() && facts.peek().name().equals(subject.id)) {
        bytes += facts.peek().body().byteSize();
        learn(subject, facts.next());
      }
      if (subject.number >= 0 || options.existing == Existing.REPLACE_ALL) {
        batch.put(subject.id, subject);
      }
      if (batch.size() == BATCH_IDS || bytes >= BATCH_BYTES || !facts.hasNext()) {
        planBatch();
        bytes = 0;
      }
    }
  }

  private void learn(Subject subject, Fact fact) {
    if (fact.tag() == Tag.ON_BRANCH) {
      return;
    } else if (fact.tag() == Tag.EDITS) {
      fact.edits()
          .getFirst()
          .getSet()
          .getPropsList()
          .forEach(it -> subject.ownProps.add(it.getName()));
      return;
    } else if (subject.number < 0) {
      subject.number = plan.outline.number(subject.id);
      plan.ids.add(Fact.about(subject.id, Tag.ROW, 0, 0, subject.number));
    }
    Sheet sheet = staging.sheet(fact);
    Kind kind = sheet.file.kind();
    if (fact.tag() == Tag.ROW) {
      subject.rows.add(fact);
      subject.sheets.add(sheet);
      subject.isDescribed |= kind == Kind.ENTITIES && hasLinkFiles && options.existing.replaces();
      return;
    }
    boolean source = fact.tag() == Tag.SOURCE;
    subject.firstMention = requireNonNullElse(subject.firstMention, fact);
    subject.isSource |= source;
    subject.isDescribed |= source && kind == Kind.LINKS;
    if (fact.number() >= 0) {
      plan.outline.setEnd(fact.number(), source, subject.number);
    }
    if (fact.body().byteSize() > 0) {
      subject.riverLinks.put(staging.table(fact), Link.of(fact.link()));
    }
  }

  private void planBatch() {
    stored = graph.entities(List.copyOf(batch.keySet()));
    plan.existingEntities.add(stored.size());
    for (Subject subject : batch.values()) {
      Entity old = stored.get(subject.id);

      if (subject.rows.isEmpty()) {
        planUndeclared(subject, old);
      } else {
        update(subject, old, EntityRows.fold(subject.rows, staging, plan.refusals), subject.sheets);
      }
    }
    List<Fact> betweenJunctions = new ArrayList<>();
    batch.values().forEach(subject -> findRivers(subject, betweenJunctions));
    boolean all = options.existing == Existing.REPLACE_ALL;
    plan.premises.read(
        graph,
        Premises.View.OUTGOING,
        existing(each -> each.isSource || each.isDescribed || each.holdsChunks || all),
        link -> judge(link, requireNonNull(batch.get(link.source())), Role.SOURCE));
    Consumer<Link> judgeAtTarget =
        link -> judge(link, requireNonNull(batch.get(link.target())), Role.TARGET);
    plan.premises.read(
        graph,
        Premises.View.INCOMING,
        existing(each -> each.rivers.containsKey(Role.TARGET)),
        judgeAtTarget);
    // These are no premise: each is checked at its source, and a new one makes the delete fail.
    graph.linksTo(existing(each -> each.isDeleted), judgeAtTarget);
    batch.values().forEach(subject -> subject.rivers.values().forEach(ReachLinks::settle));
    if (!betweenJunctions.isEmpty()) {
      plan.junctionLinks.findNear(betweenJunctions, stored);
    }
    progress.add(batch.size());
    batch.clear();
  }

  private void update(Subject subject, @Nullable Entity old, Entity row, Collection<Sheet> sheets) {
    plan.entities.increment();
    plan.listedRows.addEntity(row.id());
    subject.holdsChunks = SlotPlanner.holdsChunks(row);
    if (subject.holdsChunks) {
      SlotPlanner.addRow(plan, subject.rows.getLast(), row, old);
    }
    Entity rest = subject.holdsChunks && old != null ? SlotPlanner.withoutChunks(row) : row;
    var change = new EntityWrite(old, rest, sheets, options);
    Fact at = subject.rows.isEmpty() ? subject.firstMention : subject.rows.getLast();
    if (at != null && (old == null || !subject.rows.isEmpty())) {
      change.refusal().ifPresent(cause -> plan.refusals.offer(at, cause));
    }
    if (old != null) {
      subject.rows.forEach(
          each -> plan.checkNulls(each, staging.sheet(each).entities, old.props()));
    }
    boolean hasInherited =
        plan.tellsOwnProps && !subject.ownProps.containsAll(rest.props().keySet());
    change.edit(hasInherited).ifPresent(edit -> write(subject, edit));
  }

  /** One that has left a complete table counts as missing, as it would on an empty branch. */
  private void planUndeclared(Subject subject, @Nullable Entity old) {
    if (subject.id.equals(ROOT)) {
      return;
    }
    boolean left =
        old != null && plan.replacedTypes.contains(old.type()) && !Chunks.isChunk(subject.id);
    Fact mention = subject.firstMention;
    if (old == null && mention != null && options.endSeparator == null) {
      plan.joinedEnds.addMissing(mention);
    }
    if (old != null && !left) {
      if (mention != null && options.attach && !old.kept()) {
        write(subject, Edit.newBuilder().setKeep(subject.id).build());
      }
    } else if (mention != null && options.missing == ImportOptions.Missing.CREATE) {
      var empty = new Entity(subject.id, options.type, Map.of(), ByteString.EMPTY, options.attach);
      update(subject, old, empty, staging.sheets);
    } else {
      if (mention != null) {
        plan.outline.drop(subject.number);
        plan.missing.offer(
            mention,
            left
                ? "has no row in the files, so --replace-all would delete it"
                : "is neither in the entity files nor on the branch");
      }
      if (left) {
        subject.isDeleted = true;
        plan.deleted.increment();
        write(subject, Edit.newBuilder().setDelete(subject.id).build());
      }
    }
  }

  /** Takes the subject's first row in each river table. */
  private void findRivers(Subject subject, List<Fact> betweenJunctions) {
    Entity old = stored.get(subject.id);
    List<LinkTable> seen = new ArrayList<>();
    for (Fact row : subject.rows) {
      LinkTable table = staging.sheet(row).linkTable;
      if (table == null || seen.contains(table)) {
        continue;
      }
      seen.add(table);
      if (table.shape == Shape.JUNCTIONS) {
        betweenJunctions.add(row);
      } else if (old != null) {
        subject.rivers.put(
            table.shape == Shape.DOWNSTREAM ? Role.SOURCE : Role.TARGET,
            new ReachLinks(plan, row, old, subject.riverLinks.get(table)));
      }
    }
  }

  private void judge(Link link, Subject subject, Role end) {
    if (SlotPlanner.isSlot(link)) {
      if (Chunks.isChunk(link.source())) {
        staging.pass(link, Tag.STAYS);
      } else if (end == Role.SOURCE) {
        SlotPlanner.addLink(plan, Fact.of(link, Tag.STAYS, 0, 0, -1), link);
      }
      return;
    } else if (subject.isDeleted) {
      boolean blocks = end == Role.TARGET && !link.source().equals(ROOT);
      staging.pass(link, blocks ? Tag.BLOCKS : Tag.GOES);
      return;
    }
    subject.rivers.get(end).forEach(river -> river.consider(link));
    if (end == Role.TARGET) {
      return;
    }
    if (subject.isSource && staging.linkTypes.contains(link.type())) {
      staging.pass(link, Tag.STAYS);
    }
    for (LinkTable table : staging.tables) {
      if (options.existing == Existing.REPLACE_ALL
          || (subject.isDescribed && table.shape == Shape.LINKS)) {
        Tag fate = fateOfDescribed(link, subject, table);
        if (fate != Tag.STAYS) {
          staging.pass(link, fate, table);
        }
      }
    }
  }

  /** For a link whose source the table describes. */
  private Tag fateOfDescribed(Link link, Subject source, LinkTable table) {
    boolean own = table.owns(link, "");
    if (own) {
      table.hasStoredLinks = true;
    }
    if (!options.existing.replaces()) {
      boolean mayBeOwn =
          own || staging.mayHaveMade(link, table) || staging.mayBeUnderAnotherName(link, table);
      return mayBeOwn && options.existing == Existing.ASK ? Tag.RIVAL : Tag.STAYS;
    } else if (table.mayShareNameWith(link) && (own || options.existing == Existing.REPLACE_ALL)) {
      return Tag.IN_DOUBT;
    } else if (own) {
      return source.rows.isEmpty() && options.existing == Existing.REPLACE ? Tag.UNLISTED : Tag.OWN;
    }
    // Between junctions, any key may be the id of a reach that is gone.
    boolean anyKey =
        table.shape == Shape.JUNCTIONS && Staging.lacksOrigin(link) && table.speaksOf(link.type());
    if (anyKey || staging.mayHaveMade(link, table)) {
      return Tag.IN_DOUBT;
    }
    return staging.mayBeUnderAnotherName(link, table) ? Tag.FOREIGN : Tag.STAYS;
  }

  private void write(Subject subject, Edit edit) {
    Entity old = stored.get(subject.id);
    if (old == null || edit.hasKeep()) {
      plan.newEntities.add(Fact.of(Fact.place(subject.id), edit));
    } else if (edit.hasPut() && subject.sheets.stream().anyMatch(Sheet::isRiver)) {
      plan.reachChanges.add(Fact.ofReach(subject.id, edit).restingOn(old, plan.premises));
    } else {
      plan.entityChanges.add(Fact.of(Fact.place(subject.id), edit).restingOn(old, plan.premises));
    }
  }

  private List<String> existing(Predicate<Subject> wanted) {
    return batch.values().stream()
        .filter(each -> stored.containsKey(each.id) && wanted.test(each))
        .map(each -> each.id)
        .toList();
  }
}
