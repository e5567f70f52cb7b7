package org.branchgraph.torture.check;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** Events in no particular order. May be added to from any thread. */
public final class History {
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();

  public void add(Event event) {
    events.add(event);
  }

  public <T extends Event> Stream<T> all(Class<T> kind) {
    return events.stream().filter(kind::isInstance).map(kind::cast);
  }
}
