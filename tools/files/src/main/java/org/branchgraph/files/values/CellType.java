package org.branchgraph.files.values;

import static org.branchgraph.files.values.BadValue.quote;

import java.util.Locale;
import org.branchgraph.files.ImportOptions.DecimalMark;
import org.jspecify.annotations.Nullable;

/** How the text of a cell becomes a value. */
public enum CellType {
  TEXT("text"),
  FLAG("true or false"),
  INTEGER("a 64-bit integer"),
  REAL("a number");

  private final String description;

  CellType(String description) {
    this.description = description;
  }

  /** The type for a name in a header of Neo4j's or Neptune's. */
  public static @Nullable CellType named(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "bool", "boolean" -> FLAG;
      case "byte", "short", "int", "integer", "long" -> INTEGER;
      case "float", "double" -> REAL;
      case "string", "char", "point", "duration" -> TEXT;
      case "date", "time", "datetime", "localtime", "localdatetime" -> TEXT;
      default -> null;
    };
  }

  /** Without a decimal mark, a number has to be spelled as in Java. */
  public Object parse(String cell, @Nullable DecimalMark mark) {
    try {
      return switch (this) {
        case TEXT -> cell;
        case FLAG -> flag(cell.strip());
        case INTEGER -> Long.parseLong(plain(cell, mark));
        case REAL -> real(plain(cell, mark));
      };
    } catch (NumberFormatException e) {
      throw new BadValue(
          "%s is not %s; correct it, or pass it to --null if it means nothing",
          quote(cell), description);
    }
  }

  static boolean isFlag(String cell) {
    return cell.equalsIgnoreCase("true") || cell.equalsIgnoreCase("false");
  }

  /** NaN or an infinity, as R, Python and Java write them. */
  static @Nullable Double nonFinite(String cell) {
    return switch (cell) {
      case "NaN", "nan", "-nan", "NAN" -> Double.NaN;
      case "Infinity", "+Infinity", "Inf", "inf", "INF" -> Double.POSITIVE_INFINITY;
      case "-Infinity", "-Inf", "-inf", "-INF" -> Double.NEGATIVE_INFINITY;
      default -> null;
    };
  }

  private static String plain(String cell, @Nullable DecimalMark mark) {
    return mark == null ? cell.strip() : Numerals.plain(cell.strip(), mark);
  }

  private static boolean flag(String cell) {
    if (!isFlag(cell) && !cell.equals("0") && !cell.equals("1")) {
      throw new NumberFormatException(cell);
    }
    return cell.equals("1") || cell.equalsIgnoreCase("true");
  }

  private static double real(String cell) {
    Double special = nonFinite(cell);
    if (special != null) {
      return special;
    }
    // Java's parser would also take "1f" and "2d".
    double real = Double.parseDouble(cell);
    if (Character.isLetter(cell.charAt(cell.length() - 1)) || Double.isInfinite(real)) {
      throw new NumberFormatException(cell);
    }
    return real;
  }
}
