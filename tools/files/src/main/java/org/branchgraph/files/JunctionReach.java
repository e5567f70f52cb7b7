package org.branchgraph.files;

import static org.branchgraph.files.IdProps.ids;
import static org.branchgraph.files.IdProps.names;

import com.google.common.collect.Streams;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.files.Column.Role;
import org.branchgraph.files.Fact.Tag;
import org.branchgraph.files.ImportOptions.Existing;
import org.jspecify.annotations.Nullable;

/**
 * A stored reach between two junctions. Its own link joins the ends that its props name, and has
 * its key, or the copy of its id that earlier releases put there. Other reaches and tables may link
 * the same ends.
 */
final class JunctionReach {
  private final Strays strays;
  private final Staging staging;
  private final Sheet sheet;
  private final Fact row;
  private final Entity reach;
  private final Entity now;

  /** The keys that its rows give, if those are no prop of the reach. */
  private final List<String> rowKeys;

  private final Set<Link> between = new LinkedHashSet<>();

  JunctionReach(Plan plan, Fact row, Entity stored, Entity now, List<String> rowKeys) {
    this.strays = plan.strays;
    this.staging = plan.staging;
    this.sheet = staging.sheet(row);
    this.row = row;
    this.reach = stored;
    this.now = now;
    this.rowKeys = rowKeys;
  }

  /** The ids that the source of its link may have. */
  Stream<String> sources() {
    return IdProps.spellings(end(reach, Role.SOURCE));
  }

  /** Takes note of a link from one of the {@link #sources}. */
  void consider(Link link) {
    if (names(end(reach, Role.TARGET), link.target())
        && (sheet.mayGiveLinksOf(link.type())
            || (isLeft(link) && staging.mayBeOfRiver(link, sheet, reach)))) {
      between.add(link);
    }
  }

  /** Passes on its own links, and leaves those that may be its own to the user's option. */
  void settle() {
    List<Link> marked = marked();
    boolean oneType = marked.stream().map(Link::type).distinct().count() == 1;
    Existing existing = staging.options.existing;
    List<Link> possible = marked.isEmpty() ? preferringListedTypes(this::mayBeOwn) : marked;
    if (possible.isEmpty() && existing != Existing.ADD) {
      if (!staysUnlinked()) {
        strays.search(row, idAndKeys());
      } else if (sheet.tiesLinksToRows()) {
        strays.doubt(row, reach.id());
      }
    }
    for (Link link : possible) {
      if (existing.replaces() || (oneType && !isNamedByAnotherProp(link))) {
        staging.byEnds.add(fate(link, Tag.OWN).forReach(reach.id()));
      } else if (existing != Existing.ADD) {
        staging.byEnds.add(fate(link, Tag.AMBIGUOUS));
      }
    }
  }

  private Stream<String> idAndKeys() {
    Stream<String> inProps =
        Stream.of(reach, now)
            .flatMap(entity -> IdProps.spellings(entity.props().get(sheet.propNaming(Role.KEY))));
    return Streams.concat(Stream.of(reach.id()), rowKeys.stream(), inProps);
  }

  /** Whether it has one end, as it had before. */
  private boolean staysUnlinked() {
    List<Role> ends =
        Stream.of(Role.SOURCE, Role.TARGET).filter(end -> end(now, end) != null).toList();
    return ends.size() == 1
        && ids(end(now, ends.getFirst())).equals(ids(end(reach, ends.getFirst())));
  }

  /** The best mark alone counts, since one reach's id may be another's key. */
  private List<Link> marked() {
    Predicate<Link> byId = link -> hasKey(link, reach.id());
    String keyProp = sheet.propNaming(Role.KEY);
    Predicate<Link> byProp =
        link -> hasKey(link, reach.props().get(keyProp.isEmpty() ? "key" : keyProp));
    List<Predicate<Link>> marks;
    if (!rowKeys.isEmpty()) {
      // Nothing records its earlier key, and the present one may be a neighbour's at the old ends.
      boolean alone = between.size() == 1;
      marks =
          List.of(
              link -> hasKey(link, rowKeys) && (alone || !isLeft(link)),
              byProp,
              byId.and(_ -> alone));
    } else {
      marks = keyProp.isEmpty() ? List.of(byId, byProp) : List.of(byProp, byId);
    }
    return marks.stream()
        .map(this::preferringListedTypes)
        .filter(links -> !links.isEmpty())
        .findFirst()
        .orElseGet(() -> preferringListedTypes(this::hasItsId));
  }

  private List<Link> preferringListedTypes(Predicate<Link> wanted) {
    List<Link> all = between.stream().filter(wanted).toList();
    List<Link> listed = all.stream().filter(at -> staging.linkTypes.contains(at.type())).toList();
    return listed.isEmpty() ? all : listed;
  }

  /** The key 0 of a link that has another reach's id is a count. */
  private boolean hasKey(Link link, @Nullable Object key) {
    return names(key, link.key()) && (staging.copiedId(link, sheet) == null || hasItsId(link));
  }

  private boolean hasItsId(Link link) {
    return names(staging.copiedId(link, sheet), reach.id());
  }

  /** The column of ids may have had another name, or been left out. So may that of keys. */
  private boolean mayBeOwn(Link link) {
    boolean keyUnknown =
        sheet.linkColumns.containsKey(Role.KEY)
            && !reach.props().containsKey(sheet.propNaming(Role.KEY));
    boolean mayHaveIt = keyUnknown && (staging.linkTypes.contains(link.type()) || isLeft(link));
    if (!staging.hasMadeKey(link)) {
      return mayHaveIt;
    }
    return staging.copiedId(link, sheet) == null
        && (mayHaveIt
            || isLeft(link)
            || link.props().values().stream().anyMatch(at -> names(at, reach.id())));
  }

  /** A second table may give the same reach a link, from other columns. */
  private boolean isNamedByAnotherProp(Link link) {
    return reach.props().entrySet().stream()
        .filter(prop -> !sheet.hasColumnLike(prop.getKey()))
        .anyMatch(
            prop ->
                (leaves(Role.SOURCE, link.source()) && names(prop.getValue(), link.source()))
                    || (leaves(Role.TARGET, link.target())
                        && names(prop.getValue(), link.target())));
  }

  private boolean isLeft(Link link) {
    return leaves(Role.SOURCE, link.source()) || leaves(Role.TARGET, link.target());
  }

  private boolean leaves(Role end, String junction) {
    return !names(end(now, end), junction);
  }

  private @Nullable Object end(Entity entity, Role end) {
    return entity.props().get(sheet.propNaming(end));
  }

  private Fact fate(Link link, Tag tag) {
    return Fact.of(link, tag, row.file(), row.line(), -1);
  }
}
