package org.branchgraph.client;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.branchgraph.api.BeginChangeRequest;
import org.branchgraph.api.ChangeFields;
import org.branchgraph.api.ChangesGrpc;
import org.branchgraph.api.ResolveChangeRequest;
import org.branchgraph.api.Ticket;

/** A change to the catalog, from its ticket to its outcome. {@code changes.proto} has the rules. */
record CatalogChange(Database database, long id, long firstVersion) {
  private static final Pattern NAME = Pattern.compile("([0-9a-f]{1,16})\\.([0-9a-f]{1,15})");

  static <Q, R> R make(
      Database database, MethodDescriptor<Q, R> method, Q request, Attempts attempts) {
    attempts.outlastCrashes();
    long given = ChangeFields.id((Message) request);
    Ticket ticket = begin(database, attempts);
    var change =
        new CatalogChange(
            database, given == 0 ? Database.newRequestId() : given, ticket.getVersion());
    var unanswered = new AtomicBoolean();
    try {
      while (true) {
        try {
          Q copy = ChangeFields.with(request, change.id, ticket);
          return database.send(method, copy, attempts, unanswered);
        } catch (ConflictException outdated) {
          if (!attempts.postponed()) {
            throw new UnavailableException("others keep changing the same thing; try again");
          }
        }
        attempts.pause().join();
        ticket = begin(database, attempts);
      }
    } catch (BranchgraphException e) {
      // Asking would spend the id, and a caller who chose it may send it again.
      boolean unknown =
          e instanceof OutcomeUnknownException
              || (unanswered.get() && (given != 0 || !change.isVoid(attempts)));
      throw unknown ? change.unknown(e) : e;
    }
  }

  /** The reverse of {@link #name}. */
  static CatalogChange named(Database database, String name) {
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()) {
      throw new InvalidArgumentException("'" + name + "' names no change; copy it from the error");
    }
    return new CatalogChange(
        database, Long.parseUnsignedLong(parts.group(1), 16), Long.parseLong(parts.group(2), 16));
  }

  /** Its stamp, or 0 if it never will be made. */
  long resolve() {
    return Futures.await(this::resolveAsync);
  }

  private CompletableFuture<Long> resolveAsync() {
    return database.evenIfClosed(
        open ->
            CompletableFuture.supplyAsync(() -> resolve(open), work -> new Thread(work).start()));
  }

  private long resolve(Database open) {
    try {
      return ask(open.newAttempts());
    } catch (ExpiredException e) {
      throw e;
    } catch (BranchgraphException e) {
      throw unknown(e);
    }
  }

  private String name() {
    return Long.toHexString(id) + "." + Long.toHexString(firstVersion);
  }

  private static Ticket begin(Database database, Attempts attempts) {
    var request = BeginChangeRequest.getDefaultInstance();
    return database.send(
        ChangesGrpc.getBeginChangeMethod(), request, attempts, new AtomicBoolean());
  }

  /** Whether it is certain that no copy has acted or will. */
  private boolean isVoid(Attempts attempts) {
    try {
      return ask(attempts) == 0;
    } catch (BranchgraphException e) {
      return false;
    }
  }

  private long ask(Attempts attempts) {
    var question = ResolveChangeRequest.newBuilder().setRequestId(id).setVersion(firstVersion);
    return database
        .send(ChangesGrpc.getResolveChangeMethod(), question.build(), attempts, new AtomicBoolean())
        .getStamp();
  }

  private OutcomeUnknownException unknown(BranchgraphException cause) {
    return new OutcomeUnknownException(
        "%s. To learn whether the change was made, call resolve() or run `branchgraph resolve %s`"
            .formatted(cause.getMessage(), name()),
        this::resolveAsync);
  }
}
