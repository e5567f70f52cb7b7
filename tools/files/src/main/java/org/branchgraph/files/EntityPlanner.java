package org.branchgraph.files;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.branchgraph.files.Graph.ROOT;

import com.google.common.collect.Maps;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
    final Map<String, Set<String>> idsNamedByProp = new HashMap<>();
    @Nullable Fact firstMention;
    long number = -1;
    boolean isSource;
    boolean hasAllLinksListed;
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
    subject.hasAllLinksListed |= source && (kind == Kind.LINKS || sheet.isOwnEnd(Role.SOURCE));
    if (fact.number() >= 0) {
      plan.outline.setEnd(fact.number(), source, subject.number);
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
        existing(each -> each.isSource || each.hasAllLinksListed || all), this::judgeOutgoing);
    Predicate<Sheet> upstream = sheet -> sheet.isOwnEnd(Role.TARGET);
    graph.linksTo(
        existing(each -> each.isDeleted || each.sheets.stream().anyMatch(upstream)),
        this::judgeIncoming);
    progress.add(batch.size());
    batch.clear();
  }

  /** An entity that is not kept is written in any case, which saves it from a sweep. */
  private void update(Subject subject, @Nullable Entity old, Entity row, Collection<Sheet> sheets) {
    plan.entities.increment();
    if (old == null) {
      write(subject, Edit.newBuilder().setCreate(Edits.encode(row)).build());
      return;
    }
    subject.sheets.stream()
        .filter(Sheet::joinsOthers)
        .forEach(sheet -> releaseLink(sheet, old, row));
    Map<String, Object> props =
        Edits.updated(
            old.props(),
            row.props(),
            name -> sheets.stream().anyMatch(sheet -> sheet.entities.isOpen(name)),
            name -> sheets.stream().anyMatch(sheet -> clears(sheet, name)));
    if (!props.equals(old.props())
        || !old.kept()
        || !row.content().isEmpty()
        || !(row.type().isEmpty() || row.type().equals(old.type()))) {
      Map<String, Object> given = Maps.filterKeys(props, row.props()::containsKey);
      Entity put = new Entity(row.id(), row.type(), given, row.content(), row.kept());
      write(subject, Edits.put(put, Sets.difference(old.props().keySet(), props.keySet())));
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

  private void judgeOutgoing(Link link) {
    Subject source = requireNonNull(batch.get(link.source()));
    if (source.isDeleted) {
      pass(link, Tag.GOES);
    } else if (!passIfOwn(link, source, Role.SOURCE) && staging.linkTypes.contains(link.type())) {
      boolean described = source.hasAllLinksListed || options.existing == Existing.REPLACE_ALL;
      Tag fate = described ? fateOfDescribed(link) : Tag.STAYS;
      boolean inferred = source.rows.isEmpty() && options.existing == Existing.REPLACE;
      pass(link, fate == Tag.GOES && inferred ? Tag.UNLISTED : fate);
    }
  }

  private void judgeIncoming(Link link) {
    Subject target = requireNonNull(batch.get(link.target()));
    if (target.isDeleted) {
      pass(link, link.source().equals(ROOT) ? Tag.GOES : Tag.BLOCKS);
    } else if (!passIfOwn(link, target, Role.TARGET) && staging.linkTypes.contains(link.type())) {
      pass(link, fateOfDescribed(link));
    }
  }

  private Tag fateOfDescribed(Link link) {
    Tag fate = options.existing == Existing.ASK ? Tag.DOUBTFUL : Tag.STAYS;
    return !staging.isImported(link) ? Tag.STAYS : options.existing.replaces() ? Tag.GOES : fate;
  }

  /**
   * Passes on the link if it came from the entity's earlier row, as the prop that names its far end
   * shows. Earlier releases copied the row's columns onto it, and those copies go.
   */
  private boolean passIfOwn(Link link, Subject subject, Role end) {
    Entity old = requireNonNull(stored.get(subject.id));
    String other = canonical(end == Role.SOURCE ? link.target() : link.source());
    for (Sheet sheet : subject.sheets) {
      String prop = sheet.farEnd();
      if (sheet.isOwnEnd(end)
          && subject
              .idsNamedByProp
              .computeIfAbsent(prop, _ -> ids(old.props().get(prop)))
              .contains(other)
          && isOfTable(link, sheet, old)
          && staging.isImported(link)) {
        Map<String, Object> props = new LinkedHashMap<>(link.props());
        boolean all = options.existing.replaces();
        props.replaceAll(
            (name, value) ->
                sheet.entities.covers(name) && (all || value.equals(old.props().get(name)))
                    ? null
                    : value);
        pass(Edits.with(link, link.key(), props), Tag.GOES);
        return true;
      }
    }
    return false;
  }

  /** A row that joins two other entities gives up its old link when it names other ends. */
  private void releaseLink(Sheet sheet, Entity old, Entity row) {
    String sourceProp = sheet.propNaming(Role.SOURCE);
    String targetProp = sheet.propNaming(Role.TARGET);
    Object source = old.props().get(sourceProp);
    Set<String> targets = ids(old.props().get(targetProp));
    if (source == null
        || (ids(source).equals(ids(row.props().get(sourceProp)))
            && targets.equals(ids(row.props().get(targetProp)))
            && !sheet.namesLinkTypes())) {
      return;
    }
    List<Link> links = new ArrayList<>();
    graph.linksFrom(
        Stream.of(source.toString(), canonical(source)).distinct().filter(Names::isValid).toList(),
        link -> {
          if (targets.contains(canonical(link.target())) && isOfTable(link, sheet, old)) {
            links.add(link);
          }
        });
    boolean keyed = sheet.linkColumns.containsKey(Role.KEY);
    Stream.concat(
            links.stream().filter(link -> link.key().equals(old.id())),
            links.stream()
                .filter(link -> keyed ? links.size() == 1 : LinkKeys.isCounted(link.key())))
        .findFirst()
        .ifPresent(link -> pass(link, Tag.GOES));
  }

  /** The first release gave a river's link the type of its reach. */
  private boolean isOfTable(Link link, Sheet sheet, Entity owner) {
    return staging.linkTypes.contains(link.type())
        || sheet.namesLinkTypes()
        || link.type().equals(owner.type());
  }

  private void pass(Link link, Tag fate) {
    staging.byEnds.add(Fact.of(link, fate, staging.sheets.size() - 1, 0, -1));
  }

  private void write(Subject subject, Edit edit) {
    plan.entityEdits.add(Fact.of(Fact.place(subject.id), edit));
  }

  private List<String> existing(Predicate<Subject> wanted) {
    return batch.values().stream()
        .filter(each -> stored.containsKey(each.id) && wanted.test(each))
        .map(each -> each.id)
        .toList();
  }

  private static Set<String> ids(@Nullable Object prop) {
    return (prop instanceof List<?> list ? list.stream() : Stream.ofNullable(prop))
        .map(EntityPlanner::canonical)
        .collect(Collectors.toSet());
  }

  /** One spelling for an id, and for a prop that names it as a number of either type. */
  private static String canonical(Object id) {
    String text = id.toString();
    BigDecimal number = Numerals.value(text);
    return number == null
        ? text
        : requireNonNullElse(IdSpelling.whole(text), number.stripTrailingZeros().toString());
  }
}
