package org.branchgraph.core.view;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.LayerPages;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.route.Router;

/**
 * Reads a stack of layers for a caller that lays the replies over one another, the farthest first.
 * A stack may be thousands deep, so only a few layers are asked ahead, and they share the room of
 * one reply. All that is held at once is charged together.
 *
 * <p>Only the scan whose turn has come may wait for memory, or bring a record that is larger than
 * its share. One that was asked ahead and met either is made again in its turn.
 */
public final class ScanQueue {
  private static final int AHEAD_MAX = 8;

  /** What the scans that are asked ahead may bring together. */
  private static final int AHEAD_BYTES = 2 << 20;

  /** By so much the nearer layers may lengthen what the farthest one gave. */
  private static final int GROWTH_BYTES = 2 << 20;

  /** Laying a reply over pages of this size takes about a tenth of a millisecond. */
  private static final int BYTES_PER_TURN = 64 << 10;

  /** One layer's part of the read. */
  public record Scan(ScanSpec spec, List<Span> spans, Router.Patience patience) {}

  private record Asked(Scan scan, Promise<LayerPages> reply, boolean isAhead) {}

  private final LayerReader layers;
  private final Iterator<Scan> scans;
  private final Deadline deadline;
  private final int room;
  private final Queue<Asked> asked = new ArrayDeque<>(2);

  /** Of the replies that were asked ahead and wait for their turn. */
  private long waitingWeight;

  private long foldedBytes;
  private long foldedBytesMax;

  /**
   * Starts reading.
   *
   * @param scans each is taken only when it is sent, so it may leave out what is not needed by then
   * @param depth the most scans that there may be
   */
  public ScanQueue(LayerReader layers, Iterator<Scan> scans, int depth, Deadline deadline) {
    this.layers = layers;
    this.scans = scans;
    this.deadline = deadline;
    room = AHEAD_BYTES / Math.clamp(depth - 1, 1, AHEAD_MAX);
    if (scans.hasNext()) {
      Scan first = scans.next();
      asked.add(new Asked(first, deadline.lane().spawn(() -> scanInTurn(first)), false));
      askAhead();
    }
  }

  public boolean hasNext() {
    return !asked.isEmpty() || scans.hasNext();
  }

  /** Waits for the reply to the next scan. */
  public LayerPages next() {
    if (foldedBytes > BYTES_PER_TURN) {
      Fiber.stepBack();
    }
    askAhead();
    Asked next = asked.remove();
    if (!next.isAhead()) {
      return next.reply().await();
    } else if (next.reply().settle() != null) {
      deadline.account().cover(Pages.COPIES * (foldedBytes + AHEAD_BYTES), deadline);
      return scanInTurn(next.scan());
    }
    LayerPages reply = next.reply().await();
    waitingWeight -= Pages.weight(reply.pages());
    return reply.pages().getFirst().isUnread(next.scan().spans().getFirst())
        ? scanInTurn(next.scan())
        : reply;
  }

  /**
   * Call it with the pages that the replies so far have given. It pays for them, and cuts them
   * short in place if the layers have added up to too much.
   */
  public void folded(List<Page> pages, List<Span> spans) {
    foldedBytes = Pages.bytes(pages);
    if (foldedBytesMax == 0) {
      foldedBytesMax = foldedBytes + GROWTH_BYTES;
    } else if (foldedBytes > foldedBytesMax) {
      Pages.cutTo(foldedBytesMax, pages, spans);
      foldedBytes = Pages.bytes(pages);
    }
    deadline.account().cover(heldWeight(), deadline);
  }

  private long heldWeight() {
    return Pages.COPIES * foldedBytes + waitingWeight;
  }

  private void askAhead() {
    while (asked.size() <= AHEAD_MAX && scans.hasNext()) {
      Scan scan = scans.next();
      asked.add(new Asked(scan, deadline.lane().spawn(() -> scanAhead(scan)), true));
    }
  }

  private LayerPages scanAhead(Scan scan) {
    LayerPages reply = layers.scanAhead(scan, room, this::heldWeight, deadline);
    waitingWeight += Pages.weight(reply.pages());
    return reply;
  }

  private LayerPages scanInTurn(Scan scan) {
    return layers.scan(scan.spec(), scan.spans(), deadline, scan.patience());
  }
}
