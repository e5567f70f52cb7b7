package org.branchgraph.core.transaction.read;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.branchgraph.api.Get;
import org.branchgraph.core.graph.Messages;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.shard.LayerPages;
import org.branchgraph.core.transaction.Rescues;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.snapshot.WeakSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * A weak {@link Get} of entities whose own records this lane's replica has in memory, and that each
 * fit in one page. It never waits, so its caller fetches what the branch inherits. Anything more is
 * left to {@link GraphReader#get}.
 */
public final class LocalGet {
  private static final int ENTITIES_MAX = 16;

  /** Of either layer. Encoding much more belongs on a worker. */
  private static final int BYTES_MAX = 256 << 10;

  private final WeakSnapshot snapshot;
  private final Get get;
  private final GetSpans spans;

  /** A page for each entity, and then one for each list of links that the client holds. */
  private final List<Page> own;

  private LocalGet(WeakSnapshot snapshot, Get get, GetSpans spans, List<Page> own) {
    this.snapshot = snapshot;
    this.get = get;
    this.spans = spans;
    this.own = own;
  }

  public static boolean suits(Get get) {
    return get.getIdsCount() > 0
        && get.getIdsCount() <= ENTITIES_MAX
        && !get.getContent()
        && get.getPropsCursor().isEmpty();
  }

  /** Fixes the transaction's snapshot, as any read does. With null, it has changed nothing. */
  public static @Nullable LocalGet readOwnLayer(Transaction transaction, Get get) {
    WeakSnapshot snapshot = transaction.plainWeakSnapshot();
    if (snapshot == null) {
      return null;
    }
    HeldLinks held = HeldLinks.namedIn(get, transaction);
    GetSpans spans =
        held == null ? GetSpans.of(get.getIdsList(), get.getLinks()) : GetSpans.of(get, held);
    LayerPages own = snapshot.peek(spans.ofOwnLayer(), spans.limit(), transaction.deadline());
    if (own == null
        || !Pages.areWhole(own.pages())
        || Pages.bytes(own.pages()) > BYTES_MAX
        || (transaction.holdsWhatItReads() && Rescues.areNeededFor(own.pages()))) {
      return null;
    }
    BitSet known = spans.known();
    for (int i = known.nextSetBit(0); i >= 0; i = known.nextSetBit(i + 1)) {
      if (HeldLinks.isAheadOf(get.getHeld(i), own.stamp())) {
        return null;
      }
    }
    snapshot.adopt(own);
    return new LocalGet(snapshot, get, spans, own.pages());
  }

  public List<Span> inheritedSpans() {
    return spans.entities();
  }

  public int limit() {
    return spans.limit();
  }

  /**
   * Null if it would be large.
   *
   * @param inherited the whole of each of the {@link #inheritedSpans}
   */
  public @Nullable Answer answer(List<Page> inherited, GraphReader reader) {
    if (Pages.bytes(inherited) > BYTES_MAX) {
      return null;
    }
    List<Page> pages = new ArrayList<>(inherited.size());
    BitSet changed = spans.known().isEmpty() ? spans.known() : new BitSet();
    for (int i = 0, recent = inherited.size(); i < inherited.size(); i++) {
      Page page = Pages.visible(own.get(i), inherited.get(i));
      Page changes = spans.known().get(i) ? own.get(recent++) : null;
      if (changes != null && Messages.exists(page)) {
        snapshot.relyOn(get.getHeld(i).getUnchangedSince());
        changed.set(i);
        page = Pages.join(page, changes);
      }
      pages.add(page);
    }
    return reader.answer(get, pages, changed);
  }
}
