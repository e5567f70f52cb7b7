package org.branchgraph.transport;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.HeapBudget;

/**
 * The frames waiting for one connection. What backs up counts against the node's budget, so that
 * clients' work makes room for it. It belongs to the connection's lane.
 */
final class SendQueue {
  /** A healthy connection's frames of one turn stay below this, and so never touch the budget. */
  private static final int FREE_BYTES = 16 << 10;

  /** So much may wait even if the budget is spent, or the work that holds it could never end. */
  private static final int ASSURED_BYTES = 1 << 20;

  private final HeapBudget budget;
  private final Account account;
  private final long queuedBytesMax;
  private final Queue<byte[]> frames = new ArrayDeque<>();
  private long queuedBytes;
  private int headBytesWritten = -1;

  /** Not counted: its sender has, and it would make all that follows it be dropped. */
  private int largestFrameBytes;

  SendQueue(HeapBudget budget, long queuedBytesMax) {
    this.budget = budget;
    this.queuedBytesMax = queuedBytesMax;
    account = budget.open();
  }

  /** Returns false, and drops the frame, if too much is waiting already. */
  boolean offer(byte[] frame) {
    if (backlog() > queuedBytesMax || (backlog() > ASSURED_BYTES && budget.isOver())) {
      return false;
    }
    largestFrameBytes = Math.max(largestFrameBytes, frame.length);
    queuedBytes += frame.length;
    frames.add(frame);
    settle();
    return true;
  }

  boolean isEmpty() {
    return frames.isEmpty();
  }

  void fill(ByteBuffer out) {
    for (byte[] head = frames.peek(); head != null; head = frames.peek()) {
      if (headBytesWritten < 0) {
        if (out.remaining() < Integer.BYTES) {
          break;
        }
        out.putInt(head.length);
        headBytesWritten = 0;
      }
      int count = Math.min(out.remaining(), head.length - headBytesWritten);
      out.put(head, headBytesWritten, count);
      headBytesWritten += count;
      if (headBytesWritten < head.length) {
        break;
      }
      queuedBytes -= frames.remove().length;
      largestFrameBytes = head.length == largestFrameBytes ? 0 : largestFrameBytes;
      headBytesWritten = -1;
    }
    settle();
  }

  void close() {
    frames.clear();
    account.close();
  }

  private long backlog() {
    return queuedBytes - largestFrameBytes;
  }

  private void settle() {
    long more = Math.max(0, backlog() - FREE_BYTES) - account.used();
    if (more > 0) {
      account.add(more);
    } else if (more < 0) {
      account.giveBack(-more);
    }
  }
}
