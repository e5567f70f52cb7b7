package org.branchgraph.core.transaction;

import java.util.ArrayDeque;
import java.util.Queue;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;

/** Lets so many bytes through at a time, in order, and anything larger alone. Thread-safe. */
final class ByteGate {
  /** Its turn ends, on its lane, when it is let through. */
  record Place(long bytes, Lane lane, Promise<Done> turn) {}

  private final long bytesMax;
  private final Queue<Place> waiting = new ArrayDeque<>();
  private long passing;

  ByteGate(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  synchronized Place join(long bytes, Lane lane) {
    Place place = new Place(bytes, lane, new Promise<>());
    waiting.add(place);
    admit();
    return place;
  }

  /** Once for each place, whether or not its turn has come. */
  synchronized void leave(Place place) {
    if (!waiting.remove(place)) {
      passing -= place.bytes();
    }
    admit();
  }

  private void admit() {
    while (!waiting.isEmpty()
        && (passing == 0 || passing + waiting.element().bytes() <= bytesMax)) {
      Place next = waiting.remove();
      passing += next.bytes();
      next.lane().execute(() -> next.turn().complete(Done.DONE));
    }
  }
}
