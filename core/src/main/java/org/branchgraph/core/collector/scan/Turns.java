package org.branchgraph.core.collector.scan;

import java.util.function.Supplier;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;

/** Lets one lane's fibers do something one at a time, in the order in which they came. */
public final class Turns {
  private Promise<Done> last = Promise.of(Done.DONE);

  public <T> T take(Supplier<T> work) {
    Promise<Done> previous = last;
    Promise<Done> mine = new Promise<>();
    last = mine;
    previous.await();
    try {
      return work.get();
    } finally {
      mine.complete(Done.DONE);
    }
  }
}
