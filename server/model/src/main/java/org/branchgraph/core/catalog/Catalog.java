package org.branchgraph.core.catalog;

import com.google.protobuf.MessageLite;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;

/** One lane's access to the catalog. */
public interface Catalog {
  /** This node's copy, which may lag. Never waits. */
  CatalogView view();

  /** As {@link #view}, as if it had those rows too. Only for finding shards. */
  CatalogView viewWith(List<Shard> rows);

  /** Whether this node has heard from the catalog within the last few seconds. Never waits. */
  boolean isInReach();

  /** Whether it has no leader while a member waits for a silent one, after a boot. Never waits. */
  boolean awaitsVoter();

  /** The most by which this node's copy may lag, which is always over 5 s. Never waits. */
  long ageMillis();

  /** Waits for a view with every update that was acknowledged before this call. */
  CatalogView refresh(Deadline deadline);

  /** As {@link #refresh}, but makes do with this node's copy if that takes too long. */
  default CatalogView refreshIfReachable(Deadline deadline) {
    try {
      return refresh(deadline);
    } catch (Failure unreachable) {
      return view();
    }
  }

  /**
   * Changes the catalog serializably. The body runs on a current view, and again whenever something
   * that it read has changed meanwhile; it must not wait. When this returns, {@link #view} holds
   * the change. A transient failure means that the change was not made; {@code OUTCOME_UNKNOWN},
   * that it may have been. One that the catalog has no {@linkplain CatalogRoom room} for is
   * refused.
   */
  <T> T update(Deadline deadline, Function<Update, T> body);

  /** An {@link #update} that has no result. */
  default void change(Deadline deadline, Consumer<Update> body) {
    update(
        deadline,
        update -> {
          body.accept(update);
          return Done.DONE;
        });
  }

  /** A change in the making. Reads through it are guarded, and do not see its own writes. */
  interface Update extends CatalogView {
    <R extends MessageLite> void put(CatalogTable<R> table, String key, R row);

    default void put(Branch.Builder branch) {
      Branch before = branch(branch.getId());
      branch.setCreatedIn(before == null ? version() : before.getCreatedIn());
      put(CatalogTable.BRANCHES, Integer.toString(branch.getId()), branch.build());
    }

    /** For a row that is only handed on, which a full catalog must not refuse. */
    <R extends MessageLite> void putRegardless(CatalogTable<R> table, String key, R row);

    /** Says that the update brings in what users made elsewhere. It may go beyond their share. */
    void markAsTransfer();

    /** If so, what only saves time should be left out of the catalog. */
    boolean isShortOfRoom();

    void remove(CatalogTable<?> table, String key);

    /** Gives a pin another key. That adds no row, so a full catalog allows it. */
    void movePin(String from, String to);

    void raiseHorizon(long horizon);

    /** The same rows without guards, for choices that stay right if they have changed. */
    CatalogView unguarded();
  }
}
