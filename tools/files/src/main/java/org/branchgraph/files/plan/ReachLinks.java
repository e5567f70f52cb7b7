package org.branchgraph.files.plan;

import static org.branchgraph.files.values.BadValue.quote;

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
import org.branchgraph.files.ImportOptions.Existing;
import org.branchgraph.files.read.Column.Role;
import org.branchgraph.files.rows.LinkKeys;
import org.branchgraph.files.rows.LinkTable;
import org.branchgraph.files.rows.LinkTable.Shape;
import org.branchgraph.files.rows.Sheet;
import org.branchgraph.files.rows.Staging;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.scratch.Fact.Tag;
import org.branchgraph.files.values.IdSpelling;

/**
 * The stored links of one reach of a river table, which is an end of its rows' links. The rows are
 * all of its links in that table, so it gives up those of its own that they do not list.
 */
final class ReachLinks {
  private final Plan plan;
  private final Staging staging;
  private final Fact row;
  private final Sheet sheet;
  private final LinkTable table;
  private final Entity reach;

  /** The links of its rows, without their props. */
  private final List<Link> listed;

  private final Set<Link> own = new LinkedHashSet<>();
  private final Set<Link> withoutOrigin = new LinkedHashSet<>();
  private final Set<Link> foreign = new LinkedHashSet<>();

  ReachLinks(Plan plan, Fact row, Entity stored, List<Link> listed) {
    this.plan = plan;
    this.staging = plan.staging;
    this.row = row;
    this.sheet = staging.sheet(row);
    this.table = staging.table(row);
    this.reach = stored;
    this.listed = listed;
  }

  /** Takes a link that has the reach at the same end as the rows' links do. */
  void consider(Link link) {
    if (table.owns(link, "")) {
      own.add(link);
      table.hasStoredLinks = true;
    } else if (mayHaveMade(link)) {
      withoutOrigin.add(link);
    } else if (staging.mayBeUnderAnotherName(link, table)) {
      foreign.add(link);
    }
  }

  /** Call it after the last link. */
  void settle() {
    withoutOrigin.stream()
        .filter(this::hasPossibleKey)
        .forEach(link -> pass(withoutCopies(link), Tag.IN_DOUBT));
    if (own.isEmpty()) {
      foreign.stream()
          .filter(link -> !listed.isEmpty() || !isCanal(link))
          .forEach(link -> pass(link, Tag.FOREIGN));
      return;
    }
    List<Link> channels = own.stream().filter(link -> !isOfAnotherRiver(link)).toList();
    channels.forEach(link -> pass(link, Tag.OWN));
    Existing existing = staging.options.existing;
    if ((existing == Existing.UPDATE || existing == Existing.ADD)
        && !listed.isEmpty()
        && (channels.size() > listed.size() || farEnds(channels).size() > farEnds(listed).size())) {
      plan.refusals.offer(
          row,
          ("the reach %s has fewer rows than it has channels; give it a row for each, or import its"
                  + " rows without --update and --add to remove the other channels")
              .formatted(quote(reach.id())));
    }
  }

  /**
   * Two rivers with a column of types and the same column of ends share their default name. So
   * where the rows have other types than a link, the user says whether they correct it.
   */
  private boolean isOfAnotherRiver(Link link) {
    Existing existing = staging.options.existing;
    if (table.isNamed
        || existing.replaces()
        || listed.stream()
            .anyMatch(now -> now.type().equals(link.type()) || now.key().equals(link.key()))) {
      return false;
    }
    List<Link> fresh =
        listed.stream().filter(now -> own.stream().noneMatch(old -> isLike(old, now))).toList();
    boolean retyped = farEnds(fresh).contains(farEnd(link));
    boolean unknownType = !table.types.contains(link.type());
    if (existing == Existing.ADD) {
      return retyped || unknownType;
    } else if (retyped && existing == Existing.ASK) {
      plan.refusals.offer(
          row,
          ("a link of the type %s joins %s and %s already; pass --update if this row corrects its"
                  + " type, or --add to keep both")
              .formatted(quote(link.type()), quote(reach.id()), quote(farEnd(link))));
    } else if (unknownType && fresh.isEmpty() && !listed.isEmpty()) {
      pass(link, Tag.IN_DOUBT);
      return true;
    }
    return false;
  }

  /**
   * A link from a table of links, with a prop that these rows could not give, may leave an outlet.
   */
  private boolean isCanal(Link link) {
    return link.origins().stream().allMatch(origin -> origin.table().equals(LinkTable.PLAIN))
        && !link.props().keySet().stream().allMatch(sheet::mayHaveGivenLinks);
  }

  /** The first release gave a river's link the type of its reach. */
  private boolean mayHaveMade(Link link) {
    return Staging.lacksOrigin(link)
        && (table.speaksOf(link.type()) || link.type().equals(reach.type()));
  }

  /**
   * A column of keys that is a prop has one value for all of a reach's links. The table may also
   * have had such a column, and lost it.
   */
  private boolean hasPossibleKey(Link link) {
    boolean keyIsKnown = !own.isEmpty() && !sheet.propNaming(Role.KEY).isEmpty();
    return LinkKeys.mayBeMade(link.key())
        || (table.hasKeyColumn && !keyIsKnown)
        || own.stream().anyMatch(other -> other.key().equals(link.key()))
        || IdSpelling.named(reach.props().get("key")).contains(link.key());
  }

  /**
   * Releases before 0.3.0 copied a row's columns onto its link. Unless its key is their hash, such
   * props may as well be a user's, and count as copies only when one would go stale.
   */
  private Link withoutCopies(Link link) {
    boolean all = staging.options.existing.replaces();
    Stream<String> shared = link.props().keySet().stream().filter(sheet.entities::covers);
    if (!shared.anyMatch(name -> staging.hasHashedKey(link) || goesStale(link, name))) {
      return link;
    }
    Map<String, Object> props = new LinkedHashMap<>(link.props());
    props.replaceAll(
        (name, value) ->
            sheet.entities.covers(name) && (all || value.equals(reach.props().get(name)))
                ? null
                : value);
    return Edits.with(link, link.key(), props);
  }

  private boolean goesStale(Link link, String prop) {
    Object before = reach.props().get(prop);
    Object now = row.entity().props().get(prop);
    return Objects.equals(link.props().get(prop), before)
        && (now != null || staging.options.existing.replaces())
        && !IdSpelling.named(before).equals(IdSpelling.named(now));
  }

  private void pass(Link link, Tag fate) {
    staging.passForReach(link, fate, row);
  }

  private boolean isLike(Link one, Link other) {
    return one.type().equals(other.type()) && farEnd(one).equals(farEnd(other));
  }

  private Set<String> farEnds(List<Link> links) {
    return links.stream().map(this::farEnd).collect(Collectors.toSet());
  }

  private String farEnd(Link link) {
    return table.shape == Shape.DOWNSTREAM ? link.target() : link.source();
  }
}
