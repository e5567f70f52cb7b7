package org.branchgraph.core.merge;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.LinkOrigin;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.Value;
import org.branchgraph.core.compare.Change;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Origins;
import org.branchgraph.core.graph.PackedLists;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.jspecify.annotations.Nullable;

/**
 * Finds the imported links that the two sides have led different ways. A link's ends are part of
 * its name, so taken one by one these changes would all merge, and a reach would flow both ways.
 * They are in dispute if they follow a prop in conflict, as in a river table, or if both sides have
 * replaced the same link by others of its type.
 *
 * <p>A link's {@link Origins} say that a table made it. Links from before they were stored have
 * none, so a link also counts as rerouted if its type and key recur with another far end. Keys that
 * a client generates never do.
 */
final class Reroutes {
  private static final int ENTITIES_AT_ONCE = 100;

  /** An entity with more links than this is a hub, whose links are no alternatives. */
  private static final int LINKS_MAX = 1_000;

  /** The ids that a prop's value may stand for in the base, the source and the target. */
  private record Naming(List<Set<String>> bySnapshot, boolean inConflict) {}

  private final Sides sides;
  private final Picks picks;
  private final Conflicts conflicts;
  private final Edits edits;
  private final Set<String> judged = new HashSet<>();
  private final Set<ByteString> disputed = new HashSet<>();
  private final Set<ByteString> listed = new HashSet<>();
  private final Set<ByteString> takenUnselected = new HashSet<>();

  Reroutes(Sides sides, Picks picks, Conflicts conflicts, Edits edits) {
    this.picks = picks;
    this.sides = sides;
    this.conflicts = conflicts;
    this.edits = edits;
  }

  /** Whether a link that was among the examined changes is one that the preferred side decides. */
  boolean isDisputed(ByteString link) {
    return disputed.contains(link);
  }

  /** These are merged though they are not selected, so the verdicts on their ends may change. */
  void expectUnselected(List<Change> changes) {
    for (Change link : changes) {
      takenUnselected.add(link.key());
      Keys.ends(link.key()).forEach(judged::remove);
    }
  }

  /**
   * Lists the disputes that these changes are part of. If the source wins, it also undoes the
   * target's part in them. Without a preference, a prop in conflict stops the merge by itself.
   */
  void examine(List<Change> changes, List<@Nullable ByteString> inTarget) {
    boolean prefers = sides.prefer() != MergeRequest.Side.NEITHER;
    Set<String> ends = new LinkedHashSet<>();
    for (int i = 0; i < changes.size(); i++) {
      Change link = changes.get(i);
      boolean bothRemoved = link.after() == null && inTarget.get(i) == null;
      boolean moved = (link.before() == null) != (link.after() == null);
      // A limited merge may take a link without the removal of the one that it replaces.
      boolean added = link.before() == null && (prefers || picks.isLimited());
      if (moved
          && (bothRemoved || added || prefers)
          && !Keys.entity(link.key()).equals(Keys.ROOT)) {
        ends.addAll(Keys.ends(link.key()).subList(0, prefers ? 2 : 1));
      }
    }
    ends.remove(Keys.ROOT);
    ends.removeAll(judged);
    // The verdict rests on all their props and links, and any change to those bears on the header.
    ends.forEach(id -> edits.keep(Keys.header(id)));
    sides.target().missing(ends).forEach(ends::remove);
    Lists.partition(List.copyOf(ends), ENTITIES_AT_ONCE).forEach(this::judge);
  }

  private void judge(List<String> ids) {
    var states =
        List.of(sides.base().states(ids), sides.source().states(ids), sides.target().states(ids));
    Set<String> leftOut = picks.entitiesLeftOut(ids);
    List<List<Naming>> named = new ArrayList<>();
    List<Span> spans = new ArrayList<>();
    for (int i = 0; i < ids.size(); i++) {
      List<Naming> props =
          namings(states.get(0).next(), states.get(1).next(), states.get(2).next());
      named.add(leftOut.contains(ids.get(i)) ? List.of() : props);
      spans.add(Spans.entity(ids.get(i), Part.OUT, named.get(i).isEmpty() ? Part.OUT : Part.IN));
    }
    var links =
        Stream.of(sides.base().all(), List.of(sides.source()), List.of(sides.target()))
            .map(some -> links(some, spans))
            .toList();
    hideLinksLeftOut(links.get(0), links.get(1));
    for (int i = 0; i < ids.size(); i++) {
      String id = ids.get(i);
      var own = links.stream().map(side -> side.getOrDefault(id, Map.of())).toList();
      if (own.stream().anyMatch(side -> side.size() >= LINKS_MAX)) {
        judged.add(id);
      } else if (!judged.contains(id)) {
        judge(id, following(id, named.get(i), own), own.get(0), own.get(1), own.get(2));
      }
    }
  }

