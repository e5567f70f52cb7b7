package org.branchgraph.core.shard.read;

import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;
import static org.branchgraph.core.shard.PointAnswer.Refused.ASK_ANOTHER_REPLICA;
import static org.branchgraph.core.shard.PointAnswer.Refused.SCAN_INSTEAD;

import com.google.protobuf.BytesValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.branchgraph.core.graph.CompactPage;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.LayerPages;
import org.branchgraph.core.shard.PointAnswer;
import org.branchgraph.core.shard.PointAnswer.Found;
import org.branchgraph.core.shard.PointRead;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.ScanSpec;
import org.jspecify.annotations.Nullable;

/**
 * Answers the {@link PointRead}s of one lane's replicas. An answer that was given before is copied
 * from memory, in the step that brought the read. Any other is made by an ordinary scan.
 *
 * <p>The reads of a call belong to different users and share one reply. So none waits for a lock or
 * a leader, and none fails: each has an answer or a refusal of its own.
 */
public final class PointReads {
  /** Its caller has drawn no memory for an answer, so a longer page is left to a scan. */
  private static final int PAGE_BYTES_MAX = 16 << 10;

  private static final int STEPS_PER_TASK = 4096;

  private final Lane lane;
  private final IntFunction<@Nullable Replica> replicas;

  /** Of the scans that were begun since the lane last got round to its other tasks. */
  private long steps;

  public PointReads(Lane lane, IntFunction<@Nullable Replica> replicas) {
    this.lane = lane;
    this.replicas = replicas;
  }

  /** Serves a call from another lane or node. */
  public Promise<BytesValue> serve(BytesValue call) {
    List<PointRead> reads = PointRead.decode(call);
    List<Promise<PointAnswer>> answers = new ArrayList<>(reads.size());
    for (PointRead read : reads) {
      answers.add(answer(read, true));
    }
    return Promise.all(answers).map(PointAnswer::encode);
  }

  /** For this lane's own gateway, which has a cache itself. */
  public Promise<PointAnswer> answerHere(PointRead read) {
    return answer(read, false);
  }

  private Promise<PointAnswer> answer(PointRead read, boolean remember) {
    Replica replica = replicas.apply(read.shard());
    if (replica == null) {
      return Promise.of(ASK_ANOTHER_REPLICA);
    }

    List<Span> spans = List.of(Span.unpack(read.bounds()));
    try {
      replica.reads().requireReadable(read.layer(), spans, read.stamp(), read.pinned());
      if (!replica.reads().isSettled(read.layer(), spans, read.stamp())) {
        return Promise.of(replica.isLeader() ? SCAN_INSTEAD : ASK_ANOTHER_REPLICA);
      }
    } catch (Failure failure) {
      return Promise.of(refusal(failure));
    }

    Found known = replica.answers().get(read, replica.reads().forgottenIn(read.pinned()));
    if (known != null) {
      replica.load().noteRead();
      return Promise.of(known);
    }
    return startScan(replica, read, spans, remember);
  }

  private Promise<PointAnswer> startScan(
      Replica replica, PointRead read, List<Span> spans, boolean remember) {
    if (steps == 0) {
      lane.execute(() -> steps = 0);
    }
    long counted = Fiber.recordsCounted();
    Promise<PointAnswer> answer =
        lane.spawn(
            () -> {
              if (steps > STEPS_PER_TASK) {
                Fiber.stepBack();
              }
              try {
                return scan(replica, read, spans, remember);
              } catch (Failure failure) {
                return refusal(failure);
              }
            });
    steps += 1 + Fiber.recordsCounted() - counted;
    return answer;
  }

  private static PointAnswer scan(
      Replica replica, PointRead read, List<Span> spans, boolean remember) {
    ScanSpec spec =
        ScanSpec.newBuilder()
            .setLayer(read.layer())
            .setStamp(read.stamp())
            .setPinned(read.pinned())
            .setLimit(read.limit())
            .setRoom(PAGE_BYTES_MAX)
            .setUncached(true)
            .build();
    LayerPages reply = replica.reads().scan(spec, spans);
    Page stored = reply.pages().getFirst();
    if (!stored.isLast() && (read.limit() == 0 || stored.getCount() < read.limit())) {
      return SCAN_INSTEAD;
    }

    Page inherited = Pages.inheritable(stored);
    Page page = read.liveOnly() ? Pages.visible(inherited, Pages.EMPTY) : inherited;
    Found found =
        new Found(
            Pages.newest(stored),
            reply.validUntil(),
            reply.forgottenIn(),
            CompactPage.of(page, spans.getFirst()));
    if (remember && page.isLast()) {
      replica.answers().put(read, found);
    }
    return found;
  }

  private static PointAnswer refusal(Failure failure) {
    return failure.kind() == WRONG_REPLICA ? ASK_ANOTHER_REPLICA : SCAN_INSTEAD;
  }
}
