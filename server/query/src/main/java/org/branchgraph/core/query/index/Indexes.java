package org.branchgraph.core.query.index;

import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.shard.index.IndexRow;
import org.branchgraph.core.shard.index.IndexService;
import org.jspecify.annotations.Nullable;

/** The definitions of indexes at one version of the catalog, by name. */
public record Indexes(SortedMap<String, IndexRow> rows) {
  public static final Indexes NONE = new Indexes(Collections.emptySortedMap());

  public static Indexes in(CatalogView catalog) {
    return new Indexes(catalog.rows(IndexService.INDEXES, ""));
  }

  /**
   * The name of an index that can find entities of the type by the prop. Lists hold the entities of
   * all types, so any index of the prop serves a pattern without a label.
   */
  public Optional<String> on(@Nullable String type, String prop) {
    return rows.entrySet().stream()
        .filter(row -> type == null || row.getValue().getType().equals(type))
        .filter(row -> row.getValue().getPropsList().contains(prop))
        .map(Map.Entry::getKey)
        .findFirst();
  }
}
