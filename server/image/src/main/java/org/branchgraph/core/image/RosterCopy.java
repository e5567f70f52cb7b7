package org.branchgraph.core.image;

import java.util.concurrent.atomic.AtomicBoolean;
import org.branchgraph.core.runtime.Lane;
import org.jspecify.annotations.Nullable;

/** The one roster that a node's lanes share. Thread-safe. */
final class RosterCopy {
  private static final long FETCH_MILLIS = 5000;
  private static final long PAUSE_MILLIS = 2000;

  /** Never changed. */
  record Held(ImageSubject subject, StampWindow stamps, int bodyBytesMax, EntityRoster roster) {}

  private final AtomicBoolean fetching = new AtomicBoolean();
  private volatile @Nullable Held held;

  /** Null unless it holds at the stamp. If the keeper's would, that is fetched meanwhile. */
  @Nullable Held at(long stamp, Directory directory, Lane lane) {
    Held present = held;
    if (present != null
        && Directory.has(present.stamps(), stamp)
        && present.subject().equals(directory.subject())) {
      return present;
    } else if (Directory.has(directory.layout().getRosterStamps(), stamp)
        && !fetching.getAndSet(true)) {
      lane.start(() -> fetch(directory, lane))
          .onDone(unused -> lane.schedule(PAUSE_MILLIS, () -> fetching.set(false)));
    }
    return null;
  }

  private void fetch(Directory directory, Lane lane) {
    RosterMessage message =
        directory
            .askKeeper(ImageCalls.ROSTER, directory.subject(), lane.deadline(FETCH_MILLIS))
            .await();
    if (message.hasStamps()) {
      EntityRoster roster = new EntityRoster();
      roster.addAll(message);
      held = new Held(directory.subject(), message.getStamps(), message.getBodyBytesMax(), roster);
    }
  }
}
