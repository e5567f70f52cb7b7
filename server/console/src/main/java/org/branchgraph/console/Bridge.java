package org.branchgraph.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.grpc.MethodDescriptor;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.branchgraph.api.ActivitiesGrpc;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.CollectorGrpc;
import org.branchgraph.api.CommitsGrpc;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.api.SyncTargetGrpc;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Failure;

/**
 * Serves the calls that change nothing, in protobuf's JSON. That quotes 64-bit numbers, so stamps
 * keep all their digits in JavaScript.
 */
final class Bridge {
  private static final int REQUEST_BYTES_MAX = 1 << 20;
  private static final int CALLS_AT_ONCE_MAX = 32;

  /** A reply takes up to so many times its size while it is decoded and printed. */
  private static final int JSON_GROWTH = 20;

  private static final String READ = "Read";

  private static final Map<String, MethodDescriptor<? extends Message, ? extends Message>> CALLS =
      Maps.uniqueIndex(
          List.of(
              ClusterGrpc.getGetStatusMethod(),
              BranchesGrpc.getGetBranchMethod(),
              BranchesGrpc.getListBranchesMethod(),
              BranchesGrpc.getListUsageMethod(),
              BranchesGrpc.getListTagsMethod(),
              BranchesGrpc.getFindStampMethod(),
              CompareGrpc.getSnapshotsMethod(),
              CompareGrpc.getDiffMethod(),
              CompareGrpc.getHistoryMethod(),
              CommitsGrpc.getLogMethod(),
              CommitsGrpc.getGetCommitMethod(),
              ActivitiesGrpc.getListActivityMethod(),
              ActivitiesGrpc.getGetUsageMethod(),
              CollectorGrpc.getGetCollectionMethod(),
              SyncSourceGrpc.getListPartnersMethod(),
              SyncTargetGrpc.getGetSyncProgressMethod()),
          method -> requireNonNull(method.getBareMethodName()));

  private static final JsonFormat.Printer PRINTER =
      JsonFormat.printer().alwaysPrintFieldsWithNoPresence().omittingInsignificantWhitespace();

  private final Backend backend;
  private final Semaphore places = new Semaphore(CALLS_AT_ONCE_MAX);

  Bridge(Backend backend) {
    this.backend = backend;
  }

  Response answer(String name, String token, InputStream body) throws IOException {
    try {
      // First, so that a stranger can neither take a place nor have a body parsed.
      backend.requireReader(token);
      if (!places.tryAcquire()) {
        throw UNAVAILABLE.because("the console has too many calls under way; try again shortly");
      }
      try {
        return name.equals(READ) ? read(token, body) : call(find(name), token, body);
      } finally {
        places.release();
      }
    } catch (Failure failure) {
      return refusal(failure.toProblem());
    }
  }

  private static MethodDescriptor<? extends Message, ? extends Message> find(String name) {
    var method = CALLS.get(name);
    if (method == null) {
      throw NOT_FOUND.because("the console only reads; it serves Read and " + CALLS.keySet());
    }
    return method;
  }

  private <Q extends Message, R extends Message> Response call(
      MethodDescriptor<Q, R> method, String token, InputStream body) throws IOException {
    Q blank = method.parseRequest(InputStream.nullInputStream());
    Message reply = backend.call(method, token, parse(body, blank));
    try (Account unused = reserveFor(reply.getSerializedSize())) {
      // A node leaves lists encoded, as unknown fields, which JSON would omit.
      return json(200, reply.getParserForType().parseFrom(reply.toByteString()));
    }
  }

  private Response read(String token, InputStream body) throws IOException {
    Request request = parse(body, Request.getDefaultInstance());
    boolean reads =
        request.hasGet() || request.hasLinks() || request.hasScan() || request.hasQuery();
    if (!reads || request.getEditsCount() > 0 || !request.hasBegin()) {
      throw INVALID_ARGUMENT.because(
          "Read takes begin, one of get, links, scan and query, and no edits");
    }
    // `last` makes it a reader's transaction, so looking at garbage does not rescue it.
    Request.Builder last = request.toBuilder().setLast(true);
    if (request.hasQuery()) {
      last.getQueryBuilder().setReadOnly(true);
    }
    ByteString replies = backend.ask(token, last.build());
    try (Account unused = reserveFor(replies.size())) {
      Reply reply = Replies.parseFrom(replies).getReplies(0);
      return reply.hasProblem() ? refusal(reply.getProblem()) : json(200, reply);
    }
  }

  private Account reserveFor(long replyBytes) {
    return backend.reserve(JSON_GROWTH * replyBytes);
  }

  @SuppressWarnings("unchecked") // A message's builder builds messages of its class.
  private static <Q extends Message> Q parse(InputStream body, Q blank) throws IOException {
    byte[] bytes = body.readNBytes(REQUEST_BYTES_MAX + 1);
    if (bytes.length > REQUEST_BYTES_MAX) {
      throw INVALID_ARGUMENT.because("the request is larger than 1 MiB; ask for less at a time");
    }
    Message.Builder request = blank.toBuilder();
    try {
      JsonFormat.parser().merge(new String(bytes, UTF_8), request);
    } catch (IOException e) {
      String type = blank.getDescriptorForType().getName();
      throw INVALID_ARGUMENT.because("send a " + type + " as JSON: " + e.getMessage());
    }
    return (Q) request.build();
  }

  private static Response refusal(Problem problem) throws IOException {
    int status =
        switch (problem.getCode()) {
          case DENIED, QUOTA_EXCEEDED -> 403;
          case NOT_FOUND -> 404;
          case EXPIRED -> 410;
          case UNAVAILABLE -> 503;
          case INTERNAL -> 500;
          default -> 400;
        };
    return json(status, problem);
  }

  private static Response json(int status, Message message) throws IOException {
    ByteString.Output body = ByteString.newOutput();
    try (Writer writer = new BufferedWriter(new OutputStreamWriter(body, UTF_8))) {
      PRINTER.appendTo(message, writer);
    }
    return new Response(status, "application/json", body.toByteString());
  }
}
