package org.branchgraph.core.merge;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.base.Splitter;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.core.cluster.Duties;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Gate;
import org.branchgraph.core.transaction.Gateway;

/** Serves merges, and keeps each merged snapshot pinned, as the base of the next merge. */
public final class MergeApi {
  private static final String OWNER = "/merge/";
  private static final long SWEEP_PERIOD_MILLIS = 60_000;
  private static final int WAITING_MAX = 64;

  private final Gateway gateway;

  /** A merge is held in memory, so a lane runs one at a time. */
  private final Gate gate = new Gate(1, WAITING_MAX);

  private MergeApi(Gateway gateway) {
    this.gateway = gateway;
  }

  public static void register(Api api, Gateway gateway) {
    api.serve(MergesGrpc.getMergeMethod(), Caller.Role.WRITER, new MergeApi(gateway)::merge);
  }

  /** Releases the bases of merges into branches that are gone. */
  public static void registerJanitor(Gateway gateway, Duties duties) {
    duties.every(
        SWEEP_PERIOD_MILLIS,
        () ->
            gateway
                .catalog()
                .change(gateway.lane().deadline(SWEEP_PERIOD_MILLIS), MergeApi::releaseOrphans));
  }

  private static void releaseOrphans(Catalog.Update update) {
    for (String key : update.unguarded().rows(Table.PINS, "").keySet()) {
      if (Pins.isOwnedBy(key, OWNER)
          && update.unguarded().branch(Integer.parseInt(Splitter.on('/').splitToList(key).get(2)))
              == null) {
        update.remove(Table.PINS, key);
      }
    }
  }

  private MergeResult merge(Caller caller, MergeRequest request, Deadline deadline) {
    Branch source = gateway.views().branch(request.getSource(), deadline);
    Branch target = gateway.views().branch(request.getTarget(), deadline);
    caller.requireWriterOf(target);
    if (request.getPrefer() == MergeRequest.Side.UNRECOGNIZED) {
      throw INVALID_ARGUMENT.because("prefer the source, the target or neither");
    } else if (source.getId() == target.getId()) {
      throw INVALID_ARGUMENT.because("a branch cannot be merged into itself");
    } else if (target.getMirror()) {
      throw INVALID_ARGUMENT.because(
          "'" + target.getName() + "' is a read-only mirror; fork it, and merge into the fork");
    }
    return gate.pass(deadline, () -> merge(request, source, target, deadline));
  }

  private MergeResult merge(MergeRequest request, Branch source, Branch target, Deadline deadline) {
    Snapshot from =
        new Snapshots(gateway).latest(List.of(source), deadline).getFirst().getSnapshot();
    String pair = source.getId() + OWNER + target.getId() + "/";
    String key = pair + HexFormat.of().toHexDigits(from.getStamp());
    Merge merge = new Merge(gateway, request, from, deadline);
    if (request.getDryRun()) {
      return gateway.transactions().run(target.getId(), true, deadline, merge::attempt);
    }
    pin(key, source, from.getStamp(), deadline);
    MergeResult result = gateway.transactions().run(target.getId(), true, deadline, merge::attempt);
    // A mirror's stamp may be an earlier merge's base too, so its pin stays until superseded.
    if (merge.isMarked() || !source.getMirror()) {
      Predicate<String> spare = merge.isMarked() ? old -> old.compareTo(key) < 0 : key::equals;
      // The merge stands whether or not this succeeds.
      gateway.lane().start(() -> release(pair, spare, deadline)).settle();
    }
    return result;
  }

  private void release(String pair, Predicate<String> spare, Deadline deadline) {
    gateway
        .catalog()
        .change(
            deadline,
            update ->
                update.rows(Table.PINS, pair).keySet().stream()
                    .filter(spare)
                    .forEach(key -> update.remove(Table.PINS, key)));
  }

  private void pin(String key, Branch source, long stamp, Deadline deadline) {
    gateway
        .catalog()
        .change(
            deadline,
            update -> {
              if (!new Retained(update).holds(Snapshots.branch(update, source.getId()), stamp)) {
                throw UNAVAILABLE.because(
                    "the merge took longer than retention to begin; try again");
              }
              update.put(Table.PINS, key, Pins.of(source.getId(), stamp));
            });
  }
}