  /** What the merge does not bring is in no dispute. A hub stays one. */
  private void hideLinksLeftOut(
      Map<String, Map<ByteString, ByteString>> base,
      Map<String, Map<ByteString, ByteString>> source) {
    Set<ByteString> added = new LinkedHashSet<>();
    source.forEach(
        (id, links) -> {
          if (links.size() < LINKS_MAX) {
            added.addAll(Sets.difference(links.keySet(), base.getOrDefault(id, Map.of()).keySet()));
          }
        });
    Set<ByteString> leftOut = picks.linksLeftOut(Sets.difference(added, takenUnselected));
    source.values().stream()
        .filter(links -> links.size() < LINKS_MAX)
        .forEach(links -> links.keySet().removeIf(leftOut::contains));
  }

  /**
   * The links that follow a prop in conflict, and no other. They follow it if each snapshot has
   * just those that its value names. An id that is the entity's own, or nobody's, stands for no
   * link.
   */
  private Set<ByteString> following(
      String id, List<Naming> props, List<Map<ByteString, ByteString>> snapshots) {
    Set<ByteString> following = new HashSet<>();
    Set<ByteString> explained = new HashSet<>();
    for (Naming prop : props) {
      Set<String> ends =
          prop.bySnapshot().stream()
              .flatMap(Set::stream)
              .collect(Collectors.toCollection(LinkedHashSet::new));
      ends.remove(id);
      for (boolean outgoing : List.of(true, false)) {
        Predicate<ByteString> toNamed =
            link ->
                Keys.entity(link).equals(id) == outgoing && ends.contains(plain(farEnd(link, id)));
        Set<String> unlinked = new LinkedHashSet<>();
        Set<ByteString> links = new LinkedHashSet<>();
        boolean allNamed = true;
        for (int i = 0; i < snapshots.size(); i++) {
          List<ByteString> here = snapshots.get(i).keySet().stream().filter(toNamed).toList();
          Set<String> linked =
              here.stream().map(link -> plain(farEnd(link, id))).collect(Collectors.toSet());
          allNamed &= prop.bySnapshot().get(i).containsAll(linked);
          unlinked.addAll(
              Sets.difference(Sets.intersection(ends, prop.bySnapshot().get(i)), linked));
          links.addAll(here);
        }
        if (allNamed && !links.isEmpty() && noneExists(unlinked)) {
          links.stream()
              .filter(link -> !Keys.entity(link).equals(Keys.ROOT))
              .filter(
                  link ->
                      links.size() == 1
                          || recurs(link, links)
                          || !tables(link, snapshots).isEmpty())
              .forEach((prop.inConflict() ? following : explained)::add);
        }
      }
    }
    return Sets.difference(following, explained);
  }

  private boolean noneExists(Set<String> ids) {
    List<String> possible = ids.stream().filter(Limits::fitsName).toList();
    return sides.base().missing(possible).size() == possible.size();
  }

  private void judge(
      String id,
      Set<ByteString> following,
      Map<ByteString, ByteString> base,
      Map<ByteString, ByteString> source,
      Map<ByteString, ByteString> target) {
    Set<ByteString> differing = Sets.symmetricDifference(source.keySet(), target.keySet());
    Set<ByteString> found = new LinkedHashSet<>(Sets.intersection(differing, following));
    for (ByteString gone :
        Sets.difference(base.keySet(), Sets.union(source.keySet(), target.keySet()))) {
      List<ByteString> others =
          differing.stream()
              .filter(link -> !base.containsKey(link) && isAlternative(link, gone, id))
              .toList();
      Set<String> tables = tables(gone, List.of(base));
      List<ByteString> added = new ArrayList<>();
      for (ByteString link : others) {
        Set<String> own = tables(link, List.of(source, target));
        Map<ByteString, ByteString> otherSide = source.containsKey(link) ? target : source;
        boolean succeeds =
            own.isEmpty()
                ? recurs(link, others.stream().filter(otherSide::containsKey).toList())
                : tables.isEmpty() || !Collections.disjoint(own, tables);
        if (succeeds) {
          added.add(link);
        }
      }
      List<ByteString> ours = added.stream().filter(source::containsKey).toList();
      List<ByteString> theirs = added.stream().filter(target::containsKey).toList();
      if (!ours.isEmpty() && !theirs.isEmpty() && found.addAll(added) && listed.add(gone)) {
        conflicts.route(gone, ours, theirs);
      }
    }
    if (found.isEmpty()) {
      return;
    }
    judged.add(id);
    List<ByteString> fresh = found.stream().filter(disputed::add).toList();
    for (ByteString link : sides.sourceWins() ? fresh : List.<ByteString>of()) {
      // What the source has changed is taken in any case.
      boolean targetsChange = source.containsKey(link) == base.containsKey(link);
      if (targetsChange && sides.target().missing(Keys.ends(link)).isEmpty()) {
        edits.link(link, source.get(link));
      }
    }
  }

