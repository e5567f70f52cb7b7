package org.branchgraph.files.plan;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static org.branchgraph.files.values.BadValue.quote;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.PeekingIterator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.Edit;
import org.branchgraph.client.Link;
import org.branchgraph.client.Link.Origin;
import org.branchgraph.files.ImportOptions.Existing;
import org.branchgraph.files.read.Kind;
import org.branchgraph.files.rows.LinkKeys;
import org.branchgraph.files.rows.LinkTable;
import org.branchgraph.files.rows.RowRules;
import org.branchgraph.files.rows.Sheet;
import org.branchgraph.files.rows.Staging;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.scratch.Fact.Tag;
import org.branchgraph.files.values.Held;
import org.jspecify.annotations.Nullable;

/**
 * Pairs one range of the files' links with those on the branch, and plans their edits. A row with a
 * key means the link with that key. A row without one means the link of its type between its ends,
 * whatever key and props that has.
 *
 * <p>A link stores the tables that list it, and goes when the last of them gives it up. One that
 * stores none may be a user's or an earlier release's. It stays so when a row lists it, since that
 * does not show that nobody else needs it, and goes only when the user names it.
 */
final class LinkPlanner {

  /** A row's link, with the origins of all the rows that are the same link. */
  private record Listed(Fact fact, Link link, Set<Origin> origins) {}

  /** A link on the branch, with all that has been said of it. */
  private static final class Stored {
    Link link;

    /** Whether it has lost props that were copies of its entity's. */
    boolean trimmed;

    /** For each of its fates, the fact that gives it; a reach's if there is one. */
    final Map<Tag, Fact> fates = new EnumMap<>(Tag.class);

    /** The origins that it loses unless a row lists it. */
    final Set<Origin> released = new HashSet<>();

    /** Says that it is another table's, which the files may correct under a new name. */
    @Nullable Fact ifRenamed;

    Stored(Link link) {
      this.link = link;
    }

    List<Origin> remaining() {
      return link.origins().stream().filter(origin -> !released.contains(origin)).toList();
    }

    boolean isGivenUpByAll() {
      return !released.isEmpty() && remaining().isEmpty();
    }
  }

  private final Plan plan;
  private final Staging staging;
  private final Existing existing;

  // Between the present ends: the stored links that no row has claimed yet, and the keys in use.
  private final Map<String, Stored> unclaimed = new TreeMap<>(LinkKeys.ORDER);
  private final Set<String> keys = new HashSet<>();
  private final Map<String, Fact> named = new HashMap<>();
  private int parallels;

  // Of the last source with stored links that its rows list: how many those are.
  private String listedSource = "";
  private int listedLinks;

  // Of the present source and type: the first new link, and one that it may correct.
  private @Nullable Fact added;
  private @Nullable Link doubtful;
  private boolean removedAny;
  private @Nullable Fact corrected;
  private @Nullable Link unlisted;
  private final List<Fact> rivalsIfRenamed = new ArrayList<>();

  LinkPlanner(Plan plan) {
    this.plan = plan;
    this.staging = plan.staging;
    this.existing = staging.options.existing;
  }

  void run(PeekingIterator<Fact> facts) {
    while (facts.hasNext()) {
      String ends = facts.peek().name();
      List<Listed> rows = new ArrayList<>();
      Link link;
      do {
        link = take(facts.next(), rows);
      } while (facts.hasNext() && facts.peek().name().equals(ends));
      pair(rows);
      unclaimed.values().forEach(this::planUnlisted);
      named.values().forEach(plan.linksInDoubt::addUnmatched);
      named.clear();
      unclaimed.clear();
      keys.clear();
      parallels = 0;
      String sourceAndType = ends.substring(0, ends.length() - link.target().length());
      if (!facts.hasNext() || !facts.peek().name().startsWith(sourceAndType)) {
        findRivals();
      }
    }
  }

