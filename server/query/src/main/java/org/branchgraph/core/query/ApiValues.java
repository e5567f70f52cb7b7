package org.branchgraph.core.query;

import static org.branchgraph.core.query.value.Null.NULL;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.api.Datum;
import org.branchgraph.api.Entity;
import org.branchgraph.api.QueryPage;
import org.branchgraph.core.graph.CellsWriter;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.graph.EditedGraph;
import org.branchgraph.core.query.graph.Props;
import org.branchgraph.core.query.run.Rows;
import org.branchgraph.core.query.value.CalendarDuration;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeBody;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.Null;
import org.branchgraph.core.query.value.Path;
import org.branchgraph.core.query.value.QueryMemory;
import org.branchgraph.core.query.value.Relationship;

/** Converts between values and the data of requests and replies. */
final class ApiValues {
  private static final int BYTES_PER_DATUM = 64;
  private static final int ROW_BYTES_MAX = 32 << 20;

  /** Of lists within lists. Parsers limit how deeply messages nest. */
  private static final int CELL_DEPTH_MAX = 8;

  private final EditedGraph graph;
  private final Meter meter;

  ApiValues(EditedGraph graph, Meter meter) {
    this.graph = graph;
    this.meter = meter;
  }

  Map<String, Object> parameters(org.branchgraph.api.Query query) {
    Iterator<Datum> data = query.getParametersList().iterator();
    Map<String, Object> parameters = decodeMap(query.getParameterNamesList(), data, 0);
    if (data.hasNext()) {
      throw new QueryError("the parameters have more values than names");
    }
    return parameters;
  }

  private Map<String, Object> decodeMap(List<String> keys, Iterator<Datum> data, int depth) {
    Map<String, Object> map = new LinkedHashMap<>();
    for (String key : keys) {
      meter.memory().add(Meter.ENTRY_BYTES + meter.weigh(key));
      map.put(key, decode(data, depth));
    }
    return map;
  }

  private Object decode(Iterator<Datum> data, int depth) {
    Meter.requireDepth(depth);
    if (!data.hasNext()) {
      throw new QueryError("the parameters lack values");
    }
    Datum datum = data.next();
    Object value =
        switch (datum.getKindCase()) {
          case KIND_NOT_SET -> NULL;
          case FLAG -> datum.getFlag();
          case INTEGER -> datum.getInteger();
          case REAL -> datum.getReal();
          case TEXT -> datum.getText();
          case DATA -> datum.getData();
          case MAP -> decodeMap(datum.getMap().getKeysList(), data, depth + 1);
          case LIST -> {
            List<Object> items = new ArrayList<>();
            while (items.size() < Integer.toUnsignedLong(datum.getList())) {
              items.add(decode(data, depth + 1));
            }
            yield items;
          }
          case ENTITY, LINK, PATH ->
              throw new QueryError("a parameter cannot be an entity, link or path; pass ids");
        };
    meter.memory().add(datum.hasMap() || datum.hasList() ? Meter.ENTRY_BYTES : meter.weigh(value));
    return value;
  }

  /** Fetches the nodes that stand by themselves in these rows. */
  void prefetch(List<Object[]> rows) {
    fetchAmong(rows.stream().flatMap(Arrays::stream).toList());
  }

  private void fetchAmong(List<?> values) {
    meter.tick(values.size());
    graph.fetchBodies(Lists.newArrayList(Iterables.filter(values, NodeValue.class)));
  }

  /** Adds the row to the page, and pays for it. */
  void encode(Object[] row, QueryPage.Builder page, QueryMemory memory) {
    new Encoder(page::addValues, memory).addAll(Arrays.asList(row));
  }

  /** The same for a page of columns. */
  void encode(Object[] row, List<CellsWriter> columns, QueryMemory memory) {
    Encoder encoder = new Encoder(_ -> {}, memory);
    for (int i = 0; i < row.length; i++) {
      encoder.addCell(row[i], columns.get(i), 0);
    }
  }

