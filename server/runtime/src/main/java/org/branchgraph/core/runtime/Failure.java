package org.branchgraph.core.runtime;

import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Problem;

/** An expected way for work to fail. It has no stack trace, and travels between nodes. */
public final class Failure extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What went wrong. Ordinals are on the wire: add new kinds at the end. */
  public enum Kind {
    INTERNAL(ErrorCode.INTERNAL),
    CONFLICT(ErrorCode.CONFLICT),
    UNAVAILABLE(ErrorCode.UNAVAILABLE),
    OUTCOME_UNKNOWN(ErrorCode.OUTCOME_UNKNOWN),
    NOT_FOUND(ErrorCode.NOT_FOUND),
    ALREADY_EXISTS(ErrorCode.ALREADY_EXISTS),
    STILL_LINKED(ErrorCode.STILL_LINKED),
    EXPIRED(ErrorCode.EXPIRED),
    INVALID_ARGUMENT(ErrorCode.INVALID_ARGUMENT),
    DENIED(ErrorCode.DENIED),
    /** Nothing was done: the replica does not lead, lags, or is not on that node. */
    WRONG_REPLICA(ErrorCode.UNAVAILABLE),
    /** Nothing was done: the sender's catalog is too old, as when the shard has been split. */
    WRONG_SHARD(ErrorCode.UNAVAILABLE),
    /** Nothing was done: an older transaction holds a lock. */
    LOCKED(ErrorCode.UNAVAILABLE),
    /** The request may or may not have taken effect. */
    NO_REPLY(ErrorCode.UNAVAILABLE),
    /** Nothing was done: too much is waiting already. */
    OVERLOADED(ErrorCode.UNAVAILABLE),
    /** Nothing was done: the network keeps this node from every replica that is fresh enough. */
    CUT_OFF(ErrorCode.UNAVAILABLE),
    /** Nothing was done: this node reaches no replica of a shard, fresh or not. */
    NO_REPLICA(ErrorCode.UNAVAILABLE),
    /** Nothing was done: an entity's props must be measured before more are set. */
    NEAR_LIMIT(ErrorCode.INTERNAL),
    CONDITION_FAILED(ErrorCode.CONDITION_FAILED),
    /**
     * Nothing was done: the commit might be stamped below an acknowledged one of the same record.
     */
    UNORDERED(ErrorCode.UNAVAILABLE),
    /** Nothing was done: other transactions took all turns at an entity. */
    CONTENDED(ErrorCode.UNAVAILABLE),
    QUOTA_EXCEEDED(ErrorCode.QUOTA_EXCEEDED);

    private final ErrorCode code;

    Kind(ErrorCode code) {
      this.code = code;
    }

    public Failure because(String message) {
      return new Failure(this, message);
    }
  }

  private final Kind kind;
  private final String reason;

  private Failure(Kind kind, String reason) {
    super(reason, null, false, false);
    this.kind = kind;
    this.reason = reason;
  }

  /** What to tell the caller of work that threw. Anything but a failure is a bug, and reported. */
  public static Failure of(RuntimeException thrown, Lane lane) {
    if (thrown instanceof Failure failure) {
      return failure;
    }
    lane.report(thrown);
    return Kind.INTERNAL.because("internal error; see the node's log: " + thrown);
  }

  public Kind kind() {
    return kind;
  }

  /** Whether the same request may succeed a little later, or elsewhere. */
  public boolean isTransient() {
    return kind.code == ErrorCode.UNAVAILABLE;
  }

  @Override
  public String getMessage() {
    return reason;
  }

  /** What a client is told. */
  public Problem toProblem() {
    return Problem.newBuilder()
        .setCode(kind.code)
        .setMessage(reason)
        .setOverloaded(kind == Kind.OVERLOADED)
        .setCutOff(kind == Kind.CUT_OFF || kind == Kind.NO_REPLICA)
        .setLacksReplica(kind == Kind.NO_REPLICA)
        .setContended(kind == Kind.CONTENDED)
        .build();
  }
}
