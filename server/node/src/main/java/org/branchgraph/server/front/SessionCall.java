package org.branchgraph.server.front;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import org.branchgraph.api.CallHeaders;
import org.branchgraph.api.Requests;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.transaction.read.ReplyBatch;
import org.jspecify.annotations.Nullable;

/**
 * A client's stream of transactions. The next batch is read only while little waits for the lane
 * and the client keeps up with the replies, so a fast or a deaf client fills no queue here.
 */
final class SessionCall extends LaneCall<Requests, ReplyBatch> {
  private static final int BATCHES_AHEAD = 8;
  private static final int WAITING_BYTES_MAX = 256 << 10;
  private static final int UNSENT_BYTES_MAX = 4 << 20;

  private static final long RENEWAL_MILLIS = 10_000;

  private final Metrics.Session meter;
  private final Connections.Connection connection;
  private final boolean pings;

  private final Outflow.Queue unsent = Outflow.currentQueue();
  private Frontend.@Nullable Stream stream;
  private int batchesOwed = BATCHES_AHEAD;
  private long waitingBytes;

  SessionCall(
      ServerCall<Requests, ReplyBatch> call,
      Metadata headers,
      Connections.Connection connection,
      Frontend frontend,
      Metrics metrics) {
    super(call, headers, connection, frontend);
    this.connection = connection;
    pings = headers.containsKey(CallHeaders.PINGS);
    this.meter = metrics.openSession();
    call.setOnReadyThreshold(Outflow.SLACK_BYTES);
  }

  SessionCall start() {
    inFiber(
        () -> {
          // Before the greeting, which tells the client that it may send.
          admit(lane.deadline(AUTHENTICATION_MILLIS));
          Frontend.Stream opened = frontend.open(token, this::reply, this::fail);
          if (isOver()) {
            opened.close();
          } else {
            stream = opened;
            if (pings) {
              renewWhileHeard(connection.reads());
            }
            readOn();
          }
        });
    return this;
  }

  /** A client's library can ping while the program that would send a batch is held up. */
  private void renewWhileHeard(long readsBefore) {
    lane.schedule(
        RENEWAL_MILLIS,
        () -> {
          long reads = connection.reads();
          if (stream != null) {
            if (reads != readsBefore) {
              stream.renew();
            }
            renewWhileHeard(reads);
          }
        });
  }

  @Override
  public void onMessage(Requests requests) {
    if (share.isClosed()) {
      return;
    }
    long weight = share.endMessage();
    lane.execute(() -> receive(requests, weight));
  }

  /** Needs no fiber, since each request gets its own. */
  private void receive(Requests requests, long weight) {
    if (stream == null) {
      share.release(weight);
      return;
    }
    try {
      meter.received(requests);
      new Batch(weight).handTo(stream, requests);
      batchesOwed++;
      readOn();
    } catch (RuntimeException bug) {
      fail(Failure.of(bug, lane));
    }
  }

  /**
   * Each request draws for itself as it starts. So the batch counts only while some of it has to
   * wait: counted twice, a large one would crowd itself out.
   */
  private final class Batch {
    private final long weight;
    private boolean started;
    private boolean waited;

    Batch(long weight) {
      this.weight = weight;
    }

    void handTo(Frontend.Stream open, Requests requests) {
      share.release(weight);
      open.receive(requests, this::allStarted);
      if (!started) {
        waited = true;
        share.holdAgain(weight);
        waitingBytes += weight;
      }
    }

    private void allStarted() {
      started = true;
      if (waited) {
        share.release(weight);
        waitingBytes -= weight;
        readOn();
      }
    }
  }

  @Override
  public void onReady() {
    lane.execute(
        () -> {
          checkUnsent();
          readOn();
        });
  }

  @Override
  public void onHalfClose() {
    lane.execute(this::succeed);
  }

  private void reply(ReplyBatch replies) {

    meter.replied(replies);
    send(replies);
    checkUnsent();
  }

  private void checkUnsent() {
    if (call.isReady()) {
      unsent.caughtUp();
    }
  }

  /** Asks for several at once, since each asking may wake the lane that has the socket. */
  private void readOn() {
    if (stream != null
        && waitingBytes < WAITING_BYTES_MAX
        && batchesOwed >= BATCHES_AHEAD / 2
        && unsent.bytes() < UNSENT_BYTES_MAX) {
      call.request(batchesOwed);
      batchesOwed = 0;
    }
  }

  @Override
  void ended(Status status) {
    meter.close();
    Frontend.Stream open = stream;
    stream = null;
    if (open != null) {
      // Later, because the stream itself may be what is ending the call.
      lane.execute(open::close);
    }
  }
}
