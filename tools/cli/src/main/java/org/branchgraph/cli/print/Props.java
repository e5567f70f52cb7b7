package org.branchgraph.cli.print;

import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.files.values.JsonValues;
import org.jspecify.annotations.Nullable;

/** Props in arguments and in output, written as export writes them. */
public final class Props {
  public static final String HELP =
      "NAME=VALUE. The value is JSON (3, 2.5, true, [1,2], \"007\", null to remove), or else text.";

  private static final Pattern REMARK = Pattern.compile("(;\\s*|\\s)(//|/\\*)");

  /** Beyond the range of numbers these are text, as they are in a table. */
  private static final Pattern LIKE_A_CODE = Pattern.compile("\\d+([eE]\\d+)?");

  private Props() {}

  public static Map<String, @Nullable Object> parse(List<String> arguments) {
    Map<String, @Nullable Object> props = new HashMap<>();
    for (String argument : arguments) {
      String[] parts = argument.split("=", 2);
      if (parts.length < 2) {
        throw new Failure("'" + argument + "' is no prop; write NAME=VALUE");
      }
      if (props.containsKey(parts[0])) {
        throw new Failure("the prop '" + parts[0] + "' comes twice");
      }
      if (!parts[0].equals(parts[0].strip())) {
        throw new Failure("'" + parts[0] + "' has a space at its end or start; write NAME=VALUE");
      }
      props.put(parts[0], value(parts[0], parts[1]));
    }
    return props;
  }

  private static @Nullable Object value(String name, String text) {
    Matcher remark = REMARK.matcher(text);
    if (!JsonValues.isJson(text)) {
      if (remark.find() && JsonValues.isJson(text.substring(0, remark.start()))) {
        throw new Failure(
            "the value of %s seems to end in a comment; remove that, or put the whole in double quotes for text"
                .formatted(name));
      }
      return text;
    }
    Object value;
    try {
      value = JsonValues.parseExactly(text);
    } catch (IOException e) {
      if (LIKE_A_CODE.matcher(text).matches()) {
        return text;
      }
      throw new Failure("the value of " + name + " cannot be read: " + e.getMessage());
    }
    if (text.matches("\\d{2,}[eE]\\d+")) {
      throw new Failure(
          "%s may be a code or a number; write '%s=\"%s\"' for text, or the number with a point"
              .formatted(text, name, text));
    }
    return value;
  }

  /** For a document under {@code --json}. */
  public static RawValue json(@Nullable Object value) {
    return new RawValue(JsonValues.format(value));
  }
}
