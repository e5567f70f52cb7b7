package org.branchgraph.core.merge.route;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.LinkOrigin;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.Value;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Origins;
import org.branchgraph.core.graph.PackedLists;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.merge.route.LinkSurvey.Row;
import org.branchgraph.core.merge.route.Replacements.Group;
import org.branchgraph.core.merge.sides.Bases;
import org.branchgraph.core.merge.sides.Conflicts;
import org.branchgraph.core.merge.sides.Edits;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Outcome;
import org.branchgraph.core.merge.sides.Picks;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.WalkMemory;
import org.jspecify.annotations.Nullable;

/**
 * Finds the imported links that the two sides have led different ways. A link's ends are part of
 * its name, so taken one by one these changes would all merge, and a reach would flow both ways.
 * Their {@link LinkClaim}s are in dispute if they follow a prop in conflict, as in a river table,
 * if both sides have replaced the same claim by others of its table and type, or if they are those
 * of one reach between junctions ({@link JunctionRoutes}, {@link KeyedRoutes}, {@link MovedLinks}).
 * The preferred side decides those claims, and all others on the same links merge as usual.
 *
 * <p>A link's {@link Origins} say that a table made it. Links from before they were stored have
 * none, so {@link Replacements} also goes by their keys.
 */
public final class Reroutes {
  private static final int ENTITIES_AT_ONCE = 100;

  /** The ids that a prop's value may stand for in the base, the source and the target. */
  private record Naming(List<Set<String>> bySnapshot, boolean inConflict) {}

  private final Sides sides;
  private final Picks picks;
  private final Conflicts conflicts;
  private final Edits edits;
  private final JunctionRoutes junctions;
  private final MovedLinks movedLinks;
  private final WalkMemory memory;
  private final Set<String> judged = new HashSet<>();
  private final Map<LinkOrigin, List<Set<ByteString>>> disputedReaches = new LinkedHashMap<>();
  private final SetMultimap<ByteString, LinkOrigin> disputed = LinkedHashMultimap.create();

  /** No preference settles these, since it could drop a link that replaces nothing. */
  private final Map<String, List<Set<ByteString>>> perhapsMoved = new TreeMap<>();

  private final Set<ByteString> listed = new HashSet<>();
  private final Set<ByteString> takenUnselected = new HashSet<>();

  public Reroutes(
      Sides sides,
      Picks picks,
      Conflicts conflicts,
      Edits edits,
      JunctionRoutes junctions,
      MovedLinks movedLinks,
      WalkMemory memory) {
    this.movedLinks = movedLinks;
    this.memory = memory;
    this.junctions = junctions;
    this.picks = picks;
    this.sides = sides;
    this.conflicts = conflicts;
    this.edits = edits;
  }

  /** An examined link's merged value, with its disputed claims as the preferred side has them. */
  public @Nullable ByteString settled(
      ByteString link, @Nullable ByteString merged, @Nullable ByteString preferred) {
    if (!disputed.containsKey(link)) {
      return merged;
    }
    Predicate<LinkClaim> isDisputed = claim -> disputed.containsEntry(link, claim.origin());
    List<LinkClaim> claims =
        Stream.concat(
                LinkClaim.on(link, merged).stream().filter(isDisputed.negate()),
                LinkClaim.on(link, preferred).stream().filter(isDisputed))
            .toList();
    if (claims.isEmpty()) {
      return null;
    }
    return Origins.with(
        requireNonNull(merged == null ? preferred : merged),
        claims.stream().allMatch(LinkClaim::hasTable)
            ? Lists.transform(claims, LinkClaim::origin)
            : List.of());
  }

  /** Call after the last page. */
  public void finish(Outcome outcome) {
    perhapsMoved.forEach(
        (reach, routes) -> {
          if (routes.stream().flatMap(Set::stream).noneMatch(disputed::containsKey)
              && isInDispute(routes.get(0), routes.get(1), routes.get(2))) {
            conflicts.unsure(reach, routes);
          }
        });
    if (sides.sourceWins()) {
      undoTargetsPart();
    }
    if (sides.prefer() != MergeRequest.Side.NEITHER && !disputedReaches.isEmpty()) {
      Set<String> leftOut =
          picks.entitiesLeftOut(disputedReaches.keySet().stream().map(LinkOrigin::getRow).toList());
      Iterables.partition(
              Maps.filterKeys(disputedReaches, reach -> !leftOut.contains(reach.getRow()))
                  .entrySet(),
              ENTITIES_AT_ONCE)
          .forEach(new EndProps(sides, outcome.written(), edits)::settle);
    }
  }

