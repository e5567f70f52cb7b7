package org.branchgraph.sim.client;

import com.google.protobuf.Message;
import org.branchgraph.api.ChangeFields;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.Problem;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.sim.world.World;
import org.jspecify.annotations.Nullable;

/** An error as a user would get it. One that a script does not catch fails the run. */
public final class ClientError extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final String QUARANTINED = "is quarantined";

  private final ErrorCode code;
  private boolean contended;
  private boolean overloaded;

  ClientError(Problem problem, World world) {
    this(
        world.expectsQuarantines() && problem.getMessage().contains(QUARANTINED)
            ? ErrorCode.UNAVAILABLE
            : problem.getCode(),
        problem.getMessage());
    contended = problem.getContended();
    overloaded = problem.getOverloaded();
  }

  ClientError(ErrorCode code, String message) {
    super(code + ": " + message);
    this.code = code;
    Invariants.check(code != ErrorCode.INTERNAL, "no internal error, such as: " + message);
  }

  /** The error with which the action ends, or null if it succeeds. */
  public static @Nullable ErrorCode codeOf(Runnable action) {
    try {
      action.run();
      return null;
    } catch (ClientError error) {
      return error.code;
    }
  }

  public ErrorCode code() {
    return code;
  }

  /**
   * Whether a quarantine that will be lifted has refused this merge or change to the catalog. A
   * refusal is kept under the request's id, so only a new request can succeed.
   */
  public boolean callsForNewRequest(Object request) {
    return code == ErrorCode.UNAVAILABLE
        && String.valueOf(getMessage()).contains(QUARANTINED)
        && (request instanceof MergeRequest || ChangeFields.areIn((Message) request));
  }

  public boolean isOverloaded() {
    return overloaded;
  }

  public boolean isContended() {
    return contended;
  }
}
