package org.branchgraph.files;

import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a header says about one column.
 *
 * @param name the prop's name
 * @param type null if the header does not say
 * @param list whether a cell holds several values, parted by semicolons
 * @param space what precedes the column's ids, to keep Neo4j's id spaces apart
 * @param label the type that Neo4j's id column gives to every entity
 * @param unused the options in Neo4j's braces that have no effect here
 * @param farEnd for the prop that names the other end of the entity's own link, which end that is
 */
record Column(
    String name,
    Role role,
    @Nullable CellType type,
    boolean list,
    String space,
    String label,
    String unused,
    @Nullable Role farEnd) {
  enum Role {
    ID,
    TYPE,
    /** A type that Neo4j's or Neptune's header declares. There may be several. */
    LABEL,
    SOURCE,
    TARGET,
    KEY,
    PROP,
    IGNORED;

    boolean isEnd() {
      return this == SOURCE || this == TARGET;
    }

    boolean isIdentity() {
      return isEnd() || this == ID || this == KEY;
    }
  }

  private static final Pattern LABEL_OPTION =
      Pattern.compile("(?i)\\blabel\\s*:\\s*['\"]?(?<label>[^,'\"}]*)");

  /** Such as {@code id:ID(Person)}, {@code tags:String(set)[]} or {@code at:point{crs:WGS-84}}. */
  private static final Pattern TYPED =
      Pattern.compile(
          "(?<name>.*?):(?<type>\\w+)(\\((?<space>[^)]*)\\))?(?<list>\\[])?(?<options>\\{.*})?");

  private Column(String name, Role role, @Nullable CellType type, boolean list, String space) {
    this(name, role, type, list, space, "", "", null);
  }

  static Column prop(String name) {
    return new Column(name, Role.PROP, null, false, "");
  }

  /** Reads a name in the notation of Neo4j or Neptune. Any other is a prop's name as it stands. */
  static Column parse(String title, Kind kind) {
    Role neptune = vendorRole(title, kind);
    if (title.startsWith("~") && neptune != null) {
      return new Column("", neptune, null, false, "");
    }
    Matcher typed = TYPED.matcher(title);
    if (!typed.matches()) {
      return prop(title);
    }
    String name = typed.group("name").replace("\\:", ":");
    String options = Objects.requireNonNullElse(typed.group("options"), "");
    Role neo4j = vendorRole(typed.group("type"), kind);
    if (neo4j != null && (name.isEmpty() || !isPrefixedWord(typed.group("type")))) {
      String space = typed.group("space");
      Matcher label = LABEL_OPTION.matcher(options);
      boolean id = neo4j == Role.ID;
      boolean integer = options.matches("(?i).*\\bid-type\\s*:\\s*['\"]?(long|int).*");
      return new Column(
          id ? name : "",
          neo4j,
          id && integer ? CellType.INTEGER : null,
          false,
          space == null ? "" : space + "/",
          id && label.find() ? label.group("label").strip() : "",
          "",
          null);
    }
    CellType type = CellType.named(typed.group("type"));
    return type == null || name.isEmpty()
        ? prop(title)
        : new Column(name, Role.PROP, type, typed.group("list") != null, "", "", options, null);
  }

  Column as(Role role) {
    return new Column("", role, null, false, space, label, "", null);
  }

  Column inLowerCase() {
    return new Column(HeaderCase.lower(name), role, type, list, space, label, unused, farEnd);
  }

  Column naming(Role end) {
    return new Column(name, role, type, list, space, label, unused, end);
  }

  Column typed(CellType type) {
    return new Column(name, role, type, list, space, label, unused, farEnd);
  }

  /** {@code rdf:type} and {@code rdfs:label} are ordinary names. */
  private static boolean isPrefixedWord(String word) {
    return word.equals("type") || word.equals("label");
  }

  private static @Nullable Role vendorRole(String word, Kind kind) {
    return switch (word.toLowerCase(Locale.ROOT)) {
      case "~id", "id" -> kind == Kind.ENTITIES ? Role.ID : Role.KEY;
      case "~label", "label", "type" -> Role.LABEL;
      case "~from", "start_id" -> Role.SOURCE;
      case "~to", "end_id" -> Role.TARGET;
      case "ignore" -> Role.IGNORED;
      default -> null;
    };
  }
}
