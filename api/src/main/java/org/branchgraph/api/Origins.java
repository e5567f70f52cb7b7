package org.branchgraph.api;

import java.util.Locale;
import java.util.regex.Pattern;

/** Names that mirrors go under, which both ends of a sync must agree on. */
public final class Origins {
  /** Where the command of release 0.2.0 loads any backup. */
  public static final String OLD_RESTORING = "restoring";

  private static final String PARTS = "-parts";
  private static final Pattern RESTORING =
      Pattern.compile("restoring(-[0-9a-f]{16}(" + PARTS + ")?)?");

  private Origins() {}

  /** Where the backups with this fingerprint are loaded. */
  public static String restoring(long fingerprint) {
    return String.format(Locale.ROOT, "restoring-%016x", fingerprint);
  }

  /** Where a restore loads the runs that it joins into the copies of that origin. */
  public static String partsOf(String restoring) {
    return restoring + PARTS;
  }

  public static boolean isParts(String origin) {
    return isRestoring(origin) && origin.endsWith(PARTS);
  }

  /** Where the origin's forks find their parents. */
  public static String ofParents(String origin) {
    return isParts(origin) ? origin.substring(0, origin.length() - PARTS.length()) : origin;
  }

  /** Such mirrors keep every snapshot until they are restored. */
  public static boolean isRestoring(String origin) {
    return RESTORING.matcher(origin).matches();
  }
}
