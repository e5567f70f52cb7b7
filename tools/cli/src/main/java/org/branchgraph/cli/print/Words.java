package org.branchgraph.cli.print;

import java.util.Locale;

/** Numbers with their nouns. */
public final class Words {
  private Words() {}

  public static String entities(long number) {
    return count(number, "entity", "entities");
  }

  public static String size(long bytes) {
    return bytes < 1e9
        ? String.format(Locale.ROOT, "%.1f MB", bytes / 1e6)
        : String.format(Locale.ROOT, "%.1f GB", bytes / 1e9);
  }

  /** For nouns whose plural adds an s. */
  public static String count(long number, String noun) {
    return count(number, noun, noun + "s");
  }

  public static String count(long number, String one, String many) {
    return String.format(Locale.ROOT, "%,d %s", number, number == 1 ? one : many);
  }
}
