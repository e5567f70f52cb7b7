package org.branchgraph.files.values;

import static org.branchgraph.files.values.BadValue.quote;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.branchgraph.files.read.Trees;
import org.jspecify.annotations.Nullable;

/**
 * Values as JSON, without loss. A double always has a point or an exponent. What JSON lacks is
 * written as {@code {"$bytes": "BASE64"}} and {@code {"$double": "NaN"}}.
 */
public final class JsonValues {
  public static final JsonFactory JSON =
      new JsonFactoryBuilder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .streamReadConstraints(StreamReadConstraints.builder().maxStringLength(96 << 20).build())
          .rootValueSeparator((String) null)
          .build();

  private static final JsonFactory GRAMMAR =
      new JsonFactoryBuilder()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Integer.MAX_VALUE)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE)
                  .build())
          .build();

  private static final String BYTES = "$bytes";
  private static final String DOUBLE = "$double";

  /** A tree that is to become JSON text, even if it is an empty list. */
  public record Nested(@Nullable Object tree) {}

  private JsonValues() {}

  /** One value as JSON text. A map is written as an object, with its keys in order. */
  public static String format(@Nullable Object value) {
    var text = new StringWriter();
    try (JsonGenerator json = JSON.createGenerator(text)) {
      write(json, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  /** Whether the text is one value by the grammar, whatever that holds. */
  public static boolean isJson(String text) {
    try (JsonParser json = GRAMMAR.createParser(text)) {
      return json.nextToken() != null && json.skipChildren().nextToken() == null;
    } catch (IOException e) {
      return false;
    }
  }

  /** Null, a scalar, a list or a map. Refuses what those would not hold as it is written. */
  public static @Nullable Object parseExactly(String text) throws IOException {
    try {
      Object tree = parse(text);
      requireExact(tree);
      return tree;
    } catch (JsonProcessingException e) {
      throw new IOException(e.getOriginalMessage(), e);
    }
  }

  private static void requireExact(@Nullable Object tree) throws IOException {
    switch (tree) {
      case BadValue bad -> throw new IOException(bad.cause());
      case BigDecimal number ->
          throw new IOException(quote(number.toString()) + " is beyond 64 bits; put it in quotes");
      case Map<?, ?> map -> requireExact(map.values());
      case Collection<?> items -> {
        for (Object item : items) {
          requireExact(item);
        }
      }
      case null, default -> {}
    }
  }

  public static @Nullable Object parse(String text) throws IOException {
    try (JsonParser json = JSON.createParser(text)) {
      if (json.nextToken() != null) {
        Object tree = read(json);
        if (json.nextToken() == null) {
          return tree;
        }
      }
      throw new IOException("the text is not one value");
    }
  }

  public static void write(JsonGenerator json, @Nullable Object value) throws IOException {
    switch (value) {
      case Double real when !Double.isFinite(real) -> write(json, Map.of(DOUBLE, spell(real)));
      case ByteString data ->
          write(json, Map.of(BYTES, Base64.getEncoder().encodeToString(data.toByteArray())));
      case byte[] data -> write(json, ByteString.copyFrom(data));
      case Nested nested -> write(json, nested.tree());
      case BadValue bad -> throw bad;
      case List<?> list -> {
        json.writeStartArray();
        for (Object item : list) {
          write(json, item);
        }
        json.writeEndArray();
      }
      case Map<?, ?> map -> {
        json.writeStartObject();
        for (var entry : new TreeMap<>(map).entrySet()) {
          json.writeFieldName(entry.getKey().toString());
          write(json, entry.getValue());
        }
        json.writeEndObject();
      }
      case null, default -> json.writeObject(value);
    }
  }

  /** Reads the tree that begins at the parser's current token. See {@link Trees}. */
  public static @Nullable Object read(JsonParser json) throws IOException {
    return switch (json.currentToken()) {
      case VALUE_TRUE, VALUE_FALSE -> json.getBooleanValue();
      case VALUE_STRING -> json.getText();
      case VALUE_NUMBER_INT ->
          json.getNumberType() == JsonParser.NumberType.BIG_INTEGER
              ? json.getDecimalValue()
              : (Object) json.getLongValue();
      case VALUE_NUMBER_FLOAT ->
          Double.isInfinite(json.getDoubleValue()) && CellType.nonFinite(json.getText()) == null
              ? new BadValue("%s is beyond a double; put it in quotes", quote(json.getText()))
              : (Object) json.getDoubleValue();
      case START_ARRAY -> {
        List<@Nullable Object> list = new ArrayList<>();
        while (json.nextToken() != JsonToken.END_ARRAY) {
          list.add(read(json));
        }
        yield list;
      }
      case START_OBJECT -> {
        Map<String, @Nullable Object> object = readObject(json, "");
        yield object.size() == 1 ? untagged(object) : object;
      }
      default -> null;
    };
  }

  /** The object in the field of that name holds names of users, which are never marks. */
  public static Map<String, @Nullable Object> readObject(JsonParser json, String plainField)
      throws IOException {
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    for (String name; (name = json.nextFieldName()) != null; ) {
      boolean plain =
          json.nextToken() == JsonToken.START_OBJECT && !name.isEmpty() && name.equals(plainField);
      object.put(name, plain ? readObject(json, "") : read(json));
    }
    return object;
  }

  private static Object untagged(Map<String, @Nullable Object> object) {
    try {
      if (object.get(BYTES) instanceof String text) {
        return ByteString.copyFrom(Base64.getDecoder().decode(text));
      }
      return object.get(DOUBLE) instanceof String text ? unspell(text) : object;
    } catch (IllegalArgumentException | BadValue e) {
      return new BadValue("%s holds neither bytes nor a double", quote(format(object)));
    }
  }

  /** There are many NaNs, and a digest tells them apart. All but the usual one go by their bits. */
  private static String spell(double real) {
    long bits = Double.doubleToRawLongBits(real);
    return bits == Double.doubleToLongBits(real)
        ? Double.toString(real)
        : "0x" + Long.toHexString(bits);
  }

  private static double unspell(String text) {
    return text.matches("0x\\p{XDigit}{16}")
        ? Double.longBitsToDouble(Long.parseUnsignedLong(text.substring(2), 16))
        : (Double) CellType.REAL.parse(text, null);
  }
}
