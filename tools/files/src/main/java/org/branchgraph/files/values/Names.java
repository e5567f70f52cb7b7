package org.branchgraph.files.values;

import static org.branchgraph.files.values.BadValue.quote;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import java.util.List;
import java.util.stream.Collectors;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.client.Values;
import org.branchgraph.files.read.InputFile;
import org.jspecify.annotations.Nullable;

/** The store's limits on text. */
public final class Names {
  private static final int BYTES_MAX = 512;

  private Names() {}

  /** An id, a type, a key or a prop's name. */
  public static String checked(String name) {
    checkUnicode(name);
    if (name.length() > BYTES_MAX / 3 && Utf8.encodedLength(name) > BYTES_MAX) {
      throw new BadValue("%s is longer than the 512 bytes that a name may have", quote(name));
    }
    return name;
  }

  public static boolean isValid(String name) {
    try {
      return !checked(name).isEmpty();
    } catch (BadValue e) {
      return false;
    }
  }

  /** {@link InputFile} turns bytes that are no text into a lone surrogate. */
  public static void checkUnicode(@Nullable Object value) {
    if (value instanceof List<?> list) {
      list.forEach(Names::checkUnicode);
    } else if (value instanceof String text) {
      try {
        Values.text("a cell", text);
      } catch (InvalidArgumentException e) {
        throw new BadValue(
            "%s is not valid text; save the file as UTF-8, or name its encoding with --encoding",
            quote(text));
      }
    }
  }

  /** Joins types as Neo4j and Neptune join labels. */
  public static String labels(String some, String more) {
    if (some.isEmpty() || more.isEmpty()) {
      return some + more;
    }
    return checked(
        Splitter.on(';')
            .splitToStream(some + ";" + more)
            .distinct()
            .collect(Collectors.joining(";")));
  }
}