  private void undoTargetsPart() {
    for (List<ByteString> links :
        Iterables.partition(disputed.keySet(), MergeSide.SPANS_PER_READ)) {
      List<@Nullable ByteString> before = sides.base().links(links);
      List<@Nullable ByteString> ours = sides.source().values(links);
      List<@Nullable ByteString> theirs = sides.target().values(links);
      List<String> ends =
          links.stream().flatMap(link -> Keys.ends(link).stream()).distinct().toList();
      Set<String> gone = new HashSet<>(sides.target().missing(ends));
      // What the source has deleted goes with all its links.
      List<String> notInSource = sides.source().missing(ends);
      gone.addAll(Sets.difference(Set.copyOf(notInSource), sides.base().missing(notInSource)));
      for (int i = 0; i < links.size(); i++) {
        boolean cameWithAPage = !Objects.equals(before.get(i), ours.get(i));
        if (!cameWithAPage && Collections.disjoint(Keys.ends(links.get(i)), gone)) {
          edits.link(links.get(i), settled(links.get(i), theirs.get(i), ours.get(i)));
        }
      }
    }
  }

  /** These are merged though they are not selected, so the verdicts on their ends may change. */
  public void expectUnselected(List<RecordChange> changes) {
    for (RecordChange link : changes) {
      takenUnselected.add(link.key());
      Keys.ends(link.key()).forEach(judged::remove);
    }
  }

  /**
   * Lists the disputes that these changes are part of. Without a preference, a prop in conflict
   * stops the merge by itself.
   */
  public void examine(List<RecordChange> changes, List<@Nullable ByteString> inTarget) {
    boolean prefers = sides.prefer() != MergeRequest.Side.NEITHER;
    Set<String> ends = new LinkedHashSet<>();
    Set<LinkOrigin> reaches = new LinkedHashSet<>();
    Set<String> keys = new LinkedHashSet<>();
    for (int i = 0; i < changes.size(); i++) {
      RecordChange link = changes.get(i);
      ByteString theirs = inTarget.get(i);
      List<LinkClaim> made = LinkClaim.lost(link.key(), link.after(), link.before());
      List<LinkClaim> givenUp = LinkClaim.lost(link.key(), link.before(), link.after());
      List<LinkClaim> moved =
          Stream.of(
                  made,
                  givenUp,
                  LinkClaim.lost(link.key(), theirs, link.after()),
                  LinkClaim.lost(link.key(), link.after(), theirs))
              .flatMap(List::stream)
              .toList();
      moved.stream().filter(LinkClaim::hasRow).map(LinkClaim::origin).forEach(reaches::add);
      boolean bothRemoved = givenUp.stream().anyMatch(claim -> !claim.holdsWith(theirs));
      // A limited merge may take a link without the removal of the one that it replaces.
      boolean added = !made.isEmpty() && (prefers || picks.isLimited());
      if (!moved.isEmpty()
          && (bothRemoved || added || prefers)
          && !Keys.entity(link.key()).equals(Keys.ROOT)) {
        ends.addAll(Keys.ends(link.key()).subList(0, prefers ? 2 : 1));
        keys.add(Keys.link(link.key()).getKey());
      }
    }
    reaches.forEach(this::judgeReach);
    judgeKeyedReaches(keys);
    ends.remove(Keys.ROOT);
    ends.removeAll(judged);
    // The verdict rests on all their props and links, and any change to those bears on the header.
    ends.forEach(id -> edits.keep(Keys.header(id)));
    sides.target().missing(ends).forEach(ends::remove);
    Lists.partition(List.copyOf(ends), ENTITIES_AT_ONCE).forEach(this::judge);
  }

  private void judgeReach(LinkOrigin reach) {
    List<ByteString> links = List.copyOf(junctions.contested(reach));
    if (links.isEmpty() || disputedReaches.containsKey(reach)) {
      return;
    }
    Set<ByteString> base = route(reach, links, sides.base().links(links));
    Set<ByteString> ours = route(reach, links, sides.source().values(links));
    Set<ByteString> theirs = route(reach, links, sides.target().values(links));
    if (isInDispute(base, ours, theirs)
        && disputedReaches.putIfAbsent(reach, List.of(base, ours, theirs)) == null) {
      Sets.symmetricDifference(ours, theirs).forEach(link -> disputed.put(link, reach));
      conflicts.route(reach, List.of(base, ours, theirs));
    }
  }

