package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.api.Value;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.client.LinkedEntity;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.Values;
import org.branchgraph.files.Column.Role;
import org.branchgraph.files.ImportOptions.Existing;
import org.branchgraph.pump.Workers;
import org.jspecify.annotations.Nullable;

/**
 * Compares the files' links with those that their sources already have, so that a corrected table
 * neither doubles its links nor keeps the old ones. The branch holds no record of what a table
 * loaded: an imported link is known by its key.
 */
final class Reconciler {
  private static final int IDS_PER_LOOKUP = 2_000;
  private static final int THREADS = 24;

  private record Name(String type, String target, String key) {
    static Name of(Link link) {
      return new Name(link.type(), link.target(), link.key());
    }
  }

  /**
   * An imported link that the files do not list.
   *
   * @param rival the number of a new link that may be its correction, or -1
   * @param alike whether that one has the same target, or the same key from the files
   */
  private record Unlisted(Link link, int rival, boolean alike) {}

  private final Staging staging;
  private final Outline outline;
  private final Existing existing;
  private final Workspace workspace;
  private final Progress progress;

  /** Whether the files' links may be on the branch because this very import wrote them. */
  private final boolean resumed;

  private final Supplier<Outline.BySource> bySource;
  private final Set<Link> obsolete = ConcurrentHashMap.newKeySet();
  private final Queue<Unlisted> unlisted = new ConcurrentLinkedQueue<>();
  private final BitSet unchanged = new BitSet();
  private final Map<Integer, BitSet> unchangedRows = new HashMap<>();
  private volatile boolean overlaps;

  Reconciler(
      Staging staging, Existing existing, Workspace workspace, Progress progress, boolean resumed) {
    this.staging = staging;
    this.outline = staging.outline;
    this.existing = existing;
    this.workspace = workspace;
    this.progress = progress;
    this.resumed = resumed;
    this.bySource = Suppliers.memoize(outline::bySource);
  }

  /** Whether the files say which links the entity has. */
  boolean isDescribed(int entity) {
    return staging.isSource(entity)
        || staging.farEnd(entity) != null
        || (!staging.linkTypes.isEmpty()
            && (existing == Existing.REPLACE_ALL
                || (existing == Existing.REPLACE && staging.isDeclared(entity))));
  }

  /**
   * Reads entities, compares the links of those that the files describe, and returns the absent.
   */
  List<Integer> lookUp(List<Integer> entities) {
    var absent = new ConcurrentSkipListSet<Integer>();
    Workers.threads(THREADS)
        .forEach(
            Lists.partition(entities, IDS_PER_LOOKUP),
            some -> {
              Map<Boolean, List<Integer>> described =
                  some.stream().collect(Collectors.partitioningBy(this::isDescribed));
              List<Integer> ends = described.getOrDefault(false, List.of());
              List<Integer> sources = described.getOrDefault(true, List.of());
              List<Optional<Entity>> plain = read(ends, (tx, ids) -> tx.getMany(ids, false));
              IntStream.range(0, ends.size())
                  .filter(i -> plain.get(i).isEmpty())
                  .forEach(i -> absent.add(ends.get(i)));
              List<Optional<LinkedEntity>> linked =
                  read(sources, (tx, ids) -> tx.getLinked(ids, false));
              for (int i = 0; i < sources.size(); i++) {
                int number = sources.get(i);
                linked
                    .get(i)
                    .ifPresentOrElse(found -> compare(number, found), () -> absent.add(number));
              }
            });
    return List.copyOf(absent);
  }

  /**
   * The links to remove, once all are compared.
   *
   * @throws BadFileException if the files may either correct links or add to them
   */
  Set<Link> obsolete() {
    List<Unlisted> kept =
        unlisted.stream()
            .filter(old -> !obsolete.contains(old.link()))
            .sorted(Comparator.comparing(Unlisted::rival))
            .toList();
    for (Unlisted old : kept) {
      if (old.alike() || (old.rival() >= 0 && overlaps && !resumed)) {
        throw staging.errorAtLink(
            old.rival(),
            ("this link may correct the link from %s to %s that is on the branch, or be another;"
                    + " pass --replace to remove those that the files do not list, or --add to keep them")
                .formatted(quote(old.link().source()), quote(old.link().target())));
      }
    }
    if (!kept.isEmpty()) {
      Link first = kept.getFirst().link();
      progress.note(
          "%s: links that the files do not list stay, such as that from %s to %s (%s in all); --replace removes them"
              .formatted(
                  staging.lastFile(),
                  quote(first.source()),
                  quote(first.target()),
                  Progress.number(kept.size())));
    }
    return obsolete;
  }

  /** Whether the entities read so far have any imported link that the files do not list. */
  boolean foundAny() {
    return !obsolete.isEmpty() || !unlisted.isEmpty();
  }

  /** Whether an entity's row would change nothing. */
  boolean isUnchanged(int file, int edit) {
    synchronized (unchangedRows) {
      BitSet edits = unchangedRows.get(file);
      return edits != null && edits.get(edit);
    }
  }

  /** Whether one of the files' links is on the branch just as it is. */
  boolean isUnchanged(int link) {
    return unchanged.get(link);
  }

