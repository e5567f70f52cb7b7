package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;
import static org.branchgraph.files.IdProps.canonical;
import static org.branchgraph.files.IdProps.ids;
import static org.branchgraph.files.IdProps.names;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.files.Column.Role;
import org.branchgraph.files.Fact.Tag;
import org.branchgraph.files.ImportOptions.Existing;

/**
 * A reach of a river table, as one end of its rows' links. It finds the stored links that its
 * earlier rows made, by the prop that names their far ends. Other tables may link the same ends.
 */
final class RiverEnd {
  private final Plan plan;
  private final Staging staging;
  final Sheet sheet;
  private final Entity reach;
  private final Role end;
  private final List<Object> namedBefore;

  /** Those that the earlier rows gave their links, if the reach has them as a prop. */
  private final Set<String> keysBefore;

  /** By far end, the stored links that the earlier rows may have made. */
  private final Map<String, Set<Link>> candidates = new HashMap<>();

  /** How many links it has passed on as its own. */
  private int passed;

  RiverEnd(Plan plan, Sheet sheet, Entity stored, Role end) {
    this.plan = plan;
    this.staging = plan.staging;
    this.sheet = sheet;
    this.reach = stored;
    this.end = end;
    keysBefore = ids(stored.props().get(sheet.propNaming(Role.KEY)));
    String prop = sheet.farEnd();
    Object named = stored.props().get(prop);
    namedBefore =
        named != null
            ? List.of(named)
            : stored.props().entrySet().stream()
                .filter(
                    at -> at.getKey().equalsIgnoreCase(prop) && !sheet.entities.covers(at.getKey()))
                .map(Map.Entry::getValue)
                .toList();
  }

  /** Whether it will say in {@link #settle} what becomes of the link. */
  boolean takes(Link link) {
    if (namedBefore.stream().noneMatch(prop -> names(prop, farEnd(link)))
        || !staging.mayBeOfRiver(link, sheet, reach)
        || !(keysBefore.isEmpty()
            ? looksImported(link)
                || (sheet.linkColumns.containsKey(Role.KEY) && !LinkKeys.attaches(link))
            : keysBefore.contains(canonical(link.key())))) {
      return false;
    }
    candidates.computeIfAbsent(farEnd(link), _ -> new LinkedHashSet<>()).add(link);
    return true;
  }

  /** Whether the reach's props name any stored link. */
  boolean knowsALink() {
    return candidates.values().stream().flatMap(Set::stream).anyMatch(link -> !isDoubtful(link));
  }

  private boolean looksImported(Link link) {
    return staging.isImported(link) || hasFormerKey(link);
  }

  /** Any key may be a keyed table's, but no row has this link's type now. */
  private boolean isDoubtful(Link link) {
    return keysBefore.isEmpty() && !looksImported(link);
  }

  /** Says that any imported link which no row lists may be one that the earlier rows made. */
  void doubt(Fact row) {
    plan.strays.doubt(row, "");
    keysBefore.forEach(key -> plan.strays.doubt(row, key));
  }

  /**
   * Passes on the links that the earlier rows made, and returns the others that it took. One that
   * may as well be another table's is left to the user's option.
   *
   * @param rows the links that the reach's rows have now
   */
  List<Link> settle(Fact row, List<Link> rows) {
    List<Link> others = new ArrayList<>();
    Existing existing = staging.options.existing;
    Set<List<String>> keyed =
        rows.stream()
            .filter(now -> !now.key().isEmpty())
            .map(now -> List.of(now.type(), now.key()))
            .collect(Collectors.toSet());
    candidates.forEach(
        (far, links) -> {
          List<Link> listed = rows.stream().filter(now -> farEnd(now).equals(far)).toList();
          Predicate<Link> unmarked =
              link ->
                  isDoubtful(link) && rows.stream().noneMatch(now -> now.key().equals(link.key()));
          if (listed.isEmpty() && links.stream().allMatch(unmarked)) {
            askAboutUnmarked(links.iterator().next(), row);
          }
          links.stream().filter(unmarked).forEach(others::add);
          links.removeIf(unmarked);
          boolean stands = links.stream().anyMatch(link -> types(listed).contains(link.type()));
          links.removeIf(link -> passIfCopied(link, row));
          Predicate<Link> moves = link -> keyed.contains(List.of(link.type(), link.key()));
          List<Link> possible =
              stands || links.stream().anyMatch(moves)
                  ? links.stream()
                      .filter(moves.or(link -> mayBeChannel(link, stands ? listed : rows)))
                      .toList()
                  : possibleAmong(links, !listed.isEmpty(), row);
          for (Link link : links) {
            boolean certain =
                stands
                    ? !keysBefore.isEmpty() && types(listed).contains(link.type())
                    : (possible.size() == 1 && !hasTwin(far)) || moves.test(link);
            if (!possible.contains(link) || (existing == Existing.ADD && (stands || !certain))) {
              others.add(link);
            } else if (certain || existing.replaces()) {
              // Beside a row of another type, it is changed into that row's link.
              passOwn(link, row, stands || listed.isEmpty() ? link : listed.getFirst());
            } else {
              staging.byEnds.add(Fact.of(link, Tag.AMBIGUOUS, row.file(), row.line(), -1));
            }
          }
        });
    boolean mayBePartial = existing == Existing.UPDATE || existing == Existing.ADD;
    long farEnds = rows.stream().map(this::farEnd).distinct().count();
    boolean fewer = passed > rows.size() || (passed > 0 && farEnds < candidates.size());
    if (mayBePartial && !rows.isEmpty() && fewer) {
      plan.refusals.offer(
          row,
          ("the reach %s has fewer rows than it has channels; give it a row for each, or import its"
                  + " rows without --update and --add to remove the other channels")
              .formatted(quote(reach.id())));
    }
    return others;
  }

