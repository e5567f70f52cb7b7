package org.branchgraph.core.collector;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.Edit;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Figure;
import org.branchgraph.core.collector.scan.Reading;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;

/**
 * Keeps what release 0.1.0 imported, before a cluster that it founded is swept again.
 *
 * <p>That release left one trace of an import: it ended by linking root to the graph's heads, with
 * a type and key of its own. So whatever a branch created up to its last such link is kept. That
 * may be more than was imported, which costs space; less would cost data.
 */
final class ImportMigration {
  private static final String LINK_TYPE = "contains";
  private static final String LINK_KEY = "0";
  private static final int BRANCHES_AT_ONCE = 16;
  private static final int IDS_PER_COMMIT = 2000;
  private static final long CALL_MILLIS = 15_000;

  private final Gateway gateway;
  private final Reading reading;
  private final Branch branch;

  private ImportMigration(Gateway gateway, Branch branch) {
    this.gateway = gateway;
    this.branch = branch;
    reading = new Reading(gateway);
  }

  static boolean isDue(CatalogView catalog) {
    return Figure.IMPORTS_KEPT.in(catalog) == 0;
  }

  /** After a failure, the next run passes over what is kept already. */
  static void run(Gateway gateway) {
    List<Branch> branches =
        gateway
            .catalog()
            .view()
            .branches()
            .filter(branch -> branch.getDeletedAt() == 0 && !branch.getMirror())
            .toList();
    Parallel.forEach(
        gateway.lane(),
        branches,
        BRANCHES_AT_ONCE,
        branch -> new ImportMigration(gateway, branch).migrate());
    gateway
        .catalog()
        .change(gateway.lane().deadline(CALL_MILLIS), update -> Figure.IMPORTS_KEPT.set(update, 1));
  }

  /** What a live ancestor keeps stays in its forks too, so that needs no copy in each. */
  private void migrate() {
    for (Layer layer : latest().layers()) {
      Branch owner = gateway.catalog().view().branch(layer.id());
      if (layer.id() != branch.getId() && owner != null && owner.getDeletedAt() == 0) {
        return;
      }
      long imported = lastImport(layer);
      if (imported != 0) {
        keepCreated(layer, imported);
      }
    }
  }

  /** Its stamp, or 0. A link that was removed counts for as long as it is stored. */
  private long lastImport(Layer layer) {
    long[] last = {0};
    reading.history(
        layer,
        0,
        List.of(Spans.links(Keys.ROOT, false, LINK_TYPE)),
        (link, index) -> {
          if (link.hasValue() && Keys.link(link.getKey()).getKey().equals(LINK_KEY)) {
            last[0] = Math.max(last[0], link.getStamp());
          }
        });
    return last[0];
  }

  private void keepCreated(Layer layer, long until) {
    List<String> ids = new ArrayList<>();
    reading.history(
        layer,
        0,
        List.of(Spans.all()),
        (version, index) -> {
          if (Keys.part(version.getKey()) == Part.HEADER
              && version.hasValue()
              && version.getStamp() <= until) {
            ids.add(Keys.entity(version.getKey()));
            if (ids.size() == IDS_PER_COMMIT) {
              keep(ids);
              ids.clear();
            }
          }
        });
    keep(ids);
  }

  private void keep(List<String> ids) {
    Set<String> unkept = new LinkedHashSet<>();
    reading.live(
        latest(),
        Lists.transform(ids, ImportMigration::headerAndMark),
        (version, index) -> {
          if (Keys.isKept(version.getKey())) {
            unkept.remove(ids.get(index));
          } else if (!ids.get(index).equals(Keys.ROOT)) {
            unkept.add(ids.get(index));
          }
        });
    gateway
        .transactions()
        .run(
            branch.getId(),
            false,
            deadline(),
            transaction -> {
              unkept.forEach(id -> transaction.edit(Edit.newBuilder().setKeep(id).build()));
              return transaction.commit();
            });
  }

  private static Span headerAndMark(String id) {
    return Spans.between(Keys.header(id), Spans.of(Keys.kept(id)).getTo());
  }

  private View latest() {
    return gateway.views().latest(branch, deadline());
  }

  private Deadline deadline() {
    return gateway.lane().deadline(CALL_MILLIS);
  }
}