  /** For each prop that has changed, if the sides have changed any differently. */
  private static List<Naming> namings(
      @Nullable EntityState base, @Nullable EntityState source, @Nullable EntityState target) {
    List<Naming> named = new ArrayList<>();
    if (source != null && target != null) {
      Map<String, Value> before = base == null ? Map.of() : Records.byName(base.getPropsList());
      Map<String, Value> ours = Records.byName(source.getPropsList());
      Map<String, Value> theirs = Records.byName(target.getPropsList());
      for (String name : Sets.union(ours.keySet(), theirs.keySet())) {
        long values =
            Stream.of(before, ours, theirs).map(props -> props.get(name)).distinct().count();
        if (values > 1) {
          named.add(
              new Naming(
                  Stream.of(before, ours, theirs)
                      .map(
                          props ->
                              ids(props.getOrDefault(name, Value.getDefaultInstance()))
                                  .collect(Collectors.toSet()))
                      .toList(),
                  values == 3));
        }
      }
    }
    return named.stream().anyMatch(Naming::inConflict) ? named : List.of();
  }

  private static Stream<String> ids(Value value) {
    return switch (value.getKindCase()) {
      case TEXT ->
          value.equals(Bases.UNCLEAR_VALUE) ? Stream.of() : Stream.of(plain(value.getText()));
      case INTEGER -> Stream.of(Long.toString(value.getInteger()));
      case REAL ->
          Stream.of(value.getReal())
              .filter(Double::isFinite)
              .map(real -> plain(BigDecimal.valueOf(real).toPlainString()));
      default ->
          PackedLists.isList(value)
              ? PackedLists.elements(value).flatMap(Reroutes::ids)
              : Stream.of();
    };
  }

  /** A table may spell the id 17 as 17.0. */
  private static String plain(String id) {
    return id.endsWith(".0") ? id.substring(0, id.length() - 2) : id;
  }

  /** By entity, the links that any of the sides has, under their outgoing keys. */
  private static Map<String, Map<ByteString, ByteString>> links(List<Side> all, List<Span> spans) {
    Map<String, Map<ByteString, ByteString>> links = new HashMap<>();
    all.forEach(side -> addLinks(side, spans, links));
    return links;
  }

  /** Those of an entity, until they show that it is a hub. */
  private static void addLinks(
      Side side, List<Span> spans, Map<String, Map<ByteString, ByteString>> links) {
    for (List<Span> asked = spans; !asked.isEmpty(); ) {
      List<Page> pages = side.pages(asked, LINKS_MAX, false);
      for (Version record :
          pages.stream().flatMap(page -> Pages.versions(page).stream()).toList()) {
        ByteString key = record.getKey();
        links
            .computeIfAbsent(Keys.entity(key), _ -> new TreeMap<>(Spans.ORDER))
            .put(Keys.part(key) == Part.OUT ? key : Keys.mirrorOf(key), record.getValue());
      }
      asked =
          Side.rests(asked, pages).stream()
              .filter(
                  rest ->
                      links.getOrDefault(Keys.entity(rest.getFrom()), Map.of()).size() < LINKS_MAX)
              .toList();
    }
  }

  /** The names of the tables that list the link in any of the snapshots. */
  private static Set<String> tables(ByteString link, List<Map<ByteString, ByteString>> snapshots) {
    return snapshots.stream()
        .flatMap(links -> Origins.of(links.getOrDefault(link, ByteString.EMPTY)).stream())
        .map(LinkOrigin::getTable)
        .collect(Collectors.toSet());
  }

  /** Whether another of the links has its type and key. */
  private static boolean recurs(ByteString link, Collection<ByteString> links) {
    var name = Keys.link(link);
    return links.stream()
        .filter(other -> !other.equals(link))
        .map(Keys::link)
        .anyMatch(
            other ->
                other.getType().equals(name.getType()) && other.getKey().equals(name.getKey()));
  }

  private static boolean isAlternative(ByteString link, ByteString other, String source) {
    return Keys.entity(link).equals(source)
        && Keys.entity(other).equals(source)
        && Keys.link(link).getType().equals(Keys.link(other).getType());
  }

  private static String farEnd(ByteString link, String id) {
    List<String> ends = Keys.ends(link);
    return ends.getFirst().equals(id) ? ends.getLast() : ends.getFirst();
  }
}