  private void judgeKeyedReaches(Set<String> keys) {
    keys.removeIf(key -> !Limits.fitsName(key));
    sides.source().missing(keys).forEach(keys::remove);
    keys.forEach(id -> edits.keep(Keys.header(id)));
    for (List<String> ids : Iterables.partition(keys, ENTITIES_AT_ONCE)) {
      new KeyedRoutes(sides).changedOnBothSides(ids).forEach(this::judgeKeyedReach);
    }
    for (String id : keys) {
      if (movedLinks.of(id) instanceof MovedLinks.Move move) {
        if (move.isCertain()) {
          judgeKeyedReach(id, move.claims());
        } else {
          perhapsMoved.put(id, routes(move.claims()));
        }
      }
    }
  }

  private static List<Set<ByteString>> routes(List<List<LinkClaim>> bySnapshot) {
    return bySnapshot.stream()
        .<Set<ByteString>>map(each -> new LinkedHashSet<>(keys(each)))
        .toList();
  }

  /** Links that all leave one junction are judged there, and those with tables by their origins. */
  private void judgeKeyedReach(String id, List<List<LinkClaim>> bySnapshot) {
    List<Set<ByteString>> routes = routes(bySnapshot);
    Set<ByteString> ours = routes.get(1);
    Set<ByteString> theirs = routes.get(2);
    List<LinkClaim> differing =
        Stream.concat(bySnapshot.get(1).stream(), bySnapshot.get(2).stream())
            .filter(claim -> ours.contains(claim.link()) != theirs.contains(claim.link()))
            .toList();
    LinkOrigin reach = LinkOrigin.newBuilder().setRow(id).build();
    if (!ours.isEmpty()
        && !theirs.isEmpty()
        && Set.copyOf(routes).size() == routes.size()
        && routes.stream().flatMap(Set::stream).map(Keys::entity).distinct().count() > 1
        && !differing.stream().allMatch(LinkClaim::hasTable)
        && isInDispute(routes.get(0), ours, theirs)
        && disputedReaches.putIfAbsent(reach, routes) == null) {
      differing.forEach(claim -> disputed.put(claim.link(), claim.origin()));
      conflicts.route(reach, routes);
    }
  }

  private boolean isInDispute(Set<ByteString> base, Set<ByteString> ours, Set<ByteString> theirs) {
    Set<ByteString> added = Sets.difference(ours, base);
    boolean leftOut =
        !added.isEmpty()
            && picks.linksLeftOut(Sets.difference(added, takenUnselected)).equals(added);
    return !leftOut && !ours.equals(theirs);
  }

  private static Set<ByteString> route(
      LinkOrigin reach, List<ByteString> links, List<@Nullable ByteString> values) {
    return IntStream.range(0, links.size())
        .filter(i -> new LinkClaim(links.get(i), reach).holdsWith(values.get(i)))
        .mapToObj(links::get)
        .collect(Collectors.toCollection(LinkedHashSet::new));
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
    try (WalkMemory held = memory.another()) {
      ListMultimap<String, Row> rows = linksThatMatter(ids, named, spans, held);
      Set<ByteString> behind = linksLeftOut(rows.values());
      for (int i = 0; i < ids.size(); i++) {
        String id = ids.get(i);
        judge(
            id,
            named.get(i),
            rows.get(id).stream().filter(row -> !behind.contains(row.link())).toList());
      }
    }
  }

