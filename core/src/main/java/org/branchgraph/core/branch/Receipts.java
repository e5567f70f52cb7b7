package org.branchgraph.core.branch;

import java.util.function.Function;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.transaction.Gateway;

/** Makes a request that is sent twice act once. */
final class Receipts {
  static final Table<Receipt> TABLE = new Table<>("receipt", Receipt.parser());

  /** Far longer than any client goes on trying. */
  static final long LIFETIME = 600 * Stamps.SECOND;

  private Receipts() {}

  /** Makes the change, unless a request with this id has made it. 0 is no id. */
  static Receipt once(
      Gateway gateway,
      long requestId,
      Deadline deadline,
      Function<Catalog.Update, Receipt.Builder> change) {
    String key = Long.toHexString(requestId);
    return gateway
        .catalog()
        .update(
            deadline,
            update -> {
              Receipt earlier = update.get(TABLE, key);
              if (earlier != null) {
                return earlier;
              }
              Receipt receipt = change.apply(update).setIssuedAt(gateway.clock().now()).build();
              if (requestId != 0) {
                update.put(TABLE, key, receipt);
              }
              return receipt;
            });
  }
}
