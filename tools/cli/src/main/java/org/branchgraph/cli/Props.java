package org.branchgraph.cli;

import com.fasterxml.jackson.databind.util.RawValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Value;
import org.branchgraph.client.Values;
import org.branchgraph.files.JsonValues;
import org.jspecify.annotations.Nullable;

/** Props in arguments and in output, written as export writes them. */
final class Props {
  static final String HELP =
      "NAME=VALUE. The value is JSON (3, 2.5, true, [1,2], \"007\", null to remove), or else text.";

  private Props() {}

  static Map<String, @Nullable Object> parse(List<String> arguments) {
    Map<String, @Nullable Object> props = new HashMap<>();
    for (String argument : arguments) {
      String[] parts = argument.split("=", 2);
      if (parts.length < 2) {
        throw new Failure("'" + argument + "' is no prop; write NAME=VALUE");
      }
      if (props.containsKey(parts[0])) {
        throw new Failure("the prop '" + parts[0] + "' comes twice");
      }
      Value json = JsonValues.tryParse(parts[1]);
      if (json != null && parts[1].matches("\\d{2,}[eE]\\d+")) {
        throw new Failure(
            "%s may be a code or a number; write '%s=\"%s\"' for text, or the number with a point"
                .formatted(parts[1], parts[0], parts[1]));
      }
      props.put(parts[0], json == null ? parts[1] : Values.decode(json));
    }
    return props;
  }

  /** For a document under {@code --json}. */
  static RawValue json(@Nullable Object value) {
    return new RawValue(JsonValues.format(value));
  }
}
