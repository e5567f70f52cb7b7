package org.branchgraph.files;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static org.branchgraph.files.BadValue.quote;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.PeekingIterator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.branchgraph.api.Edit;
import org.branchgraph.client.Link;
import org.branchgraph.files.Fact.Tag;
import org.branchgraph.files.ImportOptions.Existing;
import org.jspecify.annotations.Nullable;

/**
 * Pairs one range of the files' links with those on the branch, and plans their edits. A row with a
 * key means the link with that key. A row without one means the link of its type between its ends,
 * whatever key and props that has.
 */
final class LinkPlanner {
  /** Of one source's links, how many are remembered to find a key whose target has changed. */
  private static final int KEYS_MAX = 10_000;

  private record Listed(Fact fact, Link link) {}

  /** A link on the branch. It is trimmed if it has lost props that were copies of its entity's. */
  private record Stored(Fact fact, Link link, boolean trimmed) {}

  private final Plan plan;
  private final Staging staging;
  private final Existing existing;

  // Between the present ends: the stored links that no row has claimed yet, and the keys in use.
  private final Map<String, Stored> unclaimed = new TreeMap<>(LinkKeys.ORDER);
  private final Set<String> keys = new HashSet<>();
  private final Map<List<String>, Fact> strays = new LinkedHashMap<>(); // By key and reach.
  private int parallels;