  private Link take(Fact fact, List<Listed> rows) {
    org.branchgraph.api.Link encoded = fact.link();
    Link link = Link.of(encoded);
    if (fact.tag() == Tag.NAMED) {
      named.putIfAbsent(link.key(), fact);
    } else if (fact.number() < 0) {
      keys.add(link.key());
      Stored old = unclaimed.computeIfAbsent(link.key(), _ -> new Stored(link));
      if (link.props().size() < encoded.getPropsCount()) {
        old.link = link;
        old.trimmed = true;
      }
      boolean isQuestion = fact.tag() == Tag.FOREIGN || fact.tag() == Tag.RIVAL;
      if (isQuestion && staging.table(fact).needsRenameToOwn(link)) {
        old.ifRenamed = fact;
      } else if (!(isQuestion && staging.table(fact).isKnownApartFrom(link))) {
        old.fates.merge(fact.tag(), fact, (one, other) -> one.reach().isEmpty() ? other : one);
      }
      if (fact.tag() == Tag.OWN || fact.tag() == Tag.UNLISTED) {
        old.released.addAll(staging.table(fact).originsIn(link, fact.reach()));
      }
    } else if (SlotPlanner.isSlot(link) && !Chunks.isChunk(link.source())) {
      SlotPlanner.addLink(plan, fact, link);
    } else if (plan.outline.isLinkKept(fact.number())) {
      if (!SlotPlanner.isSlot(link)
          && (Chunks.isChunk(link.source()) || Chunks.isChunk(link.target()))) {
        plan.refusals.offer(fact, "only its file or store may link a chunk; remove this row");
      }
      rows.add(new Listed(fact, link, new HashSet<>(link.origins())));
    } else {
      plan.skipped.increment();
      if (SlotPlanner.isSlot(link) && plan.outline.isSourceKept(fact.number())) {
        plan.refusals.offer(fact, "a file or store would lack this chunk; give that a row too");
      }
    }
    return link;
  }

  private void pair(List<Listed> rows) {
    List<Listed> open = new ArrayList<>();
    for (Listed row : distinct(rows)) {
      plan.links.increment();
      plan.listedRows.addLink(row.link);
      Stored old = row.fact.tag() == Tag.KEYLESS ? null : unclaimed.remove(row.link.key());
      if (old != null) {
        planUpdate(row, old);
      } else {
        open.add(row);
      }
      keys.add(row.link.key());
    }
    if (!unclaimed.isEmpty()) {
      open = matchKeyless(open);
      open = rekeyOwn(open);
      open =
          match(
              open,
              row -> row.fact.tag() == Tag.KEYED && row.fact.reach().isEmpty(),
              this::mayGetAnyKey,
              true);
    }
    open.forEach(this::planNew);
  }

  /**
   * Equal rows of a table of links are parallel links. A reach's repeated row is the same reach.
   */
  private List<Listed> distinct(List<Listed> rows) {
    List<Listed> distinct = new ArrayList<>();
    Map<Object, Listed> seen = new HashMap<>();
    for (Listed row : rows) {
      Link link = row.link;
      boolean keyless = row.fact.tag() == Tag.KEYLESS;
      boolean once = !keyless || staging.sheet(row.fact).isRiver();
      Listed earlier = once ? seen.putIfAbsent(keyless ? link.props() : link.key(), row) : null;
      if (earlier == null) {
        distinct.add(row);
      } else if (earlier.link.props().equals(link.props())) {
        earlier.origins.addAll(row.origins);
      } else {
        plan.refusals.offer(
            row.fact,
            "an earlier row has the same link with the key %s and other props; change a key"
                .formatted(quote(link.key())));
      }
    }
    return distinct;
  }

