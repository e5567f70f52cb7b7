package org.branchgraph.storage;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.branchgraph.core.runtime.Pacer;
import org.jspecify.annotations.Nullable;

/** Has the store's background jobs give way to clients, once it has a pacer. Thread-safe. */
final class Upkeep {
  private final BooleanSupplier isShortOfRoom;
  private volatile @Nullable Pacer pacer;

  Upkeep(BooleanSupplier isShortOfRoom) {
    this.isShortOfRoom = isShortOfRoom;
  }

  void paceBy(Pacer node) {
    pacer = node;
  }

  boolean givesWay() {
    return pacer instanceof Pacer node && node.hasClients() && !isShortOfRoom.getAsBoolean();
  }

  /**
   * What a job that begins on this thread is to run often. It is charged for all its work, but does
   * not rest while it must hurry, or while the disk is short of room.
   */
  Runnable rests(BooleanSupplier mustHurry) {
    if (!(pacer instanceof Pacer node)) {
      return () -> {};
    }
    return node.restsFor(
        nanos -> {
          if (!mustHurry.getAsBoolean() && !isShortOfRoom.getAsBoolean()) {
            LockSupport.parkNanos(nanos);
          }
        });
  }
}
