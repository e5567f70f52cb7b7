package org.branchgraph.core.image;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.view.LayerImages;
import org.jspecify.annotations.Nullable;

/** The one roster that a node's lanes share. Thread-safe. */
final class RosterCopy {
  private static final long FETCH_MILLIS = 5000;
  private static final long PAUSE_MILLIS = 2000;

  /** A node that edits forks only now and then does not fetch a large roster for that. */
  private static final long BYTES_PER_WANT = 64 << 10;

  /** The rosters of two layers take turns, which must not keep the keeper busy. */
  private static final int PAUSES_PER_FETCH = 10;

  /**
   * Never changed.
   *
   * @param imageStamp that of the roster, which the changes extend to the other stamps
   */
  record Held(
      ImageSubject subject,
      long imageStamp,
      StampWindow stamps,
      int bodyBytesMax,
      EntityRoster roster,
      EntityRoster changes) {
    int bodyBytes(String id, long hash) {
      return changes.bodyBytes(id, hash, bodyBytesMax) == LayerImages.UNKNOWN
          ? LayerImages.UNKNOWN
          : roster.bodyBytes(id, hash, bodyBytesMax);
    }
  }

  private final ImageMemory memory;
  private final AtomicBoolean fetching = new AtomicBoolean();
  private final AtomicLong wants = new AtomicLong();
  private volatile @Nullable Held held;

  RosterCopy(ImageMemory memory) {
    this.memory = memory;
  }

  /** Null unless it holds at the stamp. If the keeper's would, that is fetched meanwhile. */
  @Nullable Held at(long stamp, Directory directory, Lane lane) {
    Held present = held;
    if (present != null
        && Directory.has(present.stamps(), stamp)
        && present.subject().equals(directory.subject())) {
      return present;
    } else if (Directory.has(directory.layout().getRosterStamps(), stamp)
        && wants.incrementAndGet() > directory.layout().getRosterBytes() / BYTES_PER_WANT
        && !fetching.get()) {
      var unused = startFetch(directory, lane);
    }
    return null;
  }

  /** Does nothing while another fetch is under way, or has only just ended. */
  Promise<Done> startFetch(Directory directory, Lane lane) {
    if (fetching.getAndSet(true)) {
      return Promise.of(Done.DONE);
    }
    Held present = held;
    long beganNanos = lane.nanos();
    int pauses =
        present == null || present.subject().equals(directory.subject()) ? 0 : PAUSES_PER_FETCH;
    Promise<Done> fetch = lane.start(() -> fetch(directory, lane));
    fetch.onDone(
        unused -> {
          long tookMillis = (lane.nanos() - beganNanos) / 1_000_000;
          lane.schedule(PAUSE_MILLIS + pauses * tookMillis, () -> fetching.set(false));
        });
    return fetch;
  }

  private void fetch(Directory directory, Lane lane) {
    ImageSubject subject = directory.subject();
    RosterMessage message =
        directory.askKeeper(ImageCalls.ROSTER, subject, lane.deadline(FETCH_MILLIS)).await();
    if (!message.hasStamps() || !memory.tryFitRoster(message.getHeapBytes())) {
      return;
    }
    EntityRoster changes = new EntityRoster();
    changes.addAll(message);
    // Without pages, as from an earlier release, the message has all.
    EntityRoster roster = message.getPages() == 0 ? changes : original(message, directory, lane);
    held =
        new Held(
            subject,
            message.getImageStamp(),
            message.getStamps(),
            message.getBodyBytesMax(),
            roster,
            changes);
  }

  /** That of the image's stamp, which is the same from any keeper. */
  private EntityRoster original(RosterMessage message, Directory directory, Lane lane) {
    if (heldRoster(directory.subject(), message.getImageStamp()) instanceof EntityRoster same) {
      return same;
    }
    // There is room for one only.
    held = null;
    EntityRoster roster = new EntityRoster();
    RosterPage.Builder request =
        RosterPage.newBuilder().setSubject(directory.subject()).setImage(message.getImage());
    for (int page = 0; page < message.getPages(); page++) {
      Deadline deadline = lane.deadline(FETCH_MILLIS);
      RosterMessage reply =
          directory
              .askKeeper(ImageCalls.ROSTER_PAGE, request.setPage(page).build(), deadline)
              .await();
      lane.offload(
              () -> {
                roster.addAll(reply);
                return Done.DONE;
              })
          .await();
    }
    return roster;
  }

  private @Nullable EntityRoster heldRoster(ImageSubject subject, long imageStamp) {
    Held present = held;
    return present != null
            && present.subject().equals(subject)
            && present.imageStamp() == imageStamp
        ? present.roster()
        : null;
  }
}