  /** A row prefers its table's links to other imported ones, and those to a user's. */
  private List<Listed> matchKeyless(List<Listed> rows) {
    Predicate<Listed> keyless = row -> row.fact.tag() == Tag.KEYLESS;
    List<LinkTable> tables =
        rows.stream().filter(keyless).map(row -> staging.table(row.fact)).distinct().toList();
    List<Listed> open = rows;
    for (boolean corrects : List.of(false, true)) {
      for (LinkTable table : tables) {
        open =
            match(
                open,
                keyless.and(row -> staging.table(row.fact).equals(table)),
                old -> !table.originsIn(old.link, "").isEmpty(),
                corrects);
      }
      open = match(open, keyless, old -> staging.hasMadeKey(old.link), corrects);
    }
    return match(open, keyless, old -> !LinkKeys.attaches(old.link), true);
  }

  /**
   * Gives reaches between junctions their links that have other keys. Returns the rows that got
   * none.
   */
  private List<Listed> rekeyOwn(List<Listed> rows) {
    Multimap<Origin, Stored> byOrigin = ArrayListMultimap.create();
    unclaimed.values().stream()
        .filter(Stored::isGivenUpByAll)
        .forEach(old -> old.released.forEach(origin -> byOrigin.put(origin, old)));
    List<Listed> left = new ArrayList<>();
    for (Listed row : rows) {
      if (row.fact.reach().isEmpty()
          || !claim(row, new ArrayDeque<>(byOrigin.get(row.link.origins().getFirst())))) {
        left.add(row);
      }
    }
    return left;
  }

  /** A table that has gained a column of keys renames the links that it would remove otherwise. */
  private boolean mayGetAnyKey(Stored old) {
    return old.isGivenUpByAll() && staging.hasMadeKey(old.link);
  }

  /**
   * Gives some of the rows some of the unclaimed links: first those that agree with them, so that
   * the order of parallel rows does not matter. Returns the rows that got none.
   *
   * @param corrects whether the rest then pair up in order
   */
  private List<Listed> match(
      List<Listed> rows, Predicate<Listed> takers, Predicate<Stored> wanted, boolean corrects) {
    if (rows.isEmpty() || unclaimed.isEmpty()) {
      return rows;
    }
    List<Stored> links = unclaimed.values().stream().filter(wanted).toList();
    Map<Set<String>, Map<Object, Deque<Stored>>> byColumns = new HashMap<>();
    List<Listed> disagreeing = new ArrayList<>();
    List<Listed> fullestFirst = new ArrayList<>();
    List<Listed> left = new ArrayList<>();
    rows.forEach(row -> (takers.test(row) ? fullestFirst : left).add(row));
    fullestFirst.sort(Comparator.comparingInt(row -> -row.link.props().size()));
    for (Listed row : fullestFirst) {
      Set<String> columns = row.link.props().keySet();
      var byValues =
          byColumns.computeIfAbsent(
              columns,
              _ ->
                  links.stream()
                      .collect(
                          groupingBy(
                              old -> values(old.link, columns), toCollection(ArrayDeque::new))));
      if (!claim(row, byValues.getOrDefault(values(row.link, columns), new ArrayDeque<>()))) {
        disagreeing.add(row);
      }
    }
    disagreeing.sort(Comparator.comparing(Listed::fact, Fact.IN_FILE_ORDER));
    Deque<Stored> rest = new ArrayDeque<>(links);
    for (Listed row : disagreeing) {
      boolean adds = existing == Existing.ADD && staging.sheet(row.fact).file.kind() == Kind.LINKS;
      if (!corrects || adds || !claim(row, rest)) {
        left.add(row);
      }
    }
    return left;
  }

  private boolean claim(Listed row, Deque<Stored> links) {
    for (Stored old; (old = links.poll()) != null; ) {
      if (unclaimed.remove(old.link.key()) != null) {
        planUpdate(row, old);
        return true;
      }
    }
    return false;
  }

  /** Equal for 1 and 1.0. */
  private static Object values(Link link, Set<String> columns) {
    return Map.copyOf(
        Maps.transformValues(Maps.filterKeys(link.props(), columns::contains), Held.INTEGERS::fit));
  }