  // Of the present source and type, by key: the new links, and those that they may correct.
  private final Map<String, Fact> added = new LinkedHashMap<>();
  private final Map<String, Link> doubtful = new LinkedHashMap<>();
  private boolean removedAny;
  private @Nullable Fact corrected;
  private @Nullable Link unlisted;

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
      unclaimed.values().forEach(old -> planUnlisted(old, !rows.isEmpty()));
      strays.values().stream().filter(this::stays).forEach(plan.strays::note);
      strays.clear();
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
    if (fact.number() < 0) {
      if (fact.tag() == Tag.STRAY || fact.tag() == Tag.FAR_STRAY) {
        strays.merge(
            List.of(link.key(), staging.reachOf(fact, link)),
            fact,
            BinaryOperator.maxBy(Comparator.comparing(Fact::tag)));
      }
      keys.add(link.key());
      unclaimed.merge(
          link.key(),
          new Stored(fact, link, link.props().size() < encoded.getPropsCount()),
          (a, b) -> a.trimmed || (!b.trimmed && a.fact.tag().compareTo(b.fact.tag()) > 0) ? a : b);
    } else if (plan.outline.isLinkKept(fact.number())) {
      rows.add(new Listed(fact, link));
    } else {
      plan.skipped.increment();
    }
    return link;
  }

  private boolean stays(Fact stored) {
    Stored old = unclaimed.get(stored.link().getKey());
    return old != null && old.fact.tag().compareTo(Tag.DOUBTFUL) <= 0;
  }

  private void pair(List<Listed> rows) {
    List<Listed> open = new ArrayList<>();
    Map<Object, Link> seen = new HashMap<>();
    for (Listed row : rows) {
      Link link = row.link;
      boolean keyless = row.fact.tag() == Tag.KEYLESS;
      // Equal rows of a table of links are parallel links. A reach's repeated row is the same
      // reach.
      boolean once = !keyless || staging.sheet(row.fact).isRiver();
      Link earlier = once ? seen.putIfAbsent(keyless ? link.props() : link.key(), link) : null;
      if (earlier == null) {
        plan.links.increment();
        Stored old = keyless ? null : unclaimed.remove(link.key());
        if (old != null) {
          checkKey(row, old);
          planUpdate(row, old);
        } else {
          open.add(row);
        }
        keys.add(link.key());
      } else if (!earlier.equals(link)) {
        plan.refusals.offer(
            row.fact,
            "an earlier row has the same link with the key %s and other props; change a key"
                .formatted(quote(link.key())));
      }
    }
    if (!unclaimed.isEmpty()) {
      open = adoptOwn(open);
      open = adopt(open, true, old -> staging.hasMadeKey(old.link));
      open = adopt(open, true, old -> !LinkKeys.attaches(old.link));
      open = adopt(open, false, this::mayGetAnyKey);
    }
    open.forEach(this::planNew);
  }

  /** The id of the reach 0 is also the key of other tables' links. */
  private void checkKey(Listed row, Stored old) {
    if (row.fact.tag() == Tag.KEYED_BY_ID
        && LinkKeys.isCounted(old.link.key())
        && !old.fact.reach().equals(row.fact.reach())
        && !existing.replaces()) {
      plan.refusals.offer(
          row.fact,
          ("the link %s with the key %s is on the branch, and may be another table's;"
                  + " pass --replace if it is this reach's, or give the table a column 'key'")
              .formatted(ends(old.link), quote(old.link.key())));
    }
  }

  /**
   * Gives reaches between junctions their links that have other keys. Returns the rows that got
   * none.
   */
  private List<Listed> adoptOwn(List<Listed> rows) {
    List<Listed> reaches = rows.stream().filter(row -> !row.fact.reach().isEmpty()).toList();
    if (reaches.isEmpty()) {
      return rows;
    }
    Multimap<String, Stored> byReach = ArrayListMultimap.create();
    for (Stored old : unclaimed.values()) {
      String copy = staging.copiedReach(old.link, staging.sheet(reaches.getFirst().fact));
      if (!old.fact.reach().isEmpty()) {
        byReach.put(old.fact.reach(), old);
      } else if (copy != null && existing != Existing.ADD) {
        byReach.put(copy, old);
      }
    }
    List<Listed> left = new ArrayList<>();
    for (Listed row : rows) {
      if (!claim(row, new ArrayDeque<>(byReach.get(row.fact.reach())))) {
        left.add(row);
      }
    }
    return left;
  }

  /** Another's link is renamed only if it would be removed otherwise. */
  private boolean mayGetAnyKey(Stored old) {
    return existing.replaces()
        && old.fact.tag().compareTo(Tag.UNLISTED) >= 0
        && old.fact.reach().isEmpty()
        && staging.hasMadeKey(old.link);
  }

  /**
   * Gives the rows without keys, or those with keys, some of the unclaimed links: first those that
   * agree with them, so that the order of parallel rows does not matter, and then the rest in
   * order. Returns the rows that got none.
   */
  private List<Listed> adopt(List<Listed> rows, boolean keyless, Predicate<Stored> wanted) {
    List<Stored> links = unclaimed.values().stream().filter(wanted).toList();
    Map<Set<String>, Map<Object, Deque<Stored>>> byColumns = new HashMap<>();
    List<Listed> disagreeing = new ArrayList<>();
    List<Listed> fullestFirst = new ArrayList<>();
    List<Listed> left = new ArrayList<>();
    rows.forEach(
        row -> ((row.fact.tag() == Tag.KEYLESS) == keyless ? fullestFirst : left).add(row));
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
      if (adds || !claim(row, rest)) {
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
    Sheet sheet = staging.sheet(row.fact);
    Map<String, Object> before = old.link.props();
    plan.checkNulls(row.fact, sheet.links, before);
    // Under another key, it is an earlier release's link, with copies of the entity's props.
    boolean copied =
        sheet.joinsOthers()
            && !row.link.key().equals(old.link.key())
            && staging.hasMadeKey(old.link);
    Predicate<String> cleared =
        name ->
            (existing.replaces() && sheet.links.covers(name))
                || (copied && sheet.entities.covers(name));
    Map<String, Object> props =
        Edits.updated(before, row.link.props(), sheet.links::isOpen, cleared);
    boolean keyless = row.fact.tag() == Tag.KEYLESS;
    if (keyless
        && existing == Existing.ASK
        && sheet.file.kind() == Kind.LINKS
        && !props.entrySet().containsAll(before.entrySet())) {
      plan.refusals.offer(row.fact, mayCorrect(old.link));
    }
    boolean retyped = !row.link.type().equals(old.link.type());
    boolean changes = old.trimmed || retyped || !props.equals(before);
    if (changes) {
      plan.checkSize(row.fact, before, props);
      corrected = row.fact;
    } else {
      plan.restates = true;
    }
    String key = keyless ? old.link.key() : row.link.key();
    if (keyless && changes && !LinkKeys.isCounted(key) && staging.hasMadeKey(old.link)) {
      key = freeKey(); // A hash of other props would no longer show that it was imported.
    }
    Edit link = Edits.link(Edits.with(row.link, key, props));
    if (retyped || !key.equals(old.link.key())) {
      plan.addForRow(row.fact, row.link, plan.linkChanges, Edits.unlink(old.link), link);
    } else if (changes) {
      plan.addForRow(row.fact, row.link, plan.linkChanges, link);
    }
  }

  private void planNew(Listed row) {
    Link link = row.link;
    plan.checkSize(row.fact, Map.of(), link.props());
    if (row.fact.tag() == Tag.KEYLESS) {
      link = Edits.with(link, freeKey(), link.props());
    }
    plan.addForRow(row.fact, link, plan.newLinks, Edits.link(link));
    plan.strays.note(row.fact);
    if (added.size() < KEYS_MAX) {
      added.merge(
          row.fact.tag() == Tag.KEYED ? link.key() : "",
          row.fact,
          BinaryOperator.minBy(Fact.IN_FILE_ORDER));
    }
  }

  private void planUnlisted(Stored old, boolean stillJoined) {
    Link link = old.link;
    switch (old.fact.tag()) {
      case OWN -> {
        plan.releases.add(old.fact, link, stillJoined);
        plan.strays.note(old.fact);
        removedAny = true;
      }
      case GOES, UNLISTED -> {
        unlisted = old.fact.tag() == Tag.UNLISTED ? link : unlisted;
        plan.linkChanges.add(Fact.of(Fact.place(link), Edits.unlink(link)));
        plan.removed.add(LinkKeys.attaches(link) ? 0 : 1);
        removedAny = true;
      }
      case BLOCKS ->
          throw staging.error(
              "%s is no longer in the files, but %s still links to it; remove that link first"
                  .formatted(quote(link.target()), quote(link.source())));
      case AMBIGUOUS -> plan.refusals.offer(old.fact, Strays.cause(link));
      case DOUBTFUL -> {
        boolean made = staging.hasMadeKey(link);
        if (made) {
          plan.unlisted.offer(old.fact, "that " + ends(link));
        }
        if (doubtful.size() < KEYS_MAX) {
          doubtful.putIfAbsent(made ? "" : link.key(), link);
        }
      }
      default -> {}
    }
  }

  /** A river's row that has replaced its own link corrects no other. */
  private void findRivals() {
    doubtful.forEach(
        (key, old) -> {
          if (!key.isEmpty() && added.containsKey(key)) {
            plan.refusals.offer(requireNonNull(added.get(key)), mayCorrect(old));
          } else if (key.isEmpty() && !removedAny) {
            added.values().forEach(row -> plan.rivals.offer(row, mayCorrect(old)));
          }
        });
    if (corrected != null && unlisted != null && added.isEmpty()) {
      plan.partial.offer(
          corrected,
          ("the files have only rows that changed, so the link %s may be left out because it is right;"
                  + " pass --update to keep it, or list the unchanged links too")
              .formatted(ends(unlisted)));
    }
    corrected = null;
    unlisted = null;
    added.clear();
    doubtful.clear();
    removedAny = false;
  }

  private String freeKey() {
    String key;
    do {
      key = LinkKeys.counted(parallels++);
    } while (keys.contains(key));
    return key;
  }

  private static String mayCorrect(Link old) {
    return ("this link may correct the link %s that is on the branch, or be another;"
            + " pass --replace if the files have all of that source's links, --update to change only those that they list, or --add to keep both")
        .formatted(ends(old));
  }

  static String ends(Link link) {
    return "from %s to %s".formatted(quote(link.source()), quote(link.target()));
  }
}