  /**
   * Those whose far ends the props name, and those that may replace one that both sides gave up.
   */
  private ListMultimap<String, Row> linksThatMatter(
      List<String> ids, List<List<Naming>> props, List<Span> spans, WalkMemory held) {
    SetMultimap<String, String> named = LinkedHashMultimap.create();
    for (int i = 0; i < ids.size(); i++) {
      for (Naming prop : props.get(i)) {
        named.putAll(ids.get(i), Iterables.concat(prop.bySnapshot()));
      }
    }
    ListMultimap<String, Row> rows = ArrayListMultimap.create();
    SetMultimap<Span, String> vacated = LinkedHashMultimap.create();
    Map<String, Integer> seen = new HashMap<>();
    LinkSurvey survey = new LinkSurvey(sides);
    survey.forEach(
        spans,
        row -> {
          if (seen.merge(row.entity(), 1, Integer::sum) == LinkSurvey.LINKS_PER_PAGE) {
            // Its changes may fill many pages, and each would come to the same verdict.
            judged.add(row.entity());
          }
          if (named.containsEntry(row.entity(), farEnd(row.link(), row.entity()))) {
            rows.put(row.entity(), row.remembered(held));
          }
          if (isOutgoing(row) && row.isGivenUpByBoth()) {
            vacated.put(ofItsType(row), Keys.link(row.link()).getKey());
          }
        });
    survey.forEach(
        List.copyOf(vacated.keySet()),
        row -> {
          // One unchanged link is enough to show that a key is shared.
          if (row.isChanged() || vacated.remove(ofItsType(row), Keys.link(row.link()).getKey())) {
            rows.put(row.entity(), row.remembered(held));
          }
        });
    return rows;
  }

  private static boolean isOutgoing(Row row) {
    return Keys.entity(row.link()).equals(row.entity());
  }

  private static Span ofItsType(Row row) {
    return Spans.links(row.entity(), false, Keys.link(row.link()).getType());
  }

  /** What the merge does not bring is in no dispute. */
  private Set<ByteString> linksLeftOut(Collection<Row> rows) {
    return picks.linksLeftOut(
        rows.stream()
            .filter(row -> row.values().get(0) == null && row.values().get(2) == null)
            .map(Row::link)
            .filter(link -> !takenUnselected.contains(link))
            .collect(Collectors.toCollection(LinkedHashSet::new)));
  }

  /** The claims that follow a prop in conflict, and no other. */
  private Set<LinkClaim> following(
      String id, List<Naming> props, List<Map<ByteString, ByteString>> snapshots) {
    Set<LinkClaim> following = new HashSet<>();
    Set<LinkClaim> explained = new HashSet<>();
    for (Naming prop : props) {
      for (boolean outgoing : List.of(true, false)) {
        Predicate<LinkClaim> toNamed =
            claim ->
                !claim.hasRow()
                    && Keys.entity(claim.link()).equals(id) == outgoing
                    && prop.bySnapshot().stream()
                        .anyMatch(ids -> ids.contains(farEnd(claim.link(), id)))
                    && !farEnd(claim.link(), id).equals(id);
        List<List<LinkClaim>> claims =
            snapshots.stream()
                .map(links -> LinkClaim.on(links).stream().filter(toNamed).toList())
                .toList();
        (prop.inConflict() ? following : explained).addAll(followingByTable(id, prop, claims));
      }
    }
    return Sets.difference(following, explained);
  }

  /**
   * Other tables may lead to the same ends, so each is tried by itself. Links without a table may
   * be its older ones or a user's. Only a table that has changed its name needs all together.
   */
  private List<LinkClaim> followingByTable(String id, Naming prop, List<List<LinkClaim>> claims) {
    List<LinkClaim> all = new ArrayList<>();
    for (LinkOrigin table :
        claims.stream().flatMap(List::stream).map(LinkClaim::origin).distinct().toList()) {
      Predicate<LinkClaim> own = claim -> claim.origin().equals(table);
      List<LinkClaim> found = namedExactly(id, prop, claims, own.or(claim -> !claim.hasTable()));
      all.addAll(found.isEmpty() ? namedExactly(id, prop, claims, own) : found);
    }
    return all.isEmpty() ? namedExactly(id, prop, claims, _ -> true) : all;
  }