  private void planUpdate(Listed row, Stored old) {
    plan.overlaps = true;
    old.link
        .origins()
        .forEach(origin -> staging.table(row.fact).repeatedTables.add(origin.table()));
    Sheet sheet = staging.sheet(row.fact);
    Map<String, Object> before = old.link.props();
    plan.checkNulls(row.fact, sheet.links, before);
    Predicate<String> cleared = name -> existing.replaces() && sheet.links.covers(name);
    Map<String, Object> props =
        Edits.updated(before, row.link.props(), sheet.links::isOpen, cleared);
    boolean keyless = row.fact.tag() == Tag.KEYLESS;
    if (keyless
        && existing == Existing.ASK
        && sheet.file.kind() == Kind.LINKS
        && !props.entrySet().containsAll(before.entrySet())) {
      plan.refusals.offer(row.fact, mayCorrect(old.link));
    }
    boolean changes = old.trimmed || !props.equals(before);
    if (changes) {
      plan.checkSize(row.fact, before, props);
      corrected = row.fact;
    } else {
      plan.restates = true;
    }
    String key = keyless ? old.link.key() : row.link.key();
    if (keyless && changes && staging.hasHashedKey(old.link)) {
      key = freeKey(); // A hash of other props would no longer show that it may be imported.
    }
    Set<Origin> origins = new HashSet<>(old.remaining());
    if (!old.link.origins().isEmpty() || staging.options.adopt) {
      origins.addAll(row.origins);
    }
    Edit link = write(row, Edits.with(row.link, key, props), origins);
    if (existing.replaces() && key.equals(old.link.key())) {
      noteListed(old.link);
    }
    if (!key.equals(old.link.key())) {
      plan.addForRow(row.fact, row.link, plan.linkChanges, Edits.unlink(old.link), link);
    } else if (changes || !origins.equals(Set.copyOf(old.link.origins()))) {
      plan.addForRow(row.fact, row.link, plan.linkChanges, link);
    }
  }

  private void noteListed(Link link) {
    listedLinks = link.source().equals(listedSource) ? listedLinks + 1 : 1;
    listedSource = link.source();
    plan.premises.noteListed(link, listedLinks);
  }

  private Edit write(Listed row, Link link, Set<Origin> origins) {
    Link written = Edits.withOrigins(link, origins);
    RowRules.tooManyOrigins(written).ifPresent(cause -> plan.refusals.offer(row.fact, cause));
    return Edits.link(written);
  }

  private void planNew(Listed row) {
    Link link = row.link;
    plan.checkSize(row.fact, Map.of(), link.props());
    if (row.fact.tag() == Tag.KEYLESS) {
      link = Edits.with(link, freeKey(), link.props());
    }
    plan.addForRow(row.fact, link, plan.newLinks, write(row, link, row.origins));
    if (!staging.sheet(row.fact).isRiver()) {
      added = added == null ? row.fact : Comparators.min(added, row.fact, Fact.IN_FILE_ORDER);
      if (row.fact.tag() == Tag.KEYED) {
        plan.movedKeys.addNew(row.fact, link);
      }
    }
  }

  private void planUnlisted(Stored old) {
    Link link = old.link;
    Fact release = old.fates.getOrDefault(Tag.OWN, old.fates.get(Tag.UNLISTED));
    Fact doubt =
        release == null ? doubtAbout(old) : mayBeHeldByEarlierName(old, release) ? release : null;
    if (old.fates.containsKey(Tag.GOES)) {
      remove(requireNonNull(old.fates.get(Tag.GOES)), link);
    } else if (release != null && old.isGivenUpByAll()) {
      unlisted = release.tag() == Tag.UNLISTED ? link : unlisted;
      remove(release, link);
    } else if (doubt != null && named.containsKey(link.key())) {
      remove(doubt, link);
    } else if (release == null && old.ifRenamed != null && named.containsKey(link.key())) {
      remove(old.ifRenamed, link);
    } else if (doubt != null && !staging.options.decidesDoubts()) {
      plan.linksInDoubt.add(doubt, link);
    } else if (old.fates.containsKey(Tag.BLOCKS)) {
      throw staging.error(
          "%s is no longer in the files, but %s still links to it; remove that link first"
              .formatted(quote(link.target()), quote(link.source())));
    } else if (release != null) {
      planForStored(release, link, Edits.link(Edits.withOrigins(link, old.remaining())));
      plan.shared.offer(
          release,
          "that %s, for %s".formatted(ends(link), quote(old.remaining().getFirst().table())));
    } else if (doubt != null) {
      plan.linksInDoubt.add(doubt, link);
    } else if (old.fates.containsKey(Tag.RIVAL)) {
      noteRival(requireNonNull(old.fates.get(Tag.RIVAL)), link);
    } else if (old.ifRenamed != null && !staging.table(old.ifRenamed).hasStoredLinks) {
      if (old.ifRenamed.tag() == Tag.RIVAL) {
        rivalsIfRenamed.add(old.ifRenamed);
      } else {
        plan.linksInDoubt.addIfRenamed(old.ifRenamed);
      }
    }
  }

