package org.branchgraph.files;

import static java.util.Objects.requireNonNullElse;
import static org.branchgraph.files.BadValue.quote;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.files.Column.Role;
import org.branchgraph.files.Fact.Tag;
import org.branchgraph.files.ImportOptions.Existing;
import org.jspecify.annotations.Nullable;

/**
 * A reach of a river table, as one end of its rows' links. It finds the stored links that its
 * earlier rows made, by the prop that names their far ends. Other tables may link the same ends.
 */
final class RiverEnd {
  private final Plan plan;
  private final Staging staging;
  private final Sheet sheet;
  private final Entity reach;
  private final Role end;
  private final Set<String> namedBefore;

  /** By far end, the stored links that the earlier rows may have made. */
  private final Map<String, Set<Link>> candidates = new HashMap<>();

  RiverEnd(Plan plan, Sheet sheet, Entity stored, Role end) {
    this.plan = plan;
    this.staging = plan.staging;
    this.sheet = sheet;
    this.reach = stored;
    this.end = end;
    String prop = sheet.farEnd();
    namedBefore =
        stored.props().containsKey(prop)
            ? ids(stored.props().get(prop))
            : stored.props().keySet().stream()
                .filter(name -> name.equalsIgnoreCase(prop) && !sheet.entities.covers(name))
                .flatMap(name -> ids(stored.props().get(name)).stream())
                .collect(Collectors.toSet());
  }

  /** Whether it will say in {@link #settle} what becomes of the link. */
  boolean takes(Link link) {
    if (!namedBefore.contains(canonical(farEnd(link)))
        || !staging.mayBeOfRiver(link, sheet, reach)
        || !staging.isImported(link)) {
      return false;
    }
    candidates.computeIfAbsent(farEnd(link), _ -> new LinkedHashSet<>()).add(link);
    return true;
  }

  /** Whether a row cannot be trusted to have found its earlier link, if this one is left over. */
  boolean mayOverlook(Link link) {
    return sheet.farEnd().isEmpty()
        || (!namedBefore.isEmpty() && !namedBefore.contains(canonical(farEnd(link))));
  }

  /**
   * Passes on the links that the earlier rows made, and returns the others that it took.
   *
   * @param rows the links that the reach's rows have now
   */
  List<Link> settle(Fact firstRow, List<Link> rows) {
    List<Link> others = new ArrayList<>();
    candidates.forEach(
        (far, links) -> {
          List<Link> listed = rows.stream().filter(row -> farEnd(row).equals(far)).toList();
          boolean stands = links.stream().anyMatch(link -> types(listed).contains(link.type()));
          links.removeIf(link -> passIfCopied(link, firstRow.entity()));
          List<Link> own = stands ? List.of() : ownAmong(links, firstRow);
          for (Link link : own) {
            // Beside a row of another type, it is changed into that row's link.
            staging.pass(link, Tag.GOES, listed.isEmpty() ? link : listed.getFirst());
          }
          links.stream().filter(link -> !own.contains(link)).forEach(others::add);
        });
    return others;
  }

  private List<Link> ownAmong(Set<Link> links, Fact row) {
    boolean parallels = !sheet.links.columns.isEmpty();
    List<Link> possible =
        links.stream().filter(link -> parallels || !LinkKeys.isParallel(link.key())).toList();
    List<Link> known =
        possible.stream().filter(link -> staging.linkTypes.contains(link.type())).toList();
    List<Link> own = known.isEmpty() ? possible : known;
    Existing existing = staging.options.existing;
    if (types(own).size() <= 1 || (existing.replaces() && !known.isEmpty())) {
      return own;
    } else if (existing != Existing.ADD) {
      plan.refusals.offer(
          row,
          ("links of several types join %s and %s, and this row may correct any of them;"
                  + " remove the wrong one, or pass --add to keep them all")
              .formatted(quote(reach.id()), quote(farEnd(own.getFirst()))));
    }
    return List.of();
  }

  /**
   * Earlier releases copied a row's columns onto its link. One prop of a column's name may as well
   * be a user's, so that counts as a copy only when it would go stale.
   */
  private boolean hasCopies(Link link, Entity row) {
    List<String> shared = link.props().keySet().stream().filter(sheet.entities::covers).toList();
    if (shared.isEmpty()) {
      return false;
    } else if (!LinkKeys.isCounted(link.key()) && staging.hasMadeKey(link)) {
      return true;
    }
    Object value = link.props().get(shared.getFirst());
    boolean goesStale =
        Objects.equals(value, reach.props().get(shared.getFirst()))
            && !ids(value).equals(ids(row.props().get(shared.getFirst())));
    return staging.linkTypes.contains(link.type()) && (shared.size() > 1 || goesStale);
  }

  private boolean passIfCopied(Link link, Entity row) {
    if (!hasCopies(link, row)) {
      return false;
    }
    Map<String, Object> props = new LinkedHashMap<>(link.props());
    boolean all = staging.options.existing.replaces();
    props.replaceAll(
        (name, value) ->
            sheet.entities.covers(name) && (all || value.equals(reach.props().get(name)))
                ? null
                : value);
    staging.pass(Edits.with(link, link.key(), props), Tag.GOES, link);
    return true;
  }

  private String farEnd(Link link) {
    return end == Role.SOURCE ? link.target() : link.source();
  }

  private static Set<String> types(List<Link> links) {
    return links.stream().map(Link::type).collect(Collectors.toSet());
  }

  /** The ids that a prop names. */
  static Set<String> ids(@Nullable Object prop) {
    return (prop instanceof List<?> list ? list.stream() : Stream.ofNullable(prop))
        .map(RiverEnd::canonical)
        .collect(Collectors.toSet());
  }

  /** One spelling for an id, and for a prop that names it as a number of either type. */
  static String canonical(Object id) {
    String text = id.toString();
    BigDecimal number = Numerals.value(text);
    return number == null
        ? text
        : requireNonNullElse(IdSpelling.whole(text), number.stripTrailingZeros().toString());
  }
}
