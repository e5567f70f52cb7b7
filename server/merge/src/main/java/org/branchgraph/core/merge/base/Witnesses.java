package org.branchgraph.core.merge.base;

import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.Lookups;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;

/**
 * Shows from the records that a snapshot of another history, the holder, once had a base's commits.
 *
 * <p>A <i>witness</i> is a version that both have, with the same key, stamp and value. A stamp
 * names the shard that issued it, and a shard's log is a line. So a witness proves that both
 * histories had every earlier commit of that shard, also those that the holder has overwritten
 * since.
 *
 * <p>Wherever the two differ, the base's version must be proven in that way. Otherwise it may have
 * been written after they parted, and a merge would undo it.
 */
final class Witnesses {
  private static final int PAGE_RECORDS = 2500;

  private final Ancestry ancestry;
  private final Catalog catalog;
  private final Router router;
  private final ViewReader reader;
  private final Lookups lookups;
  private final View base;
  private final View holder;

  /** By issuer, the base's last stamp, and the last that has a witness. */
  private final Map<Integer, Long> written = new HashMap<>();

  private final Map<Integer, Long> witnessed = new HashMap<>();

  Witnesses(
      Catalog catalog,
      Router router,
      ViewReader reader,
      Ancestry ancestry,
      View base,
      View holder) {
    this.ancestry = ancestry;
    this.base = base;
    this.holder = holder;
    this.catalog = catalog;
    this.router = router;
    this.reader = reader;
    lookups = new Lookups(reader);
  }

  /** Reads both snapshots whole, once or twice. */
  boolean showBaseWasHeld() {
    base.layers().forEach(this::search);
    // What a copy stands on beyond its fork point may be of the base's own history.
    if (!ancestry.borrowed(holder).isEmpty()) {
      witnessed.clear();
    }
    long allProvenUntil =
        written.values().stream()
            .filter(last -> last > provenUntil(last))
            .map(this::provenUntil)
            .reduce(Long.MAX_VALUE, Math::min);
    return allProvenUntil == Long.MAX_VALUE || differOnlyWhereProven(allProvenUntil);
  }

  private void search(Layer layer) {
    for (Span span = Spans.all(); span != null; ) {
      Page page =
          ViewDiff.read(
              router,
              reader,
              layer.spec(PAGE_RECORDS, false).build(),
              span,
              ancestry.deadline().get());
      List<Version> versions =
          Pages.versions(page).stream()
              .filter(each -> Keys.part(each.getKey()).isMerged())
              .toList();
      Iterator<Version> held =
          lookups.newest(
              holder, Lists.transform(versions, Version::getKey), ancestry.deadline().get());
      for (Version version : versions) {
        long stamp = Remains.writtenAt(version);
        written.merge(issuerOf(stamp), stamp, Math::max);
        if (areOfOneCommit(version, held.next())) {
          witnessed.merge(issuerOf(stamp), stamp, Math::max);
        }
      }
      span = Spans.after(span, page);
    }
  }

  private static boolean areOfOneCommit(Version one, Version other) {
    return Remains.writtenAt(one) == Remains.writtenAt(other)
        && Remains.uncollected(one).getValue().equals(Remains.uncollected(other).getValue());
  }

  private boolean differOnlyWhereProven(long allProvenUntil) {
    ViewDiff delta = new ViewDiff(router, reader, lookups, holder, base);
    for (Span span = Spans.all(); ; ) {
      ChangePage page = delta.page(span, PAGE_RECORDS, ancestry.deadline().get());
      Iterator<Version> versions =
          lookups.newest(
              base, Lists.transform(page.list(), RecordChange::key), ancestry.deadline().get());
      while (versions.hasNext()) {
        long stamp = Remains.writtenAt(versions.next());
        // A record with no version may have had a deletion, which has been pruned.
        if (stamp == 0 ? catalog.view().horizon() > allProvenUntil : stamp > provenUntil(stamp)) {
          return false;
        }
      }
      if (page.resume().isEmpty()) {
        return true;
      }
      span = Spans.between(page.resume(), span.getTo());
    }
  }

  /** For the shard that issued the stamp. */
  private long provenUntil(long stamp) {
    return witnessed.getOrDefault(issuerOf(stamp), 0L);
  }

  private static int issuerOf(long stamp) {
    return Stamps.issuerOf((int) stamp);
  }
}
