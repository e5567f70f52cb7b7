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

  /** Those that the earlier rows gave their links, if the reach has them as a prop. */
  private final Set<String> keysBefore;

  /** By far end, the stored links that the earlier rows may have made. */
  private final Map<String, Set<Link>> candidates = new HashMap<>();

  RiverEnd(Plan plan, Sheet sheet, Entity stored, Role end) {
    this.plan = plan;
    this.staging = plan.staging;
    this.sheet = sheet;
    this.reach = stored;
    this.end = end;
    keysBefore = ids(stored.props().get(sheet.propNaming(Role.KEY)));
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
        || !(keysBefore.isEmpty()
            ? staging.isImported(link) || hasFormerKey(link)
            : keysBefore.contains(canonical(link.key())))) {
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
          List<Link> own =
              stands
                  ? links.stream().filter(link -> isChannel(link, listed)).toList()
                  : ownAmong(links, rows, firstRow);
          for (Link link : own) {
            // Beside a row of another type, it is changed into that row's link.
            staging.passOwn(link, sheet, listed.isEmpty() ? link : listed.getFirst());
          }
          links.stream().filter(link -> !own.contains(link)).forEach(others::add);
        });
    return others;
  }

  /** Whether the table made this link too, beside the one that a row still has. */
  private boolean isChannel(Link link, List<Link> listed) {
    return types(listed).contains(link.type())
        && staging.options.existing != Existing.ADD
        && (!keysBefore.isEmpty() || hasJustLinkColumns(link));
  }

  private boolean hasJustLinkColumns(Link link) {
    return !link.props().isEmpty() && link.props().keySet().stream().allMatch(sheet.links::covers);
  }

  /** The table may have had a column of keys then, which it lacks now. */
  private boolean hasFormerKey(Link link) {
    return ids(reach.props().get("key")).contains(canonical(link.key()));
  }

  private List<Link> ownAmong(Set<Link> links, List<Link> rows, Fact row) {
    Set<String> keys = rows.stream().map(Link::key).collect(Collectors.toSet());
    if (links.stream().anyMatch(link -> !link.key().isEmpty() && keys.contains(link.key()))) {
      return links.stream()
          .filter(link -> keys.contains(link.key()) || hasJustLinkColumns(link))
          .toList();
    }
    boolean parallels = !sheet.links.columns.isEmpty();
    List<Link> possible =
        links.stream().filter(link -> parallels || !LinkKeys.isParallel(link.key())).toList();
    List<Link> known =
        possible.stream().filter(link -> staging.linkTypes.contains(link.type())).toList();
    List<Link> own = known.isEmpty() ? possible : known;
    Existing existing = staging.options.existing;
    boolean retypes =
        sheet.namesLinkTypes()
            && own.stream()
                .anyMatch(link -> rows.stream().anyMatch(now -> farEnd(now).equals(farEnd(link))));
    if (existing == Existing.ADD && sheet.namesLinkTypes() && (retypes || known.isEmpty())) {
      return List.of();
    } else if (existing == Existing.ASK && retypes && types(own).size() == 1) {
      plan.refusals.offer(
          row,
          ("a link of the type %s joins %s and %s already; pass --update if this row corrects its"
                  + " type, or --add to keep both")
              .formatted(
                  quote(own.getFirst().type()), quote(reach.id()), quote(farEnd(own.getFirst()))));
    } else if (types(own).size() <= 1 || (existing.replaces() && !known.isEmpty())) {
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
   * Earlier releases copied a row's columns onto its link. Unless its key is their hash, such props
   * may as well be a user's, and count as copies only when one would go stale.
   */
  private boolean hasCopies(Link link, Entity row) {
    Stream<String> shared = link.props().keySet().stream().filter(sheet.entities::covers);
    if (!LinkKeys.isCounted(link.key()) && staging.hasMadeKey(link)) {
      return shared.findAny().isPresent();
    }
    return staging.linkTypes.contains(link.type())
        && shared.anyMatch(
            name ->
                Objects.equals(link.props().get(name), reach.props().get(name))
                    && (row.props().containsKey(name) || staging.options.existing.replaces())
                    && !ids(reach.props().get(name)).equals(ids(row.props().get(name))));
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
    staging.passOwn(Edits.with(link, link.key(), props), sheet, link);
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