  /**
   * The candidates, if each snapshot has just those that the prop's value names there. An id that
   * is the entity's own, or nobody's, stands for no link. Nor does a row claim a user's link.
   */
  private List<LinkClaim> namedExactly(
      String id, Naming prop, List<List<LinkClaim>> bySnapshot, Predicate<LinkClaim> isCandidate) {
    Set<String> unlinked = new LinkedHashSet<>();
    Set<LinkClaim> candidates = new LinkedHashSet<>();
    for (int i = 0; i < bySnapshot.size(); i++) {
      Set<String> named = prop.bySnapshot().get(i);
      Set<String> linked = Sets.newHashSet(id);
      for (LinkClaim claim : bySnapshot.get(i)) {
        if (isCandidate.test(claim)) {
          if (!named.contains(farEnd(claim.link(), id))) {
            return List.of();
          }
          candidates.add(claim);
        }
        if (isCandidate.test(claim) || !claim.hasTable()) {
          linked.add(farEnd(claim.link(), id));
        }
      }
      unlinked.addAll(Sets.difference(named, linked));
    }
    if (candidates.isEmpty() || !noneExists(unlinked)) {
      return List.of();
    }
    var byName = Multimaps.index(keys(candidates), Reroutes::typeAndKey);
    Predicate<LinkClaim> recurs = claim -> byName.get(typeAndKey(claim.link())).size() > 1;
    return candidates.stream()
        .filter(claim -> !Keys.entity(claim.link()).equals(Keys.ROOT))
        .filter(claim -> candidates.size() == 1 || recurs.test(claim) || claim.hasTable())
        .toList();
  }

  private boolean noneExists(Set<String> ids) {
    List<String> possible = ids.stream().filter(Limits::fitsName).toList();
    return sides.base().missing(possible).size() == possible.size();
  }

  private void judge(String id, List<Naming> props, List<Row> rows) {
    var links = LinkSurvey.bySnapshot(rows);
    Set<LinkClaim> found = new LinkedHashSet<>(LinkClaim.lost(links.get(1), links.get(2)));
    found.addAll(LinkClaim.lost(links.get(2), links.get(1)));
    found.retainAll(following(id, props, links));
    Multimaps.index(Iterables.filter(rows, Reroutes::isOutgoing), Reroutes::ofItsType)
        .asMap()
        .values()
        .forEach(ofOneType -> judgeReplaced(LinkSurvey.bySnapshot(ofOneType), found));
    if (!found.isEmpty()) {
      judged.add(id);
      found.forEach(claim -> disputed.put(claim.link(), claim.origin()));
    }
  }

  /**
   * Adds the claims that replace one on both sides. Whatever else they may replace is in dispute
   * too, or a link could go together with its replacement.
   */
  private void judgeReplaced(List<Map<ByteString, ByteString>> links, Set<LinkClaim> found) {
    Replacements inSource = new Replacements(links.get(0), links.get(1), links.get(2));
    Replacements inTarget = new Replacements(links.get(0), links.get(2), links.get(1));
    Set<Group> done = new HashSet<>();
    for (LinkClaim gone : LinkClaim.lost(links.get(0), links.get(1))) {
      List<Group> ours = inSource.of(gone);
      List<Group> theirs = inTarget.of(gone);
      List<Group> both = Stream.concat(ours.stream(), theirs.stream()).toList();
      if (gone.holdsIn(links.get(2))
          || ours.isEmpty()
          || theirs.isEmpty()
          || both.stream().allMatch(group -> group.onlyOfReaches)) {
        continue;
      }
      List<Group> fresh = both.stream().filter(done::add).toList();
      List<LinkClaim> claims = new ArrayList<>();
      fresh.forEach(group -> claims.addAll(group.made));
      if (found.addAll(claims)) {
        fresh.forEach(group -> claims.addAll(group.givenUp));
        found.addAll(claims);
        claims.addFirst(gone);
        list(claims, links);
      }
    }
  }

  /** The first claim is the one that both sides have replaced. */
  private void list(List<LinkClaim> claims, List<Map<ByteString, ByteString>> snapshots) {
    if (listed.add(claims.getFirst().link())) {
      conflicts.route(
          snapshots.stream()
              .map(links -> keys(claims.stream().filter(claim -> claim.holdsIn(links)).toList()))
              .toList());
    }
  }

  private static List<ByteString> keys(Collection<LinkClaim> claims) {
    return claims.stream().map(LinkClaim::link).distinct().toList();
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

  static Stream<String> ids(Value value) {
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
  static String plain(String id) {
    return id.endsWith(".0") ? id.substring(0, id.length() - 2) : id;
  }

  private static List<String> typeAndKey(ByteString link) {
    var name = Keys.link(link);
    return List.of(name.getType(), name.getKey());
  }

  private static String farEnd(ByteString link, String id) {
    List<String> ends = Keys.ends(link);
    return plain(ends.getFirst().equals(id) ? ends.getLast() : ends.getFirst());
  }
}
