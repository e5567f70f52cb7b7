package org.branchgraph.core.image;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Range;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.route.Router;
import org.jspecify.annotations.Nullable;

/**
 * A keeper's care for one subject: it decides when an image is built, widened and given up. Misses
 * pay for all of that, so a graph that nobody walks costs nothing.
 */
final class KeptImage {
  private static final int MISSES_BEFORE_SAMPLE = 4096;

  /** Copying so many entities costs about as much as asking a shard for one. */
  private static final int ENTITIES_PER_MISS = 32;

  /** A window in which over one list in so many differs is not worth having. */
  private static final int ENTITIES_PER_MARK = 4;

  private static final int MARKS_MAX = 2 << 20;
  private static final long RENEW_MILLIS = 5000;
  private static final long RETRY_MILLIS = 10_000;
  private static final int RETRY_DOUBLINGS_MAX = 6;
  private static final long IDLE_MILLIS = 3_600_000;

  /** An image is judged by what it has served in such a period. */
  private static final long REVIEW_MILLIS = 60_000;

  /** The pause between widenings grows by this much, so that the windows last for an hour. */
  private static final long PAUSE_MILLIS_PER_WINDOW = 120;

  private final Lane lane;
  private final Router router;
  private final Catalog catalog;
  private final Holders holders;
  private final Widening.Changes changes;
  private final long cacheBytes;

  private ImageLayout layout = ImageLayout.getDefaultInstance();

  /** The image's own stamp. Null while there is none. */
  private @Nullable ForkPoint origin;

  /** Beyond these stamps too much has changed. */
  private Range<Long> reach = Range.all();

  /** As the last sample said. */
  private long entities;

  private long served;
  private long missed;
  private boolean working;
  private int failures;
  private Deadline rested;
  private Deadline review;
  private Deadline idle;

  KeptImage(
      Router router, Catalog catalog, Holders holders, Widening.Changes changes, long cacheBytes) {
    this.router = router;
    this.catalog = catalog;
    this.holders = holders;
    this.changes = changes;
    this.cacheBytes = cacheBytes;
    lane = router.lane();
    rested = lane.deadline(0);
    review = rested;
    idle = rested;
  }

  boolean isForgettable() {
    return origin == null && !working && idle.passed();
  }

  /** Never waits. */
  ImageLayout note(ImageDemand demand) {
    served += demand.getServed();
    missed += demand.getMissed();
    idle = lane.deadline(IDLE_MILLIS);
    if (!working && rested.passed() && demand.getMissed() > 0 && isWanted(demand.getStamp())) {
      ForkPoint.at(catalog.view(), demand.getSubject(), demand.getStamp()).ifPresent(this::workFor);
    }
    return layout;
  }

  private boolean isWanted(long stamp) {
    return origin == null
        ? isBuildEarned()
        : Directory.windowOf(layout, stamp) < 0
            && reach.contains(stamp)
            && layout.getWindowsCount() < Chunk.WINDOWS_MAX
            && origin.holdsIn(catalog.view());
  }

  private boolean isBuildEarned() {
    return missed >= Math.max(MISSES_BEFORE_SAMPLE, entities / ENTITIES_PER_MISS);
  }

  private void workFor(ForkPoint point) {
    working = true;
    ForkPoint from = origin;
    lane.start(from == null ? () -> build(point) : () -> widen(from, point))
        .onDone(
            done -> {
              working = false;
              failures = done.failure() == null ? 0 : failures + 1;
              rested =
                  lane.deadline(
                      failures == 0
                          ? PAUSE_MILLIS_PER_WINDOW * layout.getWindowsCount()
                          : RETRY_MILLIS << Math.min(failures - 1, RETRY_DOUBLINGS_MAX));
            });
  }

  private void build(ForkPoint point) {
    Build build = new Build(router, catalog, holders, point);
    Sample sample = build.sample();
    entities = sample.layerEntities();
    if (sample.layerBytes() <= cacheBytes) {
      // Gateways read such a layer into their own caches, which are faster than any holder.
      throw UNAVAILABLE.because("the layer is too small for an image so far");
    } else if (isBuildEarned()) {
      ImageLayout built = build.run(sample, Holder.capacity(cacheBytes, false));
      layout = built;
      origin = point;
      reach = Range.all();
      beginPeriod();
      lane.start(() -> tend(built)).onDone(unused -> discard());
    }
  }

  private void widen(ForkPoint from, ForkPoint to) {
    ImageLayout before = layout;
    long marksMax = Math.min(MARKS_MAX, entities / ENTITIES_PER_MARK);
    ImageLayout wider = new Widening(catalog, changes, holders, before, marksMax).run(from, to);
    if (!layout.equals(before)) {
      return;
    } else if (wider != null) {
      layout = wider;
    } else {
      boolean later = to.stamp() > from.stamp();
      reach =
          reach.intersection(later ? Range.lessThan(to.stamp()) : Range.greaterThan(to.stamp()));
    }
  }

  /** Returns once the image is no longer worth its memory, and throws if a part is lost. */
  private void tend(ImageLayout built) {
    while (!idle.passed()) {
      lane.sleep(RENEW_MILLIS);
      holders.renew(built);
      if (review.passed() && missed <= served) {
        beginPeriod();
      } else if (review.passed() && isBuildEarned()) {
        return;
      }
    }
  }

  private void beginPeriod() {
    served = 0;
    missed = 0;
    review = lane.deadline(REVIEW_MILLIS);
  }

  private void discard() {
    holders.release(layout);
    layout = ImageLayout.getDefaultInstance();
    origin = null;
  }
}
