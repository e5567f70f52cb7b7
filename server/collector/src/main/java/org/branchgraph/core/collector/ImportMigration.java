package org.branchgraph.core.collector;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.branchgraph.api.Descent;
import org.branchgraph.api.Edit;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.OldImports;
import org.branchgraph.core.collector.scan.SpanReading;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what release 0.1.0 imported, in each branch that sees it, before that branch is swept.
 *
 * <p>An import may have left no trace that tells its entities from a program's, and pruning removes
 * the versions that say when they were made. So all entities of that release are kept. That may be
 * more than was imported, which costs space; less would cost data.
 */
final class ImportMigration {
  private static final String LINK_TYPE = "contains";
  private static final String LINK_KEY = "0";
  private static final int BRANCHES_AT_ONCE = 16;
  private static final int IDS_PER_COMMIT = 2000;
  private static final long CALL_MILLIS = 15_000;

  private final Lane lane;
  private final Catalog catalog;
  private final Views views;
  private final Transactions transactions;
  private final SpanReading reading;
  private final Branch branch;

  private ImportMigration(
      Catalog catalog, Views views, ViewReader reader, Transactions transactions, Branch branch) {
    this.lane = reader.lane();
    this.catalog = catalog;
    this.views = views;
    this.transactions = transactions;
    this.branch = branch;
    reading = new SpanReading(reader);
  }

  /** Whether a pass should start at once. */
  static boolean isDue(CatalogView catalog) {
    return OldImports.survey(catalog) != OldImports.Survey.DONE
        || writable(catalog).anyMatch(each -> each.getImportsKeptFrom() == OldImports.NOT_YET);
  }

  /** Whether the branch may see imports that are not kept in it. */
  static boolean isDue(CatalogView catalog, Branch branch) {
    return OldImports.survey(catalog) != OldImports.Survey.DONE
        || !View.of(catalog, branch, OldImports.NOT_YET - 1).withUnkeptImports(catalog).isEmpty();
  }

  /** After a failure, the next run passes over what is kept already. */
  static void run(Catalog catalog, Views views, ViewReader reader, Transactions transactions) {
    if (OldImports.survey(catalog.view()) != OldImports.Survey.DONE) {
      survey(catalog, views, reader, transactions);
    }
    CatalogView catalogView = catalog.view();
    Parallel.forEach(
        reader.lane(),
        writable(catalogView).filter(branch -> isDue(catalogView, branch)).toList(),
        BRANCHES_AT_ONCE,
        branch -> new ImportMigration(catalog, views, reader, transactions, branch).migrate());
  }

  private static Stream<Branch> writable(CatalogView catalog) {
    return catalog.branches().filter(branch -> BranchStatus.of(branch).isWritable());
  }

  /** The branches that live or can come back, and their ancestors. */
  private static List<Branch> inUse(CatalogView catalog) {
    Map<Integer, Branch> found = new TreeMap<>();
    for (Branch leaf : catalog.branches().toList()) {
      Branch each =
          BranchStatus.of(leaf).isLive() || leaf.getDeletedAt() >= catalog.horizon() ? leaf : null;
      while (each != null && found.put(each.getId(), each) == null) {
        each = catalog.branch(each.getParent());
      }
    }
    return found.values().stream()
        .filter(each -> !each.getMirror() || each.getPublishedCount() > 0)
        .toList();
  }

  /** Fills in the rows that an older release wrote. */
  private static void survey(
      Catalog catalog, Views views, ViewReader reader, Transactions transactions) {
    CatalogView catalogView = catalog.view();
    boolean allOld = OldImports.survey(catalogView) == OldImports.Survey.ALL_OLD;
    List<Branch> old = allOld ? catalogView.branches().toList() : inUse(catalogView);
    List<Long> keptFrom =
        Parallel.map(
            reader.lane(),
            old,
            BRANCHES_AT_ONCE,
            each ->
                allOld
                    ? OldImports.NOT_YET
                    : new ImportMigration(catalog, views, reader, transactions, each).keptLate());
    catalog.change(
        reader.lane().deadline(CALL_MILLIS),
        update -> {
          for (int i = 0; i < old.size(); i++) {
            Branch row = keptFrom.get(i) == 0 ? null : update.branch(old.get(i).getId());
            if (row != null && row.getImportsKeptFrom() == 0) {
              update.put(row.toBuilder().setImportsKeptFrom(keptFrom.get(i)));
            }
          }
          OldImports.setSurvey(update, OldImports.Survey.DONE);
        });
  }

  /**
   * An import mostly ends by linking root to the graph's heads, with a type and key of its own.
   * Later releases keep an entity before they attach it. So one that was kept only afterwards shows
   * when an upgrade kept the layer's imports. Returns that stamp, or 0.
   */
  private long keptLate() {
    CatalogView catalogView = catalog.view();
    long stamp =
        branch.getMirror()
            ? Snapshots.lastPublished(branch)
            : new Snapshots(catalog, views).settle(List.of(branch), deadline());
    Layer layer = View.layer(branch, stamp, true);
    Version link = lastImport(layer);
    // What came in chunk format 1 was not kept at all.
    Descent descent =
        branch.getMirror() ? new Descents(catalogView).of(branch) : branch.getDescent();
    boolean copied = descent.getMergesUnknownUntil() != 0;
    if (link == null) {
      return copied ? OldImports.NOT_YET : 0;
    }
    // In a branch that an upgrade has been through, a missing mark is a release.
    long never = copied || BranchStatus.of(branch).isDeleted() ? OldImports.NOT_YET : 0;
    List<Long> marks = new ArrayList<>();
    Span mark = Spans.of(Keys.kept(Keys.link(link.getKey()).getTarget()));
    reading.history(layer, 0, List.of(mark), (version, index) -> marks.add(version.getStamp()));
    long first = marks.stream().min(Long::compare).orElse(never);
    return first > link.getStamp() ? first : 0;
  }

  /** A fork does not see what its parent keeps later, so it needs marks of its own. */
  private void migrate() {
    for (Layer layer : latest().withUnkeptImports(catalog.view())) {
      keepCreated(layer);
    }
    long done = latest().stamp();
    catalog.change(
        deadline(),
        update -> {
          Branch row = update.branch(branch.getId());
          if (row != null) {
            update.put(row.toBuilder().setImportsKeptFrom(done));
          }
        });
  }

  /** Its newest link from the root. One that was removed counts for as long as it is stored. */
  private @Nullable Version lastImport(Layer layer) {
    AtomicReference<@Nullable Version> last = new AtomicReference<>();
    reading.history(
        layer,
        0,
        List.of(Spans.links(Keys.ROOT, false, LINK_TYPE)),
        (link, index) -> {
          Version newest = last.get();
          if (link.hasValue()
              && Keys.link(link.getKey()).getKey().equals(LINK_KEY)
              && (newest == null || link.getStamp() > newest.getStamp())) {
            last.set(link);
          }
        });
    return last.get();
  }

  private void keepCreated(Layer layer) {
    List<String> ids = new ArrayList<>();
    reading.history(
        layer,
        0,
        List.of(Spans.all()),
        (version, index) -> {
          if (Keys.part(version.getKey()) == Part.HEADER && version.hasValue()) {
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
    transactions.run(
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
    return views.latest(branch, deadline());
  }

  private Deadline deadline() {
    return lane.deadline(CALL_MILLIS);
  }
}
