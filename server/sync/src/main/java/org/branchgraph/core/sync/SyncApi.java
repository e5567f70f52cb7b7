package org.branchgraph.core.sync;

import static org.branchgraph.core.runtime.Failure.Kind.DENIED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.MessageLite;
import java.util.List;
import org.branchgraph.api.ApplyResult;
import org.branchgraph.api.SpreadResult;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.api.SyncTargetGrpc;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.branch.BranchNames;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.ClientChange;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.JobGate;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.sync.backup.Restorer;
import org.branchgraph.core.sync.chunk.ChunkFormat;
import org.branchgraph.core.sync.chunk.Retries;
import org.branchgraph.core.sync.lineage.Runs;
import org.branchgraph.core.sync.receive.ChunkInbox;
import org.branchgraph.core.sync.receive.DeliveryDriver;
import org.branchgraph.core.sync.receive.PartnerReports;
import org.branchgraph.core.sync.receive.Pruning;
import org.branchgraph.core.sync.receive.RestoreRoom;
import org.branchgraph.core.sync.receive.RunPlaces;
import org.branchgraph.core.sync.receive.Spreader;
import org.branchgraph.core.sync.send.GlobMatching;
import org.branchgraph.core.sync.send.SyncSource;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/** Serves both ends of sync on one lane. */
public final class SyncApi {
  private static final long NANOS_PER_CHUNK_BYTE = 10;

  private static final String DEFAULT_ORIGIN = "origin";

  private SyncApi() {}

  /**
   * The gate bounds the lane's long jobs. The listener is told whenever a sync or an export asks
   * for chunks. A backup does not count, or it would hide a sync that has stopped.
   */
  public static void register(
      Api api,
      Rpc rpc,
      Catalog catalog,
      Clock clock,
      Router router,
      Views views,
      ViewReader reader,
      HeapBudget heap,
      JobGate gate,
      Runnable sending) {
    SyncSource source = new SyncSource(catalog, clock, router, views, reader, heap);
    // Pins hold disk space, so a reader may not set them.
    api.serve(SyncSourceGrpc.getPlanMethod(), Caller.Role.WRITER, source::plan);
    api.serve(SyncSourceGrpc.getReleaseMethod(), Caller.Role.WRITER, source::release);
    api.serve(
        SyncSourceGrpc.getListPartnersMethod(),
        Caller.Role.READER,
        (caller, request, deadline) -> PartnerReports.partners(catalog.refresh(deadline)));
    api.serve(
        SyncSourceGrpc.getForgetPartnerMethod(),
        Caller.Role.ADMIN,
        (caller, request, deadline) ->
            new PartnerForgetting(rpc, catalog, clock, caller).forget(request, deadline));
    api.serve(
        SyncSourceGrpc.getCutChunksMethod(),
        Caller.Role.READER,
        (caller, request, deadline) -> {
          if (request.getPiecesList().stream().anyMatch(piece -> !piece.getRun().getOfBackup())) {
            sending.run();
          }
          return gate.pass(
              Runs.firstBranch(request),
              deadline,
              () -> paidFor(source.cut(request, deadline), rpc));
        });
    registerTarget(api, rpc, catalog, clock, router, views, reader, heap, gate);
    registerUpkeep(api, catalog, clock);
  }

  /** Waits until the node's clients can spare the work on these chunks. */
  private static <M extends MessageLite> M paidFor(M chunks, Rpc rpc) {
    if (rpc.pacer().hasClients()) {
      rpc.pacer().rest(rpc.lane(), NANOS_PER_CHUNK_BYTE * chunks.getSerializedSize());
    }
    return chunks;
  }

