package org.branchgraph.core.query.push;

import com.google.common.collect.Sets;
import java.util.Set;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.image.HashRange;
import org.branchgraph.core.query.table.EntityTableWriter;
import org.branchgraph.core.query.table.Patch;
import org.branchgraph.core.query.table.Wiring;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Finds or makes the table and the patch that together show a view. A table is made of the farthest
 * layer, so that all forks share it, unless the nearer ones have changed too much for a patch.
 */
final class Tables {
  private static final int ROWS_MAX = 1 << 18;

  /** Unless it must be whole, a table takes up to this share of what an entry of the cache may. */
  private static final int BYTES_SHARE = 8;

  /** A table that is made again for a further prop keeps its others, up to so many. */
  private static final int PROPS_KEPT_MAX = 16;

  /**
   * @param links present if the table is whole
   */
  record Patched(KeptTable table, Patch patch, @Nullable Wiring links) {}

  /** An image lacks the collector's flags, so its tables are kept apart. */
  private record TableKey(ViewName anyStamp, long from, boolean whole, boolean ofImage) {
    static TableKey of(ViewName view, HashRange range, Need need) {
      return new TableKey(
          ViewNames.atAnyStamp(view), range.from(), need.whole(), need.image() != null);
    }
  }

  private final TableCache cache;
  private final ViewScanner scanner;
  private final QueryWorkers workers;
  private final Patches patches;
  private final Wirings wirings;
  private final SharedWork shared = new SharedWork();

  Tables(TableCache cache, ViewScanner scanner, QueryWorkers workers) {
    this.cache = cache;
    this.scanner = scanner;
    this.workers = workers;
    patches = new Patches(cache, scanner, workers);
    wirings = new Wirings(cache, scanner, workers);
  }

  /** For the first part of the range. */
  Patched find(HashRange range, Need need) {
    ViewName view = need.view();
    while (view.getLayersCount() > 1 && kept(view, range, need) == null) {
      view = ViewNames.below(view, 1);
    }
    for (KeptTable table = table(view, false, range, need); ; ) {
      OverlayOutcome<Patched> attempt = layOver(table, need);
      if (attempt.result() instanceof Patched patched) {
        return patched;
      }
      table = table(ViewNames.below(need.view(), attempt.depthOfExcess()), true, table.range, need);
    }
  }

  private OverlayOutcome<Patched> layOver(KeptTable table, Need need) {
    OverlayOutcome<Patch> rows = patches.of(table, need);
    if (!(rows.result() instanceof Patch patch)) {
      return OverlayOutcome.tooManyAt(rows.depthOfExcess());
    } else if (!need.whole()) {
      return OverlayOutcome.of(new Patched(table, patch, null));
    }
    OverlayOutcome<Wiring> links = wirings.of(table, need);
    return links.result() == null
        ? OverlayOutcome.tooManyAt(links.depthOfExcess())
        : OverlayOutcome.of(new Patched(table, patch, links.result()));
  }

  private @Nullable KeptTable kept(ViewName view, HashRange range, Need need) {
    return cache.get(TableKey.of(view, range, need)) instanceof KeptTable table
            && table.range.to() <= range.to()
        ? table
        : null;
  }

  /**
   * @param exactly if not, the view's nearest layer may be at another stamp
   */
  private KeptTable table(ViewName view, boolean exactly, HashRange range, Need need) {
    TableKey key = TableKey.of(view, range, need);
    return shared.inTurn(
        key,
        () -> {
          KeptTable old = kept(view, range, need);
          if (old != null
              && old.rows.props().containsAll(need.props())
              && (ViewNames.areSame(view.getLayers(0), old.view.getLayers(0)) || !exactly)
              && scanner.isRetained(old.view)) {
            return old;
          }
          cache.requireFeasible(key);
          ViewName state = exactly ? view : cheapestState(view, old, need.image());
          KeptTable made = scan(state, range, withThoseOf(old, need.props()), key, need);
          cache.put(key, made, made.rows.bytes());
          return made;
        });
  }

  /** At the old table's stamp its patches and links stay good, and an image spares the shards. */
  private ViewName cheapestState(
      ViewName view, @Nullable KeptTable old, @Nullable HeldImage image) {
    ViewName other =
        old != null ? old.view : image != null && view.getLayersCount() == 1 ? image.view() : view;
    return scanner.isRetained(other) ? other : view;
  }

  private static Set<String> withThoseOf(@Nullable KeptTable old, Set<String> props) {
    Set<String> all = old == null ? props : Sets.union(old.rows.props(), props);
    return all.size() > PROPS_KEPT_MAX ? props : all;
  }

  private KeptTable scan(
      ViewName view, HashRange range, Set<String> props, TableKey key, Need need) {
    EntityTableWriter writer = new EntityTableWriter(props);
    long to = range.to();
    Part last = EntityTableWriter.lastPartFor(props);
    try (Account memory = need.deadline().account().forRequest()) {
      Promise<Done> writing = Promise.of(Done.DONE);
      for (Span rest = range.span(); rest != null; ) {
        Page page = scanner.firstPage(view, rest, last, need);
        rest = ViewScanner.restAfter(rest, page, last);
        writing.await();
        memory.cover(2 * writer.bytes() + page.bytes(), need.deadline());
        if (need.whole() && writer.bytes() > cache.entryBytesMax()) {
          throw cache.infeasible(key);
        } else if (!need.whole() && rest != null && isFull(writer)) {
          to = rest.hash() + 1;
          rest = rest.endingAt(Spans.hashes(0, to).getTo());
        }
        writing = workers.start(() -> writer.add(page));
      }
      writing.await();
      scanner.requireRetained(view);
      return new KeptTable(view, new HashRange(range.from(), to), workers.compute(writer::build));
    }
  }

  private boolean isFull(EntityTableWriter writer) {
    return writer.size() >= ROWS_MAX || writer.bytes() > cache.entryBytesMax() / BYTES_SHARE;
  }
}
