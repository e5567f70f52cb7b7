package org.branchgraph.core.transaction.read;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Get;
import org.branchgraph.api.LinksVersion;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.snapshot.WeakSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * Finds what differs between a list of outgoing links that a client holds and a weak snapshot's.
 * What a branch inherits never changes, so that is what its own layer has between the two stamps.
 */
final class HeldLinks {
  /** Going back takes a look-up for each link. */
  private static final int UNDONE_MAX = 256;

  private final Transaction transaction;
  private final WeakSnapshot snapshot;
  private final long origin;

  private HeldLinks(Transaction transaction, WeakSnapshot snapshot) {

    this.transaction = transaction;
    this.snapshot = snapshot;
    CatalogView catalog = transaction.layers().catalog().view();
    origin =
        CatalogScalar.CLUSTER_ID.in(catalog)
            + (CatalogScalar.REVIVALS.in(catalog) << Integer.SIZE)
            + transaction.branch().getId();
  }

  /** Null if the transaction's reads are not of a kind that a client may keep. */
  static @Nullable HeldLinks of(Transaction transaction) {
    WeakSnapshot snapshot = transaction.plainWeakSnapshot();
    return snapshot == null ? null : new HeldLinks(transaction, snapshot);
  }

  /** Null also if the client holds no links. */
  static @Nullable HeldLinks namedIn(Get get, Transaction transaction) {
    if (get.getHeldCount() != 0 && get.getHeldCount() != get.getIdsCount()) {
      throw INVALID_ARGUMENT.because("give a held version for each id, or for none");
    }
    return get.getLinks() && get.getHeldCount() > 0 ? of(transaction) : null;
  }

  /** The version of all that has been read so far. */
  LinksVersion version() {
    return LinksVersion.newBuilder()
        .setOrigin(origin)
        .setStamp(snapshot.stamp())
        .setUnchangedSince(snapshot.unchangedSince())
        .build();
  }

  boolean knows(LinksVersion held) {
    return held.getOrigin() == origin && snapshot.isInHistory(held.getStamp());
  }

  /** See {@link WeakSnapshot#readWithRecent}. */
  List<Page> read(List<Span> spans, List<Span> recent, int limit, boolean content) {
    return snapshot.readWithRecent(spans, recent, limit, content, transaction.deadline());
  }

  /** The span in which to read what is newer than the held list. */
  static Span recent(String id, LinksVersion held) {
    return Spans.links(id, false, null).since(held.getStamp());
  }

  /**
   * The links to set, and tombstones for those to remove; null if the whole list must be read.
   *
   * @param first the first page of the {@link #recent} span
   */
  @Nullable Page changes(Span recent, Page first, LinksVersion held) {
    // Before any further read, which might drop back.
    snapshot.relyOn(held.getUnchangedSince());
    if (snapshot.stamp() >= held.getStamp()) {
      return newer(recent, first);
    }
    return snapshot.stamp() >= held.getUnchangedSince()
        ? Pages.EMPTY
        : undone(recent, held.getStamp());
  }

  private @Nullable Page newer(Span recent, Page first) {
    Page changes = first;
    while (!changes.isLast()) {
      if (changes.getCount() >= GraphReader.PAGE_RECORDS) {
        return null;
      }
      Span rest = recent.startingAt(changes.getResume());
      Page more = read(List.of(), List.of(rest), GraphReader.PAGE_RECORDS, false).getFirst();
      if (more.isUnread(rest)) {
        return null;
      }
      changes = Pages.join(changes, more);
    }
    return changes;
  }

  /** For each link that was written between the snapshot and the later stamp, what it was. */
  private @Nullable Page undone(Span links, long later) {
    Page written = snapshot.writtenUntil(later, links, UNDONE_MAX, transaction.deadline());
    if (written == null) {
      return null;
    }
    List<Span> spans = new ArrayList<>(written.getCount());
    for (Version link : Pages.versions(written)) {
      spans.add(Spans.of(link.getKey()));
    }
    List<Page> pages = transaction.read(spans, 0, false);
    PageWriter changes = new PageWriter();
    for (int i = 0; i < spans.size(); i++) {
      if (!pages.get(i).isLast()) {
        return null;
      } else if (pages.get(i).getCount() == 0) {
        changes.add(Records.tombstone(spans.get(i).getFrom()));
      } else {
        changes.addAll(pages.get(i));
      }
    }
    return changes.build();
  }
}
