package org.branchgraph.server.front;

import static org.branchgraph.api.CallHeaders.AUTHORIZATION;
import static org.branchgraph.api.CallHeaders.ERROR;

import com.google.common.base.Ascii;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import org.branchgraph.api.CallHeaders;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;

/** A gRPC call that one lane answers. A {@link ServerCall} is not thread-safe, so only it may. */
abstract class LaneCall<Q, R> extends ServerCall.Listener<Q> {
  static final long AUTHENTICATION_MILLIS = 5_000;

  /** Escaped, a message this long still fits in the 8 KiB of trailers that any client accepts. */
  private static final int MESSAGE_CHARS_MAX = 700;

  final ServerCall<Q, R> call;
  final Frontend frontend;
  final Lane lane;
  final String token;
  final Intake.Share share = Intake.currentShare();
  private final Connections.Connection connection;
  private boolean headersSent;
  private boolean over;

  LaneCall(
      ServerCall<Q, R> call,
      Metadata headers,
      Connections.Connection connection,
      Frontend frontend) {
    this.call = call;
    this.connection = connection;
    this.frontend = frontend;
    this.lane = frontend.lane();
    this.token = Bearer.token(headers.get(AUTHORIZATION));
    String pinger = headers.get(CallHeaders.PINGS);
    if (pinger != null) {
      connection.nameAsPinger(pinger);
    }
    share.onRefusal(reason -> lane.execute(() -> fail(reason)));
  }

  /** In a fiber: checks the token, and then that the connection has a place. */
  final void admit(Deadline deadline) {
    frontend.authenticate(token, deadline);
    connection.admit();
  }

  /** Runs on the lane, once, however the call ends. */
  abstract void ended(Status status);

  /** From any thread: runs a step on the lane, and ends the call if it fails. */
  final void inFiber(Runnable step) {
    lane.execute(
        () ->
            lane.start(step)
                .onDone(
                    done -> {
                      Failure failure = done.failure();
                      if (failure != null) {
                        fail(failure);
                      }
                    }));
  }

  final boolean isOver() {
    return over;
  }

  final void send(R message) {
    if (over) {
      return;
    }
    if (!headersSent) {
      headersSent = true;
      call.sendHeaders(new Metadata());
    }
    call.sendMessage(message);
  }

  final void succeed() {
    close(Status.OK, new Metadata());
  }

  public final void fail(Failure failure) {
    close(statusOf(failure), trailersOf(failure));
  }

  /** Without them, a client must take the call for one whose answer was lost. */
  static Metadata trailersOf(Failure failure) {
    Metadata trailers = new Metadata();
    trailers.put(ERROR, failure.toProblem().getCode().name());
    return trailers;
  }

  /** A status of ours would displace gRPC's own, or follow it and so break the whole connection. */
  @Override
  public final void onCancel() {
    lane.execute(() -> end(Status.CANCELLED));
  }

  /** gRPC ends a call this way too when it could not parse a message. */
  @Override
  public final void onComplete() {
    onCancel();
  }

  private void close(Status status, Metadata trailers) {
    if (!over) {
      call.close(status, trailers);
      end(status);
    }
  }

  private void end(Status status) {
    if (!over) {
      over = true;
      ended(status);
    }
  }

  static Status statusOf(Failure failure) {
    String message = Ascii.truncate(failure.getMessage(), MESSAGE_CHARS_MAX, "...");
    return statusOf(failure.toProblem().getCode()).withDescription(message);
  }

  private static Status statusOf(ErrorCode code) {
    return switch (code) {
      case CONFLICT -> Status.ABORTED;
      case UNAVAILABLE -> Status.UNAVAILABLE;
      case OUTCOME_UNKNOWN -> Status.UNKNOWN;
      case NOT_FOUND -> Status.NOT_FOUND;
      case ALREADY_EXISTS -> Status.ALREADY_EXISTS;
      case STILL_LINKED, CONDITION_FAILED -> Status.FAILED_PRECONDITION;
      case EXPIRED -> Status.OUT_OF_RANGE;
      case INVALID_ARGUMENT -> Status.INVALID_ARGUMENT;
      case DENIED, QUOTA_EXCEEDED -> Status.PERMISSION_DENIED;
      case INTERNAL, UNRECOGNIZED -> Status.INTERNAL;
    };
  }
}
