package org.branchgraph.core.image;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.MessageLite;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.route.Router;
import org.jspecify.annotations.Nullable;

/** What one gateway lane knows of one subject's image. It asks the keeper in the background. */
final class Directory {
  private static final int READS_BEFORE_REPORT = 32;
  private static final long REPORT_PAUSE_MILLIS = 500;
  private static final long REPORT_MILLIS = 2000;

  /** For so long, a reader that can wait trusts the layout without asking. */
  private static final long TRUST_MILLIS = 5000;

  /** How often a holder that has failed is asked whether it is back. */
  private static final long PROBE_MILLIS = 250;

  private final Rpc rpc;
  private final Lane lane;
  private final Router router;
  private final ImageCounts.Kind counts;
  private final ImageSubject subject;

  /** The holders that have failed, each with the time of its next probe. */
  private final Map<String, Deadline> avoided = new HashMap<>();

  private long catalogVersion = -1;
  private boolean current;
  private ImageLayout layout = ImageLayout.getDefaultInstance();
  private Deadline trusted;
  private boolean reporting;

  /** Among {@link Placement#keepersOf}. A stand-in is asked for as long as it has an image. */
  private int keeperRank;

  // Since the last report.
  private final Majority missedAt = new Majority();
  private long uses;
  private long served;
  private long missed;
  private long rounds;
  private long crawls;
  private CallTimes times = new CallTimes(0, 0);
  private long outside;
  private long earliestOutside;
  private long latestOutside;

  Directory(Rpc rpc, Router router, ImageCounts counts, ImageSubject subject) {
    this.rpc = rpc;
    this.router = router;
    this.counts = counts.of(subject.getKind());
    this.subject = subject;
    lane = rpc.lane();
    trusted = lane.deadline(0);
  }

  /** The first window that has the stamp, or -1. */
  static int windowOf(ImageLayoutOrBuilder layout, long stamp) {
    int first = 0;
    for (int high = layout.getWindowsCount(); first < high; ) {
      int middle = (first + high) >>> 1;
      if (has(layout.getWindows(middle), stamp)) {
        high = middle;
      } else {
        first = middle + 1;
      }
    }
    return first < layout.getWindowsCount() ? first : -1;
  }

  static boolean has(StampWindow window, long stamp) {
    return window.getFrom() <= stamp && stamp <= window.getUntil();
  }

  ImageSubject subject() {
    return subject;
  }

  ImageLayout layout() {
    return layout;
  }

  /** Whether the catalog still shows its branch, and no revival since. */
  boolean isCurrent() {
    CatalogView catalog = router.map();
    if (catalog.version() != catalogVersion) {
      catalogVersion = catalog.version();
      current = ImagedLayers.isCurrent(catalog, subject);
    }
    return current;
  }

  /** If it has failed, this also sees to it that it is probed. */
  boolean isUsable(String holder) {
    Deadline nextProbe = avoided.isEmpty() ? null : avoided.get(holder);
    if (nextProbe != null && nextProbe.passed()) {
      probe(holder);
    }
    return nextProbe == null && !holder.isEmpty();
  }

  private void probe(String holder) {
    Deadline deadline = lane.deadline(PROBE_MILLIS);
    avoided.put(holder, deadline);
    PartName name = ImageCalls.partOf(layout, layout.getHoldersList().indexOf(holder));
    rpc.call(holder, rpc.ownSlot(), ImageCalls.PROBE, name, deadline)
        .onDone(
            done -> {
              if (done.failure() == null) {
                avoided.remove(holder);
              }
            });
  }

  /** The holder answers on the lane that has the socket. */
  <Q extends MessageLite, R extends MessageLite> Promise<R> call(
      String holder, Method<Q, R> method, Q request, Deadline deadline) {
    if (!isUsable(holder)) {
      return Promise.failed(UNAVAILABLE.because("that part of the image is lost"));
    }
    long sentNanos = lane.nanos();
    counts.calls.increment();
    Promise<R> reply = rpc.call(holder, rpc.ownSlot(), method, request, deadline);
    reply.onDone(
        done -> {
          int part = layout.getHoldersList().indexOf(holder);
          if (part >= 0 && layout.getImage() == times.image) {
            times.add(part, 1, (lane.nanos() - sentNanos) / 1000);
          }
          if (done.failure() != null) {
            avoided.put(holder, lane.deadline(0));
          }
        });
    return reply;
  }

  /** A {@link #call} that counts as one remote read. */
  <Q extends MessageLite, R extends MessageLite> Promise<R> read(
      String holder, Method<Q, R> method, Q request, Deadline deadline) {
    if (isUsable(holder)) {
      router.countRead(holder);
    }
    return call(holder, method, request, deadline);
  }

