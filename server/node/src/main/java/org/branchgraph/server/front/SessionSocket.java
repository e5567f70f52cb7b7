package org.branchgraph.server.front;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.branchgraph.api.OpenSession;
import org.branchgraph.api.Replies;
import org.branchgraph.api.SessionFrames;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.transaction.read.ReplyBatch;
import org.branchgraph.server.lane.Lanes;
import org.branchgraph.transport.TlsSocket;
import org.jspecify.annotations.Nullable;

/**
 * Carries a session as frames on a socket of its own, which its lane reads and writes. The protocol
 * is in docs/reference/sessions.md.
 */
final class SessionSocket implements TlsSocket.User, ClientSession.Carrier {
  /** The frames of one turn mostly weigh less, and so touch nothing that lanes share. */
  private static final int UNCOUNTED_BYTES = 32 << 10;

  /** What even an empty frame takes while it waits for the lane. */
  private static final int FRAME_OVERHEAD_BYTES = 64;

  /**
   * Closing a socket that has unread input resets it, and the client might never see the reason.
   */
  private static final long LINGER_MILLIS = 5000;

  private final Lane lane;
  private final OpenSession opening;
  private final Connections.Connection connection;
  private final HeapBudget heap;
  private final Account account;
  private final ClientSession session;
  private final ArrivingFrames arriving =
      new ArrivingFrames(
          SessionFrames.REQUESTS_BYTES_MAX, more -> hold((long) Intake.COPIES * more));
  private final Queue<ByteBuffer> replies = new ArrayDeque<>();
  private final Outflow.Queue unsent;
  private final StallTimer stall;
  private @Nullable TlsSocket socket;
  private long heldBytes;
  private long arrivingWeight;
  private boolean over;

  SessionSocket(
      OpenSession opening,
      Connections.Connection connection,
      Frontend frontend,
      HeapBudget heap,
      Outflow outflow,
      Metrics metrics) {
    this.opening = opening;
    this.connection = connection;
    this.heap = heap;
    lane = frontend.lane();
    account = heap.open();
    unsent = outflow.newQueue(() -> lane.execute(this::hangUp));
    session = new ClientSession(frontend, metrics, this);
    stall =
        new StallTimer(
            check -> lane.schedule(StallTimer.CHECK_MILLIS, check),
            session::wantsFrames,
            this::fail);
  }

  @Override
  public void attached(TlsSocket ready) {
    socket = ready;
    connection.closeWith(Lanes.loopOf(lane), this::hangUp);
    String pinger = opening.getPinger();
    session.open(
        opening.getToken(),
        connection,
        pinger.isEmpty() ? null : () -> connection.readsOfPinger(pinger));
  }

  @Override
  public boolean wantsBytes() {
    return over || (session.wantsFrames() && unsent.bytes() < ClientSession.UNSENT_BYTES_MAX);
  }

  @Override
  public void readOn() {
    if (socket != null && wantsBytes()) {
      socket.readOn();
    }
  }

  @Override
  public void received(ByteBuffer bytes) {
    try {
      for (byte[] frame; !over && (frame = arriving.next(bytes)) != null; ) {
        hold(FRAME_OVERHEAD_BYTES + ClientSession.OBJECTS.of(frame) * Intake.BYTES_PER_OBJECT);
        session.receive(frame, arrivingWeight);
        arrivingWeight = 0;
      }
    } catch (Failure refusal) {
      fail(refusal);
    }
    bytes.position(bytes.limit());
    stall.heard(!over && arrivingWeight > UNCOUNTED_BYTES);
  }

  private void hold(long bytes) {
    if (uncovered(bytes) > 0 && !account.tryTake(uncovered(bytes))) {
      throw heap.shortage();
    }
    heldBytes += bytes;
    arrivingWeight += bytes;
  }

  @Override
  public void holdAgain(long bytes) {
    if (!over) {
      account.add(uncovered(bytes));
      heldBytes += bytes;
    }
  }

  @Override
  public void release(long bytes) {
    account.giveBack(-uncovered(-bytes));
    heldBytes -= bytes;
  }

  /** What the account lacks for so many more bytes. */
  private long uncovered(long more) {
    return Math.max(0, heldBytes + more - UNCOUNTED_BYTES) - account.used();
  }

  @Override
  public void reply(ReplyBatch batch) {
    if (!over && socket != null) {
      enqueue(batch);
      socket.flush();
    }
  }

  private void enqueue(ReplyBatch batch) {
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + batch.size()).putInt(batch.size());
    batch.writeTo(frame);
    replies.add(frame.flip());
    unsent.add(weightOf(frame));
  }

  private static long weightOf(ByteBuffer reply) {
    return (long) reply.capacity() + FRAME_OVERHEAD_BYTES;
  }

  @Override
  public boolean hasBytes() {
    return !replies.isEmpty();
  }

  @Override
  public void fill(ByteBuffer out) {
    for (ByteBuffer head; out.hasRemaining() && (head = replies.peek()) != null; ) {
      int count = Math.min(out.remaining(), head.remaining());
      out.put(head.array(), head.position(), count);
      head.position(head.position() + count);
      if (!head.hasRemaining()) {
        unsent.add(-weightOf(replies.remove()));
      }
    }
    readOn();
  }

  @Override
  public void fail(Failure reason) {
    if (!over && socket != null) {
      end();
      enqueue(ReplyBatch.of(Replies.newBuilder().setEnd(reason.toProblem()).build()));
      readOn();
      // Later, because the socket may be what is calling.
      lane.execute(socket::flush);
      lane.schedule(LINGER_MILLIS, this::hangUp);
    }
  }

  private void hangUp() {
    if (socket != null) {
      socket.close();
    }
  }

  private void end() {
    over = true;
    session.close();
    arriving.clear();
    stall.heard(false);
    account.close();
  }

  @Override
  public void closed() {
    end();
    replies.clear();
    unsent.close();
    connection.closed();
  }
}
