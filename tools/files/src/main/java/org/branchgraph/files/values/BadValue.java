package org.branchgraph.files.values;

import com.google.common.base.Ascii;

/** Something is wrong in a row. The file's reader catches it, and adds the place. */
public final class BadValue extends RuntimeException {
  public BadValue(String format, Object... arguments) {
    super(format.formatted(arguments), null, false, false);
  }

  public String cause() {
    return String.valueOf(getMessage());
  }

  public static void raise(String cause) {
    throw new BadValue("%s", cause);
  }

  /** A piece of the file, fit for a message. */
  public static String quote(String text) {
    return "'" + Ascii.truncate(text, 80, "...").replaceAll("[\\p{Cc}\\p{Cs}]", "?") + "'";
  }
}
