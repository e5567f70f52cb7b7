package org.branchgraph.core.cluster.status;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.cluster.Absence;
import org.branchgraph.core.runtime.Stamps;

/** The catalog's record of the nodes that stopped answering in the last day. */
public final class AbsenceLog {
  /** Keyed by peer address. */
  public static final CatalogTable<Absence> TABLE = new CatalogTable<>("absence", Absence.parser());

  private AbsenceLog() {}

  static List<String> describe(CatalogView view) {
    List<String> lines = new ArrayList<>();
    view.rows(TABLE, "").forEach((key, absence) -> lines.add(describe(view, key, absence)));
    return lines;
  }

  private static String describe(CatalogView view, String key, Absence absence) {
    NodeRow node = view.get(CatalogTable.NODES, key);
    long seconds = Math.ceilDiv(absence.getUntil() - absence.getSince(), Stamps.SECOND);
    return "%s (%s%s %s%s)"
        .formatted(
            node == null ? key : node.getName(),
            absence.getCount() > 1 ? absence.getCount() + " times, last " : "",
            absence.getUntil() == 0 ? "since" : "at",
            StatusReport.time(view, absence.getSince()),
            absence.getUntil() == 0 ? "" : " for " + seconds + " s");
  }
}
