package org.branchgraph.core.transaction.session;

import java.util.HashMap;
import java.util.Map;
import org.branchgraph.core.runtime.Failure;

/**
 * Bounds the number of requests and transactions on one lane, and refuses the excess before any
 * work is done. A user who has few may exceed the bounds, so that no user can keep the others out.
 */
final class AdmissionControl {
  private static final int REQUESTS_MAX = 8192;
  private static final int TRANSACTIONS_MAX = 100_000;
  private static final double MODEST_SHARE = 1.0 / 16;
  private static final double SHARE_WITH_RESERVE = 1.25;

  private final Load all = new Load();
  private final Map<String, User> users = new HashMap<>();

  private static final class Load {
    int requests;
    int transactions;

    boolean isWithin(double share) {
      return requests <= share * REQUESTS_MAX && transactions < share * TRANSACTIONS_MAX;
    }
  }

  User of(String user) {
    return users.computeIfAbsent(user, _ -> new User());
  }

  static Failure overloaded() {
    return Failure.Kind.OVERLOADED.because("this node is overloaded; try again later");
  }

  boolean isIdle() {
    return all.requests == 0;
  }

  /** Admits the work of all of one user's sessions. */
  final class User {
    private final Load own = new Load();

    /** Only new transactions are turned away, so that work already begun is not wasted. */
    void beginTransaction() {
      requireRoom();
      all.transactions++;
      own.transactions++;
    }

    void requireRoom() {
      if (!all.isWithin(own.isWithin(MODEST_SHARE) ? SHARE_WITH_RESERVE : 1)) {
        throw overloaded();
      }
    }

    void endTransaction() {
      all.transactions--;
      own.transactions--;
    }

    void beginRequest() {
      all.requests++;
      own.requests++;
    }

    void endRequest() {
      all.requests--;
      own.requests--;
    }
  }
}
