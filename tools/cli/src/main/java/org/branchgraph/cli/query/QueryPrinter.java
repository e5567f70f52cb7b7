package org.branchgraph.cli.query;

import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.branchgraph.cli.print.Output;
import org.branchgraph.cli.print.Props;
import org.branchgraph.cli.print.TextTable;
import org.branchgraph.cli.print.Words;
import org.branchgraph.client.ConflictException;
import org.branchgraph.client.Entity;
import org.branchgraph.client.GraphPath;
import org.branchgraph.client.Link;
import org.branchgraph.client.QueryResult;
import org.branchgraph.client.UnavailableException;
import org.branchgraph.files.values.JsonValues;
import org.jspecify.annotations.Nullable;

/** Prints a query's result: as a table while it arrives, or as one JSON document. */
final class QueryPrinter {
  /** A table's columns are as wide as the rows so far need, and are printed so many at a time. */
  private static final int BLOCK_ROWS = 1000;

  private record Document(List<String> columns, List<RawValue> rows, @Nullable Long stamp) {}

  private QueryPrinter() {}

  static void print(QueryResult result, Output output) {
    var warnings = new QueryWarnings(result);
    if (output.isJson()) {
      List<RawValue> rows =
          result.rows().map(warnings::noting).map(row -> Props.json(tree(row))).toList();
      output.result(new Document(result.columns(), rows, stampOf(result)), "");
      warnings.print(output);
      return;
    }
    var table = new TextTable(result.columns().toArray(String[]::new));
    long count = 0;
    for (List<@Nullable Object> row : result) {
      table.row(warnings.noting(row).stream().map(QueryPrinter::cell).toArray());
      if (++count % BLOCK_ROWS == 0) {
        output.out().print(table.take());
        if (output.out().checkError()) {
          return; // As when a pager has been left.
        }
      }
    }
    output.out().print(result.columns().isEmpty() ? "" : table.take());
    output.out().flush();
    Long stamp = stampOf(result);
    output.progress(Words.count(count, "row") + (stamp == null ? "" : " at stamp " + stamp) + ".");
    warnings.print(output);
  }

  /** A row, with maps in place of entities, links and paths. */
  static List<?> trees(List<@Nullable Object> row) {
    return row.stream().map(QueryPrinter::tree).toList();
  }

  /** The rows are right also if a silent shard or a later commit leaves their stamp unknown. */
  private static @Nullable Long stampOf(QueryResult result) {
    try {
      return result.stamp() == 0 ? null : result.stamp();
    } catch (UnavailableException | ConflictException unknown) {
      return null;
    }
  }

  private static String cell(@Nullable Object value) {
    return value instanceof String text ? text : spelled(value);
  }

  /** Entities and links look as a pattern would name them. */
  private static String spelled(@Nullable Object value) {
    return switch (value) {
      case Entity entity -> "(" + element(entity.id(), entity.type(), entity.props()) + ")";
      case Link link -> "(" + link.source() + ")-" + body(link) + "->(" + link.target() + ")";
      case GraphPath path -> spelled(path);
      case List<?> list ->
          list.stream().map(QueryPrinter::spelled).collect(Collectors.joining(", ", "[", "]"));
      case Map<?, ?> map ->
          map.entrySet().stream()
              .map(entry -> entry.getKey() + ": " + spelled(entry.getValue()))
              .collect(Collectors.joining(", ", "{", "}"));
      case null, default -> JsonValues.format(value);
    };
  }

  private static String spelled(GraphPath path) {
    var text = new StringBuilder("(" + path.entities().getFirst().id() + ")");
    for (int i = 0; i < path.links().size(); i++) {
      Link link = path.links().get(i);
      boolean forward = link.source().equals(path.entities().get(i).id());
      text.append(forward ? "-" + body(link) + "->" : "<-" + body(link) + "-");
      text.append('(').append(path.entities().get(i + 1).id()).append(')');
    }
    return text.toString();
  }

  private static String body(Link link) {
    return "[" + element("", link.type(), link.props()) + "]";
  }

  private static String element(String id, String type, Map<String, Object> props) {
    return id + (type.isEmpty() ? "" : ":" + type) + (props.isEmpty() ? "" : " " + spelled(props));
  }

  private static @Nullable Object tree(@Nullable Object value) {
    return switch (value) {
      case Entity entity ->
          Map.of("id", entity.id(), "type", entity.type(), "props", entity.props());
      case Link link ->
          Map.of(
              "source", link.source(),
              "type", link.type(),
              "target", link.target(),
              "key", link.key(),
              "props", link.props());
      case GraphPath path -> tree(Map.of("entities", path.entities(), "links", path.links()));
      case List<?> list -> list.stream().map(QueryPrinter::tree).toList();
      case Map<?, ?> map -> Maps.transformValues(map, QueryPrinter::tree);
      case null, default -> value;
    };
  }
}
