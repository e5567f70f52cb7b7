package org.branchgraph.files.read;

import static java.util.Objects.requireNonNullElse;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.branchgraph.files.values.CellType;
import org.jspecify.annotations.Nullable;

/**
 * What the header and the options say about one column. It has a role for the row's entity and one
 * for the row's link, but is a prop of at most one of them.
 */
public final class Column {
  public enum Role {
    NONE,
    ID,
    TYPE,
    /** A type that Neo4j's or Neptune's header declares. There may be several. */
    LABEL,
    SOURCE,
    TARGET,
    KEY,
    PROP
  }

  private static final Pattern LABEL_OPTION =
      Pattern.compile("(?i)\\blabel\\s*:\\s*['\"]?(?<label>[^,'\"}]*)");

  /** Such as {@code id:ID(Person)}, {@code tags:String(set)[]} or {@code at:point{crs:WGS-84}}. */
  private static final Pattern TYPED =
      Pattern.compile(
          "(?<name>.*?):(?<type>\\w+)(\\((?<space>[^)]*)\\))?(?<list>\\[])?(?<options>\\{.*})?");

  public final String title;

  /** The name of its prop, if it is one. */
  public String name;

  public Role entity;
  public Role link;

  /** Null if neither the header nor an option says. */
  public @Nullable CellType type;

  /** Whether an option says that it holds numbers. */
  public boolean numeric;

  // What the format row of an RDB table says. The USGS declares many columns of numbers as text,
  // so it decides only what the cells leave in doubt.
  public boolean declaredText;
  public boolean declaredNumber;

  /** Whether its values are as an export wrote them, and are to keep their types. */
  boolean exported;

  /** Whether words and numbers may well mix in it, as among ids. */
  public boolean mixed;

  /** What parts several ends in one of its cells, or else an empty text. */
  String separator = "";

  /** Whether its cell is in the name of a folder. */
  public boolean fromFolder;

  /** Whether it has Parquet's null type, which does not show if it stands for objects. */
  public boolean nullTyped;

  // What the header of Neo4j or Neptune says: that a cell has several values, parted by semicolons,
  // that a vertex may have only one, and that the id is a prop too.
  public boolean list;
  public boolean single;
  public boolean keepsId;

  // Of Neo4j's: what precedes the ids to keep id spaces apart, the type that the id column gives
  // to every entity, and the options in braces that have no effect here.
  public String space = "";
  public String label = "";
  String unused = "";

  /** A prop with this name. */
  Column(String title, Kind kind) {
    this.title = title;
    this.name = title;
    this.entity = kind.hasEntities() ? Role.PROP : Role.NONE;
    this.link = kind.hasEntities() ? Role.NONE : Role.PROP;
  }

  /** Reads a title in the notation of Neo4j or Neptune. Any other is a prop's name as it stands. */
  static Column parse(String title, Kind kind) {
    var column = new Column(title, kind);
    Matcher typed = TYPED.matcher(title);
    if ((title.startsWith("~") && column.takeVendorRole(title, kind)) || !typed.matches()) {
      return column;
    }
    String name = typed.group("name").replace("\\:", ":");
    String word = typed.group("type");
    String options = requireNonNullElse(typed.group("options"), "");
    String space = typed.group("space");
    // rdf:type and rdfs:label are ordinary names.
    boolean ordinary = !name.isEmpty() && (word.equals("type") || word.equals("label"));
    if (!ordinary && column.takeVendorRole(word, kind)) {
      column.space = space == null ? "" : space + "/";
      if (column.entity == Role.ID) {
        Matcher label = LABEL_OPTION.matcher(options);
        boolean integer = options.matches("(?i).*\\bid-type\\s*:\\s*['\"]?(long|int).*");
        column.name = name;
        column.keepsId = !name.isEmpty();
        column.type = integer ? CellType.INTEGER : null;
        column.label = label.find() ? label.group("label").strip() : "";
      }
    } else if (CellType.named(word) != null && !name.isEmpty()) {
      column.name = name;
      column.type = CellType.named(word);
      column.list = typed.group("list") != null;
      column.single = "single".equalsIgnoreCase(space);
      column.unused = options;
    }
    return column;
  }

  public boolean isProp() {
    return entity == Role.PROP || link == Role.PROP;
  }

  public boolean isEnd() {
    return link == Role.SOURCE || link == Role.TARGET;
  }

  public boolean holdsIds() {
    return isEnd() || entity == Role.ID;
  }

  /** Whether its cells are ids, ends, types or keys. */
  public boolean givesNames() {
    return !isIgnored() && (!isProp() || isEnd() || link == Role.KEY);
  }

  /** Whether Neo4j would read a role in a title that may as well be a tag, such as gnis:id. */
  boolean mayBeTag() {
    Matcher typed = TYPED.matcher(title);
    return !isProp()
        && typed.matches()
        && !typed.group("name").isEmpty()
        && !typed.group("type").equals(typed.group("type").toUpperCase(Locale.ROOT));
  }

  boolean isIgnored() {
    return entity == Role.NONE && link == Role.NONE;
  }

  /** Whether it is a prop whose type is left to the branch and the cells. */
  public boolean isOpen() {
    return isProp() && type == null && !exported;
  }

  /** The same column, for a value that an export has given with its type. */
  Column withExactValues(Kind kind) {
    if (!isOpen() || numeric || isEnd()) {
      return this;
    }
    var exact = new Column(title, kind);
    exact.name = name;
    exact.entity = entity;
    exact.link = link;
    exact.exported = true;
    return exact;
  }

  void ignore() {
    entity = Role.NONE;
    link = Role.NONE;
  }

  /** Makes it describe the row's link, and no longer the entity. */
  void giveToLink(Role role) {
    entity = entity == Role.PROP ? Role.NONE : entity;
    link = link == Role.NONE || link == Role.PROP ? role : link;
  }

  private boolean takeVendorRole(String word, Kind kind) {
    return switch (word.toLowerCase(Locale.ROOT)) {
      case "~id", "id" -> take(Role.ID, kind == Kind.LINKS ? Role.KEY : Role.NONE, kind);
      case "~label" -> take(Role.LABEL, Role.LABEL, kind);
      case "label" -> take(Role.LABEL, kind == Kind.BOTH ? Role.NONE : Role.LABEL, kind);
      case "type" -> take(kind == Kind.BOTH ? Role.NONE : Role.LABEL, Role.LABEL, kind);
      case "~from", "start_id" -> take(Role.NONE, Role.SOURCE, kind);
      case "~to", "end_id" -> take(Role.NONE, Role.TARGET, kind);
      case "ignore" -> take(Role.NONE, Role.NONE, kind);
      default -> false;
    };
  }

  private boolean take(Role forEntity, Role forLink, Kind kind) {
    name = "";
    entity = kind.hasEntities() ? forEntity : Role.NONE;
    link = kind.hasLinks() ? forLink : Role.NONE;
    return true;
  }
}
