package org.branchgraph.core.transaction.read;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.view.BranchReader;
import org.branchgraph.core.view.InheritedRead;

/**
 * Scans one request's share of what a fork inherits, several stripes of hashes at a time. Ids are
 * hashed, so a short first page tells how wide a stripe may be to fit in one page. It takes fewer
 * stripes where many layers hide one another, and only those that the heap has room for at once.
 */
final class ScanAhead {
  private static final int SAMPLE_RECORDS = 1024;
  private static final int STRIPES = 6;

  /** What the layers may send for all stripes together, in stripes. */
  private static final int LAYER_STRIPES = 2 * STRIPES;

  /** Well below what a shard puts in one page. */
  private static final int STRIPE_RECORDS = 12_000;

  private static final int STRIPE_BYTES = 640 << 10;

  private record Stripe(Span span, InheritedRead read) {}

  private final BranchReader layers;
  private final Deadline deadline;
  private final Deque<Stripe> stripes = new ArrayDeque<>();
  private boolean begun;
  private boolean fetched;

  ScanAhead(BranchReader layers, Deadline deadline) {
    this.layers = layers;
    this.deadline = deadline;
  }

  /** Whether all that it has fetched ahead has been read. */
  boolean isSpent() {
    return fetched && stripes.isEmpty();
  }

  /** The first page of a span that ends with the hashes, and starts no earlier than the last. */
  Page read(Span rest) {
    if (!begun) {
      begun = true;
      InheritedRead first = start(rest, SAMPLE_RECORDS);
      Page sample = first.await().getFirst();
      long affordable = LAYER_STRIPES * (sample.bytes() + 1L) / (first.repliedBytes() + 1);
      fetchAfter(sample, rest.hash(), Math.min(STRIPES, affordable));
      fetched = !stripes.isEmpty();
      return sample;
    }
    Stripe next = stripes.peek();
    if (next == null) {
      return start(rest, 0).await().getFirst();
    } else if (Spans.ORDER.compare(rest.getFrom(), next.span().getFrom()) < 0) {
      Span gap = Spans.between(rest.getFrom(), next.span().getFrom());
      return continued(start(gap, 0).await().getFirst(), gap, rest);
    }
    Page page = stripes.remove().read().await().getFirst();
    Span covered = Spans.covered(next.span(), page);
    if (!Spans.contains(covered, rest.getFrom())) {
      return read(rest);
    }
    Span wanted = Spans.between(rest.getFrom(), next.span().getTo());
    return continued(Pages.within(page, wanted), wanted, rest);
  }

  private void fetchAfter(Page sample, long firstHash, long most) {
    ByteString from = sample.getResume();
    if (from.isEmpty()) {
      return;
    }
    double samplesPerStripe =
        Math.min(STRIPE_RECORDS / (sample.getCount() + 1.0), STRIPE_BYTES / (sample.bytes() + 1.0));
    long end = Keys.hash(from);
    long width = 1 + (long) ((end - firstHash) * samplesPerStripe);
    while (stripes.size() < most && end < Spans.HASHES && hasRoomFor(stripes.size() + 1)) {
      end += width;
      Span span = Spans.between(from, Spans.hashes(0, end).getTo());
      stripes.add(new Stripe(span, start(span, 0)));
      from = span.getTo();
    }
  }

  /** Pays now what decoding them will take, which is more than their replies do. */
  private boolean hasRoomFor(int count) {
    return deadline.account().tryCoverSpare((long) Pages.DECODED_GROWTH * STRIPE_BYTES * count);
  }

  private InheritedRead start(Span span, int limit) {
    return layers.inheritedOwned(span, limit, deadline);
  }

  /** A page of the first part of the rest, as a page of all of it. */
  private static Page continued(Page page, Span part, Span rest) {
    return page.isLast() && !part.getTo().equals(rest.getTo())
        ? page.resumingAt(part.getTo())
        : page;
  }
}
