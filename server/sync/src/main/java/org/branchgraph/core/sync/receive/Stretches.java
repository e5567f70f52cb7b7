package org.branchgraph.core.sync.receive;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.sync.ChunkReceipt;

/**
 * Joins the receipts of adjacent chunks into one. They lie in the catalog, which every node holds,
 * so a large run must not leave one for each chunk.
 */
final class Stretches {
  private Stretches() {}

  /** Those of two or more receipts. */
  static List<List<ChunkReceipt>> of(Collection<ChunkReceipt> receipts) {
    List<List<ChunkReceipt>> stretches = new ArrayList<>();
    ByteString reached = null;
    for (ChunkReceipt receipt :
        receipts.stream()
            .sorted(Comparator.comparing(each -> each.getSpan().getFrom(), Spans.ORDER))
            .toList()) {
      Span span = Span.of(receipt.getSpan());
      if (reached == null || Spans.ORDER.compare(reached, span.getFrom()) < 0) {
        stretches.add(new ArrayList<>());
        reached = span.getTo();
      }
      stretches.getLast().add(receipt);
      reached = Comparators.max(reached, span.getTo(), Spans.ORDER);
    }
    return stretches.stream().filter(stretch -> stretch.size() > 1).toList();
  }

  /**
   * Parts of stretches, each with at least twice the chunks of its largest receipt. So a chunk's
   * receipt is joined only a few times, however long its run grows.
   */
  static List<List<ChunkReceipt>> balanced(Collection<ChunkReceipt> receipts) {
    List<List<ChunkReceipt>> parts = new ArrayList<>();
    for (List<ChunkReceipt> stretch : of(receipts)) {
      long most = stretch.stream().mapToLong(ChunkReceipt::getMoreChunks).max().orElseThrow();
      parts.addAll(
          chunks(stretch) >= 2 * (most + 1)
              ? List.of(stretch)
              : balanced(stretch.stream().filter(each -> each.getMoreChunks() < most).toList()));
    }
    return parts;
  }

  static boolean overlaps(ChunkReceipt receipt, Span span) {
    return Spans.ORDER.compare(receipt.getSpan().getFrom(), span.getTo()) < 0
        && Spans.ORDER.compare(span.getFrom(), receipt.getSpan().getTo()) < 0;
  }

  static ChunkReceipt joined(List<ChunkReceipt> stretch) {
    ByteString to =
        stretch.stream().map(each -> each.getSpan().getTo()).max(Spans.ORDER).orElseThrow();
    return stretch.getFirst().toBuilder()
        .setSpan(Spans.between(stretch.getFirst().getSpan().getFrom(), to).toMessage())
        .setRecords(stretch.stream().mapToLong(ChunkReceipt::getRecords).sum())
        .setMoreChunks(chunks(stretch) - 1)
        .build();
  }

  /** Whether the receipt is a joined one with all of the span. */
  static boolean includes(ChunkReceipt receipt, Span span) {
    return receipt.getMoreChunks() > 0
        && Spans.ORDER.compare(receipt.getSpan().getFrom(), span.getFrom()) <= 0
        && Spans.ORDER.compare(span.getTo(), receipt.getSpan().getTo()) <= 0;
  }

  static long chunks(Collection<ChunkReceipt> receipts) {
    return receipts.stream().mapToLong(each -> 1 + each.getMoreChunks()).sum();
  }
}
