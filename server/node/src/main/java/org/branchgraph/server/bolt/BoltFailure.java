package org.branchgraph.server.bolt;

import org.branchgraph.api.Problem;

/**
 * Ends a request with Bolt's FAILURE. Drivers go by the code, and repeat only what is transient.
 */
final class BoltFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  static final String MALFORMED = "Neo.ClientError.Request.Invalid";
  static final String UNAUTHORIZED = "Neo.ClientError.Security.Unauthorized";
  static final String NO_DATABASE = "Neo.ClientError.Database.DatabaseNotFound";
  static final String SYNTAX = "Neo.ClientError.Statement.SyntaxError";
  static final String ARGUMENT = "Neo.ClientError.Statement.ArgumentError";
  static final String TIMED_OUT = "Neo.ClientError.Transaction.TransactionTimedOut";
  static final String CONFLICT = "Neo.TransientError.Transaction.Outdated";
  static final String OUTRUN = "Neo.TransientError.Transaction.LeaseExpired";
  static final String REPLACED = "Neo.TransientError.Transaction.ConstraintsChanged";
  static final String UNAVAILABLE = "Neo.TransientError.Database.DatabaseUnavailable";
  static final String CUT_OFF = "Neo.TransientError.Network.CommunicationError";

  /** The only error for which drivers take a node out of their tables. See {@link Routing}. */
  static final String USE_ANOTHER_NODE = "Neo.TransientError.General.DatabaseUnavailable";

  static final String OUTCOME_UNKNOWN = "Neo.DatabaseError.Transaction.TransactionCommitFailed";

  final String code;

  BoltFailure(String code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  static BoltFailure malformed(String message) {
    return new BoltFailure(MALFORMED, message);
  }

  static BoltFailure of(Problem problem) {
    String code =
        switch (problem.getCode()) {
          case CONFLICT -> CONFLICT;
          case UNAVAILABLE -> UNAVAILABLE;
          case OUTCOME_UNKNOWN -> OUTCOME_UNKNOWN;
          case NOT_FOUND -> "Neo.ClientError.Statement.EntityNotFound";
          case ALREADY_EXISTS, STILL_LINKED, CONDITION_FAILED ->
              "Neo.ClientError.Schema.ConstraintValidationFailed";
          case EXPIRED -> "Neo.ClientError.Transaction.TransactionNotFound";
          case INVALID_ARGUMENT -> ARGUMENT;
          case DENIED, QUOTA_EXCEEDED -> "Neo.ClientError.Security.Forbidden";
          case INTERNAL, UNRECOGNIZED -> "Neo.DatabaseError.General.UnknownError";
        };
    return new BoltFailure(code, problem.getMessage());
  }
}
