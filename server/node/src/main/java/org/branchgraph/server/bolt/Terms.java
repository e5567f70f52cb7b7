package org.branchgraph.server.bolt;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.branchgraph.api.Begin;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.FindStampRequest;
import org.branchgraph.core.runtime.Failure;

/**
 * What a client asks of a transaction.
 *
 * @param timeoutMillis of the whole transaction; 0 for none, and absent if the client does not say
 */
record Terms(
    String database,
    BranchInfo branch,
    Bookmarks bookmarks,
    Begin begin,
    boolean readOnly,
    Optional<Long> timeoutMillis) {

  /** Absent if the client wants the default. */
  static Optional<String> database(Map<?, ?> extra) {
    return BoltRequest.option(extra, "db", String.class).filter(name -> !name.isEmpty());
  }

  boolean isWeak() {
    return !begin.getStrong() && begin.getAt() == 0;
  }

  /** Looks the name up again, and throws if no branch has it any more. */
  boolean isBranchReplaced(LaneSession session) {
    try {
      return !lookUp(partsOf(database).getFirst(), session).getRef().equals(branch.getRef());
    } catch (Failure failure) {
      throw refusal(failure);
    }
  }

  private static List<String> partsOf(String database) {
    return Splitter.on('@').limit(2).splitToList(database);
  }

  private static BranchInfo lookUp(String name, LaneSession session) {
    return session.call(
        BranchesGrpc.getGetBranchMethod(), BranchName.newBuilder().setName(name).build());
  }

  private static RuntimeException refusal(Failure failure) {
    return failure.kind() == Failure.Kind.NOT_FOUND
        ? new BoltFailure(BoltFailure.NO_DATABASE, failure.getMessage())
        : failure;
  }

  static Terms of(Map<?, ?> extra, LaneSession session) {
    if (BoltRequest.option(extra, "imp_user", String.class).isPresent()) {
      throw BoltFailure.malformed("impersonation is not supported; sign in with that user's token");
    }
    String database = database(extra).orElse("main");
    List<String> parts = partsOf(database);
    try {
      BranchInfo branch = lookUp(parts.getFirst(), session);
      Begin.Builder begin =
          Begin.newBuilder()
              .setBranch(branch.getId())
              .setGeneration(branch.getGeneration())
              .setStrong(isStrong(extra));
      Bookmarks bookmarks = Bookmarks.in(extra);
      if (parts.size() > 1) {
        var when =
            FindStampRequest.newBuilder().setBranch(branch.getRef()).setWhen(parts.getLast());
        begin.setAt(session.call(BranchesGrpc.getFindStampMethod(), when.build()).getStamp());
      } else if (!begin.getStrong()) {
        // A strong transaction sees every acknowledged commit anyway.
        begin.setAfter(bookmarks.of(branch.getRef()));
      }
      return new Terms(
          database,
          branch,
          bookmarks,
          begin.build(),
          BoltRequest.option(extra, "mode", String.class).orElse("w").equals("r"),
          BoltRequest.option(extra, "tx_timeout", Long.class));
    } catch (Failure failure) {
      throw refusal(failure);
    }
  }

  private static boolean isStrong(Map<?, ?> extra) {
    Map<?, ?> metadata = BoltRequest.option(extra, "tx_metadata", Map.class).orElse(Map.of());
    return switch (BoltRequest.option(metadata, "isolation", String.class).orElse("strong")) {
      case "strong" -> true;
      case "weak" -> false;
      default -> throw BoltFailure.malformed("'isolation' must be 'strong' or 'weak'");
    };
  }
}
