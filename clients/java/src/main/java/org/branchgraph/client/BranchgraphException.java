package org.branchgraph.client;

import static org.branchgraph.api.CallHeaders.ERROR;

import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Objects;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Problem;
import org.jspecify.annotations.Nullable;

/** The base of every error. Thrown itself only for an internal error of a node. */
public class BranchgraphException extends RuntimeException {

  private final ErrorCode code;

  BranchgraphException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  public ErrorCode code() {
    return code;
  }

  static BranchgraphException of(Problem problem) {
    return problem.getContended()
        ? new ContendedException(problem.getMessage())
        : of(problem.getCode(), problem.getMessage());
  }

  /** The error of a failed call: the node's own if it answered, else the transport's. */
  static BranchgraphException of(String node, Status status, @Nullable Metadata trailers) {
    String message = Objects.requireNonNullElse(status.getDescription(), status.getCode().name());
    String name = trailers == null ? null : trailers.get(ERROR);
    var named = name == null ? null : ErrorCode.getDescriptor().findValueByName(name);
    if (named != null) {
      return of(ErrorCode.valueOf(named), message);
    }
    return switch (status.getCode()) {
      case UNAUTHENTICATED, PERMISSION_DENIED -> new DeniedException(message);
      case RESOURCE_EXHAUSTED, INVALID_ARGUMENT -> new InvalidArgumentException(message);
      case UNIMPLEMENTED -> new NotOfferedException(node, message);
      default -> {
        Throwable cause = status.getCause();
        yield new NodeLostException(node, cause == null ? message : cause.getMessage());
      }
    };
  }

  private static BranchgraphException of(ErrorCode code, String message) {
    return switch (code) {
      case CONFLICT -> new ConflictException(message);
      case UNAVAILABLE -> new UnavailableException(message);
      case OUTCOME_UNKNOWN -> new OutcomeUnknownException(message, null);
      case NOT_FOUND -> new NotFoundException(message);
      case ALREADY_EXISTS -> new AlreadyExistsException(message);
      case STILL_LINKED -> new StillLinkedException(message);
      case CONDITION_FAILED -> new ConditionFailedException(message);
      case EXPIRED -> new ExpiredException(message);
      case INVALID_ARGUMENT -> new InvalidArgumentException(message);
      case QUOTA_EXCEEDED -> new QuotaExceededException(message);
      case DENIED -> new DeniedException(message);
      case INTERNAL, UNRECOGNIZED -> new BranchgraphException(ErrorCode.INTERNAL, message);
    };
  }
}