  /** A table whose name has changed lists its links under two names, as two tables would. */
  private boolean mayBeHeldByEarlierName(Stored old, Fact release) {
    return old.remaining().stream()
        .map(Origin::table)
        .allMatch(
            name ->
                staging.table(release).mayHaveBeenNamed(name)
                    && staging.tables.stream().noneMatch(table -> table.name.equals(name)));
  }

  private @Nullable Fact doubtAbout(Stored old) {
    return old.fates.values().stream()
        .filter(
            fact ->
                switch (fact.tag()) {
                  case IN_DOUBT, FOREIGN -> true;
                  case IN_DOUBT_IF_LINK_IS_LOST -> staging.table(fact).hasLostLink;
                  default -> false;
                })
        .findFirst()
        .orElse(null);
  }

  private void remove(Fact fate, Link link) {
    planForStored(fate, link, Edits.unlink(link));
    plan.removed.add(LinkKeys.attaches(link) ? 0 : 1);
    named.remove(link.key());
    removedAny = true;
  }

  private void planForStored(Fact fate, Link link, Edit edit) {
    if (fate.reach().isEmpty()) {
      plan.linkRemovals.add(Fact.of(Fact.place(link), edit));
    } else {
      plan.reachChanges.add(Fact.ofReach(fate.reach(), edit));
    }
  }

  private void noteRival(Fact fate, Link link) {
    boolean made = staging.hasMadeKey(link);
    boolean mayBeMade = made || (Staging.lacksOrigin(link) && LinkKeys.mayBeMade(link.key()));
    if (mayBeMade) {
      plan.unlisted.offer(fate, "that " + ends(link));
    }
    if (doubtful == null && (mayBeMade || link.key().isEmpty())) {
      doubtful = link;
    }
    if (!made && !link.key().isEmpty()) {
      plan.movedKeys.addStored(link);
    }
  }

  private void findRivals() {
    if (doubtful != null && added != null && !removedAny) {
      plan.rivals.offer(added, mayCorrect(doubtful));
    }
    if (corrected != null && unlisted != null && added == null) {
      plan.partial.offer(
          corrected,
          ("the files have only rows that changed, so the link %s may be left out because it is right;"
                  + " pass --update to keep it, or list the unchanged links too")
              .formatted(ends(unlisted)));
    }
    if (added != null) {
      rivalsIfRenamed.forEach(plan.linksInDoubt::addIfRenamed);
    }
    rivalsIfRenamed.clear();
    corrected = null;
    unlisted = null;
    added = null;
    doubtful = null;
    removedAny = false;
  }

  private String freeKey() {
    String key;
    do {
      key = LinkKeys.counted(parallels++);
    } while (keys.contains(key));
    return key;
  }

  static String mayCorrect(Link old) {
    return ("this link may correct the link %s that is on the branch, or be another;"
            + " pass --replace if the files have all of that source's links, --update to change only those that they list, or --add to keep both")
        .formatted(ends(old));
  }

  static String ends(Link link) {
    return "from %s to %s".formatted(quote(link.source()), quote(link.target()));
  }
}
