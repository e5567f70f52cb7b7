package org.branchgraph.files;

import com.google.common.base.Ascii;

/** Something is wrong in a row. The file's reader catches it, and adds the place. */
final class BadValue extends RuntimeException {
  BadValue(String format, Object... arguments) {
    super(format.formatted(arguments), null, false, false);
  }

  String cause() {
    return String.valueOf(getMessage());
  }

  static void raise(String cause) {
    throw new BadValue("%s", cause);
  }

  /** A piece of the file, fit for a message. */
  static String quote(String text) {
    return "'" + Ascii.truncate(text, 80, "...").replaceAll("[\\p{Cc}\\p{Cs}]", "?") + "'";
  }
}
