package org.branchgraph.files.rows;

import static java.util.Objects.requireNonNull;
import static org.branchgraph.files.Graph.ROOT;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.branchgraph.client.Entity;
import org.branchgraph.files.Graph;
import org.branchgraph.files.Progress;
import org.branchgraph.files.read.Column.Role;
import org.branchgraph.files.values.BadValue;
import org.branchgraph.files.values.Held;
import org.branchgraph.files.values.IdSpelling;
import org.branchgraph.files.values.Names;
import org.branchgraph.pump.Workers;

/**
 * Finds what the branch holds under the names of one table's open columns. The rows' own entities
 * or sources speak first, and then the others. A column of numerals is new only once all have been
 * read, while words are text whatever the branch holds.
 */
final class HeldTypes {
  private static final int BATCH_IDS = 1_000;
  private static final int BATCHES_AT_ONCE = 16;

  /** How far the branch is searched for a column of words, which numbers there would refuse. */
  private static final int ENTITIES_SAMPLED = 100_000;

  private static final int SOURCES_SAMPLED = 2_000;

  private final List<Sheet> parts;
  private final Function<Sheet, Sheet.Side> side;
  private final Map<String, Survey> surveys;
  private final Graph graph;
  private final Progress progress;
  private final Map<String, Held> held = new HashMap<>();
  private final Map<String, Held> found = new ConcurrentHashMap<>();
  private final Set<String> types = new HashSet<>();
  private boolean hasNewRows;

  HeldTypes(
      List<Sheet> parts,
      Function<Sheet, Sheet.Side> side,
      Map<String, Survey> surveys,
      Graph graph,
      Progress progress) {
    this.parts = parts;
    this.side = side;
    this.surveys = surveys;
    this.graph = graph;
    this.progress = progress;
    parts.forEach(part -> types.addAll(side.apply(part).types));
  }

  Map<String, Held> ofEntities() {
    String given = parts.getFirst().file.options().type;
    boolean namesTypes =
        !given.isEmpty()
            || (!types.isEmpty()
                && parts.stream().noneMatch(part -> side.apply(part).hasEmptyTypes));
    noteOwn(firstIds());
    if (!namesTypes && needsMore() && hasMoreRows() && hasMoreThanRoot()) {
      parts.forEach(this::noteAllOwn);
    }
    if (types.isEmpty() || !given.isEmpty() || (!namesTypes && hasNewRows)) {
      types.add(given);
    }
    types.removeIf(type -> !type.isEmpty() && !Names.isValid(type));
    if (unknown().findAny().isPresent()) {
      var seen = new AtomicLong();
      graph.scan(
          types.size() == 1 ? Iterables.getOnlyElement(types) : null,
          entity -> {
            note(entity.type(), entity.props());
            return seen.incrementAndGet() % BATCH_IDS != 0 || goesOn(seen.get(), ENTITIES_SAMPLED);
          });
    }
    return settle();
  }

  Map<String, Held> ofLinks() {
    types.add(parts.getFirst().file.options().defaultLinkType());
    noteLinksFrom(firstIds());
    settle();
    if (unknown().findAny().isPresent()) {
      List<String> sources = new ArrayList<>();
      var seen = new AtomicLong();
      graph.scan(
          null,
          entity -> {
            if (!entity.id().equals(ROOT)) {
              sources.add(entity.id());
            }
            if (seen.incrementAndGet() % (BATCHES_AT_ONCE * BATCH_IDS) != SOURCES_SAMPLED) {
              return true;
            }
            noteLinksFrom(sources);
            sources.clear();
            return goesOn(seen.get(), SOURCES_SAMPLED);
          });
      noteLinksFrom(sources);
    }
    if (needsMore()) {
      noteLinksFrom(List.of(ROOT)); // Last, since it may have millions that only attach.
    }
    return settle();
  }

  private boolean goesOn(long seen, int sample) {
    if (seen == sample && needsMore()) {
      progress.note(
          "searching the whole branch for the type of %s; a type in the header, as in km:double, or --rename km=km:double spares that"
              .formatted(BadValue.quote(unknownNumerals().findFirst().orElseThrow())));
    }
    return seen < sample ? unknown().findAny().isPresent() : needsMore();
  }

  private Stream<String> unknown() {
    return surveys.keySet().stream()
        .filter(name -> !held.containsKey(name) && !found.containsKey(name));
  }

  private Stream<String> unknownNumerals() {
    return unknown()
        .filter(name -> requireNonNull(surveys.get(name)).isAllNumerals())
        .filter(name -> parts.stream().anyMatch(part -> side.apply(part).adaptable.contains(name)));
  }

  private boolean needsMore() {
    return unknownNumerals().findAny().isPresent();
  }

  private boolean hasMoreRows() {
    return parts.stream().mapToInt(part -> side.apply(part).ids.size()).sum() >= Sheet.IDS_SAMPLED;
  }

  private boolean hasMoreThanRoot() {
    var seen = new AtomicLong();
    graph.scan(null, _ -> seen.incrementAndGet() < 2);
    return seen.get() > 1;
  }

  /** Only its entities show which types a table without any speaks of. */
  private void noteAllOwn(Sheet part) {
    Set<String> ids = new LinkedHashSet<>();
    try {
      part.table.read(
          row -> {
            row.cells.stream()
                .filter(cell -> cell.column().entity == Role.ID && cell.value() != null)
                .flatMap(IdSpelling::candidates)
                .filter(Names::isValid)
                .forEach(ids::add);
            if (ids.size() >= BATCH_IDS) {
              noteOwn(needsMore() ? List.copyOf(ids) : List.of());
              ids.clear();
            }
          },
          _ -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    noteOwn(List.copyOf(ids));
  }

  private void noteOwn(List<String> ids) {
    Set<String> absent = new HashSet<>(Lists.transform(ids, IdSpelling::canonical));
    for (Entity entity : graph.entities(ids).values()) {
      absent.remove(IdSpelling.canonical(entity.id()));
      types.add(entity.type());
      note(entity.type(), entity.props());
    }
    hasNewRows |= !absent.isEmpty();
    settle();
  }

  private void noteLinksFrom(List<String> sources) {
    Workers.threads(BATCHES_AT_ONCE)
        .forEach(
            Lists.partition(sources, BATCH_IDS),
            ids -> graph.linksFrom(ids, link -> note(link.type(), link.props())));
  }

  private void note(String type, Map<String, Object> props) {
    if (types.contains(type)) {
      props.forEach(
          (name, value) -> {
            if (surveys.containsKey(name) && Held.of(value) instanceof Held kind) {
              found.merge(name, kind, Held::and);
            }
          });
    }
  }

  /** What has been found so far goes before what is found later. */
  private Map<String, Held> settle() {
    found.forEach(held::putIfAbsent);
    found.clear();
    return held;
  }

  private List<String> firstIds() {
    return parts.stream()
        .flatMap(part -> side.apply(part).ids.stream())
        .filter(Names::isValid)
        .distinct()
        .limit(SOURCES_SAMPLED)
        .toList();
  }
}
