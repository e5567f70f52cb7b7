package org.branchgraph.files;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.branchgraph.api.Value;
import org.branchgraph.api.ValueList;
import org.jspecify.annotations.Nullable;

/**
 * Values as JSON, without loss. A double always has a point or an exponent. What JSON lacks is
 * written as {@code {"$bytes": "BASE64"}} and {@code {"$double": "NaN"}}.
 */
public final class JsonValues {
  static final JsonFactory JSON =
      new JsonFactoryBuilder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .streamReadConstraints(StreamReadConstraints.builder().maxStringLength(96 << 20).build())
          .rootValueSeparator((String) null)
          .build();

  private static final String BYTES = "$bytes";
  private static final String DOUBLE = "$double";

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

  /** The value that a text is the JSON of, or null if it is none. */
  public static @Nullable Value tryParse(String text) {
    try (JsonParser json = JSON.createParser(text)) {
      Value value = json.nextToken() == null ? null : read(json);
      return json.nextToken() == null ? value : null;
    } catch (IOException | BadValue e) {
      return null;
    }
  }

  static void write(JsonGenerator json, @Nullable Object value) throws IOException {
    switch (value) {
      case Double real when !Double.isFinite(real) -> {
        json.writeStartObject();
        json.writeStringField(DOUBLE, spell(real));
        json.writeEndObject();
      }
      case ByteString data -> {
        json.writeStartObject();
        json.writeBinaryField(BYTES, data.toByteArray());
        json.writeEndObject();
      }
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

  /** Reads the value at the parser's current token. */
  static Value read(JsonParser json) throws IOException {
    var value = Value.newBuilder();
    switch (json.currentToken()) {
      case VALUE_NULL -> value.clearKind();
      case VALUE_TRUE, VALUE_FALSE -> value.setFlag(json.getBooleanValue());
      case VALUE_STRING -> value.setText(json.getText());
      case VALUE_NUMBER_FLOAT -> value.setReal(real(json));
      case VALUE_NUMBER_INT -> value.setInteger(integer(json));
      case START_ARRAY -> value.setList(list(json));
      default -> value.mergeFrom(readTagged(json, json.nextFieldName()));
    }
    return value.build();
  }

  private static double real(JsonParser json) throws IOException {
    double real = json.getDoubleValue();
    if (Double.isInfinite(real) && CellType.nonFinite(json.getText()) == null) {
      throw new BadValue("%s is beyond a double; put it in quotes", BadValue.quote(json.getText()));
    }
    return real;
  }

  private static long integer(JsonParser json) throws IOException {
    if (json.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
      throw new BadValue("%s is beyond 64 bits; put it in quotes", BadValue.quote(json.getText()));
    }
    return json.getLongValue();
  }

  private static ValueList.Builder list(JsonParser json) throws IOException {
    var list = ValueList.newBuilder();
    while (json.nextToken() != JsonToken.END_ARRAY) {
      if (json.hasToken(JsonToken.START_ARRAY) || json.hasToken(JsonToken.VALUE_NULL)) {
        throw new BadValue(
            "a list may hold neither lists nor null; flatten it, or pass --ignore-column");
      }
      list.addValues(read(json));
    }
    return list;
  }

  static boolean isTag(@Nullable String name) {
    return BYTES.equals(name) || DOUBLE.equals(name);
  }

  /** Reads the rest of an object, whose first name has been read. */
  static Value readTagged(JsonParser json, @Nullable String tag) throws IOException {
    var value = Value.newBuilder();
    boolean text = tag != null && json.nextToken() == JsonToken.VALUE_STRING;
    if (text && BYTES.equals(tag)) {
      value.setData(ByteString.copyFrom(json.getBinaryValue()));
    } else if (text && DOUBLE.equals(tag)) {
      value.setReal(unspell(json.getText()));
    }
    if (value.getKindCase() == Value.KindCase.KIND_NOT_SET
        || json.nextToken() != JsonToken.END_OBJECT) {
      throw new BadValue("a prop cannot hold an object; flatten it, or pass --ignore-column");
    }
    return value.build();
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
        : CellType.REAL.parse(text.isEmpty() ? "?" : text, null).getReal();
  }
}
