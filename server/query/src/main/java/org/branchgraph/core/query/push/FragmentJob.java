package org.branchgraph.core.query.push;

import java.util.concurrent.TimeUnit;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;

/** The work on one request for a fragment. It goes on for as long as its caller keeps asking. */
final class FragmentJob {
  /** The caller asks again several times within this. */
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long MILLIS_MAX = TimeUnit.MINUTES.toMillis(10);

  /** In turns of the meter, of about a millisecond. */
  private static final int TURNS_ENOUGH = 25;

  /** A worker cannot give way, so what takes longer is left to the gateway, which can. */
  private static final int TURNS_MAX = 2500;

  final Promise<FragmentReply> reply = new Promise<>();
  final Deadline deadline;
  final Meter meter;
  private final Lane lane;
  private volatile long askedNanos;
  private int turns;

  FragmentJob(Lane lane, HeapBudget heap) {
    this.lane = lane;
    Account account = heap.openForExtras();
    deadline = lane.deadline(MILLIS_MAX).abandonedWhen(this::isAbandoned).chargedTo(account);
    meter =
        new Meter(
            heap.heapBytes(),
            this::countTurn,
            bytes -> {
              if (!account.tryTake(bytes)) {
                throw heap.shortage();
              }
            });
    reply.onDone(_ -> account.close());
    noteAsked();
  }

  void noteAsked() {
    askedNanos = lane.nanos();
  }

  boolean isAbandoned() {
    return lane.nanos() - askedNanos > SILENCE_NANOS;
  }

  boolean hasRunLong() {
    return turns >= TURNS_ENOUGH;
  }

  private void countTurn() {
    if (++turns > TURNS_MAX || isAbandoned()) {
      throw Failure.Kind.UNAVAILABLE.because("the fragment takes too long");
    }
  }
}
