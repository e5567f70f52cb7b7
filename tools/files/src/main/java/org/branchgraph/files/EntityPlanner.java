package org.branchgraph.files;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.branchgraph.files.Graph.ROOT;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.branchgraph.api.Edit;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.files.Column.Role;
import org.branchgraph.files.Fact.Tag;
import org.branchgraph.files.ImportOptions.Existing;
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
    final Map<Role, List<RiverEnd>> riverEnds = new EnumMap<>(Role.class);

    /** The links of its rows in river tables, by the end that it is. */
    final ListMultimap<Role, Link> riverLinks = ArrayListMultimap.create(0, 1);

    /** The keys that its rows give their links, if it is a reach between junctions. */
    final List<String> linkKeys = new ArrayList<>();

    @Nullable Fact firstMention;
    long number = -1;
    boolean isSource;

    /** A table of reaches between junctions that names it as one of those. */
    @Nullable Sheet junctions;

    boolean hasAllLinksListed;
    boolean hasUnownedLinks;
    boolean isDeleted;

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
  private final List<JunctionReach> junctionReaches = new ArrayList<>();

  /** Links that go if their keys are ids of reaches, with the fate that they then have. */
  private final Map<Link, Tag> ofUnknownReaches = new LinkedHashMap<>();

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
      batch.put(subject.id, subject);
      if (batch.size() == BATCH_IDS || bytes >= BATCH_BYTES || !facts.hasNext()) {
        planBatch();
        bytes = 0;
      }
    }
  }

  private void learn(Subject subject, Fact fact) {
    if (fact.tag() == Tag.ON_BRANCH) {
      return;
    } else if (fact.tag() == Tag.LINK_KEY) {
      subject.linkKeys.add(fact.link().getKey());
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
      subject.hasAllLinksListed |=
          kind == Kind.ENTITIES && hasLinkFiles && options.existing.replaces();
      return;
    }
    boolean source = fact.tag() == Tag.SOURCE;
    subject.firstMention = requireNonNullElse(subject.firstMention, fact);
    subject.isSource |= source;
    subject.junctions =
        sheet.joinsOthers() && sheet.tiesLinksToRows() && options.existing != Existing.ADD
            ? sheet
            : subject.junctions;
    subject.hasAllLinksListed |= source && (kind == Kind.LINKS || sheet.isOwnEnd(Role.SOURCE));
    if (fact.number() >= 0) {
      plan.outline.setEnd(fact.number(), source, subject.number);
    }
    if (fact.body().byteSize() > 0) {
      subject.riverLinks.put(source ? Role.SOURCE : Role.TARGET, Link.of(fact.link()));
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
    boolean all = options.existing == Existing.REPLACE_ALL;
    graph.linksFrom(
        existing(each -> each.isSource || each.hasAllLinksListed || all),
        link -> judge(link, requireNonNull(batch.get(link.source())), Role.SOURCE));
    Predicate<Sheet> upstream = sheet -> sheet.isOwnEnd(Role.TARGET);
    graph.linksTo(
        existing(
            each ->
                each.isDeleted
                    || each.junctions != null
                    || each.sheets.stream().anyMatch(upstream)),
        link -> judge(link, requireNonNull(batch.get(link.target())), Role.TARGET));
    batch.values().forEach(this::settleRivers);
    settleJunctionReaches();
    settleUnknownReaches();
    progress.add(batch.size());
    batch.clear();
  }

  /** An entity that is not kept is written in any case, which saves it from a sweep. */
  private void update(Subject subject, @Nullable Entity old, Entity row, Collection<Sheet> sheets) {
    plan.entities.increment();
    if (old == null) {
      checkSize(subject, Map.of(), row.props());
      write(subject, Edit.newBuilder().setCreate(Edits.encode(row)).build());
      return;
    }
    subject.sheets.stream()
        .filter(Sheet::joinsOthers)
        .map(sheet -> new JunctionReach(plan, rowIn(sheet, subject), old, row, subject.linkKeys))
        .forEach(junctionReaches::add);
    subject.rows.forEach(each -> plan.checkNulls(each, staging.sheet(each).entities, old.props()));
    Map<String, Object> props =
        Edits.updated(
            old.props(),
            row.props(),
            name -> sheets.stream().anyMatch(sheet -> sheet.entities.isOpen(name)),
            name -> sheets.stream().anyMatch(sheet -> clears(sheet, name)));
    plan.releases.noteChange(old, props);
    if (!props.equals(old.props())
        || !old.kept()
        || !row.content().isEmpty()
        || !(row.type().isEmpty() || row.type().equals(old.type()))) {
      checkSize(subject, old.props(), props);
      Map<String, Object> given = Maps.filterKeys(props, row.props()::containsKey);
      Entity put = new Entity(row.id(), row.type(), given, row.content(), row.kept());
      write(subject, Edits.put(put, Sets.difference(old.props().keySet(), props.keySet())));
    }
  }

  private void checkSize(Subject subject, Map<String, Object> before, Map<String, Object> after) {
    if (!subject.rows.isEmpty()) {
      plan.checkSize(subject.rows.getFirst(), before, after);
    }
  }

  /** Left alone, the prop of an end would go on naming a link that is gone. */
  private boolean clears(Sheet sheet, String prop) {
    return (options.existing.replaces() && sheet.entities.covers(prop))
        || prop.equals(sheet.propNaming(Role.SOURCE))
        || prop.equals(sheet.propNaming(Role.TARGET));
  }

  /** One that has left a complete table counts as missing, as it would on an empty branch. */
  private void planUndeclared(Subject subject, @Nullable Entity old) {
    if (subject.id.equals(ROOT)) {
      return;
    }
    boolean left =
        old != null
            && options.existing == Existing.REPLACE_ALL
            && staging.entityTypes.contains(old.type());
    Fact mention = subject.firstMention;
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

  private void judge(Link link, Subject subject, Role end) {
    if (subject.junctions != null && !LinkKeys.isCounted(link.key())) {
      staging.passStray(link, subject.junctions);
    }
    if (subject.isDeleted) {
      boolean blocks = end == Role.TARGET && !link.source().equals(ROOT);
      pass(link, blocks ? Tag.BLOCKS : Tag.GOES);
    } else if (riverEnds(subject, end).stream().noneMatch(river -> river.takes(link))) {
      passUnowned(link, subject, end);
    }
  }

  private List<RiverEnd> riverEnds(Subject subject, Role end) {
    return subject.riverEnds.computeIfAbsent(
        end,
        _ ->
            subject.sheets.stream()
                .filter(sheet -> sheet.isOwnEnd(end))
                .map(
                    sheet -> new RiverEnd(plan, sheet, requireNonNull(stored.get(subject.id)), end))
                .toList());
  }

  private void settleRivers(Subject subject) {
    subject.riverEnds.forEach(
        (end, rivers) -> {
          for (RiverEnd river : rivers) {
            river
                .settle(rowIn(river.sheet, subject), subject.riverLinks.get(end))
                .forEach(link -> passUnowned(link, subject, end));
          }
          boolean outlet = !subject.riverLinks.containsKey(end);
          if (subject.hasUnownedLinks
              && (outlet || rivers.stream().noneMatch(RiverEnd::knowsALink))) {
            Tag tag = outlet ? Tag.OUTLET : Tag.ROW;
            rivers.forEach(river -> river.doubt(rowIn(river.sheet, subject).tagged(tag)));
          }
        });
  }

  private void passUnowned(Link link, Subject subject, Role end) {
    if (!staging.linkTypes.contains(link.type())) {
      return;
    }
    List<RiverEnd> rivers = riverEnds(subject, end);
    if (!options.existing.decides()) {
      rivers.forEach(river -> staging.passStray(link, river.sheet));
      subject.hasUnownedLinks = true;
    }
    if (end == Role.TARGET) {
      passIfImported(link, rivers.isEmpty() ? Tag.STAYS : fateOfDescribed(link));
      return;
    }
    boolean described = subject.hasAllLinksListed || options.existing == Existing.REPLACE_ALL;
    Tag fate = described ? fateOfDescribed(link) : Tag.STAYS;
    if (fate == Tag.GOES && subject.rows.isEmpty() && options.existing == Existing.REPLACE) {
      fate = Tag.UNLISTED;
    }
    passIfImported(link, fate);
  }

  private void passIfImported(Link link, Tag fate) {
    if ((fate == Tag.GOES || fate == Tag.UNLISTED) && staging.needsReach(link)) {
      ofUnknownReaches.put(link, fate);
    } else {
      pass(link, fate);
    }
  }

  private void settleUnknownReaches() {
    for (List<Link> links : Iterables.partition(ofUnknownReaches.keySet(), BATCH_IDS)) {
      List<String> keys = links.stream().map(Link::key).filter(Names::isValid).distinct().toList();
      Set<String> reaches = graph.entities(keys).keySet();
      for (Link link : links) {
        pass(
            link,
            reaches.contains(link.key()) ? requireNonNull(ofUnknownReaches.get(link)) : Tag.STAYS);
      }
    }
    ofUnknownReaches.clear();
  }

  private Tag fateOfDescribed(Link link) {
    Tag fate = options.existing == Existing.ASK ? Tag.DOUBTFUL : Tag.STAYS;
    return !staging.isImported(link) ? Tag.STAYS : options.existing.replaces() ? Tag.GOES : fate;
  }

  private void settleJunctionReaches() {
    ListMultimap<String, JunctionReach> bySource = ArrayListMultimap.create();
    junctionReaches.forEach(reach -> reach.sources().forEach(id -> bySource.put(id, reach)));
    graph.linksFrom(
        List.copyOf(bySource.keySet()),
        link -> bySource.get(link.source()).forEach(reach -> reach.consider(link)));
    junctionReaches.forEach(JunctionReach::settle);
    junctionReaches.clear();
  }

  private Fact rowIn(Sheet sheet, Subject subject) {
    return Iterables.find(subject.rows, each -> staging.sheet(each).equals(sheet));
  }

  private void pass(Link link, Tag fate) {
    staging.pass(link, fate);
  }

  private void write(Subject subject, Edit edit) {
    if (edit.hasPut() && subject.sheets.stream().anyMatch(Sheet::isRiver)) {
      plan.reachChanges.add(Fact.ofReach(subject.id, edit));
      return;
    }
    Sorter step = edit.hasCreate() || edit.hasKeep() ? plan.newEntities : plan.entityChanges;
    step.add(Fact.of(Fact.place(subject.id), edit));
  }

  private List<String> existing(Predicate<Subject> wanted) {
    return batch.values().stream()
        .filter(each -> stored.containsKey(each.id) && wanted.test(each))
        .map(each -> each.id)
        .toList();
  }
}
