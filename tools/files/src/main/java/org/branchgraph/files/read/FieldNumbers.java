package org.branchgraph.files.read;

import static org.branchgraph.files.values.BadValue.quote;

import java.util.HashMap;
import java.util.Map;

/** The fields of JSON that options name by their numbers. Rows may differ in what stands there. */
public final class FieldNumbers {
  final Map<String, String> titles = new HashMap<>();

  /** Refuses a number that has meant another field. */
  public void add(Map<String, String> more, InputFile file, long line) {
    more.forEach(
        (number, title) -> {
          String earlier = titles.putIfAbsent(number, title);
          if (earlier != null && !earlier.equals(title)) {
            throw file.error(
                line,
                "field %s is %s here, and %s in an earlier row; give it by its name"
                    .formatted(number, quote(title), quote(earlier)));
          }
        });
  }
}
