package org.branchgraph.core.branch;

import com.google.common.collect.Multimaps;
import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.IdList;

/**
 * The ids of erased branches that no shard's mark has passed. Backups and partners know a branch by
 * its id for good, and would take another one with that id for the same.
 */
final class SpentIds {
  /** Keyed by the ids' upper bits, so there are at most 2,048 rows. */
  private static final CatalogTable<IdList> TABLE =
      new CatalogTable<>("spent-ids", IdList.parser());

  private static final int IDS_PER_ROW = 1 << 20;

  /** No cluster erases enough branches to fill a wider range. */
  private static final int COUNTED_WIDTH_MAX = 16 * IDS_PER_ROW;

  private SpentIds() {}

  static void add(Catalog.Update update, List<Integer> ids) {
    Multimaps.index(ids, id -> id / IDS_PER_ROW)
        .asMap()
        .forEach(
            (row, more) ->
                update.put(
                    TABLE, row.toString(), in(update, row).toBuilder().addAllIds(more).build()));
  }

  static boolean include(CatalogView catalog, int id) {
    return in(catalog, id / IDS_PER_ROW).getIdsList().contains(id);
  }

  /** How many lie in a range that they might fill; else 0. */
  static long crowding(CatalogView catalog, int fromId, int toId) {
    if (toId - fromId > COUNTED_WIDTH_MAX) {
      return 0;
    }
    return IntStream.rangeClosed(fromId / IDS_PER_ROW, toId / IDS_PER_ROW)
        .boxed()
        .flatMap(row -> in(catalog, row).getIdsList().stream())
        .filter(id -> fromId <= id && id < toId)
        .count();
  }

  private static IdList in(CatalogView catalog, int row) {
    IdList ids = catalog.get(TABLE, Integer.toString(row));
    return ids == null ? IdList.getDefaultInstance() : ids;
  }
}
