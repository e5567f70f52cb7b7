package org.branchgraph.core.query.index;

import static org.branchgraph.core.runtime.Failure.Kind.DENIED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import org.branchgraph.api.Accepted;
import org.branchgraph.api.IndexChange;
import org.branchgraph.api.IndexesGrpc;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.ClientChange;
import org.branchgraph.core.catalog.Receipt;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.index.IndexRow;
import org.branchgraph.core.shard.index.IndexService;
import org.branchgraph.core.view.Views;

/** Creates and drops indexes. A change takes effect at once, and is no part of a commit. */
public record IndexApi(Catalog catalog, Clock clock) {
  private static final int INDEXES_MAX = 64;
  private static final int PROPS_MAX = 8;

  public void register(Api api, Views views) {
    api.serve(
        IndexesGrpc.getChangeIndexMethod(),
        Caller.Role.WRITER,
        (caller, request, deadline) -> {
          views.requireWriter(
              caller, BranchRef.requested(request.getBranch(), request.getGeneration()), deadline);
          make(caller, request, deadline);
          return Accepted.getDefaultInstance();
        });
  }

  /** The caller must be a writer of the request's branch. */
  void make(Caller caller, IndexChange request, Deadline deadline) {
    check(request);
    ClientChange change = ClientChange.of(caller.token(), request, catalog, clock, deadline);
    change.make(
        update -> {
          change.requireUnchanged(update, IndexService.INDEXES, request.getName());
          if (request.getDrops()) {
            drop(caller, request, update);
          } else {
            create(caller, request, update);
          }
          return Receipt.newBuilder();
        });
  }

  static void check(IndexChange request) {
    if (request.getDrops()) {
      Limits.checkName("index name", request.getName());
      return;
    }
    for (String name :
        Iterables.concat(List.of(request.getName(), request.getType()), request.getPropsList())) {
      if (name.isEmpty() || !Limits.fitsName(name)) {
        throw INVALID_ARGUMENT.because("a name needs 1 to " + Limits.NAME_BYTES_MAX + " bytes");
      }
    }
    if (request.getPropsCount() == 0 || request.getPropsCount() > PROPS_MAX) {
      throw INVALID_ARGUMENT.because("an index may have 1 to " + PROPS_MAX + " properties");
    } else if (request.getPropsList().contains("~id")) {
      throw INVALID_ARGUMENT.because("ids need no index");
    }
  }

  /** Whether the request would add or drop an index, given the present ones. */
  static boolean hasEffect(IndexChange request, SortedMap<String, IndexRow> rows) {
    return request.getDrops()
        ? rows.containsKey(request.getName())
        : rival(request, rows).isEmpty();
  }

  /** The name of an index that has the request's name or its definition. */
  private static Optional<String> rival(IndexChange request, SortedMap<String, IndexRow> rows) {
    return rows.entrySet().stream()
        .filter(
            other ->
                other.getKey().equals(request.getName())
                    || (other.getValue().getType().equals(request.getType())
                        && other.getValue().getPropsList().equals(request.getPropsList())))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private static void create(Caller caller, IndexChange request, Catalog.Update update) {
    SortedMap<String, IndexRow> rows = Indexes.in(update).rows();
    Optional<String> rival = rival(request, rows);
    if (rival.isPresent() && request.getLenient()) {
      return;
    } else if (rival.isPresent()) {
      throw INVALID_ARGUMENT.because(
          "the index "
              + QueryError.quote(rival.get())
              + " exists already; drop it, or add IF NOT EXISTS");
    }
    if (rows.size() >= INDEXES_MAX) {
      throw INVALID_ARGUMENT.because(
          "a cluster may have " + INDEXES_MAX + " indexes at most; drop one");
    }
    var row = IndexRow.newBuilder().setType(request.getType()).addAllProps(request.getPropsList());

    update.put(IndexService.INDEXES, request.getName(), row.setOwner(caller.user()).build());
  }

  private static void drop(Caller caller, IndexChange request, Catalog.Update update) {
    String name = QueryError.quote(request.getName());
    if (update.get(IndexService.INDEXES, request.getName()) instanceof IndexRow row) {
      if (!mayDrop(caller, row, update)) {
        throw DENIED.because(
            row.getOwner().isEmpty()
                ? "the index " + name + " serves a protected branch; ask an admin to drop it"
                : "the index %s belongs to '%s', and only its owner or an admin may drop it"
                    .formatted(name, row.getOwner()));
      }
      update.remove(IndexService.INDEXES, request.getName());
    } else if (!request.getLenient()) {
      throw INVALID_ARGUMENT.because("there is no index " + name + "; SHOW INDEXES lists them");
    }
  }

  /**
   * One that was stored without an owner takes the right to write to all branches that it serves.
   */
  private static boolean mayDrop(Caller caller, IndexRow row, Catalog.Update update) {
    return caller.role() == Caller.Role.ADMIN
        || (row.getOwner().isEmpty()
            ? update.unguarded().branchesAfter("").allMatch(caller::isAdmittedBy)
            : row.getOwner().equals(caller.user()));
  }
}
