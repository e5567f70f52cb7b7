package org.branchgraph.core.image;

import com.google.protobuf.BytesValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.PointAnswer;
import org.branchgraph.core.shard.route.Hedging;
import org.branchgraph.core.shard.route.Router;
import org.jspecify.annotations.Nullable;

/**
 * Sends one lane's reads of inherited entities to the holders of one image. Those that it makes of
 * one part within a turn share a call. Whatever a holder does not answer soon is asked of the
 * shards, as {@link HolderStalls} allows. Nothing here waits.
 */
final class EntityReads {
  private static final int READS_PER_CALL = 64;

  /** A holder that takes longer is passed over until it answers again. */
  private static final long CALL_MILLIS = 300;

  /** A lane that was itself held up for longer may have the answer in its socket. */
  private static final long OVERSLEPT_MILLIS = 2;

  private record Read(Promise<PointAnswer> result, Supplier<Promise<PointAnswer>> fromShards) {}

  private final Lane lane;
  private final Router router;
  private final Directory directory;
  private final Hedging budget;
  private final HolderStalls stalls = new HolderStalls();

  /** By part, the calls that are being gathered. */
  private @Nullable Call[] open = {};

  EntityReads(Router router, Directory directory) {
    this.router = router;
    this.directory = directory;
    lane = router.lane();
    budget = new Hedging(lane);
  }

  Directory directory() {
    return directory;
  }

  Promise<PointAnswer> read(
      long stamp, Span span, Deadline deadline, Supplier<Promise<PointAnswer>> fromShards) {
    Call call = deadline.millisLeft() < 2 * CALL_MILLIS ? null : callFor(span.hash());
    int window = call == null ? -1 : Directory.windowOf(call.layout, stamp);
    if (call == null || window < 0) {
      directory.note(stamp, 0, 1);
      return fromShards.get();
    }
    Promise<PointAnswer> result = new Promise<>();
    call.add(stamp, window, span, new Read(result, fromShards));
    return result;
  }

  private @Nullable Call callFor(long hash) {
    ImageLayout layout = directory.layout();
    if (layout.getHoldersCount() == 0) {
      return null;
    } else if (open.length != layout.getHoldersCount()) {
      open = new Call[layout.getHoldersCount()];
    }
    int part = HashRange.partOf(hash, open.length);
    if (open[part] instanceof Call call && !call.sent && call.reads.size() < READS_PER_CALL) {
      return call;
    }
    String holder = layout.getHolders(part);
    if (!directory.isUsable(holder) || stalls.isStalled(holder, open.length)) {
      return null;
    }
    Call call = new Call(layout, part);
    open[part] = call;
    lane.atEndOfTurn(call::send);
    return call;
  }

  /** Takes reads until the end of the lane's turn. */
  private final class Call implements Lane.Timeout {
    private final ImageLayout layout;
    private final String holder;
    private final EntityCall request;
    private final List<Read> reads = new ArrayList<>();
    private long lastStamp;
    private boolean sent;
    private boolean hedged;
    private boolean rechecked;
    private long sentNanos;
    private long dueNanos;

    Call(ImageLayout layout, int part) {
      this.layout = layout;
      holder = layout.getHolders(part);
      request = new EntityCall(layout.getImage(), part);
    }

    void add(long stamp, int window, Span span, Read read) {
      router.countRead(holder);
      request.add(window, span);
      reads.add(read);
      lastStamp = stamp;
    }

    void send() {
      sent = true;
      if (!reads.isEmpty()) {
        sentNanos = lane.nanos();
        Promise<BytesValue> reply =
            directory.call(holder, ImageCalls.READ, request.request(), lane.deadline(CALL_MILLIS));
        reply.onDone(this::conclude);
        checkIn(stalls.limitMillis(holder));
      }
    }

    private void checkIn(long millis) {
      dueNanos = lane.nanos() + millis * 1_000_000;
      lane.schedule(millis, this);
    }

    @Override
    public boolean isNeeded() {
      return !reads.isEmpty();
    }

    @Override
    public void run() {
      if (!isNeeded()) {
        return;
      } else if (!rechecked && lane.nanos() - dueNanos > OVERSLEPT_MILLIS * 1_000_000) {
        rechecked = true;
        checkIn(1);
        return;
      }
      stalls.noteLate(holder, sentNanos);
      if (budget.mayHedge()) {
        budget.noteHedge();
        reads.forEach(this::askShards);
        hedged = true;
      }
    }

    private void conclude(Promise<BytesValue> reply) {
      stalls.noteEnd(holder, sentNanos, lane.nanos());
      // After a revival, the cache must not be filled from an image that was made before it.
      if (reply.failure() != null || !directory.isCurrent()) {
        reads.forEach(this::askShards);
      } else {
        budget.noteReply(lane.nanos() - sentNanos);
        distribute(reply.await().getValue().asReadOnlyByteBuffer());
      }
      reads.clear();
    }

    private void distribute(ByteBuffer answers) {
      int served = 0;
      for (Read read : reads) {
        if (EntityCall.nextAnswer(answers) instanceof EntityCall.Answer answer) {
          // The holder had all marks of the windows that were known when it was asked.
          StampWindow holds =
              layout.getWindows(Math.min(answer.window(), layout.getWindowsCount() - 1));
          read.result()
              .complete(new PointAnswer.Found(holds.getFrom(), holds.getUntil(), 0, answer.page()));
          served++;
        } else {
          askShards(read);
        }
      }
      directory.note(lastStamp, hedged ? 0 : served, 0);
    }

    private void askShards(Read read) {
      if (!hedged) {
        directory.note(lastStamp, 0, 1);
        read.result().follow(read.fromShards().get());
      }
    }
  }
}
