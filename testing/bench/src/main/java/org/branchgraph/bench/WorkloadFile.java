package org.branchgraph.bench;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.branchgraph.api.TextFiles;

/** Reads workloads, and refuses any field that is unknown, missing or of the wrong kind. */
public final class WorkloadFile {
  private static final PropertyNamingStrategies.SnakeCaseStrategy SNAKE_CASE =
      new PropertyNamingStrategies.SnakeCaseStrategy();
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(SNAKE_CASE)
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private WorkloadFile() {}

  public static Workload read(Path file, Map<String, String> overrides) throws IOException {
    return parse(TextFiles.read(file), overrides);
  }

  /**
   * @param overrides JSON values by dotted field name
   * @throws IllegalArgumentException naming the field at fault
   */
  public static Workload parse(String json, Map<String, String> overrides) {
    try {
      if (!(JSON.readTree(json) instanceof ObjectNode tree)) {
        throw new IllegalArgumentException("a workload must be a JSON object");
      }
      overrides.forEach((name, value) -> override(tree, name, value));
      checkShape(tree, Workload.class, "");
      return JSON.treeToValue(tree, Workload.class);
    } catch (ValueInstantiationException e) {
      throw new IllegalArgumentException(Objects.requireNonNull(e.getCause()).getMessage(), e);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("the workload is not valid JSON: " + e.getMessage(), e);
    }
  }

  private static void override(ObjectNode tree, String name, String value) {
    int dot = name.indexOf('.');
    JsonNode section = dot < 0 ? tree : tree.get(name.substring(0, dot));
    if (!(section instanceof ObjectNode object)) {
      throw new IllegalArgumentException("a workload has no field " + name);
    }
    try {
      object.set(name.substring(dot + 1), JSON.readTree(value));
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          name + " must be set to a number, true, false or null, not " + value, e);
    }
  }

  private static void checkShape(JsonNode object, Class<?> type, String prefix) {
    var fields = new LinkedHashMap<String, RecordComponent>();
    for (RecordComponent component : type.getRecordComponents()) {
      fields.put(SNAKE_CASE.translate(component.getName()), component);
    }
    for (var present : object.properties()) {
      if (!fields.containsKey(present.getKey())) {
        throw new IllegalArgumentException(
            "a workload has no field %s%s; there are %s"
                .formatted(prefix, present.getKey(), String.join(", ", fields.keySet())));
      }
    }
    fields.forEach((name, component) -> checkField(object.path(name), component, prefix + name));
  }

  private static void checkField(JsonNode value, RecordComponent component, String name) {
    Class<?> type = component.getType();
    if (value.isMissingNode() || value.isNull()) {
      expect(component.isAnnotationPresent(Workload.Omissible.class), name, "given");
    } else if (type.isRecord()) {
      expect(value.isObject(), name, "an object");
      checkShape(value, type, name + ".");
    } else if (type == boolean.class) {
      expect(value.isBoolean(), name, "true or false");
    } else if (type == double.class || type == Double.class) {
      expect(value.isNumber(), name, "a number");
    } else {
      expect(value.canConvertToExactIntegral(), name, "a whole number");
      expect(type == long.class ? value.canConvertToLong() : value.canConvertToInt(), name, "less");
    }
  }

  private static void expect(boolean condition, String name, String what) {
    if (!condition) {
      throw new IllegalArgumentException(name + " must be " + what);
    }
  }
}
