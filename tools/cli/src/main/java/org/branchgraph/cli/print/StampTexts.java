package org.branchgraph.cli.print;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Writes each stamp of a JSON result as text too, {@code stamp_text} beside {@code stamp}. Stamps
 * lie beyond 2^53, so jq and JavaScript round the number, and a read at the rounded stamp may miss
 * the commit. Users' values are {@linkplain Props#json raw}, and so are left alone.
 */
final class StampTexts {
  private static final Pattern STAMP = Pattern.compile("(\\w+_)?stamp(_before)?|forked_at|now");

  private StampTexts() {}

  static void addTo(JsonNode document) {
    document.forEach(StampTexts::addTo);
    if (document instanceof ObjectNode object) {
      Map<String, JsonNode> fields = new LinkedHashMap<>();
      object.forEachEntry(
          (name, value) -> {
            fields.put(name, value);
            if (STAMP.matcher(name).matches() && (value.isIntegralNumber() || value.isNull())) {
              fields.put(name + "_text", value.isNull() ? value : object.textNode(value.asText()));
            }
          });
      object.removeAll().setAll(fields);
    }
  }
}
