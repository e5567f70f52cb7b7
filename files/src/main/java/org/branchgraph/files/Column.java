package org.branchgraph.files;

import java.util.Locale;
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
 */
record Column(String name, Role role, @Nullable CellType type, boolean list, String space) {
  enum Role {
    ID,
    TYPE,
    SOURCE,
    TARGET,
    KEY,
    PROP,
    IGNORED
  }

  /** Such as {@code id:ID(Person)}, {@code tags:String(set)[]} or {@code at:point{crs:WGS-84}}. */
  private static final Pattern TYPED =
      Pattern.compile("(?<name>.*?):(?<type>\\w+)(\\((?<space>[^)]*)\\))?(?<list>\\[])?(\\{.*})?");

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
    Role neo4j = vendorRole(typed.group("type"), kind);
    if (neo4j != null && (name.isEmpty() || !isPrefixedWord(typed.group("type")))) {
      String space = typed.group("space");
      return new Column(
          neo4j == Role.ID ? name : "", neo4j, null, false, space == null ? "" : space + "/");
    }
    CellType type = CellType.named(typed.group("type"));
    return type == null || name.isEmpty()
        ? prop(title)
        : new Column(name, Role.PROP, type, typed.group("list") != null, "");
  }

  Column as(Role role) {
    return new Column("", role, null, false, space);
  }

  Column inLowerCase() {
    return new Column(HeaderCase.lower(name), role, type, list, space);
  }

  Column typed(CellType type) {
    return new Column(name, role, type, list, space);
  }

  /** {@code rdf:type} and {@code rdfs:label} are ordinary names. */
  private static boolean isPrefixedWord(String word) {
    return word.equals("type") || word.equals("label");
  }

  private static @Nullable Role vendorRole(String word, Kind kind) {
    return switch (word.toLowerCase(Locale.ROOT)) {
      case "~id", "id" -> kind == Kind.ENTITIES ? Role.ID : Role.KEY;
      case "~label", "label", "type" -> Role.TYPE;
      case "~from", "start_id" -> Role.SOURCE;
      case "~to", "end_id" -> Role.TARGET;
      case "ignore" -> Role.IGNORED;
      default -> null;
    };
  }
}