  /** Of one row. */
  private final class Encoder {
    private Consumer<Datum> output;
    private final QueryMemory memory;
    private long bytes;

    Encoder(Consumer<Datum> output, QueryMemory memory) {
      this.output = output;
      this.memory = memory;
    }

    void addCell(Object value, CellsWriter column, int depth) {
      int before = column.dataBytes();
      switch (value) {
        case Null _ -> column.addNull();
        case Boolean flag -> column.addFlag(flag);
        case Long integer -> column.addInteger(integer);
        case Double real -> column.addReal(real);
        case ByteString data -> column.addData(data);
        case String _, Temporal _, CalendarDuration _ -> column.addText(value.toString());
        case List<?> list when depth < CELL_DEPTH_MAX -> {
          for (List<?> batch : Lists.partition(list, Rows.BATCH_ROWS_MAX)) {
            fetchAmong(batch);
            batch.forEach(item -> addCell(item, column.items(), depth + 1));
          }
          column.endList();
        }
        default -> {
          output = column.addOther();
          add(value);
        }
      }
      int size = column.dataBytes() - before;
      count(size + 2, CellsWriter.BYTES_PER_CELL + 3L * size);
    }

    private void count(int encoded, long held) {
      bytes += encoded;
      if (bytes > ROW_BYTES_MAX) {
        throw new QueryError(
            "a row of the result may have 32 MiB; return more rows, or less in each");
      }
      memory.add(held);
      meter.tick(2);
      meter.pass(encoded);
    }

    void addAll(Collection<?> values) {
      for (Object value : values) {
        add(value);
      }
    }

    private void add(Object value) {
      long mark = meter.scratch().bytes();
      Datum datum = head(value);
      long held = meter.scratch().bytes() - mark;
      meter.scratch().shrinkTo(mark);
      count(
          datum.getSerializedSize(),
          BYTES_PER_DATUM + Math.max(held, 2L * datum.getSerializedSize()));
      output.accept(datum);
      switch (value) {
        case List<?> list -> addFetching(list);
        case Map<?, ?> map -> addAll(map.values());
        case Path path -> {
          List<NodeValue> nodes = path.nodes();
          addFetching(
              IntStream.range(0, 2 * nodes.size() - 1)
                  .mapToObj(i -> i % 2 == 0 ? nodes.get(i / 2) : path.links().get(i / 2))
                  .toList());
        }
        default -> {}
      }
    }

    private void addFetching(List<?> values) {
      for (List<?> batch : Lists.partition(values, Rows.BATCH_ROWS_MAX)) {
        fetchAmong(batch);
        addAll(batch);
      }
    }
  }

  private Datum head(Object value) {
    Datum.Builder datum = Datum.newBuilder();
    switch (value) {
      case Boolean flag -> datum.setFlag(flag);
      case Long integer -> datum.setInteger(integer);
      case Double real -> datum.setReal(real);
      case String text -> datum.setText(text);
      case ByteString data -> datum.setData(data);
      case Temporal _, CalendarDuration _ -> datum.setText(value.toString());
      case List<?> list -> datum.setList(list.size());
      case Map<?, ?> map ->
          datum.getMapBuilder().addAllKeys(Iterables.filter(map.keySet(), String.class));
      case Path path -> datum.setPath(path.links().size());
      case NodeValue node -> datum.setEntity(entity(node));
      case Relationship link ->
          datum.setLink(
              link.name()
                  .addAllProps(
                      Props.encode(graph.isDeleted(link) ? Map.of() : graph.props(link), meter)));
      default -> {}
    }
    return datum.build();
  }

  /** One that the query has deleted has only its id. */
  private Entity.Builder entity(NodeValue node) {
    Entity.Builder entity = Entity.newBuilder().setId(node.id());
    NodeBody body = graph.body(node);
    return body == null
        ? entity
        : entity
            .setType(body.type())
            .setKept(body.isKept())
            .addAllProps(Props.encode(body.props(), meter));
  }
}