  /** It may as well be a user's link, so no option removes it. */
  private void askAboutUnmarked(Link link, Fact row) {
    Existing existing = staging.options.existing;
    if (existing == Existing.ASK || existing == Existing.UPDATE) {
      plan.refusals.offer(
          row,
          ("a link of the type %s joins %s and %s, and nothing shows whether this row made it;"
                  + " remove it if so, or pass --replace or --add, which keep it")
              .formatted(quote(link.type()), quote(reach.id()), quote(farEnd(link))));
    }
  }

  private void passOwn(Link link, Fact row, Link beside) {
    passed++;
    staging.passOwn(link, row, beside);
  }

  /** Whether a number in the prop stands for another far end too, as 2.1 does for 2.10. */
  private boolean hasTwin(String far) {
    return Numerals.value(far) != null
        && namedBefore.stream().anyMatch(prop -> Held.of(prop) == Held.DOUBLES)
        && IdProps.spellings(Double.valueOf(canonical(far)))
            .anyMatch(other -> !other.equals(far) && candidates.containsKey(other));
  }

  /** Whether the table could have made this link too, beside one that a row still has. */
  private boolean mayBeChannel(Link link, List<Link> rows) {
    return types(rows).contains(link.type())
        ? !keysBefore.isEmpty() || sheet.allowsParallelLinks()
        : sheet.namesLinkTypes() && staging.linkTypes.contains(link.type());
  }

  /** The table may have had a column of keys then, which it lacks now. */
  private boolean hasFormerKey(Link link) {
    return ids(reach.props().get("key")).contains(canonical(link.key()));
  }

  /** No row has one of these links any more, though the earlier rows made at least one. */
  private List<Link> possibleAmong(Set<Link> links, boolean stillJoined, Fact row) {
    List<Link> makeable =
        links.stream()
            .filter(link -> sheet.allowsParallelLinks() || !LinkKeys.isParallel(link.key()))
            .toList();
    List<Link> known =
        makeable.stream().filter(link -> staging.linkTypes.contains(link.type())).toList();
    List<Link> possible = known.isEmpty() ? makeable : known;
    Existing existing = staging.options.existing;
    boolean retypes = sheet.namesLinkTypes() && stillJoined;
    if (existing == Existing.ADD && sheet.namesLinkTypes() && (retypes || known.isEmpty())) {
      return List.of();
    } else if (existing == Existing.ASK && retypes && possible.size() == 1) {
      Link link = possible.getFirst();
      plan.refusals.offer(
          row,
          ("a link of the type %s joins %s and %s already; pass --update if this row corrects its"
                  + " type, or --add to keep both")
              .formatted(quote(link.type()), quote(reach.id()), quote(farEnd(link))));
    } else if (known.isEmpty() && types(possible).size() > 1) {
      plan.refusals.offer(
          row,
          ("links of several types join %s and %s, and this row may correct any of them;"
                  + " remove the wrong one, or pass --add to keep them all")
              .formatted(quote(reach.id()), quote(farEnd(possible.getFirst()))));
    }
    return possible;
  }

  /**
   * Earlier releases copied a row's columns onto its link. Unless its key is their hash, such props
   * may as well be a user's, and count as copies only when one would go stale.
   */
  private boolean hasCopies(Link link, Entity row) {
    Stream<String> shared = link.props().keySet().stream().filter(sheet.entities::covers);
    if (staging.hasHashedKey(link)) {
      return shared.findAny().isPresent();
    }
    return staging.linkTypes.contains(link.type())
        && shared.anyMatch(
            name ->
                Objects.equals(link.props().get(name), reach.props().get(name))
                    && (row.props().containsKey(name) || staging.options.existing.replaces())
                    && !ids(reach.props().get(name)).equals(ids(row.props().get(name))));
  }

  private boolean passIfCopied(Link link, Fact row) {
    if (!hasCopies(link, row.entity())) {
      return false;
    }
    Map<String, Object> props = new LinkedHashMap<>(link.props());
    boolean all = staging.options.existing.replaces();
    props.replaceAll(
        (name, value) ->
            sheet.entities.covers(name) && (all || value.equals(reach.props().get(name)))
                ? null
                : value);
    passOwn(Edits.with(link, link.key(), props), row, link);
    return true;
  }

  private String farEnd(Link link) {
    return end == Role.SOURCE ? link.target() : link.source();
  }

  private static Set<String> types(List<Link> links) {
    return links.stream().map(Link::type).collect(Collectors.toSet());
  }
}
