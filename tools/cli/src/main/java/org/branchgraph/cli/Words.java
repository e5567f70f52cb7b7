package org.branchgraph.cli;

import java.util.Locale;

/** Numbers with their nouns. */
final class Words {
  private Words() {}

  static String entities(long number) {
    return count(number, "entity", "entities");
  }

  static String size(long bytes) {
    return bytes < 1e9
        ? String.format(Locale.ROOT, "%.1f MB", bytes / 1e6)
        : String.format(Locale.ROOT, "%.1f GB", bytes / 1e9);
  }

  /** For nouns whose plural adds an s. */
  static String count(long number, String noun) {
    return count(number, noun, noun + "s");
  }

  static String count(long number, String one, String many) {
    return String.format(Locale.ROOT, "%,d %s", number, number == 1 ? one : many);
  }
}
