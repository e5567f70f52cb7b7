package org.branchgraph.api;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How a commit says which import it belongs to. The mark is stored at the end of the message, where
 * nodes of every release keep it, and the log shows the two apart.
 */
public final class ImportMarks {
  private static final String LABEL = "\036import ";
  private static final String REPLACES_ALL = "!";
  private static final Pattern MARK =
      Pattern.compile(LABEL + "([0-9a-f]{1,16})(" + REPLACES_ALL + ")?\\z");

  private ImportMarks() {}

  /** The message to commit with, for the import that began at the stamp. */
  public static String marked(String message, long began) {
    return message + LABEL + Long.toHexString(began);
  }

  /** The same for an import that replaces all rows of its types. */
  public static String markedAsReplacingAll(String message, long began) {
    return marked(message, began) + REPLACES_ALL;
  }

  /** Has the user's message, and the import if there is one. */
  public static CommitInfo read(String stored) {
    Matcher mark = MARK.matcher(stored);
    return mark.find()
        ? CommitInfo.newBuilder()
            .setMessage(stored.substring(0, mark.start()))
            .setImportBegan(Long.parseUnsignedLong(mark.group(1), 16))
            .setImportReplacesAll(mark.group(2) != null)
            .build()
        : CommitInfo.newBuilder().setMessage(stored).build();
  }
}
