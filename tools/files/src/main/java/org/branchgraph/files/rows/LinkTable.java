package org.branchgraph.files.rows;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.branchgraph.client.Link;
import org.branchgraph.client.Link.Origin;
import org.branchgraph.files.read.Column;
import org.branchgraph.files.read.Column.Role;
import org.branchgraph.files.values.Names;

/**
 * A table whose rows give links, under the name that those links store as their origin.
 *
 * <p>A corrected table often comes in a file with another name, format or columns, so the default
 * name rests on none of those. A river is named after the columns of its far ends, such as {@code
 * to:downstream}, and every table of links is {@code links}. Tables that share a default name are
 * told apart by the types of their links.
 */
public final class LinkTable {
  public static final String PLAIN = "links";

  private static final String FROM = "from:";
  private static final String TO = "to:";

  /** How a row's entity stands to its link. */
  public enum Shape {
    /** The rows have no entities. */
    LINKS,
    /** It is the source. */
    DOWNSTREAM,
    /** It is the target. */
    UPSTREAM,
    /** It is neither end. */
    JUNCTIONS
  }

  /** Empty for an export, whose rows bring the origins that they had. */
  public final String name;

  public final Shape shape;

  /** Whether the name is its own. A default one is shared, also when the user has typed it. */
  public final boolean isNamed;

  private final boolean isNameGiven;
  private final String defaultName;

  final boolean hasTypeColumn;
  public final boolean hasKeyColumn;

  /** The number of its first file. */
  final int file;

  /** Those of its rows' links. */
  public final Set<String> types = ConcurrentHashMap.newKeySet();

  /** Whether it has a stored reach between junctions whose link is not known. */
  public volatile boolean hasLostLink;

  public volatile boolean hasStoredLinks;

  /** The tables of the stored links that its rows list. */
  public final Set<String> repeatedTables = ConcurrentHashMap.newKeySet();

  public LinkTable(Sheet sheet, int file) {
    String given = sheet.file.options().table;
    this.shape = shapeOf(sheet);
    this.defaultName = defaultName(sheet, shape);
    this.name = given != null ? given : defaultName;
    this.isNameGiven = given != null;
    this.isNamed = isNameGiven && !name.equals(PLAIN) && !isRiversDefault(name);
    this.hasTypeColumn = sheet.namesLinkTypes();
    this.hasKeyColumn = sheet.hasKeys;
    this.file = file;
  }

  /**
   * Whether a table may have had the other name earlier: a default name changes with the columns,
   * and when {@code --table} is added or left out. A river and a table of links are two tables.
   */
  public boolean mayHaveBeenNamed(String other) {
    if (name.equals(PLAIN) || other.equals(PLAIN)) {
      return !isRiversDefault(name) && !isRiversDefault(other);
    }
    return isRiversDefault(name) || isRiversDefault(other);
  }

  /**
   * Whether a link that it does not own may be its own from before it had this name. A default name
   * that the user has typed says that it is not.
   */
  boolean mayHaveListed(Link link) {
    return !link.origins().isEmpty() && (!isNameGiven || isNamed);
  }

  /**
   * Whether only other tables have the link, and none of them under the name that this one would
   * have without {@code --table}. It is then this one's only if the user has renamed the table.
   */
  public boolean needsRenameToOwn(Link link) {
    return isNamed
        && !link.origins().isEmpty()
        && link.origins().stream()
            .map(Origin::table)
            .noneMatch(other -> other.equals(name) || other.equals(defaultName));
  }

  /**
   * All unnamed tables of links are {@code links}, so a named one is asked about them only once.
   */
  public boolean isKnownApartFrom(Link link) {
    return isNamed
        && shape == Shape.LINKS
        && hasStoredLinks
        && !link.origins().isEmpty()
        && !owns(link, "");
  }

  /**
   * A link with its default name, of a type that no row has, may be a lost row's or another
   * table's.
   */
  public boolean mayShareNameWith(Link link) {
    return !isNamed
        && hasTypeColumn
        && !types.contains(link.type())
        && link.origins().stream().anyMatch(origin -> origin.table().equals(name));
  }

  private static boolean isRiversDefault(String name) {
    return name.startsWith(FROM) || name.startsWith(TO);
  }

  /** Equal for the files of one table. */
  Object identity() {
    return List.of(name, shape, hasTypeColumn, hasKeyColumn);
  }

  /** What a row's link stores. */
  List<Origin> origins(String id) {
    return name.isEmpty()
        ? List.of()
        : List.of(new Origin(Names.checked(name), shape == Shape.JUNCTIONS ? id : ""));
  }

  /** Whether a link of this type that the rows leave out is one that they may have given up. */
  public boolean speaksOf(String type) {
    return types.contains(type)
        || (hasTypeColumn && (isNamed || (shape != Shape.LINKS && name.equals(defaultName))));
  }

  /**
   * The link's origins in this table.
   *
   * @param reach between junctions, the one row that is meant, or an empty text for all
   */
  public List<Origin> originsIn(Link link, String reach) {
    if (link.origins().isEmpty() || !(isNamed || speaksOf(link.type()))) {
      return List.of();
    }
    boolean anyRow = shape != Shape.JUNCTIONS || reach.isEmpty();
    return link.origins().stream()
        .filter(origin -> origin.table().equals(name) && (anyRow || origin.row().equals(reach)))
        .toList();
  }

  public boolean owns(Link link, String reach) {
    return !originsIn(link, reach).isEmpty();
  }

  private static Shape shapeOf(Sheet sheet) {
    if (!sheet.isRiver() || sheet.linkColumns.isEmpty()) {
      return Shape.LINKS;
    } else if (sheet.isOwnEnd(Role.SOURCE)) {
      return Shape.DOWNSTREAM;
    }
    return sheet.isOwnEnd(Role.TARGET) ? Shape.UPSTREAM : Shape.JUNCTIONS;
  }

  private static String defaultName(Sheet sheet, Shape shape) {
    if (shape == Shape.LINKS) {
      return sheet.isExport ? "" : PLAIN;
    }
    List<String> ends = new ArrayList<>();
    if (shape != Shape.DOWNSTREAM) {
      ends.add(FROM + title(sheet, Role.SOURCE, "from", "source"));
    }
    if (shape != Shape.UPSTREAM) {
      ends.add(TO + title(sheet, Role.TARGET, "to", "target"));
    }
    return String.join(",", ends);
  }

  /** An end's two usual titles are one, since a row of JSON that lacks the end shows neither. */
  private static String title(Sheet sheet, Role end, String usual, String preferred) {
    Column column = sheet.linkColumns.get(end);
    String title = column == null ? usual : column.name.isEmpty() ? column.title : column.name;
    return title.equalsIgnoreCase(usual) ? preferred : title.toLowerCase(Locale.ROOT);
  }
}