  private static void registerUpkeep(Api api, Catalog catalog, Clock clock) {
    api.serve(
        SyncTargetGrpc.getGetHoldingsMethod(),
        Caller.Role.PARTNER,
        (caller, asked, deadline) ->
            PartnerReports.holdings(catalog.refresh(deadline), origin(caller, asked.getName())));
    api.serve(
        SyncTargetGrpc.getGetSyncProgressMethod(),
        Caller.Role.READER,
        (caller, request, deadline) -> PartnerReports.progress(catalog.view(), clock.now()));
    api.serve(
        SyncSourceGrpc.getMatchMethod(),
        Caller.Role.READER,
        (caller, request, deadline) ->
            new GlobMatching(catalog.refresh(deadline), deadline).of(request));
    api.serve(
        SyncTargetGrpc.getPruneMethod(),
        Caller.Role.PARTNER,
        (caller, request, deadline) -> {
          String origin = origin(caller, request.getOrigin().getName());
          Pruning pruning = new Pruning(caller, origin, clock.now());
          catalog.refresh(deadline);
          return Retries.update(
              catalog, deadline, update -> pruning.prune(update, request.getMirrorsList()));
        });
    MirrorDigests digests = new MirrorDigests(api, catalog);
    api.serve(
        SyncTargetGrpc.getMirrorSnapshotsMethod(),
        Caller.Role.PARTNER,
        (caller, request, deadline) ->
            digests.snapshots(
                origin(caller, request.getOrigin().getName()), request.getSnapshots(), deadline));
    api.serve(
        SyncTargetGrpc.getMirrorDigestMethod(),
        Caller.Role.PARTNER,
        (caller, request, deadline) ->
            digests.digest(
                origin(caller, request.getOrigin().getName()), request.getPage(), deadline));
  }

  private static void registerTarget(
      Api api,
      Rpc rpc,
      Catalog catalog,
      Clock clock,
      Router router,
      Views views,
      ViewReader reader,
      HeapBudget heap,
      JobGate gate) {
    api.serve(
        SyncTargetGrpc.getApplyChunksMethod(),
        Caller.Role.PARTNER,
        (caller, request, deadline) -> {
          String origin = origin(caller, request.getOrigin().getName());
          if (request.getChunksCount() == 0) {
            // A carrier tries the way, which is open however busy this node or the catalog is.
            return ApplyResult.getDefaultInstance();
          }
          long arrived = rpc.lane().nanos();
          // A call that began any later would likely write its chunks and then run out of time.
          Deadline latestStart = deadline.halfWithin(Long.MAX_VALUE);
          ApplyResult result =
              gate.pass(
                  List.of(origin, ChunkFormat.firstBranch(request)),
                  latestStart,
                  () ->
                      new ChunkInbox(catalog, clock, router, reader, heap, caller)
                          .apply(origin, paidFor(request, rpc), deadline));
          int millis = (int) ((rpc.lane().nanos() - arrived) / 1_000_000);
          return result.toBuilder().setMillis(millis).build();
        });
    api.serve(
        SyncTargetGrpc.getSpreadMethod(),
        Caller.Role.PARTNER,
        (caller, request, deadline) -> {
          String origin = origin(caller, request.getOrigin().getName());
          if (request.getRestoreBytes() > 0) {
            RestoreRoom.require(rpc, catalog.refresh(deadline), origin, request.getRestoreBytes());
          }
          new Spreader(rpc, catalog, origin, deadline).spread(request.getRunsList());
          var inbox = new ChunkInbox(catalog, clock, router, reader, heap, caller);
          var places = new RunPlaces(router.rpc(), catalog, inbox, origin, deadline);
          return SpreadResult.newBuilder().addAllPlaces(places.of(request)).build();
        });
    api.serve(
        SyncTargetGrpc.getSettleMethod(),
        Caller.Role.PARTNER,
        (caller, request, deadline) -> {
          String origin = origin(caller, request.getOrigin().getName());
          return gate.pass(
              request,
              deadline,
              () ->
                  new DeliveryDriver(
                          catalog, clock, router, views, reader, heap, caller, origin, deadline)
                      .settle(request));
        });
    api.serve(
        SyncTargetGrpc.getRestoreMethod(),
        Caller.Role.ADMIN,
        (caller, asked, deadline) ->
            new Restorer(
                    catalog,
                    clock,
                    router,
                    views,
                    reader,
                    origin(caller, asked.getOrigin()),
                    asked.getManifestsList())
                .restore(caller, ClientChange.of(caller.token(), asked, catalog, clock, deadline)));
  }

  /** A partner's token is good for its own name only. */
  private static String origin(Caller caller, String asked) {
    boolean partner = caller.role() == Caller.Role.PARTNER;
    String usual = partner ? caller.user() : DEFAULT_ORIGIN;
    String origin = asked.isEmpty() ? usual : asked;
    if (partner && !origin.equals(usual)) {
      throw DENIED.because(
          "this token may write only the mirrors under '" + usual + "/'; leave out --as");
    }
    BranchNames.check("source", origin);
    if (origin.contains("/")) {
      throw INVALID_ARGUMENT.because("the name that mirrors go under may hold no '/'");
    }
    return origin;
  }
}
