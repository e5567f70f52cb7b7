package org.branchgraph.client;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.CellBatch;
import org.branchgraph.api.Cells;
import org.branchgraph.api.Datum;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Value;
import org.jspecify.annotations.Nullable;

/** The values of queries, between Java and the wire, where the parts of each follow its head. */
final class QueryValues {
  private static final int DEPTH_MAX = 64;

  private QueryValues() {}

  static List<Datum> encode(String name, @Nullable Object parameter) {
    List<Datum> data = new ArrayList<>();
    encode(name, parameter, data, 0);
    return data;
  }

  private static void encode(String name, @Nullable Object value, List<Datum> into, int depth) {
    if (depth > DEPTH_MAX) {
      throw new InvalidArgumentException(
          "the parameter '%s' nests more than %s deep".formatted(name, DEPTH_MAX));
    }
    if (value instanceof List<?> list) {
      into.add(Datum.newBuilder().setList(list.size()).build());
      list.forEach(item -> encode(name, item, into, depth + 1));
    } else if (value instanceof Map<?, ?> map) {
      var keys = Datum.Keys.newBuilder();
      for (Object key : map.keySet()) {
        if (!(key instanceof String text)) {
          throw new InvalidArgumentException("a key in the parameter '" + name + "' is no text");
        }
        keys.addKeys(Values.text("a key", text));
      }
      into.add(Datum.newBuilder().setMap(keys).build());
      map.values().forEach(item -> encode(name, item, into, depth + 1));
    } else {
      into.add(scalar(Values.encode(name, value)).build());
    }
  }

  private static Datum.Builder scalar(Value value) {
    Datum.Builder datum = Datum.newBuilder();
    return switch (value.getKindCase()) {
      case FLAG -> datum.setFlag(value.getFlag());
      case INTEGER -> datum.setInteger(value.getInteger());
      case REAL -> datum.setReal(value.getReal());
      case TEXT -> datum.setText(value.getText());
      case DATA -> datum.setData(value.getData());
      case LIST, KIND_NOT_SET -> datum;
    };
  }

  static Iterator<List<@Nullable Object>> rows(QueryPage page, int width) {
    if (page.getBatchesCount() > 0) {
      return Iterators.concat(
          Iterators.transform(page.getBatchesList().iterator(), QueryValues::rows));
    }
    Iterator<Datum> data = page.getValuesList().iterator();
    return new AbstractIterator<>() {
      @Override
      protected @Nullable List<@Nullable Object> computeNext() {
        return data.hasNext() ? decode(data, width) : endOfData();
      }
    };
  }

  private static Iterator<List<@Nullable Object>> rows(CellBatch batch) {
    List<List<@Nullable Object>> columns =
        batch.getColumnsList().stream().map(QueryValues::values).toList();
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int row = 0; row < columns.get(0).size(); row++) {
      List<@Nullable Object> values = new ArrayList<>(columns.size());
      for (List<@Nullable Object> column : columns) {
        values.add(column.get(row));
      }
      rows.add(Collections.unmodifiableList(values));
    }
    return rows.iterator();
  }

  private static List<@Nullable Object> values(Cells cells) {
    LongBuffer numbers = little(cells.getNumbers()).asLongBuffer();
    IntBuffer offsets = little(cells.getOffsets()).asIntBuffer();
    IntBuffer itemOffsets = little(cells.getItemOffsets()).asIntBuffer();
    List<@Nullable Object> items = cells.hasItems() ? values(cells.getItems()) : new ArrayList<>();
    Iterator<Datum> others = cells.getOthersList().iterator();
    List<@Nullable Object> values = new ArrayList<>(cells.getKinds().size());
    for (int row = 0; row < cells.getKinds().size(); row++) {
      values.add(
          switch (cells.getKinds().byteAt(row)) {
            case Cells.Kind.FLAG_VALUE -> numbers.get(row) != 0;
            case Cells.Kind.INTEGER_VALUE -> Long.valueOf(numbers.get(row));
            case Cells.Kind.REAL_VALUE -> Double.valueOf(Double.longBitsToDouble(numbers.get(row)));
            case Cells.Kind.TEXT_VALUE ->
                cells.getData().substring(offsets.get(row), offsets.get(row + 1)).toStringUtf8();
            case Cells.Kind.DATA_VALUE ->
                cells.getData().substring(offsets.get(row), offsets.get(row + 1));
            case Cells.Kind.LIST_VALUE ->
                items.subList(itemOffsets.get(row), itemOffsets.get(row + 1));
            case Cells.Kind.OTHER_VALUE -> decode(others);
            default -> null;
          });
    }
    return Collections.unmodifiableList(values);
  }

  private static ByteBuffer little(ByteString bytes) {
    return bytes.asReadOnlyByteBuffer().slice().order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Takes the data of so many values. */
  private static List<@Nullable Object> decode(Iterator<Datum> data, int count) {
    List<@Nullable Object> values = new ArrayList<>(count);
    while (values.size() < count) {
      values.add(decode(data));
    }
    return Collections.unmodifiableList(values);
  }

  private static @Nullable Object decode(Iterator<Datum> data) {
    Datum head = data.next();
    return switch (head.getKindCase()) {
      case FLAG -> head.getFlag();
      case INTEGER -> head.getInteger();
      case REAL -> head.getReal();
      case TEXT -> head.getText();
      case DATA -> head.getData();
      case LIST -> decode(data, head.getList());
      case MAP -> map(data, head.getMap().getKeysList());
      case ENTITY -> Entity.of(head.getEntity());
      case LINK -> Link.of(head.getLink());
      case PATH -> path(data, head.getPath());
      case KIND_NOT_SET -> null;
    };
  }

  private static Map<String, @Nullable Object> map(Iterator<Datum> data, List<String> keys) {
    Map<String, @Nullable Object> map = new LinkedHashMap<>();
    keys.forEach(key -> map.put(key, decode(data)));
    return Collections.unmodifiableMap(map);
  }

  private static GraphPath path(Iterator<Datum> data, int length) {
    List<Entity> entities = new ArrayList<>(List.of(Entity.of(data.next().getEntity())));
    List<Link> links = new ArrayList<>();
    while (links.size() < length) {
      links.add(Link.of(data.next().getLink()));
      entities.add(Entity.of(data.next().getEntity()));
    }
    return new GraphPath(List.copyOf(entities), List.copyOf(links));
  }
}
