package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.INTERNAL;
import static org.branchgraph.core.runtime.Failure.Kind.OUTCOME_UNKNOWN;

import com.google.common.base.Ascii;
import com.google.protobuf.Message;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.api.ChangeFields;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;

/**
 * One copy of a client's request to change the catalog. Other copies may come before it, beside it
 * or long after it. The first verdict under the request's id is stored with the change itself, as a
 * {@linkplain ChangeReceipts receipt}, and is every copy's answer.
 *
 * @param token the id of the caller's
 * @param id 0 if the caller gave none
 * @param begunIn the catalog's version when the caller began; 0 if it took no ticket
 */
public record ClientChange(
    Catalog catalog, Clock clock, long token, long id, long begunIn, Deadline deadline) {
  private static final int REASON_LENGTH_MAX = 700;

  /** Makes the change in an update, or refuses it by throwing. */
  public interface Body extends Function<Catalog.Update, Receipt.Builder> {}

  public static ClientChange of(
      long token, Message request, Catalog catalog, Clock clock, Deadline deadline) {
    long begunIn = ChangeFields.ticket(request).getVersion();
    return new ClientChange(catalog, clock, token, ChangeFields.id(request), begunIn, deadline);
  }

  /** Returns the receipt of whichever copy made the change, or throws the first refusal. */
  public Receipt make(Body body) {
    return prepareAndMake(() -> body);
  }

  /** As {@link #make}, after work that may wait, and may refuse too. */
  public Receipt prepareAndMake(Supplier<Body> preparation) {
    Receipt receipt;
    try {
      Body body = preparation.get();
      receipt =
          decide(
              update -> {
                Revoked.guardAgainst(update, token);
                return body.apply(update);
              });
    } catch (Failure failure) {
      if (id == 0 || !isVerdict(failure)) {
        throw failure;
      }
      receipt = refuse(failure);
    }
    if (receipt.hasRefusal()) {
      Receipt.Refusal refusal = receipt.getRefusal();
      throw Failure.Kind.valueOf(refusal.getKind()).because(refusal.getReason());
    }
    return receipt;
  }

  /** Returns the verdict. If there was none yet, it is now a refusal. */
  public Receipt resolve() {
    return refuse(EXPIRED.because("this request was resolved as not made; send a new one"));
  }

  /** Keeps a late copy from acting on a row that the caller cannot have meant. */
  public void requireUnchanged(Catalog.Update update, CatalogTable<?> table, String key) {
    if (begunIn != 0 && update.versionOf(table, key) > begunIn) {
      throw CONFLICT.because("what the request names has changed since its ticket was issued");
    }
  }

  public void requireUnchanged(Catalog.Update update, CatalogScalar scalar) {
    requireUnchanged(update, CatalogTable.FIGURES, scalar.name());
  }

  public Branch requireUnchanged(Catalog.Update update, Branch branch) {
    requireUnchanged(update, CatalogTable.BRANCHES, Integer.toString(branch.getId()));
    return branch;
  }

  /** Rows only get newer, so a conflict needs no receipt to stay one. */
  private static boolean isVerdict(Failure failure) {
    Failure.Kind kind = failure.kind();
    return !failure.isTransient()
        && kind != OUTCOME_UNKNOWN
        && kind != INTERNAL
        && kind != CONFLICT;
  }

  private Receipt refuse(Failure failure) {
    Receipt.Refusal.Builder refusal =
        Receipt.Refusal.newBuilder()
            .setKind(failure.kind().name())
            .setReason(Ascii.truncate(failure.getMessage(), REASON_LENGTH_MAX, "..."));
    return decide(update -> Receipt.newBuilder().setRefusal(refusal));
  }

  private Receipt decide(Body body) {
    return catalog.update(
        deadline,
        update -> {
          Receipt earlier = ChangeReceipts.find(update, id, begunIn);
          if (earlier != null) {
            // The receipt must outlast every ticket that was used with its id.
            return earlier.getVersion() >= begunIn
                ? earlier
                : ChangeReceipts.keep(update, id, earlier.toBuilder(), clock.now());
          }
          Receipt.Builder receipt = body.apply(update).setMadeIn(update.version());
          long now = clock.now();
          if (receipt.getStamp() == 0 && !receipt.hasRefusal()) {
            receipt.setStamp(now);
          }
          return id == 0 ? receipt.build() : ChangeReceipts.keep(update, id, receipt, now);
        });
  }
}
