package org.branchgraph.core.image;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.Map;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.route.Router;

/** What one gateway lane knows of one subject's image. It asks the keeper in the background. */
final class Directory {
  private static final int LISTS_BEFORE_REPORT = 32;
  private static final long REPORT_PAUSE_MILLIS = 500;
  private static final long REPORT_MILLIS = 2000;

  /** How long the shards are read in place of a holder that has failed. */
  private static final long AVOID_MILLIS = 2000;

  private final Rpc rpc;
  private final Router router;
  private final ImageDemand.Builder demand;
  private final Map<String, Deadline> avoided = new HashMap<>();
  private ImageLayout layout = ImageLayout.getDefaultInstance();
  private boolean reporting;

  Directory(Rpc rpc, Router router, ImageSubject subject) {
    this.rpc = rpc;
    this.router = router;
    demand = ImageDemand.newBuilder().setSubject(subject);
  }

  /** The first window that has the stamp, or -1. */
  static int windowOf(ImageLayout layout, long stamp) {
    return Iterables.indexOf(
        layout.getWindowsList(), window -> window.getFrom() <= stamp && stamp <= window.getUntil());
  }

  ImageLayout layout() {
    return layout;
  }

  Promise<PartLists> walk(String holder, WalkPart request, Deadline deadline) {
    if (avoided.get(holder) instanceof Deadline until && !until.passed()) {
      return Promise.failed(UNAVAILABLE.because("the holder has just failed"));
    }
    router.countRead(holder);
    Promise<PartLists> reply =
        rpc.call(holder, ImageCalls.SLOT, ImageCalls.WALK, request, deadline);
    reply.onDone(
        done -> {
          if (done.failure() != null) {
            avoided.put(holder, rpc.lane().deadline(AVOID_MILLIS));
          }
        });
    return reply;
  }

  /** Counts the lists that a reader at this stamp has wanted. */
  void note(long stamp, int served, int missed) {
    demand.setServed(demand.getServed() + served).setMissed(demand.getMissed() + missed);
    if (missed > 0 && (demand.getStamp() == 0 || windowOf(layout, stamp) < 0)) {
      demand.setStamp(stamp);
    }
    reportIfDue();
  }

  private void reportIfDue() {
    if (!reporting && demand.getServed() + demand.getMissed() >= LISTS_BEFORE_REPORT) {
      Placement.keeperOf(router.map(), demand.getSubject()).ifPresent(this::report);
    }
  }

  private void report(String keeper) {
    reporting = true;
    ImageDemand report = demand.build();
    demand.clearServed().clearMissed().clearStamp();
    rpc.call(keeper, ImageCalls.SLOT, ImageCalls.DEMAND, report, rpc.lane().deadline(REPORT_MILLIS))
        .onDone(
            done -> {
              layout = done.failure() == null ? done.await() : layout;
              rpc.lane().schedule(REPORT_PAUSE_MILLIS, this::endPause);
            });
  }

  private void endPause() {
    reporting = false;
    reportIfDue();
  }
}