  private <T> List<T> read(
      List<Integer> entities, BiFunction<Transaction, List<String>, List<T>> get) {
    return entities.isEmpty()
        ? List.of()
        : workspace.run(tx -> get.apply(tx, Lists.transform(entities, outline::id)));
  }

  private void compare(int number, LinkedEntity found) {
    compareProps(number, found.entity());
    Column farEnd = staging.farEnd(number);
    Set<Value> named =
        farEnd == null ? Set.of() : meanings(found.entity().props().get(farEnd.name()));
    if (farEnd != null && farEnd.farEnd() == Role.SOURCE && !named.isEmpty()) {
      compareIncoming(number, found.entity(), named);
      named = Set.of();
    }
    if (found.links().isEmpty()) {
      return;
    }
    Map<Name, Link> others = new HashMap<>();
    found.links().forEach(old -> others.put(Name.of(old), old));
    Set<Name> listed = new HashSet<>();
    Map<Name, Integer> fresh = new HashMap<>();
    for (int link : bySource.get().links(number).toArray()) {
      Link row = staging.link(link);
      Name name = Name.of(row);
      listed.add(name);
      Link old = others.remove(name);
      if (old == null) {
        fresh.put(name, link);
      } else {
        noteListed(link, row.equals(old));
      }
    }
    List<Link> doubtful = new ArrayList<>();
    for (Link old : others.values()) {
      String key = LinkKeys.renewed(old);
      var twin = new Name(old.type(), old.target(), String.valueOf(key));
      if (key != null && listed.contains(twin)) {
        overlaps = true;
        fresh.remove(twin);
        obsolete.add(old);
      } else if (key != null && isRowsOwn(old, old.target(), found.entity(), named)) {
        fresh.clear(); // The row has replaced its own link, so it corrects no other.
        obsolete.add(old);
      } else if (staging.couldHaveLoaded(old)) {
        doubtful.add(old);
      }
    }
    if (existing.replaces()) {
      obsolete.addAll(doubtful);
    } else if (existing == Existing.ASK && !doubtful.isEmpty()) {
      findRivals(doubtful, fresh);
    }
  }

  /** An entity that is not kept is written again in any case, which saves it from a sweep. */
  private void compareProps(int number, Entity old) {
    Staging.Place place = staging.onlyRow(number);
    if (place == null || !old.kept()) {
      return;
    }
    var row =
        staging.entities.get(place.file()).parse(place.edit(), org.branchgraph.api.Entity.parser());
    if (row.getContent().isEmpty()
        && (row.getType().isEmpty() || row.getType().equals(old.type()))
        && row.getPropsList().stream()
            .allMatch(
                prop ->
                    Objects.equals(
                        Values.decode(prop.getValue()), old.props().get(prop.getName())))) {
      synchronized (unchangedRows) {
        unchangedRows.computeIfAbsent(place.file(), _ -> new BitSet()).set(place.edit());
      }
    }
  }

  private void noteListed(int link, boolean equal) {
    overlaps = true;
    if (equal) {
      synchronized (unchanged) {
        unchanged.set(link);
      }
    }
  }

  /** A row may name where its link comes from, and the old source need not be in the files. */
  private void compareIncoming(int number, Entity entity, Set<Value> named) {
    if (named.equals(meanings(staging.farValue(number)))) {
      return;
    }
    for (Link old : workspace.run(tx -> tx.linksTo(entity.id()).toList())) {
      int source = outline.find(old.source());
      boolean listed =
          source >= 0
              && bySource
                  .get()
                  .links(source)
                  .anyMatch(link -> Name.of(staging.link(link)).equals(Name.of(old)));
      if (!listed && LinkKeys.renewed(old) != null && isRowsOwn(old, old.source(), entity, named)) {
        obsolete.add(old);
      }
    }
  }

  /**
   * Whether a link came from the entity's earlier row, as the prop that names its far end shows.
   * Such a link may have the entity's type for its own.
   */
  private boolean isRowsOwn(Link link, String farEnd, Entity entity, Set<Value> named) {
    return named.containsAll(meanings(farEnd))
        && (staging.linkTypes.contains(link.type()) || link.type().equals(entity.type()));
  }

  private void findRivals(List<Link> doubtful, Map<Name, Integer> fresh) {
    Map<Name, Integer> rivals = new HashMap<>();
    fresh.forEach(
        (name, link) -> {
          rivals.merge(new Name(name.type(), "", ""), link, Math::min);
          rivals.merge(new Name(name.type(), name.target(), ""), link, Math::min);
          rivals.merge(new Name(name.type(), "", name.key()), link, Math::min);
        });
    for (Link old : doubtful) {
      boolean made = LinkKeys.renewed(old) != null;
      Integer alike =
          rivals.get(
              made ? new Name(old.type(), old.target(), "") : new Name(old.type(), "", old.key()));
      if (alike != null) {
        unlisted.add(new Unlisted(old, alike, true));
      } else if (made) {
        unlisted.add(
            new Unlisted(old, rivals.getOrDefault(new Name(old.type(), "", ""), -1), false));
      }
    }
  }

  private static Set<Value> meanings(@Nullable Object ids) {
    if (ids == null) {
      return Set.of();
    }
    Value value = LinkKeys.meaning(Values.encode(Map.of("ids", ids)).getFirst().getValue());
    return value.hasList() ? Set.copyOf(value.getList().getValuesList()) : Set.of(value);
  }
}
