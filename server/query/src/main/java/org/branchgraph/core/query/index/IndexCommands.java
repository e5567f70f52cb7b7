package org.branchgraph.core.query.index;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.syntax.IndexCommand;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.index.IndexRow;
import org.branchgraph.core.shard.index.IndexService;

/** Creates, drops and lists indexes. A change takes effect at once, and is no part of a commit. */
public record IndexCommands(Catalog catalog, IndexReader reader, Deadline deadline) {
  private static final int INDEXES_MAX = 64;
  private static final int PROPS_MAX = 8;

  /** Named as in Neo4j, whose tools read them. */
  private static final List<String> COLUMNS =
      List.of("name", "type", "entityType", "labelsOrTypes", "properties");

  public static List<String> columnsOf(IndexCommand command) {
    return command instanceof IndexCommand.Show ? COLUMNS : List.of();
  }

  /** Returns the rows. */
  public List<Object[]> run(IndexCommand command) {
    List<Object[]> rows = new ArrayList<>();
    switch (command) {
      case IndexCommand.Create create -> create(create);
      case IndexCommand.Drop drop -> drop(drop);
      case IndexCommand.Show _ ->
          Indexes.in(catalog.refresh(deadline))
              .rows()
              .forEach(
                  (name, row) ->
                      rows.add(
                          new Object[] {
                            name,
                            "RANGE",
                            "NODE",
                            List.of(row.getType()),
                            List.copyOf(row.getPropsList())
                          }));
    }
    return rows;
  }

  private void create(IndexCommand.Create create) {
    for (String name : Iterables.concat(List.of(create.name(), create.type()), create.props())) {
      if (name.isEmpty() || !Limits.fitsName(name)) {
        throw new QueryError("a name needs 1 to " + Limits.NAME_BYTES_MAX + " bytes");
      }
    }
    if (create.props().size() > PROPS_MAX) {
      throw new QueryError("an index may have " + PROPS_MAX + " properties at most");
    } else if (create.props().contains("~id")) {
      throw new QueryError("ids need no index");
    }
    String refusal = catalog.update(deadline, update -> define(create, update));
    if (!refusal.isEmpty()) {
      throw new QueryError(refusal);
    }
    // A search for nothing has the lists of this branch made, so that the first real one is fast.
    create.props().forEach(reader::prepare);
  }

  /** Returns why not, or else an empty text. */
  private static String define(IndexCommand.Create create, Catalog.Update update) {
    IndexRow row = IndexRow.newBuilder().setType(create.type()).addAllProps(create.props()).build();
    SortedMap<String, IndexRow> rows = Indexes.in(update).rows();
    for (Map.Entry<String, IndexRow> other : rows.entrySet()) {
      if (other.getKey().equals(create.name()) || other.getValue().equals(row)) {
        return create.lenient()
            ? ""
            : "the index "
                + QueryError.quote(other.getKey())
                + " exists already; drop it, or add IF NOT EXISTS";
      }
    }
    if (rows.size() >= INDEXES_MAX) {
      return "a cluster may have " + INDEXES_MAX + " indexes at most; drop one";
    }
    update.put(IndexService.INDEXES, create.name(), row);
    return "";
  }

  private void drop(IndexCommand.Drop drop) {
    boolean existed =
        catalog.update(
            deadline,
            update -> {
              boolean exists = Indexes.in(update).rows().containsKey(drop.name());
              if (exists) {
                update.remove(IndexService.INDEXES, drop.name());
              }
              return exists;
            });
    if (!existed && !drop.lenient()) {
      throw new QueryError(
          "there is no index " + QueryError.quote(drop.name()) + "; SHOW INDEXES lists them");
    }
  }
}
