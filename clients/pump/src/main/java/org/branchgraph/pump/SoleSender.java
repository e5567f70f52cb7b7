package org.branchgraph.pump;

import java.util.function.Supplier;
import org.branchgraph.api.BeginLoadRequest;
import org.branchgraph.api.LoadState;
import org.branchgraph.api.LoadState.Phase;

/** A process that has all rows of a load. Nobody can finish it for one that fails or dies. */
public final class SoleSender implements LoadAttempts.Sender {
  private final BulkLoad load;
  private final LoadSpool rows;
  private final String message;
  private final Supplier<LoadState> sending;
  private boolean isRepeat;
  private boolean isInDoubt;

  /**
   * @param sending {@linkplain BulkLoad#send sends} all of the rows
   */
  public SoleSender(BulkLoad load, LoadSpool rows, String message, Supplier<LoadState> sending) {
    this.load = load;
    this.rows = rows;
    this.message = message;
    this.sending = sending;
  }

  /** Whether it has failed without learning how its load has ended. */
  public boolean isInDoubt() {
    return isInDoubt;
  }

  @Override
  public BulkLoad load() {
    return load;
  }

  @Override
  public LoadState open() {
    LoadState state =
        load.beginAnew(BeginLoadRequest.newBuilder().setMessage(message).setShortLease(true));
    if (state.getPhase() != Phase.COMMITTED) {
      return state;
    }
    // Another run's commit says nothing of what the branch holds now.
    LoadState.Builder inUse = LoadState.newBuilder().setPhase(Phase.UNDONE);
    inUse.getRefusalBuilder().setMessage("the branch has been loaded before").setBranchInUse(true);
    return inUse.build();
  }

  @Override
  public LoadState send() {
    return sending.get();
  }

  @Override
  public LoadAttempts.Counts awaitAll() {
    return new LoadAttempts.Counts(rows.entities(), rows.links());
  }

  @Override
  public boolean isRepeat() {
    return isRepeat;
  }

  @Override
  public void moveOn() {
    isRepeat = true;
  }

  @Override
  public LoadState fail(RuntimeException failure) {
    try {
      LoadState ending = load.undoPromptly();
      if (ending.getPhase() == Phase.COMMITTED) {
        return ending;
      }
    } catch (RuntimeException unanswered) {
      isInDoubt = true;
    }
    throw failure;
  }
}