  /** For reads that gain from the image, but would not pay for another. */
  void keepInUse(int reads) {
    uses += reads;
    reportIfDue();
  }

  /** Counts a round trip of a walk. */
  void noteRound(boolean crawled) {
    rounds++;
    crawls += crawled ? 1 : 0;
  }

  /** Counts what a reader at this stamp has wanted. */
  void note(long stamp, int moreServed, int moreMissed) {
    served += moreServed;
    missed += moreMissed;
    counts.served.add(moreServed);
    if (moreMissed > 0 || served == moreServed) {
      counts.missed.add(moreMissed);
      missedAt.add(stamp, Math.max(1, moreMissed));
    }
    if (moreMissed > 0 && windowOf(layout, stamp) < 0) {
      earliestOutside = outside == 0 ? stamp : Math.min(earliestOutside, stamp);
      latestOutside = outside == 0 ? stamp : Math.max(latestOutside, stamp);
      outside += moreMissed;
    }
    reportIfDue();
  }

  /** See {@link ImageReader#awaitEntities}. */
  @Nullable ImageLayout await(long stamp, long outdated, Deadline deadline) {
    for (int tries = 0;
        trusted.passed() || !isWhole(layout) || layout.getImage() == outdated;
        tries++) {
      ImageDemand.Builder demand =
          ImageDemand.newBuilder().setAwaited(true).setStamp(stamp).setOutdated(outdated);
      Promise<ImageLayout> reply = send(demand, deadline.within(REPORT_MILLIS));
      if (reply.settle() != null || deadline.passed()) {
        return null;
      } else if (!reply.await().getBuilding()) {
        return isWhole(reply.await()) ? reply.await() : null;
      }
      lane.sleep(deadline.pauseMillis(tries));
    }
    keepInUse(READS_BEFORE_REPORT);
    return layout;
  }

  /** Waits until the keeper has given its layout, or has failed to. */
  void refresh() {
    send(ImageDemand.newBuilder(), lane.deadline(REPORT_MILLIS)).settle();
  }

  static boolean isWhole(ImageLayout layout) {
    return layout.getHoldersCount() > 0 && !layout.getHoldersList().contains("");
  }

  private void reportIfDue() {
    if (reporting || uses + served + missed < READS_BEFORE_REPORT) {
      return;
    }
    reporting = true;
    ImageDemand.Builder demand =
        ImageDemand.newBuilder()
            .setServed(served)
            .setMissed(missed)
            .setRounds(rounds)
            .setCrawls(crawls)
            .setStamp(missedAt.stamp())
            .setLead(missedAt.lead())
            .setOutside(outside)
            .setOutsideStamps(
                StampWindow.newBuilder().setFrom(earliestOutside).setUntil(latestOutside));
    uses = 0;
    served = 0;
    missed = 0;
    rounds = 0;
    crawls = 0;
    times.reportIn(demand);
    times = new CallTimes(layout.getImage(), layout.getHoldersCount());
    outside = 0;
    missedAt.clear();
    send(demand, lane.deadline(REPORT_MILLIS))
        .onDone(unused -> lane.schedule(REPORT_PAUSE_MILLIS, this::endPause));
  }

  private Promise<ImageLayout> send(ImageDemand.Builder demand, Deadline deadline) {
    return askKeeper(ImageCalls.DEMAND, demand.setSubject(subject).build(), deadline)
        .map(this::adopt);
  }

  <Q extends MessageLite, R extends MessageLite> Promise<R> askKeeper(
      Method<Q, R> method, Q request, Deadline deadline) {
    List<String> keepers = Placement.keepersOf(router.map(), subject);
    int asked = keeperRank;
    String keeper = keepers.isEmpty() ? rpc.self() : keepers.get(asked % keepers.size());
    Promise<R> reply = rpc.call(keeper, ImageCalls.SLOT, method, request, deadline);
    reply.onDone(done -> keeperRank = done.failure() == null ? keeperRank : asked + 1);
    return reply;
  }

  /** A new keeper has no image at first, and its predecessor's holders serve meanwhile. */
  private ImageLayout adopt(ImageLayout heard) {
    keeperRank = heard.getHoldersCount() > 0 ? keeperRank : 0;
    trusted = lane.deadline(heard.getHoldersCount() > 0 ? TRUST_MILLIS : 0);
    if (heard.getHoldersCount() > 0 || layout.getHoldersList().stream().noneMatch(this::isUsable)) {
      layout = heard;
    }
    return heard;
  }

  private void endPause() {
    reporting = false;
    reportIfDue();
  }
}
