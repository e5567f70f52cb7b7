package org.branchgraph.core.query.push;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;

/** Lets the fibers of one lane take turns at making the same thing, so that only the first does. */
final class SharedWork {
  private final Map<Object, Promise<Done>> underWay = new HashMap<>();

  /** The work should first look whether its result is there by now. */
  <T> T inTurn(Object subject, Supplier<T> work) {
    while (underWay.get(subject) instanceof Promise<Done> other) {
      other.await();
    }
    Promise<Done> own = new Promise<>();
    underWay.put(subject, own);
    try {
      return work.get();
    } finally {
      underWay.remove(subject);
      own.complete(Done.DONE);
    }
  }
}
