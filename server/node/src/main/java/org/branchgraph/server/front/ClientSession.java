package org.branchgraph.server.front;

import com.google.common.annotations.VisibleForTesting;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.branchgraph.api.Requests;
import org.branchgraph.core.net.ObjectCount;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.transaction.read.ReplyBatch;
import org.jspecify.annotations.Nullable;

/**
 * One client's session on its lane, whether a socket or a gRPC stream carries it. It wants the next
 * frame only while little waits for the lane, so a fast client fills no queue here.
 */
final class ClientSession {
  static final ObjectCount OBJECTS = new ObjectCount(Requests.getDescriptor());

  /** A carrier with this much to send reads no more, so a deaf client fills no queue either. */
  static final int UNSENT_BYTES_MAX = 4 << 20;

  private static final int WAITING_BYTES_MAX = 256 << 10;

  /** So much is a batch by itself, and must not stop the reading until the lane's tick. */
  private static final int HELD_BYTES_MAX = WAITING_BYTES_MAX / 2;

  private static final long RENEWAL_MILLIS = 10_000;

  /** What carries the frames. It is called on the lane. */
  interface Carrier {
    void reply(ReplyBatch replies);

    /** Tells the client why the session ends, and {@linkplain ClientSession#close closes} it. */
    void fail(Failure reason);

    /** The session may {@linkplain #wantsFrames want frames} again. */
    void readOn();

    /** Gives back memory that it drew for a frame. */
    void release(long bytes);

    /** For what was released, and has to wait after all. */
    void holdAgain(long bytes);
  }

  private final Frontend frontend;
  private final Lane lane;
  private final Carrier carrier;
  private final Metrics.Session meter;
  private final Queue<Batch> held = new ArrayDeque<>(1);
  private final Runnable startHeld = this::releaseHeld;
  private Frontend.@Nullable Stream stream;
  private long waitingBytes;
  private boolean closed;

  ClientSession(Frontend frontend, Metrics metrics, Carrier carrier) {
    this.frontend = frontend;
    this.carrier = carrier;
    lane = frontend.lane();
    meter = metrics.openSession();
  }

  /**
   * From any thread: checks the token, and then that the connection has a place, and greets.
   *
   * @param pings changes whenever the client gives a sign of life other than a frame
   */
  void open(String token, Connections.Connection connection, @Nullable LongSupplier pings) {
    Runnable admit =
        () -> {
          frontend.authenticate(token, lane.deadline(LaneCall.AUTHENTICATION_MILLIS));
          connection.admit();
          serve(frontend.open(token, this::reply, carrier::fail), pings);
        };
    lane.execute(
        () ->
            lane.start(admit)
                .onDone(
                    done -> {
                      Failure refusal = done.failure();
                      if (refusal != null) {
                        carrier.fail(refusal);
                      }
                    }));
  }

  @VisibleForTesting
  void serve(Frontend.Stream opened, @Nullable LongSupplier pings) {
    if (closed) {
      opened.close();
      return;
    }
    stream = opened;
    opened.meterWith(meter::received);
    if (pings != null) {
      renewWhileHeard(pings, pings.getAsLong());
    }
    carrier.readOn();
  }

  /** A client's library can ping while the program that would send a frame is held up. */
  private void renewWhileHeard(LongSupplier pings, long before) {
    lane.schedule(
        RENEWAL_MILLIS,
        () -> {
          long now = pings.getAsLong();
          if (stream != null) {
            if (now != before) {
              stream.renew();
            }
            renewWhileHeard(pings, now);
          }
        });
  }

  boolean wantsFrames() {
    return stream != null && waitingBytes < WAITING_BYTES_MAX;
  }

  /** Takes an encoded {@link Requests}, for which the carrier has drawn so much memory. */
  void receive(byte[] frame, long weight) {
    waitingBytes += weight;
    Batch batch = new Batch(frame, weight);
    if (stream != null && stream.isPipelined() && waitingBytes <= HELD_BYTES_MAX) {
      if (held.isEmpty()) {
        lane.onTick(startHeld);
      }
      held.add(batch);
    } else {
      releaseHeld();
      lane.execute(batch);
    }
  }

  /** They queue as any other, so that none overtakes an earlier one. */
  private void releaseHeld() {
    while (!held.isEmpty()) {
      lane.execute(held.remove());
    }
  }

  private void reply(ReplyBatch replies) {
    meter.replied(replies);
    carrier.reply(replies);
  }

  void close() {
    if (!closed) {
      closed = true;
      meter.close();
    }
    if (stream != null) {
      // Later, because the stream itself may be what is ending the session.
      lane.execute(stream::close);
      stream = null;
    }
  }

  /**
   * Each request draws for itself as it starts. So the batch counts only while some of it has to
   * wait: counted twice, a large one would crowd itself out.
   */
  private final class Batch implements Runnable {
    private final long weight;
    private byte @Nullable [] frame;
    private boolean started;
    private boolean waited;

    Batch(byte[] frame, long weight) {
      this.frame = frame;
      this.weight = weight;
    }

    @Override
    public void run() {
      carrier.release(weight);
      if (stream == null) {
        return;
      }
      try {
        stream.receive(Objects.requireNonNull(frame), this::allStarted);
      } catch (RuntimeException e) {
        carrier.fail(Failure.of(e, lane));
        return;
      }
      frame = null;
      if (!started) {
        waited = true;
        carrier.holdAgain(weight);
      }
    }

    private void allStarted() {
      started = true;
      if (waited) {
        carrier.release(weight);
      }
      waitingBytes -= weight;
      carrier.readOn();
    }
  }
}
