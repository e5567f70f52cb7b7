package org.branchgraph.pump;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** A way to keep several calls under way. */
public interface Workers {
  /** What a call has shown of the queue at the cluster that takes its chunks. */
  enum Outcome {
    IN_TIME,
    /** It came too near its deadline there. */
    LATE,
    FAILED
  }

  /** Runs the task for every item, some at a time. If one throws, so does this, once none runs. */
  <T> void forEach(List<T> items, Consumer<T> task);

  /** How many tasks may run at a time. */
  int count();

  /** Workers for tasks that only wait for the nodes. They must make their calls {@link #inTurn}. */
  default Workers growingTo(int most) {
    return this;
  }

  /** Workers of their own for one of so many equal parts of a job, which has no more than that. */
  default Workers shareOf(int parts, int most) {
    return this;
  }

  /** Makes the call once there is room for another. */
  default <T> T inTurn(Supplier<T> call) {
    return inTurn(call, result -> Outcome.IN_TIME);
  }

  /** As the other, for a call whose result tells whether there are too many. */
  default <T> T inTurn(Supplier<T> call, Function<T, Outcome> judge) {
    return call.get();
  }

  static Workers threads(int count) {
    return new Threads(count, new Window(count, count, System::nanoTime));
  }
}
